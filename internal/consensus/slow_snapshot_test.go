package consensus

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// sizedFS reports availableBytes of free space.
type sizedFS struct {
	vfs.FS
	availableBytes uint64
}

func (fs sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.availableBytes}, nil
}

func TestLeaderKeepsTheLogAfterASlowSnapshot(t *testing.T) {
	const entryBytes = 1024
	g := newManualGroup(t, "a", "b", "c")
	leader := g.nodes["a"]
	leader.config.Limits.RetainedBytes, leader.config.Limits.SegmentBytes, leader.config.Limits.MaxRetainedBytes = 1, 1, 4*entryBytes
	leader.config.FS = sizedFS{g.fs, 100 * entryBytes}
	commitEntry := func() {
		require.NoError(t, leader.Propose(leader.Status().Term, make([]byte, entryBytes)))
		g.deliverMessages(func(message Message) bool { return message.To != "c" })
		leader.ReportDurable(leader.delivered.Index)
		g.tickNodes()
	}
	for range 10 {
		commitEntry()
	}
	require.NoError(t, g.fs.RemoveAll("c"))
	g.held = nil
	g.startNode("c")
	for range 3 * pingInterval / TickInterval {
		g.tickNodes()
		g.deliverMessages(func(Message) bool { return true })
	}
	if requests := leader.TakeSnapshotRequests(); !slices.Equal(requests, []string{"c"}) {
		t.Fatalf("snapshot requests = %q, expected one for c", requests)
	}
	position := leader.delivered
	require.Value(leader.BeginSnapshot("c", position))

	for range 20 {
		leader.peers.getPeer("c").snapshotBytes += entryBytes / 2
		commitEntry()
	}

	if leader.storage.base.Index > position.Index {
		t.Fatalf("base = %+v, so the snapshot at %+v must be repeated", leader.storage.base, position)
	}

	leader.config.FS = sizedFS{g.fs, entryBytes}
	if commitEntry(); leader.storage.base.Index <= position.Index {
		t.Errorf("base = %+v, expected a compaction on a nearly full disk", leader.storage.base)
	}
}
