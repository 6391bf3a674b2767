package initprocess

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The functions of this file run in processes that share the caller's memory, and that the Go runtime does not know.
// Like the code between fork and exec in package syscall, they must not allocate, grow their stack,
// store a pointer or panic. Every signal is blocked, so no handler of the runtime runs in them.

const stackWordCount = 512

// sharedState is the memory through which the caller directs both processes.
type sharedState struct {
	initCalls, commandCalls, reaperCalls []call
	// cloneNumber and cloneArguments are the system call that creates the command's process.
	cloneNumber    uintptr
	cloneArguments [2]uintptr
	cloneRequest   cloneRequest
	// failure is the call for which a process has exited, if any.
	failure                 report
	initStack, commandStack [stackWordCount]uint64
}

// cloneRequest is the kernel's struct clone_args.
type cloneRequest struct {
	flags, _, _, _, exitSignal, stack, stackSize, _, _, _, cgroup uint64
}

// report is a message to the caller: the result of a step.
type report struct {
	errno syscall.Errno
	// callIndex is that of the call that has failed with errno, or cloneIndex.
	callIndex int
}

const cloneIndex = -1

//go:nosplit
//go:norace
func runCalls(calls []call) report {
	for index := range calls {
		c := &calls[index]
		if _, _, errno := syscall.RawSyscall6(c.number, c.arguments[0], c.arguments[1], c.arguments[2], c.arguments[3], c.arguments[4], 0); errno != 0 {
			return report{errno: errno, callIndex: index}
		}
	}
	return report{}
}

//go:nosplit
//go:norace
func exitProcess() { _, _, _ = syscall.RawSyscall6(unix.SYS_EXIT, 1, 0, 0, 0, 0, 0) }

// transferReport reads or writes one message, and exits if the caller is gone.
//
//go:nosplit
//go:norace
func transferReport(callNumber uintptr, message *report) {
	if count, _, errno := syscall.RawSyscall6(callNumber, socketDescriptor, uintptr(unsafe.Pointer(message)), unsafe.Sizeof(*message), 0, 0, 0); count == 0 || errno != 0 {
		exitProcess()
	}
}

//go:nosplit
//go:norace
func runInit(shared *sharedState) {
	message := runCalls(shared.initCalls)
	if message.errno != 0 { // socketDescriptor may not be the socket yet.
		shared.failure = message
		exitProcess()
	}
	transferReport(unix.SYS_WRITE, &message)
	transferReport(unix.SYS_READ, &message)
	if result := cloneProcess(shared.cloneNumber, shared.cloneArguments[0], shared.cloneArguments[1], runCommand, shared); result < 0 {
		shared.failure = report{errno: syscall.Errno(-result), callIndex: cloneIndex}
	}
	transferReport(unix.SYS_WRITE, &shared.failure)
	transferReport(unix.SYS_READ, &message)
	runCalls(shared.reaperCalls)
	runReaper() // The host forbids executable files in memory.
}

//go:nosplit
//go:norace
func runCommand(shared *sharedState) {
	var message report
	transferReport(unix.SYS_WRITE, &message)
	transferReport(unix.SYS_READ, &message)
	shared.failure = runCalls(shared.commandCalls)
	exitProcess()
}
