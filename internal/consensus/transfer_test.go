package consensus

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// zeroSnapshot writes size zeros, and then returns err.
type zeroSnapshot struct {
	raftlog.Snapshot
	size int
	err  error
}

func (s zeroSnapshot) WriteTo(destination io.Writer) (int64, error) {
	block := make([]byte, 64<<10)
	for range s.size / len(block) {
		if _, err := destination.Write(block); err != nil {
			return 0, err
		}
	}
	return int64(s.size), s.err
}

// countingStore discards a snapshot and counts its bytes.
type countingStore struct {
	SnapshotStore
	byteCount int64
}

func (s *countingStore) StageSnapshot(_ Position, source io.Reader) (err error) {
	s.byteCount, err = io.Copy(io.Discard, source)
	return err
}

func TestSnapshotStreamDistinguishesTruncationFromEnd(t *testing.T) {
	const size = 64 << 20
	for _, expectedErr := range []error{nil, io.ErrUnexpectedEOF} {
		nodes, store := newManualGroup(t, "a", "b", "c").nodes, &countingStore{}
		host := NewHost(HostConfig{Name: "b", Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }})
		receiver := &Group{host: host, config: GroupConfig{Snapshots: store}, node: nodes["b"], ctx: t.Context()}
		offer, err := nodes["a"].BeginSnapshot("b", nodes["a"].delivered)
		require.NoError(t, err)
		local, remote := net.Pipe()
		go func() {
			defer local.Close()
			_ = writeSnapshot(local, offer, zeroSnapshot{size: size, err: expectedErr})
		}()

		reader := &messageReader{source: bufio.NewReader(remote), from: "a", to: "b"}
		offer, err = reader.readMessage()
		require.NoError(t, err)
		err = receiver.receiveSnapshot(remote, reader.source, offer)

		if !errors.Is(err, expectedErr) || err == nil && store.byteCount != size {
			t.Errorf("receiveSnapshot staged %d of %d bytes with error %v, expected error %v", store.byteCount, size, err, expectedErr)
		}
		require.NoError(t, host.Close())
	}
}
