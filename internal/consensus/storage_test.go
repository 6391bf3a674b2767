package consensus

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestCatchUpReadsWithinTheBudgetOfEachTick(t *testing.T) {
	const entryBytes, entryCount = 64 << 10, 100
	g := newManualGroup(t, "a", "b", "c")
	leader := g.nodes["a"]
	leader.config.Limits.CachedBytes = 1
	for range entryCount {
		require.NoError(t, leader.Propose(leader.Status().Term, make([]byte, entryBytes)))
		g.deliverMessages(func(message Message) bool { return message.To != "c" })
	}
	g.held = nil

	for tickCount := 0; g.nodes["c"].delivered != leader.delivered; tickCount++ {
		if tickCount == 100 {
			t.Fatalf("c has delivered %+v after %d ticks, expected %+v", g.nodes["c"].delivered, tickCount, leader.delivered)
		}
		previousIndex := g.nodes["c"].last.Index
		g.tickNodes()
		g.deliverMessages(func(Message) bool { return true })
		if count, limit := g.nodes["c"].last.Index-previousIndex, uint64(maxReadBackBytesPerTick/entryBytes+2); count > limit {
			t.Fatalf("c received %d entries in one tick, expected at most %d", count, limit)
		}
	}
}

// TestFollowerWithUntakenEventsCanCampaign covers Raft's scan of the unapplied entries
// before a campaign, which panics if the log withholds any.
func TestFollowerWithUntakenEventsCanCampaign(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c")
	g.stalledName, g.nodes["b"].config.Limits.CachedBytes = "b", 1
	for range 4 {
		require.NoError(t, g.nodes["a"].Propose(g.nodes["a"].Status().Term, make([]byte, maxReadBackBytesPerTick)))
		g.deliverMessages(func(Message) bool { return true })
	}
	g.tickNodes()
	g.nodes["b"].ReportPeerDown("a")
	g.nodes["c"].ReportPeerDown("a")
	g.deliverMessages(isAwayFromA)
	if leader := g.nodes["c"].Leader(); leader != "b" {
		t.Errorf("leader = %q, expected b", leader)
	}
}

// TestLeaderKeepsOnlyTheLogAfterASnapshot wipes a follower after an outage. The entries of the
// outage must not count toward MaxRetainedBytes, beyond which the snapshot would be repeated.
func TestLeaderKeepsOnlyTheLogAfterASnapshot(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c")
	leader := g.nodes["a"]
	leader.config.Limits.RetainedBytes, leader.config.Limits.SegmentBytes = 1, 1
	commitEntries := func() {
		for range 10 {
			require.NoError(t, leader.Propose(leader.Status().Term, []byte("value")))
			g.deliverMessages(func(message Message) bool { return message.To != "c" })
		}
		leader.ReportDurable(leader.delivered.Index)
		g.tickNodes()
	}
	commitEntries()
	expectedBase := leader.delivered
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

	commitEntries()

	if leader.storage.base != expectedBase {
		t.Errorf("base = %+v, expected %+v", leader.storage.base, expectedBase)
	}
}
