package sandbox

import (
	"encoding/binary"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A ptrace stop wakes a thread as a signal does. The kernel restarts most calls that had done nothing yet,
// but one that had transferred a part of its data returns a short count, and a few return EINTR.
// This file knows those calls, and continuation.go completes them.

const (
	// maxTransferBytes is the kernel's MAX_RW_COUNT, and maxVectorCount its UIO_MAXIOV.
	maxTransferBytes = 0x7ffff000
	maxVectorCount   = 1024
	// memoryDeviceMajor is the major number of /dev/zero, /dev/full, /dev/random and /dev/urandom.
	memoryDeviceMajor = 1
	amd64EpollWait    = 232
	// messageVectorOffset is that of msg_iov in struct msghdr. msg_iovlen and msg_control follow it.
	messageVectorOffset = 16
	wordBytes           = 8
)

type systemCall struct {
	number    uint64
	arguments [6]uint64
}

// isUntimedWait reports whether a call that has returned EINTR can be repeated as it is. A timeout would start again at each stop.
func (c systemCall) isUntimedWait() bool {
	switch c.number {
	case unix.SYS_SEMOP:
		return true
	case amd64EpollWait, unix.SYS_EPOLL_PWAIT:
		return int32(c.arguments[3]) < 0
	case unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
		return c.arguments[3] == 0
	case unix.SYS_RT_SIGTIMEDWAIT:
		return c.arguments[2] == 0
	}
	return false
}

// findRemainder returns a call that transfers the next part of c's data after doneBytes. It returns
// false if nothing remains, or if c may return a short count without a signal, as a read of a pipe does.
// The remainder of a nonblocking call is harmless: it either makes progress or fails at once.
func (c systemCall) findRemainder(threadID int, doneBytes uint64) (remainder systemCall, exists bool) {
	a := c.arguments
	// buffers alternates addresses and lengths, like an array of struct iovec.
	buffers, flags := a[1:3], a[3]
	switch c.number {
	case unix.SYS_GETRANDOM:
		address, length := findNextBuffer(a[:2], doneBytes)
		return systemCall{c.number, [6]uint64{address, length, a[2]}}, length > 0
	case unix.SYS_SENDFILE: // The kernel has advanced the offsets.
		_, c.arguments[3] = findNextBuffer([]uint64{0, a[3]}, doneBytes)
		return c, c.arguments[3] > 0 && statDescriptor(threadID, a[0]).Mode&unix.S_IFMT != unix.S_IFIFO
	case unix.SYS_COPY_FILE_RANGE:
		_, c.arguments[4] = findNextBuffer([]uint64{0, a[4]}, doneBytes)
		return c, c.arguments[4] > 0
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_WRITEV, unix.SYS_PWRITEV2:
		buffers = readWords(threadID, a[1], 2*min(a[2], maxVectorCount))
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		vector := readWords(threadID, a[1]+messageVectorOffset, 3)
		if hasControlBuffer := vector[2] != 0; hasControlBuffer && c.number == unix.SYS_RECVMSG {
			return remainder, false // Control messages end such a call early, and recvfrom would drop them.
		}
		buffers, flags = readWords(threadID, vector[0], 2*min(vector[1], maxVectorCount)), a[2]
	}
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITEV2:
		if c.number == unix.SYS_PWRITEV2 && a[5]&unix.RWF_NOWAIT != 0 {
			return remainder, false
		}
		remainder.number = unix.SYS_WRITE
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		remainder.number = unix.SYS_READ
	case unix.SYS_SENDTO, unix.SYS_SENDMSG:
		remainder.number, flags = unix.SYS_SENDTO, flags&^unix.MSG_FASTOPEN|unix.MSG_NOSIGNAL // A partial send raises no SIGPIPE.
	case unix.SYS_RECVFROM, unix.SYS_RECVMSG:
		remainder.number = unix.SYS_RECVFROM
	default:
		return remainder, false
	}
	address, length := findNextBuffer(buffers, doneBytes)
	remainder.arguments = [6]uint64{a[0], address, length, flags}
	return remainder, length > 0 && remainder.isAllOrError(threadID)
}

// isAllOrError reports whether a blocking read, write, sendto or recvfrom ends early only for a signal, a timeout, an error or the end of the data.
func (c systemCall) isAllOrError(threadID int) bool {
	status := statDescriptor(threadID, c.arguments[0])
	switch fileType := status.Mode & unix.S_IFMT; c.number {
	case unix.SYS_READ:
		return fileType == unix.S_IFCHR && unix.Major(status.Rdev) == memoryDeviceMajor
	case unix.SYS_RECVFROM:
		return c.arguments[3]&(unix.MSG_WAITALL|unix.MSG_PEEK|unix.MSG_OOB|unix.MSG_ERRQUEUE) == unix.MSG_WAITALL && isStreamSocket(threadID, c.arguments[0])
	default:
		return fileType == unix.S_IFIFO || fileType == unix.S_IFSOCK || fileType == unix.S_IFCHR
	}
}

// findNextBuffer returns what remains of the first of buffers that doneBytes do not cover.
func findNextBuffer(buffers []uint64, doneBytes uint64) (address, length uint64) {
	offset := doneBytes
	for buffer := range slices.Chunk(buffers, 2) {
		if offset < buffer[1] {
			return buffer[0] + offset, min(buffer[1]-offset, maxTransferBytes-min(doneBytes, maxTransferBytes))
		}
		offset -= buffer[1]
	}
	return 0, 0
}

// readWords returns count words of a thread's memory. Those that it cannot read are 0.
func readWords(threadID int, address, count uint64) []uint64 {
	data, words := make([]byte, count*wordBytes), make([]uint64, count)
	_, _ = unix.PtracePeekData(threadID, uintptr(address), data)
	for index := range words {
		words[index] = binary.NativeEndian.Uint64(data[index*wordBytes:])
	}
	return words
}

func statDescriptor(threadID int, descriptor uint64) (status unix.Stat_t) {
	_ = unix.Stat(getThreadDirectory(threadID)+"/fd/"+strconv.Itoa(int(int32(descriptor))), &status) // A failure leaves zeros.
	return status
}

func isStreamSocket(threadID int, descriptor uint64) bool {
	processID := int(sumFields(getThreadDirectory(threadID)+"/status", "Tgid"))
	duplicate, err := duplicateDescriptor(&openFile{processID: processID, descriptor: int(int32(descriptor))})
	if err != nil {
		return false
	}
	defer unix.Close(duplicate)
	socketType, _ := unix.GetsockoptInt(duplicate, unix.SOL_SOCKET, unix.SO_TYPE)
	return socketType == unix.SOCK_STREAM
}
