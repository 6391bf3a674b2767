package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func allowEveryMessage(Message) bool { return true }

func isolateNode(name string) func(Message) bool {
	return func(message Message) bool { return message.To != name && message.From != name }
}

// copyDisk returns a function that restarts the node on the present content of its disk.
func (g *manualGroup) copyDisk(name string) (rollBack func()) {
	copied := vfs.NewMem()
	require.Value(vfs.Clone(g.fs, copied, name, name))
	return func() {
		require.NoError(g.t, g.fs.RemoveAll(name))
		require.Value(vfs.Clone(copied, g.fs, name, name))
		g.startNode(name)
	}
}

// addVoters makes b and c voters of the group that a leads, and b its leader.
func (g *manualGroup) addVoters() {
	for _, name := range []string{"b", "c"} {
		// A copy of the log stands in for a snapshot.
		require.Value(vfs.Clone(g.fs, g.fs, "a", name))
		g.names = append(g.names, name)
		g.startNode(name)
	}
	for _, name := range []string{"b", "c"} {
		for _, change := range []MembershipChange{AddLearner, PromoteLearner} {
			for range 10 {
				_, _ = g.nodes["a"].ChangeMembership(change, name, PingRound{})
				g.runFor(pingInterval, allowEveryMessage)
			}
		}
	}
	require.NoError(g.t, g.nodes["a"].TransferLeadership("b"))
	g.runFor(time.Second, allowEveryMessage)
	if voters := g.nodes["b"].membership.Voters; len(voters) != 3 || !g.nodes["b"].isReady() {
		g.t.Fatalf("voters = %q, expected three with the leader b", voters)
	}
}

func TestFormerSoleVoterWaitsForTheAssignedReplicas(t *testing.T) {
	g := newManualGroup(t, "a")
	rollBack := g.copyDisk("a")
	g.addVoters()
	g.assignedNames = g.names
	rollBack()

	if g.runFor(2*peerTimeout, isolateNode("a")); g.nodes["a"].isLeader() {
		t.Fatal("a leads alone on its old disk")
	}
	g.runFor(2*peerTimeout, allowEveryMessage)
	g.expectLostLog("a")
}

func TestRestartedSoleVoterLeadsWithoutItsDeadLearner(t *testing.T) {
	g := newManualGroup(t, "a")
	rollBack := g.copyDisk("a")
	g.assignedNames = []string{"a", "b"}
	require.Value(g.nodes["a"].ChangeMembership(AddLearner, "b", PingRound{}))
	g.runFor(time.Second, isolateNode("a"))

	g.startNode("a")
	if g.runFor(2*peerTimeout, isolateNode("a")); !g.nodes["a"].isLeader() {
		t.Error("a waits for its learner")
	}
	rollBack()
	if g.runFor(2*peerTimeout, isolateNode("a")); g.nodes["a"].isLeader() {
		t.Error("a leads on a disk from before the assignment")
	}
}

func TestFormerSoleVoterWithAnOldAssignmentDiscardsItsHistory(t *testing.T) {
	g := newManualGroup(t, "a")
	rollBack := g.copyDisk("a")
	g.addVoters()
	rollBack()
	g.runFor(time.Second, isolateNode("a"))
	node := g.nodes["a"]
	var forkErr error
	if node.Propose(node.state.Term, []byte("forked")) == nil {
		forkErr = errors.New("a accepted an entry on its old disk")
	}
	require.ExpectedFailure(t, "former-sole-voter", forkErr)

	g.runFor(peerTimeout, allowEveryMessage)
	g.expectLostLog("a")
}

func (g *manualGroup) expectLostLog(name string) {
	g.t.Helper()
	if node := g.nodes[name]; node.isLeader() || node.last.Index != 0 || !node.state.LogLost {
		g.t.Errorf("%s has role=%v and last=%+v, expected an empty log that waits for a snapshot", name, node.role, node.last)
	}
}

func TestTwoRollbacksAmongFiveHideNoEntryAfterAPowerLoss(t *testing.T) {
	g := newManualGroup(t, "a", "b", "c", "d", "e")
	rollBackB, rollBackC := g.copyDisk("b"), g.copyDisk("c")
	require.NoError(t, g.nodes["a"].Propose(g.nodes["a"].state.Term, []byte("acknowledged")))
	g.deliverMessages(func(message Message) bool { return message.To != "d" && message.To != "e" })
	committed := g.nodes["a"].delivered
	g.held = nil
	rollBackB()
	rollBackC()
	for _, name := range []string{"a", "d", "e"} {
		g.startNode(name)
	}

	g.runFor(2*peerTimeout, isolateNode("a"))
	g.held = nil
	g.runFor(2*peerTimeout, allowEveryMessage)
	for name, node := range g.nodes {
		if node.recovery.state != RecoveryActive || !node.storage.hasEntry(committed) {
			t.Errorf("%s is %v at %+v, expected active with the entry %+v", name, node.recovery.state, node.last, committed)
		}
	}
}
