package checkpoint

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// frameType starts each frame: type (1 byte) | payload size (uint32) | payload.
type frameType byte

const (
	frameHello        frameType = iota + 1 // dialer: a Hello
	frameOffer                             // sender: an Offer
	frameRequest                           // receiver: a ChunkRequest
	frameData                              // sender: the chunks of the oldest unanswered request
	frameAddStream                         // receiver of a push: a join token
	frameOutcome                           // either side: an Outcome
	frameQuery                             // reader: a Query
	frameUpload                            // uploader: an Upload
	frameReply                             // cell: a Reply
	frameHeartbeat                         // either side: empty
	_                                      // unused
	frameS2Data                            // sender: frameData as an S2 block
	frameZstdData                          // sender: frameData as a Zstandard frame
	frameChecksum                          // holder: the CRC-32 of the next frameData, in the answer to a Query
	frameFilteredData                      // sender: frameData as deltas or byte planes
)

const (
	protocolVersion = 1
	frameHeaderSize = 5
	maxFrameBytes   = maxChunkSize
	// heartbeatsPerTimeout heartbeats are sent within one stall timeout.
	heartbeatsPerTimeout = 10
)

// stream is one framed connection. Both sides send heartbeats, so a peer that
// waits for a limiter or a working disk is distinguishable from one that has stalled.
// One goroutine may read while several write.
type stream struct {
	conn     net.Conn
	peerName string
	link     *linkMonitor
	// capability is Access.Capability.
	capability []byte
	// checkDisk is TransportConfig.CheckDisk on the side that stores a push or an upload, and otherwise nil.
	checkDisk func() error
	// ctx ends, and conn closes, on close or when the parent context ends.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// keepOpen withdraws the closing of conn, and reports whether that was in time.
	keepOpen func() bool

	writeMutex sync.Mutex

	// Only the reader uses the rest.
	payload buffer
	// renewalAt is when the read deadline of conn is next extended. While isIdle it is not.
	renewalAt time.Time
	isIdle    bool
	// hasReadFrame ignores heartbeats, which may be left from the previous stream on conn.
	hasReadFrame bool
	// hasPeerFailed is set once the peer has sent a failure as its outcome.
	hasPeerFailed bool
	// onProgress, if not nil, follows each read.
	onProgress func()
	// permit is set on the accepting side, once it has authorized the transfer.
	permit Permit
}

// newStream returns a stream that sends no heartbeats yet.
func newStream(ctx context.Context, conn net.Conn, peerName string, link *linkMonitor) *stream {
	s := &stream{conn: conn, peerName: peerName, link: link}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.keepOpen = context.AfterFunc(s.ctx, func() { conn.Close() })
	return s
}

func (s *stream) close() { s.cancel(net.ErrClosed) }

// detach closes a stream whose last frame has been read, and reports whether its
// connection is left open for another. That one skips any late heartbeat.
func (s *stream) detach() bool {
	isOpen := s.keepOpen()
	s.close()
	s.writeMutex.Lock() // waits for a heartbeat in progress
	defer s.writeMutex.Unlock()
	return isOpen
}

func (s *stream) sendHeartbeats() {
	ticker := time.NewTicker(s.link.getHeartbeatInterval())
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			err := s.checkProgress()
			if err == nil {
				err = s.writeFrame(frameHeartbeat, nil)
			}
			if err != nil {
				s.cancel(err)
			}
		case <-s.ctx.Done():
			return
		}
	}
}

// checkProgress returns an error if this side cannot complete the transfer. Its heartbeats would keep the peer waiting indefinitely.
func (s *stream) checkProgress() error {
	if s.checkDisk == nil {
		return nil
	}
	return s.checkDisk()
}

// wrapNetworkError returns the reason why the stream ended, if it has, and
// otherwise attributes err to the peer.
func (s *stream) wrapNetworkError(err error) error {
	if err == nil {
		return nil
	}
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	return fmt.Errorf("%s: %w: %w", s.peerName, ErrUnreachable, err)
}

func (s *stream) newProtocolError(format string, arguments ...any) error {
	return fmt.Errorf("%s sent %s: %w", s.peerName, fmt.Sprintf(format, arguments...), ErrCorrupt)
}

// Read reads from the connection, and fails if nothing arrives within the link's timeout.
func (s *stream) Read(data []byte) (int, error) {
	if s.isIdle {
		return s.conn.Read(data)
	}
	// Setting a deadline is costly, so it is renewed once a heartbeat interval, and set that much later.
	startedAt, interval := time.Now(), s.link.getHeartbeatInterval()
	if !startedAt.Before(s.renewalAt) {
		s.renewalAt = startedAt.Add(interval)
		if err := s.conn.SetReadDeadline(s.renewalAt.Add(s.link.getTimeout())); err != nil {
			return 0, err
		}
	}
	byteCount, err := s.conn.Read(data)
	if byteCount > 0 {
		s.link.recordDelay(s.peerName, time.Since(startedAt)-interval)
		if s.onProgress != nil {
			s.onProgress()
		}
	}
	return byteCount, err
}

