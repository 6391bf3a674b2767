package gateway

import (
	"net"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// descriptorRange is a range of file descriptors, as distances below the limit.
type descriptorRange struct{ start, end int }

// In the order in which their connections are reset.
var (
	rawDescriptors    = descriptorRange{start: 256, end: 0}
	clientDescriptors = descriptorRange{start: 1280, end: 256}
)

const (
	// minDescriptorLimit keeps the duplicates from taking a large part of a low limit.
	minDescriptorLimit = 8192
	// maxDescriptorLimit keeps the kernel's descriptor table at 1 MiB.
	maxDescriptorLimit = 1 << 17
)

// orderedConn is a connection that can be among the first to be reset when the process is killed.
//
// That reset starts an election, and sends a client to another server. Linux
// releases the files of a dead process one at a time, by descending number of
// their highest descriptor, so the oldest connections would wait for those of
// all agents. A duplicate with a high number moves a connection to the front.
// The order is not documented, and only the speed of a failover depends on it.
// journal/failover.md has the measurements.
type orderedConn struct {
	net.Conn
	// duplicate is 0 if there is none.
	duplicate atomic.Int64
}

// duplicateInto does nothing if the range is full. It must not overlap Close.
func (c *orderedConn) duplicateInto(descriptors descriptorRange) {
	var limit unix.Rlimit
	socket, isSocket := c.Conn.(syscall.Conn)
	if !isSocket || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil || limit.Cur < minDescriptorLimit {
		return
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return
	}
	top := int(min(limit.Cur, maxDescriptorLimit))
	_ = rawConn.Control(func(descriptor uintptr) { // It fails only for a closed connection.
		duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, top-descriptors.start)
		if err == nil && duplicate < top-descriptors.end {
			c.duplicate.Store(int64(duplicate))
		} else if err == nil {
			unix.Close(duplicate)
		}
	})
}

func (c *orderedConn) Close() error {
	if duplicate := c.duplicate.Swap(0); duplicate != 0 {
		unix.Close(int(duplicate))
	}
	return c.Conn.Close()
}
