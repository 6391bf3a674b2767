package consensus

import (
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// TestRedundancyIsNotReducedOnOldAnswers has c fail in a way that the leader cannot have
// noticed yet, and then asks to restart or remove b.
func TestRedundancyIsNotReducedOnOldAnswers(t *testing.T) {
	operations := map[string]func(*Node, PingRound) (bool, error){
		"restart": func(leader *Node, round PingRound) (bool, error) { return leader.CheckRestart("b", round) },
		"removal": func(leader *Node, round PingRound) (bool, error) {
			return leader.ChangeMembership(RemoveMember, "b", round)
		},
	}
	for name, attempt := range operations {
		for failure, expectedErr := range map[string]error{"none": nil, "silence": ErrUnsafe, "empty disk": ErrUnsafe} {
			g := newManualGroup(t, "a", "b", "c")
			if failure == "empty disk" {
				require.NoError(t, g.fs.RemoveAll("c"))
				g.startNode("c")
			}
			leader := g.nodes["a"]
			round := leader.BeginPingRound()
			isDone, err := attempt(leader, round)
			for range 2 * pingRoundTimeout / TickInterval {
				if isDone || err != nil {
					break
				}
				g.deliverMessages(func(message Message) bool { return failure != "silence" || message.To != "c" })
				g.now += TickInterval
				leader.Tick()
				isDone, err = attempt(leader, round)
			}
			if !errors.Is(err, expectedErr) || isDone != (expectedErr == nil) {
				t.Errorf("%s with failure %q: isDone = %v, error = %v; expected error %v", name, failure, isDone, err, expectedErr)
			}
		}
	}
}
