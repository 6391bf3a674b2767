package sandbox

import (
	"encoding/binary"
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// unixDiagRequest is a netlink message with a struct unix_diag_req. See sock_diag(7).
type unixDiagRequest struct {
	Header              unix.NlMsghdr
	Family              uint8
	_                   [3]uint8
	States, Inode, Show uint32
	_                   [2]uint32
}

// unixSocketQueues is a struct unix_diag_msg with its first attribute, UNIX_DIAG_RQLEN.
type unixSocketQueues struct {
	_, _, State, _              uint8
	Inode                       uint32
	_                           [2]uint32
	_                           unix.NlAttr
	ReadableBytes, ChargedBytes uint32
}

// listUnixSockets returns the Unix sockets of the network namespace that do not listen, including those
// that no process has open. It returns none on a kernel without unix_diag.
func listUnixSockets() (sockets []unixSocketQueues) {
	const showQueueLengths = 0x10 // UDIAG_SHOW_RQLEN
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	request := unixDiagRequest{Family: unix.AF_UNIX, States: math.MaxUint32 &^ (1 << unix.BPF_TCP_LISTEN), Show: showQueueLengths}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	encoded, _ := binary.Append(nil, binary.NativeEndian, request) // fails only for a type of variable size
	if _, err := unix.Write(descriptor, encoded); err != nil {
		return nil
	}
	for buffer := make([]byte, readBufferBytes); ; {
		byteCount, err := unix.Read(descriptor, buffer)
		if err != nil {
			return sockets
		}
		messages, _ := syscall.ParseNetlinkMessage(buffer[:byteCount]) // The kernel sends whole messages.
		for _, message := range messages {
			var socket unixSocketQueues
			if _, err := binary.Decode(message.Data, binary.NativeEndian, &socket); err != nil || message.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
				return sockets
			}
			sockets = append(sockets, socket)
		}
	}
}

// measureQueuedSockets returns the two sums of measureBuffers for the Unix sockets that are not among openFiles, such as those in an SCM_RIGHTS message.
func measureQueuedSockets(openFiles []*openFile) (readableBytes, chargedBytes int64) {
	isOpen := map[uint64]bool{}
	for _, file := range openFiles {
		isOpen[file.status.Ino] = isOpen[file.status.Ino] || file.hasType(unix.S_IFSOCK)
	}
	for _, socket := range listUnixSockets() {
		if !isOpen[uint64(socket.Inode)] {
			readableBytes += int64(socket.ReadableBytes)
			chargedBytes += int64(socket.ChargedBytes)
		}
	}
	return readableBytes, chargedBytes
}
