package consensus

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

// A connection starts with the protocol version and its kind, one byte each. Then
// come messages: the lengths of the header and of the Raft message, as little-endian
// u32, and those two as protobuf. TLS provides integrity.
const (
	protocolVersion = 1
	maxHeaderBytes  = 1 << 20
	maxRaftBytes    = raftlog.MaxEntryBytes + 2*maxAppendBytes
	ioBufferBytes   = 64 << 10
)

type connectionKind uint8

const (
	// connectionControl carries heartbeats, votes, pings and responses. They have a
	// connection of their own so that a backlog of entries cannot cause an election.
	connectionControl connectionKind = iota + 1
	connectionEntries
	connectionSnapshot
)

func appendMessage(buffer []byte, message Message) ([]byte, error) {
	start := len(buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, make([]byte, 8)...), message.Header)
	if err != nil {
		return nil, err
	}
	headerEnd := len(buffer)
	if buffer, err = message.appendRaft(buffer); err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(headerEnd-start-8))
	binary.LittleEndian.PutUint32(buffer[start+4:], uint32(len(buffer)-headerEnd))
	return buffer, nil
}

// messageReader decodes the messages of one connection.
type messageReader struct {
	source   *bufio.Reader
	from, to string
	buffer   []byte
}

func (r *messageReader) readMessage() (Message, error) {
	var lengths [8]byte
	if _, err := io.ReadFull(r.source, lengths[:]); err != nil {
		return Message{}, err
	}
	headerBytes, raftBytes := int(binary.LittleEndian.Uint32(lengths[:])), int(binary.LittleEndian.Uint32(lengths[4:]))
	if headerBytes > maxHeaderBytes || raftBytes > maxRaftBytes {
		return Message{}, fmt.Errorf("message has headerBytes=%d and raftBytes=%d, limits %d and %d", headerBytes, raftBytes, maxHeaderBytes, maxRaftBytes)
	}
	r.buffer = slices.Grow(r.buffer[:0], headerBytes+raftBytes)[:headerBytes+raftBytes]
	if _, err := io.ReadFull(r.source, r.buffer); err != nil {
		return Message{}, err
	}
	message := Message{From: r.from, To: r.to, Header: &consensuspb.Header{}}
	if err := proto.Unmarshal(r.buffer[:headerBytes], message.Header); err != nil || raftBytes == 0 {
		return message, err
	}
	message.Raft = &raftpb.Message{}
	return message, proto.Unmarshal(r.buffer[headerBytes:], message.Raft)
}
