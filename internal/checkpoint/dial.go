package checkpoint

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/progress"
	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// dialStream opens a stream that lives until ctx ends, and sends hello. Its dial waits in the cell's queue.
func (t *Transport) dialStream(ctx context.Context, peer Peer, hello *pb.Hello) (*stream, error) {
	acquired, err := t.queue.acquireSlot(ctx, slotDial, rank{Priority(hello.Priority), t.lastTransferSequence.Add(1)}, []Peer{peer}, func() {})
	if err != nil {
		return nil, err
	}
	conn, err := t.dialInSlot(ctx, acquired)
	t.queue.releaseSlot(ctx, acquired, err)
	if err != nil {
		return nil, err
	}
	return t.beginStream(ctx, conn, peer, hello)
}

// dialExtraStream is dialStream for a transfer that has had its turn in the queue.
func (t *Transport) dialExtraStream(ctx context.Context, peer Peer, hello *pb.Hello) (*stream, error) {
	conn, err := t.dialPeer(ctx, peer, func() {})
	if err != nil {
		return nil, err
	}
	return t.beginStream(ctx, conn, peer, hello)
}

func (t *Transport) beginStream(ctx context.Context, conn net.Conn, peer Peer, hello *pb.Hello) (*stream, error) {
	s := newStream(ctx, conn, peer.Name, &t.link)
	if err := s.writeMessage(frameHello, hello); err != nil {
		s.close()
		return nil, err
	}
	go s.sendHeartbeats()
	return s, nil
}

func (t *Transport) dialInSlot(ctx context.Context, acquired *slot) (net.Conn, error) {
	conn, err := t.dialPeer(ctx, acquired.peer, acquired.recordProgress)
	if err == nil {
		t.queue.recordConnection(acquired)
	}
	return conn, err
}

// dialPeer fails once peer has sent nothing for the link's timeout. It calls onProgress for each step of the handshake.
func (t *Transport) dialPeer(ctx context.Context, peer Peer, onProgress func()) (net.Conn, error) {
	watchdog, dialCtx, cancel := progress.StartWatchdog(ctx, t.link.getTimeout())
	defer cancel()
	progressAt := time.Now()
	conn, err := t.config.Dial(progress.WithObserver(dialCtx, func() {
		t.link.recordDelay(peer.Name, time.Since(progressAt))
		progressAt = time.Now()
		watchdog.SetTimeout(t.link.getTimeout())
		onProgress()
	}), peer)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), fmt.Errorf("dial %s: %w: %w", peer.Name, ErrUnreachable, cmp.Or(context.Cause(dialCtx), err)))
	}
	t.link.recordAnswer(peer.Name)
	return conn, nil
}

// ProbePeer dials peer at once, ahead of the queue, and returns whether it has proved its identity. Meanwhile it
// passes to setSilent whether peer has now sent nothing for timeout, plus twice the delay of this cell's links.
func (t *Transport) ProbePeer(ctx context.Context, peer Peer, timeout time.Duration, setSilent func(bool)) bool {
	timer := time.AfterFunc(timeout+2*t.link.getDelay(), func() { setSilent(true) })
	defer timer.Stop()
	conn, err := t.dialPeer(ctx, peer, func() {
		timer.Reset(timeout + 2*t.link.getDelay())
		setSilent(false)
	})
	if err == nil {
		conn.Close()
	}
	return err == nil
}
