// Package framed carries one bidirectional gRPC stream on a connection of its own, without HTTP/2.
//
// A server has thousands of such streams, most of whose messages are heartbeats. grpc-go passes each
// message through several goroutines that allocate, and a goroutine's first allocation in a garbage
// collection costs it 64 KiB of marking. Here a message takes no goroutine but its caller's, and
// neither a send nor the receipt of a heartbeat allocates. journal/agent-connections.md has the figures.
//
// A frame is a big-endian length of 4 bytes, and a protobuf message. If the length has statusFlag,
// the message is the google.rpc.Status with which the server ends the stream.
package framed

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// MaxMessageBytes bounds a message in each direction.
	MaxMessageBytes = 64 << 20

	// A timeout applies to each piece of pieceBytes, so that a large message can cross a slow link.
	pieceBytes = 16 << 10
	// A message of up to smallMessageBytes bypasses gRPC's codec, whose interface allocates.
	smallMessageBytes = 32

	headerBytes = 4
	statusFlag  = 1 << 31
	// lingerTimeout bounds the server's wait for the client to close. A close
	// with unread data would reset the connection, and could lose the last frames.
	lingerTimeout = 2 * time.Second
)

// Conn is a TLS connection whose Close does not wait for a peer that has stopped reading.
type Conn struct{ *tls.Conn }

// Close sends no close_notify alert. A frame's length already shows a truncation.
func (c Conn) Close() error { return c.NetConn().Close() }

// Stream implements grpc.ServerStream, without metadata. One goroutine may send while another receives.
type Stream struct {
	ctx        context.Context
	connection net.Conn
	// timeout bounds the transfer of each piece of a message, unless it is 0.
	timeout time.Duration

	readMutex sync.Mutex
	header    [headerBytes]byte
}

// NewClient returns the client's end, which closes connection when ctx ends.
func NewClient(ctx context.Context, connection net.Conn) *Stream {
	context.AfterFunc(ctx, func() { connection.Close() })
	return &Stream{ctx: ctx, connection: connection}
}

// Serve runs handle, sends its status, and closes connection. It closes connection
// earlier if ctx ends, or if either direction makes no progress for timeout.
func Serve(ctx context.Context, connection net.Conn, timeout time.Duration, handle func(*Stream) error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := NewClient(ctx, connection)
	stream.timeout = timeout
	result := status.Convert(handle(stream)).Proto()
	defer time.AfterFunc(lingerTimeout, cancel).Stop()
	if stream.writeFrame(result, statusFlag) == nil {
		// The handler may have left a goroutine in RecvMsg.
		stream.readMutex.Lock()
		defer stream.readMutex.Unlock()
		_, _ = io.Copy(io.Discard, connection) // It ends with the connection.
	}
}

// Context implements grpc.ServerStream.
func (s *Stream) Context() context.Context { return s.ctx }

// SetHeader implements grpc.ServerStream.
func (*Stream) SetHeader(metadata.MD) error { return nil }

// SendHeader implements grpc.ServerStream.
func (*Stream) SendHeader(metadata.MD) error { return nil }

// SetTrailer implements grpc.ServerStream.
func (*Stream) SetTrailer(metadata.MD) {}

// SendMsg returns once the connection has taken message, which is a proto.Message.
func (s *Stream) SendMsg(message any) error { return s.writeFrame(message.(proto.Message), 0) }

// sizedMessage is a message with generated code that fills a given buffer.
type sizedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (s *Stream) writeFrame(message proto.Message, flags uint32) (err error) {
	var size int
	sized, isSized := message.(sizedMessage)
	if isSized {
		size = sized.SizeVT()
	} else {
		size = proto.Size(message)
	}
	if size > MaxMessageBytes {
		return status.Errorf(codes.ResourceExhausted, "the message has %d bytes, limit %d", size, MaxMessageBytes)
	}
	frame := mem.DefaultBufferPool().Get(headerBytes + size)
	defer mem.DefaultBufferPool().Put(frame)
	binary.BigEndian.PutUint32(*frame, uint32(size)|flags)
	if isSized {
		_, err = sized.MarshalToSizedBufferVT((*frame)[headerBytes:])
	} else {
		_, err = proto.MarshalOptions{}.MarshalAppend((*frame)[:headerBytes], message)
	}
	if err != nil {
		return status.Errorf(codes.Internal, "encode a message: %v", err)
	}
	for piece := range slices.Chunk(*frame, pieceBytes) {
		s.setDeadline(s.connection.SetWriteDeadline)
		if _, err := s.connection.Write(piece); err != nil {
			return s.abort(codes.Unavailable, err)
		}
	}
	return nil
}

// RecvMsg replaces message, which is a proto.Message, with the next one. It returns the server's status
// if that has ended the stream. Its error is io.EOF if the status is OK, or the connection ended between two frames.
func (s *Stream) RecvMsg(message any) error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.setDeadline(s.connection.SetReadDeadline)
	if _, err := io.ReadFull(s.connection, s.header[:]); errors.Is(err, io.EOF) {
		return io.EOF
	} else if err != nil {
		return s.abort(codes.Unavailable, err)
	}
	length := binary.BigEndian.Uint32(s.header[:])
	if length&statusFlag == 0 {
		return s.readMessage(message.(proto.Message), int(length))
	}
	result := status.New(codes.OK, "").Proto()
	if err := s.readMessage(result, int(length&^statusFlag)); err != nil {
		return err
	}
	if result.Code == int32(codes.OK) {
		return io.EOF
	}
	return status.ErrorProto(result)
}

func (s *Stream) readMessage(message proto.Message, size int) error {
	if size == 0 {
		proto.Reset(message)
		return nil
	}
	if size > MaxMessageBytes {
		return s.abort(codes.ResourceExhausted, fmt.Errorf("the message has %d bytes, limit %d", size, MaxMessageBytes))
	}
	body := mem.DefaultBufferPool().Get(size)
	defer mem.DefaultBufferPool().Put(body)
	for piece := range slices.Chunk(*body, pieceBytes) {
		if _, err := io.ReadFull(s.connection, piece); err != nil {
			return s.abort(codes.Unavailable, err)
		}
		s.setDeadline(s.connection.SetReadDeadline)
	}
	if err := decodeMessage(*body, message); err != nil {
		return s.abort(codes.Internal, fmt.Errorf("decode a message: %w", err))
	}
	return nil
}

// decodeMessage replaces message, and keeps no reference to body.
func decodeMessage(body []byte, message proto.Message) error {
	if len(body) <= smallMessageBytes {
		return proto.Unmarshal(body, message)
	}
	proto.Reset(message)
	return encoding.GetCodecV2(grpcproto.Name).Unmarshal(mem.BufferSlice{mem.SliceBuffer(body)}, message)
}

func (s *Stream) setDeadline(set func(time.Time) error) {
	if s.timeout > 0 {
		_ = set(time.Now().Add(s.timeout)) // It fails only for a closed connection, as the next call will.
	}
}

// abort closes the connection, which also ends a call that is blocked in the other direction.
func (s *Stream) abort(code codes.Code, cause error) error {
	s.connection.Close()
	return status.Error(code, cause.Error())
}
