// Package initprocess runs process 1 of a new PID namespace, which starts one command and reaps its orphans.
//
// The process shares its caller's memory until the command runs, and then executes a program of 30 instructions. So it
// takes microseconds and kilobytes, where a Go program takes milliseconds and megabytes. The command gets
// a user namespace of its own, from which the kernel allows no access to a process of the parent namespace.
package initprocess

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// CommandID is the ID of the command's process in its namespace.
	CommandID = 2
	// socketDescriptor is the connection of both processes to the caller.
	socketDescriptor = 3
	reaperDescriptor = 4
	// FirstExtraDescriptor is the number of Config.ExtraFiles[0] in both processes.
	FirstExtraDescriptor = 5
)

// unreleased holds each Process until its Release, since the garbage collector does not see that another process uses it.
var unreleased sync.Map

// Config describes process 1.
type Config struct {
	// StandardFiles are the command's first three descriptors. ExtraFiles are open until its exec.
	StandardFiles [3]*os.File
	ExtraFiles    []*os.File
	// AddSetup adds the calls that process 1 makes at its start.
	AddSetup func(*Script)
}

// Process is process 1. It has the namespaces of the thread that has started it, shares that thread's root
// and working directory, and is killed when that thread exits. The kernel then kills the rest of its namespace.
type Process struct {
	// ID is valid in the caller's namespace. The caller must reap it.
	ID                     int
	socket                 *os.File
	setup, command, reaper Script
	// reapedUsage is that of the last exitReport.
	reapedUsage atomic.Pointer[unix.Rusage]
	shared      sharedState
}

// Start creates process 1. The calling goroutine must be locked to its thread. AwaitSetup must follow.
func Start(config Config) (*Process, error) {
	reaper, err := openReaper()
	if err != nil {
		return nil, err
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	defer unix.Close(sockets[1])
	_ = unix.SetNonblock(sockets[0], true) // fails only for a closed descriptor
	p := &Process{socket: os.NewFile(uintptr(sockets[0]), "process 1")}
	unreleased.Store(p, nil)
	var descriptors []int
	for _, file := range slices.Concat(config.StandardFiles[:], config.ExtraFiles) {
		descriptors = append(descriptors, int(file.Fd()))
	}
	p.setup.AddCall("prctl", unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, int(unix.SIGKILL))
	addRenumbering(&p.setup, slices.Insert(descriptors, socketDescriptor, sockets[1], int(reaper.Fd())))
	config.AddSetup(&p.setup)
	p.reaper.AddCall("fcntl", unix.SYS_FCNTL, socketDescriptor, unix.F_SETFD, 0)
	p.reaper.AddCall("execveat", unix.SYS_EXECVEAT, reaperDescriptor, "", []string{reaperName}, []string{}, unix.AT_EMPTY_PATH)
	p.shared.initCalls, p.shared.reaperCalls = p.setup.calls, p.reaper.calls
	RunWithoutSignals(func() {
		const flags = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_NEWPID | uintptr(unix.SIGCHLD)
		p.ID = cloneProcess(unix.SYS_CLONE, flags, getStackTop(&p.shared.initStack), runInit, &p.shared)
	})
	if p.ID < 0 {
		p.Release()
		return nil, os.NewSyscallError("clone", unix.Errno(-p.ID))
	}
	return p, nil
}

// RunWithoutSignals calls run while the thread, to which the goroutine must be locked, blocks every signal.
func RunWithoutSignals(run func()) {
	var previous unix.Sigset_t
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{Val: [16]uint64{math.MaxUint64}}, &previous) // fails only for an invalid argument
	run()
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil)
}

// addRenumbering gives each of descriptors the number of its index, and closes all others.
func addRenumbering(script *Script, descriptors []int) {
	firstCopy := slices.Max(descriptors) + len(descriptors)
	for index, descriptor := range descriptors {
		script.AddCall("dup3", unix.SYS_DUP3, descriptor, firstCopy+index, 0)
	}
	for index := range descriptors {
		script.AddCall("dup3", unix.SYS_DUP3, firstCopy+index, index, 0)
	}
	script.AddCall("close_range", unix.SYS_CLOSE_RANGE, len(descriptors), math.MaxUint32, 0)
	script.AddCall("close_range", unix.SYS_CLOSE_RANGE, socketDescriptor, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)
}

