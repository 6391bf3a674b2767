package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestRestartedSoleVoterLeadsWithoutTwoDeadLearners(t *testing.T) {
	g := newManualGroup(t, "a")
	g.assignedNames = []string{"a", "b", "c"}
	for _, name := range g.assignedNames[1:] {
		require.Value(g.nodes["a"].ChangeMembership(AddLearner, name, PingRound{}))
		g.runFor(time.Second, isolateNode("a"))
	}
	if !g.nodes["a"].isLeader() {
		t.Fatal("a does not lead before its restart")
	}

	g.startNode("a")
	g.runFor(2*peerTimeout, isolateNode("a"))

	var electionErr error
	if !g.nodes["a"].isLeader() {
		electionErr = errors.New("the sole voter waits for two learners")
	}
	require.ExpectedFailure(t, "sole-voter-waits-for-new-replicas", electionErr)
}
