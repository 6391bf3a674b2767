package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestLeaderKeepsTheLogAfterASlowSnapshot(t *testing.T) {
	const entryBytes = 1024
	g := newManualGroup(t, "a", "b", "c")
	leader := g.nodes["a"]
	leader.config.Limits.RetainedBytes, leader.config.Limits.SegmentBytes, leader.config.Limits.MaxRetainedBytes = 1, 1, 4*entryBytes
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

	var violation error
	if leader.storage.base.Index > position.Index {
		violation = fmt.Errorf("base = %+v, so the snapshot at %+v must be repeated", leader.storage.base, position)
	}
	require.ExpectedFailure(t, "slow-snapshot-repeats", violation)
}
