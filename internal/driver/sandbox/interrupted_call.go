package sandbox

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A ptrace stop wakes a thread as a signal does. The kernel restarts most calls that had done nothing yet,
// but one that had transferred a part of its data returns a short count, and a few return EINTR.
// This file and call_timeout.go know those calls, and continuation.go completes them.

const (
	// maxTransferBytes is the kernel's MAX_RW_COUNT, and maxVectorCount its UIO_MAXIOV.
	maxTransferBytes = 0x7ffff000
	maxVectorCount   = 1024
	// memoryDeviceMajor is the major number of /dev/zero, /dev/full, /dev/random and /dev/urandom.
	memoryDeviceMajor = 1
	amd64EpollWait    = 232
	amd64Select       = 23
	receiveModeFlags  = unix.MSG_WAITALL | unix.MSG_PEEK | unix.MSG_OOB | unix.MSG_ERRQUEUE
	// messageVectorOffset is that of msg_iov in struct msghdr. msg_iovlen, msg_control and msg_controllen follow it.
	messageVectorOffset = 16
	// A struct mmsghdr has batchEntryBytes, with msg_len at batchLengthOffset.
	batchEntryBytes, batchLengthOffset = 64, 56
	wordBytes                          = 8
)

type systemCall struct {
	number    uint64
	arguments [6]uint64
}

// remainder is a call that continues another. By default its result adds to the other's.
type remainder struct {
	systemCall
	// countAddress, unless it is 0, is that of the 32-bit count to which the result adds.
	countAddress uint64
	// isPeek is set if the call only waits for data.
	isPeek bool
	// replacesResult is set if the call repeats the other, which has consumed no data.
	replacesResult bool
	// peekedBytes is how far the repeated call has advanced the SO_PEEK_OFF of its socket, if that has one.
	peekedBytes int
}

// findRemainder returns a call that transfers the next part of c's data after doneCount bytes or messages. It
// returns false if nothing remains, or if c may return a short count without a signal, as a read of a pipe does.
// The remainder of a nonblocking call is harmless: it either makes progress or fails at once.
func (c systemCall) findRemainder(threadID int, doneCount uint64) (next remainder, exists bool) {
	a := c.arguments
	next.systemCall = c
	// buffers alternates addresses and lengths, like an array of struct iovec.
	buffers, flags, hasControlBuffer := a[1:3], a[3], false
	switch c.number {
	case unix.SYS_SENDMMSG, unix.SYS_RECVMMSG:
		return c.findBatchRemainder(threadID, doneCount)
	case unix.SYS_GETRANDOM:
		next.arguments[0], next.arguments[1] = findNextBuffer(a[:2], doneCount)
		return next, next.arguments[1] > 0
	case unix.SYS_SENDFILE: // The kernel has advanced the offsets.
		_, next.arguments[3] = findNextBuffer([]uint64{0, a[3]}, doneCount)
		return next, next.arguments[3] > 0 && statDescriptor(threadID, a[0]).Mode&unix.S_IFMT != unix.S_IFIFO
	case unix.SYS_COPY_FILE_RANGE:
		_, next.arguments[4] = findNextBuffer([]uint64{0, a[4]}, doneCount)
		return next, next.arguments[4] > 0
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_WRITEV, unix.SYS_PWRITEV2:
		buffers = readWords(threadID, a[1], 2*min(a[2], maxVectorCount))
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		header := readWords(threadID, a[1]+messageVectorOffset, 4)
		hasControlBuffer = header[2] != 0 && c.number == unix.SYS_RECVMSG
		if hasControlBuffer && header[3] != 0 && inspectSocket(threadID, a[0]).family == unix.AF_UNIX {
			return next, false // A control message may end such a call early.
		}
		buffers, flags = readWords(threadID, header[0], 2*min(header[1], maxVectorCount)), a[2]
	}
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITEV2:
		if c.number == unix.SYS_PWRITEV2 && a[5]&unix.RWF_NOWAIT != 0 {
			return next, false
		}
		next.number = unix.SYS_WRITE
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		next.number = unix.SYS_READ
	case unix.SYS_SENDTO, unix.SYS_SENDMSG:
		next.number, flags = unix.SYS_SENDTO, flags&^unix.MSG_FASTOPEN|unix.MSG_NOSIGNAL // A partial send raises no SIGPIPE.
	case unix.SYS_RECVFROM, unix.SYS_RECVMSG:
		if flags&receiveModeFlags == unix.MSG_WAITALL|unix.MSG_PEEK {
			_, length := findNextBuffer(buffers, doneCount)
			next.replacesResult, next.peekedBytes = true, int(doneCount)
			return next, length > 0 && inspectSocket(threadID, a[0]).hasWaitingPeeks()
		}
		next.number = unix.SYS_RECVFROM
	default:
		return next, false
	}
	address, length := findNextBuffer(buffers, doneCount)
	next.arguments = [6]uint64{a[0], address, length, flags}
	exists = length > 0 && next.isAllOrError(threadID)
	if exists && hasControlBuffer {
		return next.excludeDescriptors(threadID)
	}
	return next, exists
}

