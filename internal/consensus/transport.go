package consensus

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	linkQueueLength   = 8192
	dialTimeout       = 2 * time.Second
	redialInterval    = 50 * time.Millisecond
	keepaliveInterval = 500 * time.Millisecond
	// keepaliveTimeout replaces a connection that a partition has blocked, since TCP's
	// exponential backoff would keep it blocked long after the partition has healed.
	keepaliveTimeout = 3 * time.Second
)

type linkKey struct {
	peerName string
	kind     connectionKind
}

// link sends messages to one peer, for all groups, on one connection. It drops them
// while the peer is unreachable or the queue is full; Raft sends them again.
type link struct {
	linkKey
	host  *Host
	queue chan Message
	// demand asks for a connection. A peer that nobody writes to is not dialed.
	demand wait.Signal
}

// sendMessage queues a message without blocking.
func (h *Host) sendMessage(message Message) {
	key := linkKey{message.To, connectionControl}
	if message.Raft.GetType() == raftpb.MsgApp {
		key.kind = connectionEntries
	}
	link := h.getLink(key)
	select {
	case link.queue <- message:
	default:
	}
	link.demand.Notify()
}

func (h *Host) getLink(key linkKey) *link {
	h.mutex.RLock()
	existing := h.links[key]
	h.mutex.RUnlock()
	if existing != nil {
		return existing
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.links[key] == nil {
		h.links[key] = &link{linkKey: key, host: h, queue: make(chan Message, linkQueueLength), demand: wait.NewSignal()}
		h.workers.Go(h.links[key].run)
	}
	return h.links[key]
}

// dial opens a connection of the given kind.
func (h *Host) dial(ctx context.Context, peerName string, kind connectionKind) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := h.config.Dial(ctx, peerName)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := conn.Write([]byte{protocolVersion, byte(kind)}); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

func (l *link) run() {
	ctx := l.host.ctx
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.demand:
		}
		if conn, err := l.host.dial(ctx, l.peerName, l.kind); err != nil {
			l.host.config.Logger.Debug("cannot reach a peer", "peer", l.peerName, "error", err)
		} else {
			l.serveConnection(conn)
		}
		for range len(l.queue) {
			<-l.queue
		}
		wait.Sleep(ctx, redialInterval)
	}
}

func (l *link) serveConnection(conn net.Conn) {
	if l.kind == connectionControl {
		// Connects early, so that a new leader's first append waits for no handshake.
		l.host.getLink(linkKey{l.peerName, connectionEntries}).demand.Notify()
	}
	ctx, cancel := context.WithCancel(l.host.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	l.host.workers.Go(func() {
		defer cancel()
		if err := readKeepalives(conn); ctx.Err() == nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			l.host.reportPeerDown(l.peerName)
		}
	})
	if err := l.writeMessages(ctx, conn); ctx.Err() == nil {
		l.host.config.Logger.Debug("lost the connection to a peer", "peer", l.peerName, "error", err)
		l.host.reportPeerDown(l.peerName)
	}
}

// writeMessages sends whatever has queued up in one write, until conn fails.
func (l *link) writeMessages(ctx context.Context, conn net.Conn) error {
	var buffer []byte
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case message := <-l.queue:
			if extended, err := appendMessage(buffer, message); err == nil {
				buffer = extended
			} else if !errors.Is(err, errUnreadable) {
				return err
			}
		}
		if len(l.queue) == 0 || len(buffer) >= ioBufferBytes {
			if _, err := conn.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
}

func readKeepalives(conn net.Conn) error {
	buffer := make([]byte, 16)
	for {
		if err := conn.SetReadDeadline(time.Now().Add(keepaliveTimeout)); err != nil {
			return err
		}
		if _, err := conn.Read(buffer); err != nil {
			return err
		}
	}
}

func writeKeepalives(ctx context.Context, conn net.Conn) {
	for wait.Sleep(ctx, keepaliveInterval) {
		if _, err := conn.Write([]byte{0}); err != nil {
			return
		}
	}
}

// Accept serves a connection that peerName has opened and authenticated. It returns
// when the connection ends or the host closes, and closes conn.
func (h *Host) Accept(peerName string, conn net.Conn) {
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	defer conn.Close()
	context.AfterFunc(ctx, func() { conn.Close() })

	reader := &messageReader{source: bufio.NewReaderSize(conn, ioBufferBytes), from: peerName, to: h.config.Name}
	var preamble [2]byte
	if _, err := io.ReadFull(reader.source, preamble[:]); err != nil || preamble[0] != protocolVersion {
		h.config.Logger.Warn("refused a connection from a peer", "peer", peerName, "protocol_version", preamble[0], "expected", protocolVersion, "error", err)
		return
	}
	if connectionKind(preamble[1]) == connectionSnapshot {
		if err := h.receiveSnapshot(conn, reader); err != nil {
			h.config.Logger.Warn("cannot receive a snapshot", "peer", peerName, "error", err)
		}
		return
	}
	go func() {
		defer cancel()
		writeKeepalives(ctx, conn)
	}()
	for {
		message, err := reader.readMessage()
		if err != nil {
			// Reported again after the last message, which may have renewed the leader's lease.
			h.reportPeerDown(peerName)
			return
		}
		if message.Raft.GetType() != raftpb.MsgSnap {
			h.deliverMessage(message)
		}
	}
}
