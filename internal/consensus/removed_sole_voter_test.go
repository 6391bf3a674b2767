package consensus

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestFormerSoleVoterThatWasRemovedAndKnowsNoPeerIsPinged(t *testing.T) {
	g := newManualGroup(t, "a")
	rollBack := g.copyDisk("a")
	g.addVoters()
	require.Value(g.nodes["b"].ChangeMembership(RemoveMember, "a", PingRound{}))
	g.runFor(time.Second, allowEveryMessage)
	g.assignedNames, g.unassignedNames = []string{"a"}, []string{"b", "c"}
	rollBack()

	// The old directory of a has no address to send to.
	g.runWithoutLeadership(2*peerTimeout, func(message Message) bool { return message.From != "a" })
}
