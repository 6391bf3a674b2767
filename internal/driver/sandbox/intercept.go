package sandbox

import (
	"context"
	"errors"
	"os"
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/initprocess"
)

const (
	// maxUnconfinedSessions is how many sessions a job may have at once, and still run on every CPU.
	maxUnconfinedSessions = 16
)

// The kernel's struct seccomp_notif, seccomp_notif_resp and seccomp_notif_addfd.
type (
	notification struct {
		id              uint64
		threadID, flags uint32
		number          uint32
		architecture    uint32
		instruction     uint64
		arguments       [6]uint64
	}
	notificationResponse struct {
		id           uint64
		value        int64
		negatedErrno int32
		flags        uint32
	}
	descriptorAddition struct {
		id                                 uint64
		flags, source, target, targetFlags uint32
	}
)

// interceptor answers the system calls that the filter passes to the supervisor.
// All are rare, and none depends on memory of the job, which could change meanwhile.
type interceptor struct {
	*namespaces
	listener int
	ownerID  int
	// freeSessionCount is how many more sessions are certain to be within maxUnconfinedSessions.
	freeSessionCount int
	isConfined       bool
}

func newInterceptor(n *namespaces, listener, ownerID int) *interceptor {
	return &interceptor{namespaces: n, listener: listener, ownerID: ownerID}
}

// serveCalls closes the listener once ctx has ended. It takes no thread while it waits.
func (i *interceptor) serveCalls(ctx context.Context) {
	_ = unix.SetNonblock(i.listener, true) // fails only for a closed descriptor
	file := os.NewFile(uintptr(i.listener), "listener")
	context.AfterFunc(ctx, func() { file.Close() })
	connection, _ := file.SyscallConn() // fails only for a nil file
	_ = connection.Read(func(listener uintptr) (isDone bool) {
		for ctx.Err() == nil && pollInput(listener)&(unix.POLLIN|unix.POLLERR) != 0 {
			// An interrupted poll gives POLLERR. The receipt fails if the caller was interrupted.
			var call notification
			if pollInput(listener)&unix.POLLIN != 0 && i.callListener(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) == nil {
				i.answerCall(&call)
			}
		}
		return false
	})
}

func (i *interceptor) callListener(request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(i.listener), request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}

func (i *interceptor) answerCall(call *notification) {
	response := notificationResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	var err error
	switch call.number {
	case unix.SYS_MEMFD_CREATE:
		err = i.createMemoryFile(call)
		if err == nil {
			return
		}
	case unix.SYS_SETSID:
		err = i.admitSession(int(call.threadID))
	case unix.SYS_SCHED_SETAFFINITY:
		if i.isConfined {
			response.flags = 0 // The call succeeds without effect.
		}
	}
	if errno, isErrno := errors.AsType[unix.Errno](err); isErrno {
		response.flags, response.negatedErrno = 0, -int32(errno)
	}
	_ = i.callListener(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response)) // fails only if the caller was interrupted
}

// createMemoryFile answers memfd_create with a nameless file in /tmp, whose usage the kernel counts
// exactly. The size of a real one is unknown once only a mapping or a socket's queue refers to it.
func (i *interceptor) createMemoryFile(call *notification) error {
	flags := uint32(call.arguments[1])
	if flags&^(unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING|unix.MFD_NOEXEC_SEAL|unix.MFD_EXEC) != 0 {
		return unix.EINVAL
	}
	descriptor, err := unix.Open(getRootPath(i.tree.initID)+temporaryDirectory, unix.O_TMPFILE|unix.O_EXCL|unix.O_RDWR|unix.O_CLOEXEC, 0o700)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := unix.Fchown(descriptor, i.ownerID, i.ownerID); err != nil {
		return err
	}
	addition := descriptorAddition{id: call.id, flags: unix.SECCOMP_ADDFD_FLAG_SEND, source: uint32(descriptor)}
	if flags&unix.MFD_CLOEXEC != 0 {
		addition.targetFlags = unix.O_CLOEXEC
	}
	// A signal that interrupted the request would complete the job's call with a result of 0.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	initprocess.RunWithoutSignals(func() { err = i.callListener(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&addition)) })
	return err
}

// admitSession precedes the setsid of a thread. With the kernel's autogroups, each session gets as much
// CPU time as the whole agent, whatever its priority. So a job with many sessions must leave one CPU free.
func (i *interceptor) admitSession(threadID int) error {
	if strings.TrimSpace(readText("/proc/sys/kernel/sched_autogroup_enabled")) != "1" {
		return nil
	}
	if i.freeSessionCount <= 0 && !i.isConfined {
		i.freeSessionCount = maxUnconfinedSessions - countSessions(i.tree.listProcesses())
	}
	if i.freeSessionCount > 0 {
		i.freeSessionCount--
		return nil
	}
	var cpus unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cpus); err != nil {
		return err
	}
	if cpus.Count() == 1 {
		return unix.EPERM
	}
	firstCPU := 0
	for !cpus.IsSet(firstCPU) {
		firstCPU++
	}
	cpus.Clear(firstCPU)
	if !i.isConfined {
		i.isConfined = true
		threadIDs, _ := i.tree.listThreads()
		for _, id := range threadIDs {
			_ = unix.SchedSetaffinity(id, &cpus) // fails only if the thread has exited
		}
	}
	return unix.SchedSetaffinity(threadID, &cpus) // The listing may have missed its creation.
}

func countSessions(processes []process) int {
	sessions := map[int]bool{}
	for _, p := range processes {
		sessions[p.sessionID] = true
	}
	return len(sessions)
}