// excludeDescriptors limits a recvfrom to data that has arrived without descriptors, which it would drop. A second
// recvmsg cannot take them, because the kernel has overwritten the size of the control buffer.
func (r remainder) excludeDescriptors(threadID int) (next remainder, exists bool) {
	socket := inspectSocket(threadID, r.arguments[0])
	r.arguments[2] = min(r.arguments[2], max(1, socket.readableBytes))
	if r.isPeek = socket.readableBytes == 0; r.isPeek {
		r.arguments[3] |= unix.MSG_PEEK
	}
	return r, !socket.hasQueuedFiles
}

// findBatchRemainder is findRemainder for sendmmsg and recvmmsg, whose last message may be incomplete.
func (c systemCall) findBatchRemainder(threadID int, doneCount uint64) (next remainder, exists bool) {
	descriptor, entries, entryCount, flags, timeoutAddress := c.arguments[0], c.arguments[1], uint64(uint32(c.arguments[2])), c.arguments[3], c.arguments[4]
	last := systemCall{unix.SYS_RECVMSG, [6]uint64{descriptor, entries + (doneCount-1)*batchEntryBytes, flags}}
	switch {
	case c.number == unix.SYS_SENDMMSG:
		last.number, entryCount = unix.SYS_SENDMSG, min(entryCount, maxVectorCount)
	case flags&receiveModeFlags == unix.MSG_WAITALL|unix.MSG_PEEK && inspectSocket(threadID, descriptor).hasWaitingPeeks():
		// The stop may have shortened every message. A repetition would consume the error of a connection that has ended.
		next = remainder{systemCall: c, replacesResult: true}
		for index := range doneCount {
			next.peekedBytes += int(readCount(threadID, entries+index*batchEntryBytes+batchLengthOffset))
		}
		return next, inspectSocket(threadID, descriptor).readyEvents&unix.POLLHUP == 0
	case flags&unix.MSG_WAITFORONE != 0:
		return next, false
	}
	countAddress := last.arguments[1] + batchLengthOffset
	if next, exists = last.findRemainder(threadID, uint64(readCount(threadID, countAddress))); exists {
		next.countAddress = countAddress
		return next, true
	}
	hasTimedOut := c.number == unix.SYS_RECVMMSG && timeoutAddress != 0 && slices.Max(readWords(threadID, timeoutAddress, 2)) == 0
	c.arguments[1], c.arguments[2] = entries+doneCount*batchEntryBytes, entryCount-doneCount
	return remainder{systemCall: c}, doneCount < entryCount && !hasTimedOut
}