// getStackTop leaves room for the frame of cloneProcess.
func getStackTop(stack *[stackWordCount]uint64) uintptr {
	const frameWordCount, alignment = 16, 16
	return uintptr(unsafe.Pointer(&stack[stackWordCount-frameWordCount])) &^ (alignment - 1)
}

func readMessage[Message any](socket *os.File) (message Message, err error) {
	_, err = socket.Read(unsafe.Slice((*byte)(unsafe.Pointer(&message)), unsafe.Sizeof(message)))
	return message, err
}

func (p *Process) awaitStep(script *Script) error {
	if _, err := readMessage[report](p.socket); err != nil {
		return cmp.Or(script.describeFailure(p.shared.failure), fmt.Errorf("%w: %w", ErrEnded, err))
	}
	return script.describeFailure(p.shared.failure)
}

// ErrEnded is the error of a step during which process 1 was killed.
var ErrEnded = errors.New("process 1 has ended")

func (p *Process) runCommandStep() error {
	_, _ = p.socket.Write([]byte{0}) // If this fails, so does the read.
	return p.awaitStep(&p.command)
}

// AwaitSetup returns the result of the calls of Config.AddSetup.
func (p *Process) AwaitSetup() error { return p.awaitStep(&p.setup) }

// ForkCommand creates the only child of process 1, in a new user namespace. The child waits for ExecCommand,
// and shares its descriptors with process 1 until then.
// If entersCgroup is set, Config.ExtraFiles[0] is the directory of the child's cgroup of version 2.
func (p *Process) ForkCommand(entersCgroup bool) error {
	// Without CLONE_VFORK, the kernel would apply the child's oom_score_adj, and its OOM kill, to the caller too.
	const flags = unix.CLONE_VM | unix.CLONE_VFORK | unix.CLONE_FILES | unix.CLONE_NEWUSER
	shared := &p.shared
	stackBottom, stackTop := uintptr(unsafe.Pointer(&shared.commandStack)), getStackTop(&shared.commandStack)
	shared.cloneNumber, shared.cloneArguments = unix.SYS_CLONE, [2]uintptr{flags | uintptr(unix.SIGCHLD), stackTop}
	if entersCgroup {
		shared.cloneRequest = cloneRequest{
			flags: flags | unix.CLONE_INTO_CGROUP, exitSignal: uint64(unix.SIGCHLD),
			stack: uint64(stackBottom), stackSize: uint64(stackTop - stackBottom), cgroup: FirstExtraDescriptor,
		}
		shared.cloneNumber = unix.SYS_CLONE3
		shared.cloneArguments = [2]uintptr{uintptr(unsafe.Pointer(&shared.cloneRequest)), unsafe.Sizeof(shared.cloneRequest)}
	}
	return p.runCommandStep()
}

// ExecCommand has the child make the calls of preparation, and then execute the program at path.
func (p *Process) ExecCommand(preparation Script, path string, arguments, environment []string) error {
	const signalSetBytes = 8
	p.command = preparation
	p.command.AddCall("sigprocmask", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, new(uint64), 0, signalSetBytes)
	p.command.AddCall(path, unix.SYS_EXECVE, path, arguments, environment)
	if p.command.err != nil {
		return p.command.err
	}
	p.shared.commandCalls = p.command.calls
	return p.runCommandStep()
}

// BeginReaping follows ExecCommand. Process 1 then closes the descriptors that the command's preparation has opened.
func (p *Process) BeginReaping() { _, _ = p.socket.Write([]byte{0}) } // If this fails, so does ReadExit.

// ReadExit waits for the exit of the command or an orphan. processID is valid in the new namespace. It fails once process 1 has ended.
func (p *Process) ReadExit() (processID int, status unix.WaitStatus, err error) {
	message, err := readMessage[exitReport](p.socket)
	if err == nil {
		p.reapedUsage.Store(&message.usage)
	}
	return message.processID, message.status, err
}

// GetReapedUsage returns the total CPU time, and the largest resident set, of the processes that ReadExit has returned and of
// those that they had reaped. The command's resident set is at least that of the caller at the time of ExecCommand.
func (p *Process) GetReapedUsage() (cpuTime time.Duration, maxResidentBytes int64) {
	usage := cmp.Or(p.reapedUsage.Load(), &unix.Rusage{})
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Maxrss << 10
}

// Release frees the memory of a process that has been reaped.
func (p *Process) Release() {
	p.socket.Close()
	unreleased.Delete(p)
}
