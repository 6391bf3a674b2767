package sandbox

import (
	"context"
	"errors"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/initprocess"
)

const (
	// maxUnconfinedSessions is how many sessions a job may have at once, and still run on every CPU.
	maxUnconfinedSessions = 16
	// Calls that wait for a hostFileLock are retried after lockRetryInterval, and take at most one part in lockRetryCostRatio of a core.
	lockRetryInterval  = 20 * time.Millisecond
	lockRetryCostRatio = 20
	// deviceCheckInterval is for how long the supervisor may keep a locked device open after the job has closed it.
	deviceCheckInterval = 500 * time.Millisecond
	// A thread waits callPollTimeout for the next call, so that the job's account has the cost of frequent wakeups too.
	callPollTimeout = 5 * time.Millisecond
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
// None depends on memory of the job, which could change meanwhile.
type interceptor struct {
	*namespaces
	account                   *ServiceAccount
	listener                  int
	ownerID                   int
	memoryBytes, storageBytes int64
	// stateMountID is that of WorkingDirectory, and scratchDevice that of /tmp and /dev/shm.
	stateMountID, scratchDevice uint64
	// refusedMemoryBytes is the length of the last preallocation that was refused for exceeding memoryBytes, or 0.
	refusedMemoryBytes atomic.Int64
	// freeSessionCount is how many more sessions are certain to be within maxUnconfinedSessions.
	freeSessionCount int
	isConfined       bool
	locks            hostFileLocks
	// lockWaiters are the flock calls that have no answer yet.
	lockWaiters []notification
	// retryAt is when retryLocks is due, or zero.
	retryAt time.Time
}

func newInterceptor(n *namespaces, listener int, config setup, account *ServiceAccount) *interceptor {
	i := &interceptor{
		namespaces: n, account: account, listener: listener, ownerID: config.OwnerID,
		memoryBytes: config.MemoryBytes, storageBytes: config.StorageBytes, locks: hostFileLocks{tree: n.tree},
	}
	i.stateMountID, i.scratchDevice = i.statPath(WorkingDirectory).Mnt_id, getDevice(i.statPath(temporaryDirectory))
	return i
}

// serveCalls closes the listener once ctx has ended. It takes no thread while it waits.
func (i *interceptor) serveCalls(ctx context.Context) {
	_ = unix.SetNonblock(i.listener, true) // fails only for a closed descriptor
	file := os.NewFile(uintptr(i.listener), "listener")
	context.AfterFunc(ctx, func() { file.Close() })
	connection, _ := file.SyscallConn() // fails only for a nil file
	defer i.locks.releaseLocks(func(hostFileLock) bool { return true })
	for ctx.Err() == nil {
		deadline := i.retryAt
		isDone := func() bool { return ctx.Err() != nil || i.isRetryDue() || !i.retryAt.Equal(deadline) }
		_ = file.SetReadDeadline(deadline) // These three fail only at the deadline, or once file is closed.
		_ = connection.Read(func(uintptr) bool {
			for hasCalls := true; hasCalls && !isDone(); {
				i.account.Wait(0)
				i.account.Charge(func() { hasCalls = i.answerNextCall() })
			}
			return isDone()
		})
		if i.isRetryDue() {
			_ = connection.Control(func(uintptr) { i.account.Charge(i.retryLocks) })
		}
	}
}

// answerNextCall returns false if no call has arrived within callPollTimeout.
func (i *interceptor) answerNextCall() bool {
	events := pollInput(uintptr(i.listener), callPollTimeout)
	// The receipt fails if the caller was interrupted.
	var call notification
	if events&unix.POLLIN != 0 && i.callListener(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) == nil {
		i.answerCall(&call)
	}
	return events&(unix.POLLIN|unix.POLLERR) != 0 // An interrupted poll gives POLLERR.
}

func (i *interceptor) isRetryDue() bool { return !i.retryAt.IsZero() && !time.Now().Before(i.retryAt) }

// scheduleRetry follows each change of the locks or their waiters.
func (i *interceptor) scheduleRetry() {
	delay := lockRetryInterval
	if len(i.lockWaiters) == 0 {
		if delay = deviceCheckInterval; !i.locks.hasDeviceLock() {
			return
		}
	}
	if retryAt := time.Now().Add(delay); i.retryAt.IsZero() || retryAt.Before(i.retryAt) {
		i.retryAt = retryAt
	}
}

func (i *interceptor) retryLocks() {
	startedAt, waiters := time.Now(), i.lockWaiters
	i.lockWaiters, i.retryAt = nil, time.Time{}
	i.locks.releaseClosedDevices()
	for _, call := range waiters {
		if i.callListener(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&call.id)) == nil {
			i.answerCall(&call)
		}
	}
	if i.scheduleRetry(); !i.retryAt.IsZero() {
		i.retryAt = i.retryAt.Add(lockRetryCostRatio * time.Since(startedAt))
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
	case unix.SYS_FALLOCATE:
		err = i.admitPreallocation(statDescriptor(int(call.threadID), call.arguments[0]), int64(call.arguments[3]))
	case unix.SYS_FLOCK:
		defer i.scheduleRetry()
		var isEmulated bool
		if isEmulated, err = i.lockHostFile(call); isEmulated {
			response.flags = 0
		}
		if errors.Is(err, unix.EWOULDBLOCK) && call.arguments[1]&unix.LOCK_NB == 0 {
			i.lockWaiters = append(i.lockWaiters, *call)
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

// admitPreallocation precedes a fallocate. It leaves a negative length to the kernel.
func (i *interceptor) admitPreallocation(file unix.Statx_t, length int64) error {
	switch isInMemory := i.isInMemory(file); {
	case isInMemory && length > i.memoryBytes:
		i.refusedMemoryBytes.Store(length)
		return unix.EDQUOT
	case !isInMemory && length > i.storageBytes:
		return unix.EDQUOT
	}
	return nil
}

func (i *interceptor) statPath(path string) (status unix.Statx_t) {
	_ = unix.Statx(unix.AT_FDCWD, getRootPath(i.tree.initID)+path, 0, unix.STATX_MNT_ID, &status) // fails only once the job is gone
	return status
}

// isInMemory reports whether a file is in the job's /tmp or /dev/shm, or is one of memfd_create.
func (i *interceptor) isInMemory(file unix.Statx_t) bool {
	return getDevice(file) == i.scratchDevice || getDevice(file) == findMemoryFileDevice()
}

var findMemoryFileDevice = sync.OnceValue(func() uint64 {
	var status unix.Stat_t
	if descriptor, err := unix.MemfdCreate("probe", unix.MFD_CLOEXEC); err == nil {
		_, _ = unix.Fstat(descriptor, &status), unix.Close(descriptor) // A failure matches no file.
	}
	return status.Dev
})

func getDevice(file unix.Statx_t) uint64 { return unix.Mkdev(file.Dev_major, file.Dev_minor) }

// isPrivate reports whether no other job can open file.
func (i *interceptor) isPrivate(file *openFile) bool {
	return file.hasType(unix.S_IFIFO) || file.hasType(unix.S_IFSOCK) || file.status.Mnt_id == i.stateMountID ||
		i.isInMemory(file.status) || getDevice(file.status) == i.overlayDevice
}

// lockHostFile takes a flock call. It leaves an invalid one to the kernel, and one for a file that no other job can lock.
func (i *interceptor) lockHostFile(call *notification) (isEmulated bool, err error) {
	file, operation := findThreadFile(int(call.threadID), call.arguments[0]), int(int32(call.arguments[1]))&^unix.LOCK_NB
	if operation != unix.LOCK_SH && operation != unix.LOCK_EX && operation != unix.LOCK_UN || file.readStatus() != nil || i.isPrivate(file) {
		return false, nil
	}
	duplicate, err := duplicateDescriptor(file)
	if err != nil {
		return true, unix.ENOLCK
	}
	return true, i.locks.applyOperation(duplicate, operation)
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
