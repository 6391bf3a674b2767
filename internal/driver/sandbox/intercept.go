package sandbox

import (
	"errors"
	"math"
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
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
	listener int
	ownerID  int
	// freeSessionCount is how many more sessions are certain to be within maxUnconfinedSessions.
	freeSessionCount int
	isConfined       bool
}

func (i *interceptor) serveCalls() {
	// A signal that interrupts SECCOMP_IOCTL_NOTIF_ADDFD would complete the job's call with a result of 0.
	runtime.LockOSThread()
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{math.MaxUint64}}, nil) // fails only for an invalid argument
	for {
		var call notification
		err := i.callListener(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call))
		if err == nil {
			i.answerCall(&call)
		} else if !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT) { // ENOENT: the caller was interrupted.
			return
		}
	}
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
	descriptor, err := unix.Open(temporaryDirectory, unix.O_TMPFILE|unix.O_EXCL|unix.O_RDWR|unix.O_CLOEXEC, 0o700)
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
	return i.callListener(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&addition))
}

// admitSession precedes the setsid of a thread. With the kernel's autogroups, each session gets as much
// CPU time as the whole agent, whatever its priority. So a job with many sessions must leave one CPU free.
func (i *interceptor) admitSession(threadID int) error {
	if strings.TrimSpace(readText("/proc/sys/kernel/sched_autogroup_enabled")) != "1" {
		return nil
	}
	if i.freeSessionCount <= 0 && !i.isConfined {
		i.freeSessionCount = maxUnconfinedSessions - countSessions()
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
		for _, id := range listJobThreads() {
			_ = unix.SchedSetaffinity(id, &cpus) // fails only if the thread has exited
		}
	}
	return unix.SchedSetaffinity(threadID, &cpus) // The listing may have missed its creation.
}

func countSessions() int {
	sessions := map[int]bool{}
	for _, p := range listJobProcesses() {
		sessions[p.sessionID] = true
	}
	return len(sessions)
}
