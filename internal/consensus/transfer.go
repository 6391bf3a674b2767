package consensus

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httputil"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// A snapshot has a connection of its own. The sender writes the message from
// Node.BeginSnapshot and waits for a one-byte acknowledgement. It then writes the data in
// HTTP's chunked encoding, whose terminator tells a complete snapshot from a broken
// connection, and waits for one byte that says that the snapshot is staged.
// A transfer has no deadline: it ends when the peer stops answering pings.
const (
	snapshotRetryDelay = 250 * time.Millisecond
	snapshotChunkBytes = 256 << 10
)

// startSnapshotSender replaces any transfer to the same member. It requires g.mutex.
func (g *Group) startSnapshotSender(to string) {
	if cancelPrevious := g.snapshotSenders[to]; cancelPrevious != nil {
		cancelPrevious()
	}
	if g.isClosed {
		return
	}
	ctx, cancel := context.WithCancel(g.ctx)
	g.snapshotSenders[to] = cancel
	g.workers.Go(func() {
		defer cancel()
		err := g.sendSnapshot(ctx, to)
		if err != nil && g.ctx.Err() == nil {
			g.node.logger.Warn("cannot send a snapshot", "peer", to, "error", err)
			wait.Sleep(ctx, snapshotRetryDelay)
		}
		g.updateNode(func(node *Node) {
			if ctx.Err() == nil {
				node.FinishSnapshot(to, err == nil)
			}
		})
	})
}

func (g *Group) sendSnapshot(ctx context.Context, to string) error {
	snapshot, err := g.config.Snapshots.OpenSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var message Message
	err = ErrClosed
	g.updateNode(func(node *Node) { message, err = node.BeginSnapshot(to, snapshot.Position()) })
	if err != nil {
		return err
	}
	conn, err := g.host.dial(ctx, to, connectionSnapshot)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer g.closeWhenUnreachable(ctx, conn, to)()
	return writeSnapshot(&countingConn{Conn: conn, report: func(byteCount int64) {
		g.updateNode(func(node *Node) { node.recordSnapshotProgress(to, byteCount) })
	}}, message, snapshot)
}

// countingConn reports the total of the bytes written after each write.
type countingConn struct {
	net.Conn
	byteCount int64
	report    func(byteCount int64)
}

func (c *countingConn) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.byteCount += int64(byteCount)
	c.report(c.byteCount)
	return byteCount, err
}

// closeWhenUnreachable closes conn when ctx ends or the peer stops answering pings,
// until the returned function is called.
func (g *Group) closeWhenUnreachable(ctx context.Context, conn net.Conn, peerName string) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer conn.Close()
		_ = g.pollUntilDone(ctx, func(node *Node) (bool, error) { return node.isUnresponsive(node.peers.getPeer(peerName)), nil })
	}()
	return cancel
}

func writeSnapshot(conn net.Conn, message Message, snapshot raftlog.Snapshot) error {
	offer, err := appendMessage(nil, message)
	if err != nil {
		return err
	}
	if _, err := conn.Write(offer); err != nil {
		return err
	}
	var answer [1]byte
	if _, err := io.ReadFull(conn, answer[:]); err != nil {
		return fmt.Errorf("the peer did not accept the snapshot: %w", err)
	}
	chunks := httputil.NewChunkedWriter(conn)
	buffered := bufio.NewWriterSize(chunks, snapshotChunkBytes)
	if _, err := snapshot.WriteTo(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	if err := chunks.Close(); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, answer[:]); err != nil {
		return fmt.Errorf("the peer did not stage the snapshot: %w", err)
	}
	return nil
}

func (h *Host) receiveSnapshot(conn net.Conn, reader *messageReader) error {
	message, err := reader.readMessage()
	if err != nil {
		return err
	}
	id := GroupID(message.Header.GetGroup())
	group := h.getGroup(id)
	if group == nil {
		return fmt.Errorf("group %d is not open", id)
	}
	return group.receiveSnapshot(conn, reader.source, message)
}

func (g *Group) receiveSnapshot(conn net.Conn, source io.Reader, message Message) error {
	if !g.stagingMutex.TryLock() {
		return errors.New("another snapshot is being received")
	}
	defer g.stagingMutex.Unlock()
	isAccepted := false
	g.updateNode(func(node *Node) {
		isAccepted = node.AcceptsSnapshot(message)
		if isAccepted {
			g.workers.Add(1)
		}
	})
	if !isAccepted {
		return errors.New("the replica is probing, in a later term, or installing another snapshot")
	}
	defer g.workers.Done()
	defer g.closeWhenUnreachable(g.ctx, conn, message.From)()
	if _, err := conn.Write([]byte{1}); err != nil {
		return err
	}
	if err := g.config.Snapshots.StageSnapshot(message.GetSnapshotPosition(), httputil.NewChunkedReader(source)); err != nil {
		return err
	}
	g.updateNode(func(node *Node) { node.Step(message) })
	_, err := conn.Write([]byte{1})
	return err
}
