package sandbox

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

// maxTimeoutSeconds keeps a deadline from overflowing.
const maxTimeoutSeconds = 1 << 32

// callTimeout ends a call that the freezer repeats. The call's own timeout starts again with each repetition.
type callTimeout struct {
	// deadline is a value of readMonotonicClock.
	deadline time.Duration
	// result is what the call returns at its timeout.
	result int64
	// excludesStops is set for the timeout of a socket, whose peer may be stopped too.
	excludesStops bool
}

// recordStop precedes the resumption of a thread that stopped at stoppedAt.
func (t *callTimeout) recordStop(stoppedAt time.Duration) {
	if t.excludesStops {
		t.deadline += readMonotonicClock() - stoppedAt
	}
}

// deductStop takes a call that the kernel will restart. If that is a select, pselect6 or ppoll, the kernel has
// stored its remaining time in the job's memory, and this subtracts the duration of the stop from that.
func (c systemCall) deductStop(threadID int, duration time.Duration) {
	address, unit := c.arguments[4], time.Nanosecond
	switch c.number {
	case amd64Select:
		unit = time.Microsecond
	case unix.SYS_PSELECT6:
	case unix.SYS_PPOLL:
		address = c.arguments[2]
	default:
		return
	}
	if address == 0 {
		return
	}
	words := readWords(threadID, address, 2)
	if remaining := convertTimeout(words[0], words[1]*uint64(unit)); remaining > 0 && words[0] < maxTimeoutSeconds {
		remaining = max(0, remaining-duration)
		writeWords(threadID, address, uint64(remaining/time.Second), uint64(remaining%time.Second/unit))
	}
}

// findTimeout takes a call that has returned EINTR, and began no later than startedAt. The timeout is nil if the call has none.
func (c systemCall) findTimeout(threadID int, startedAt time.Duration) (timeout *callTimeout, isRepeatable bool) {
	readTimespec := func(address uint64, result int64) *callTimeout {
		if address == 0 {
			return nil
		}
		words := readWords(threadID, address, 2)
		return &callTimeout{deadline: startedAt + convertTimeout(words[0], words[1]), result: result}
	}
	switch a := c.arguments; c.number {
	case unix.SYS_SEMOP:
		return nil, true
	case amd64EpollWait, unix.SYS_EPOLL_PWAIT:
		if int32(a[3]) < 0 {
			return nil, true
		}
		return &callTimeout{deadline: startedAt + time.Duration(int32(a[3]))*time.Millisecond}, true
	case unix.SYS_EPOLL_PWAIT2:
		return readTimespec(a[3], 0), true
	case unix.SYS_SEMTIMEDOP:
		return readTimespec(a[3], -int64(unix.EAGAIN)), true
	case unix.SYS_RT_SIGTIMEDWAIT:
		return readTimespec(a[2], -int64(unix.EAGAIN)), true
	}
	duration, errno := c.findSocketTimeout(threadID), unix.EAGAIN
	if duration == 0 {
		return nil, false // The kernel restarts such a call itself.
	}
	if c.number == unix.SYS_CONNECT && inspectSocket(threadID, c.arguments[0]).family != unix.AF_UNIX {
		errno = unix.EINPROGRESS
	}
	return &callTimeout{deadline: startedAt + duration, result: -int64(errno), excludesStops: true}, true
}

// findSocketTimeout returns the SO_RCVTIMEO or SO_SNDTIMEO that applies to c, or 0.
func (c systemCall) findSocketTimeout(threadID int) time.Duration {
	switch a := c.arguments; c.number {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_PREADV2, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG, unix.SYS_ACCEPT, unix.SYS_ACCEPT4:
		return inspectSocket(threadID, a[0]).receiveTimeout
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_SENDFILE, unix.SYS_CONNECT:
		return inspectSocket(threadID, a[0]).sendTimeout
	case unix.SYS_SPLICE:
		return cmp.Or(inspectSocket(threadID, a[0]).receiveTimeout, inspectSocket(threadID, a[2]).sendTimeout)
	}
	return 0
}

// restartsTimeout reports whether progress gives r a new timeout. Linux has one for a whole receive or TCP send, and one for each buffer of other transfers.
func (r remainder) restartsTimeout(threadID int) bool {
	switch r.number {
	case unix.SYS_RECVFROM, unix.SYS_RECVMSG:
		return false
	case unix.SYS_WRITE, unix.SYS_SENDTO:
		return inspectSocket(threadID, r.arguments[0]).family == unix.AF_UNIX
	}
	return true
}

func convertTimeout(seconds, nanoseconds uint64) time.Duration {
	return time.Duration(min(seconds, maxTimeoutSeconds))*time.Second + time.Duration(nanoseconds)
}