// readFrame returns the next frame that is not a heartbeat. The payload is valid
// until the next read. It notices the end of ctx at the next heartbeat.
func (s *stream) readFrame(ctx context.Context) (frameType, []byte, error) {
	return s.readFrameInto(ctx, s.payload.resize)
}

// readFrameInto is readFrame with a payload that allocate provides, once a frame that has one has begun.
func (s *stream) readFrameInto(ctx context.Context, allocate func(size int) []byte) (frameType, []byte, error) {
	for ctx.Err() == nil {
		var header [frameHeaderSize]byte
		if _, err := io.ReadFull(s, header[:]); err != nil {
			return 0, nil, s.wrapNetworkError(err)
		}
		size := binary.LittleEndian.Uint32(header[1:])
		if size > maxFrameBytes {
			return 0, nil, s.newProtocolError("a frame of %d bytes, limit %d", size, maxFrameBytes)
		}
		var payload []byte
		if size > 0 {
			payload = allocate(int(size))
		}
		if _, err := io.ReadFull(s, payload); err != nil {
			return 0, nil, s.wrapNetworkError(err)
		}
		if kind := frameType(header[0]); kind != frameHeartbeat {
			s.hasReadFrame = true
			return kind, payload, nil
		}
	}
	return 0, nil, context.Cause(ctx)
}

// expectFrame reads a frame of the expected type, or the peer's failure.
func (s *stream) expectFrame(ctx context.Context, expected frameType) ([]byte, error) {
	kind, payload, err := s.readFrame(ctx)
	if err != nil || kind == expected {
		return payload, err
	}
	return nil, s.explainUnexpectedFrame(kind, payload)
}

// explainUnexpectedFrame returns the failure that the frame reports, or else a
// protocol error.
func (s *stream) explainUnexpectedFrame(kind frameType, payload []byte) error {
	if kind == frameOutcome {
		if _, err := s.decodeOutcome(payload); err != nil {
			return err
		}
	}
	return s.newProtocolError("an unexpected frame of type %d and %d bytes", kind, len(payload))
}

func (s *stream) readMessage(expected frameType, message proto.Message) error {
	payload, err := s.expectFrame(s.ctx, expected)
	if err == nil && proto.Unmarshal(payload, message) != nil {
		return s.newProtocolError("a malformed frame of type %d", expected)
	}
	return err
}

// decodeOutcome returns the peer's receipts, or its failure as an error.
func (s *stream) decodeOutcome(payload []byte) ([]*pb.Receipt, error) {
	outcome := &pb.Outcome{}
	if proto.Unmarshal(payload, outcome) != nil {
		return nil, s.newProtocolError("a malformed outcome")
	}
	s.hasPeerFailed = outcome.Failure != nil
	return outcome.Receipts, decodeFailure(s.peerName, outcome.Failure)
}

// writePreparedFrame writes a frame whose payload follows frameHeaderSize unused
// bytes. It has no deadline: the reader closes the stream if the peer stalls.
func (s *stream) writePreparedFrame(kind frameType, frame []byte) error {
	putFrameHeader(frame, kind)
	return s.writeBytes(frame)
}

func putFrameHeader(frame []byte, kind frameType) {
	frame[0] = byte(kind)
	binary.LittleEndian.PutUint32(frame[1:], uint32(len(frame)-frameHeaderSize))
}

func (s *stream) writeBytes(frames []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	_, err := s.conn.Write(frames)
	return s.wrapNetworkError(err)
}

func (s *stream) writeFrame(kind frameType, payload []byte) error {
	return s.writePreparedFrame(kind, append(make([]byte, frameHeaderSize, frameHeaderSize+len(payload)), payload...))
}

func (s *stream) writeMessage(kind frameType, message proto.Message) error {
	frame, err := appendMessageFrame(nil, kind, message)
	if err != nil {
		return err
	}
	return s.writeBytes(frame)
}

func appendMessageFrame(frames []byte, kind frameType, message proto.Message) ([]byte, error) {
	start := len(frames)
	frames, err := proto.MarshalOptions{}.MarshalAppend(append(frames, make([]byte, frameHeaderSize)...), message)
	if err == nil {
		putFrameHeader(frames[start:], kind)
	}
	return frames, err
}

// finish sends the outcome and waits for the peer to close, because closing a
// socket that has unread data resets the connection and may discard the outcome.
// A peer that has failed waits likewise, so this side then closes first.
func (s *stream) finish(receipts []*pb.Receipt, failure error) {
	defer s.close()
	if errors.Is(failure, ErrUnreachable) {
		return
	}
	timer := time.AfterFunc(s.link.getTimeout(), s.close)
	defer timer.Stop()
	if s.writeMessage(frameOutcome, &pb.Outcome{Receipts: receipts, Failure: encodeFailure(failure)}) == nil && !s.hasPeerFailed {
		_, _ = io.Copy(io.Discard, s) // any error also means that the peer is done
	}
}