// isAllOrError reports whether a blocking read, write, sendto or recvfrom ends early only for a signal, a timeout, an error or the end of the data.
func (c systemCall) isAllOrError(threadID int) bool {
	status := statDescriptor(threadID, c.arguments[0])
	switch fileType := status.Mode & unix.S_IFMT; c.number {
	case unix.SYS_READ:
		return fileType == unix.S_IFCHR && status.Rdev_major == memoryDeviceMajor
	case unix.SYS_RECVFROM:
		return c.arguments[3]&receiveModeFlags == unix.MSG_WAITALL && inspectSocket(threadID, c.arguments[0]).kind == unix.SOCK_STREAM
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

func writeWords(threadID int, address uint64, words ...uint64) {
	data, _ := binary.Append(nil, binary.NativeEndian, words)    // fails only for a type of variable size
	_, _ = unix.PtracePokeData(threadID, uintptr(address), data) // fails only if the job has unmapped the words
}

// readCount returns a 32-bit count in a thread's memory. Both supported architectures are little-endian.
func readCount(threadID int, address uint64) uint32 {
	return uint32(readWords(threadID, address, 1)[0])
}

func addToCount(threadID int, address uint64, increment uint32) {
	data := binary.NativeEndian.AppendUint32(nil, readCount(threadID, address)+increment)
	_, _ = unix.PtracePokeData(threadID, uintptr(address), data) // fails only if the job has unmapped the count
}

func statDescriptor(threadID int, descriptor uint64) unix.Statx_t {
	file := findThreadFile(threadID, descriptor)
	_ = file.readStatus() // A failure leaves zeros.
	return file.status
}

// socketStatus is zero for a descriptor that is no socket.
type socketStatus struct {
	family, kind                int
	receiveTimeout, sendTimeout time.Duration
	readableBytes               uint64
	readyEvents                 int16
	isNonblocking               bool
	// hasQueuedFiles is read after readableBytes.
	hasQueuedFiles bool
}

// hasWaitingPeeks reports whether MSG_WAITALL applies to a peek. It does not on a Unix socket.
func (s socketStatus) hasWaitingPeeks() bool {
	return s.kind == unix.SOCK_STREAM && s.family != unix.AF_UNIX
}

func findThreadFile(threadID int, descriptor uint64) *openFile {
	directory := getThreadDirectory(threadID)
	return &openFile{processID: int(sumFields(directory+"/status", "Tgid")), descriptor: int(int32(descriptor)), directory: directory}
}

// addToPeekOffset changes the SO_PEEK_OFF of a thread's socket, if that has one.
func addToPeekOffset(threadID int, descriptor uint64, byteCount int) {
	if byteCount == 0 {
		return
	}
	duplicate, err := duplicateDescriptor(findThreadFile(threadID, descriptor))
	if err != nil {
		return
	}
	defer unix.Close(duplicate)
	if offset, err := unix.GetsockoptInt(duplicate, unix.SOL_SOCKET, unix.SO_PEEK_OFF); err == nil && offset >= 0 {
		_ = unix.SetsockoptInt(duplicate, unix.SOL_SOCKET, unix.SO_PEEK_OFF, max(0, offset+byteCount)) // fails only without the option
	}
}

func inspectSocket(threadID int, descriptor uint64) (status socketStatus) {
	if statDescriptor(threadID, descriptor).Mode&unix.S_IFMT != unix.S_IFSOCK {
		return status
	}
	file := findThreadFile(threadID, descriptor)
	duplicate, err := duplicateDescriptor(file)
	if err != nil {
		return status
	}
	defer unix.Close(duplicate)
	// For a connected socket none of these fails, and a failure leaves zeros.
	readTimeout := func(option int) time.Duration {
		timeout, _ := unix.GetsockoptTimeval(duplicate, unix.SOL_SOCKET, option)
		return convertTimeout(uint64(timeout.Sec), uint64(timeout.Usec)*uint64(time.Microsecond))
	}
	status.family, _ = unix.GetsockoptInt(duplicate, unix.SOL_SOCKET, unix.SO_DOMAIN)
	status.kind, _ = unix.GetsockoptInt(duplicate, unix.SOL_SOCKET, unix.SO_TYPE)
	status.receiveTimeout, status.sendTimeout = readTimeout(unix.SO_RCVTIMEO), readTimeout(unix.SO_SNDTIMEO)
	flags, _ := unix.FcntlInt(uintptr(duplicate), unix.F_GETFL, 0)
	requests := []unix.PollFd{{Fd: int32(duplicate), Events: unix.POLLIN | unix.POLLOUT}}
	_, _ = unix.Poll(requests, 0)
	status.isNonblocking, status.readyEvents = flags&unix.O_NONBLOCK != 0, requests[0].Revents
	readableBytes, _ := unix.IoctlGetUint32(duplicate, unix.TIOCINQ)
	status.readableBytes, status.hasQueuedFiles = uint64(readableBytes), hasQueuedFiles(file)
	return status
}
