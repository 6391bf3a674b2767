package consensus

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// runWithoutLeadership fails if the node a leads at any tick.
func (g *manualGroup) runWithoutLeadership(duration time.Duration, isAllowed func(Message) bool) {
	g.t.Helper()
	for range duration / TickInterval {
		if g.runFor(TickInterval, isAllowed); g.nodes["a"].isLeader() {
			g.t.Fatal("a leads alone on its old disk")
		}
	}
}

func TestFormerSoleVoterThatKnowsNoPeerWaitsForPings(t *testing.T) {
	g := newManualGroup(t, "a")
	rollBack := g.copyDisk("a")
	g.addVoters()
	rollBack()

	g.runWithoutLeadership(redialInterval+2*pingInterval, isolateNode("a"))
	g.runWithoutLeadership(peerTimeout, allowEveryMessage)
	g.expectLostLog("a")
}

func TestFormerSoleVoterThatWasRemovedAsksEveryServer(t *testing.T) {
	g := newManualGroup(t, "a")
	rollBack := g.copyDisk("a")
	g.addVoters()
	require.Value(g.nodes["b"].ChangeMembership(RemoveMember, "a", PingRound{}))
	g.runFor(time.Second, allowEveryMessage)
	g.assignedNames, g.unassignedNames = []string{"a"}, []string{"b", "c"}
	rollBack()

	g.runWithoutLeadership(2*peerTimeout, allowEveryMessage)
}

func TestFormerSoleVoterWaitsForALearnerThatItHasPromoted(t *testing.T) {
	g := newManualGroup(t, "a")
	g.assignedNames = []string{"a", "b"}
	require.Value(g.nodes["a"].ChangeMembership(AddLearner, "b", PingRound{}))
	g.runFor(time.Second, isolateNode("a"))
	g.mayHaveOtherVoters = true
	g.startNode("a")

	g.runWithoutLeadership(2*peerTimeout, isolateNode("a"))
}

// The node a cannot tell this from a restart with two dead learners, so it must wait for those too.
func TestFormerSoleVoterWaitsForLearnersThatAreAMajority(t *testing.T) {
	g := newManualGroup(t, "a")
	g.assignedNames = []string{"a", "b", "c"}
	for _, name := range g.assignedNames[1:] {
		require.Value(g.nodes["a"].ChangeMembership(AddLearner, name, PingRound{}))
		g.runFor(time.Second, isolateNode("a"))
	}
	rollBack := g.copyDisk("a")
	g.addVoters()
	rollBack()

	g.runWithoutLeadership(2*peerTimeout, isolateNode("a"))
	if !g.nodes["b"].isReady() {
		t.Error("b and c have no leader without a")
	}
}
