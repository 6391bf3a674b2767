package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func newPowerAccount(sharePower, heldPower int64) Account {
	return Account{Share: &ledgerpb.Quota{RunningPower: sharePower}, Held: &ledgerpb.Quota{RunningPower: heldPower}, waiting: &ledgerpb.Quota{}}
}

func TestOutageLeavesTheOtherShardsWhatTheDeadOneCannotUse(t *testing.T) {
	for name, test := range map[string]struct {
		deadAccount Account
		roundGap    time.Duration
		expected    int64
	}{
		"share in transit":       {newPowerAccount(100, 0), 0, 400},
		"usage above the share":  {newPowerAccount(100, 300), 0, 200},
		"share of an old leader": {newPowerAccount(100, 0), 2 * maxRoundGap, 101},
	} {
		var state outage
		total, accounts := &ledgerpb.Quota{RunningPower: 500}, []Account{newPowerAccount(1, 0), newPowerAccount(100, 400), test.deadAccount}
		state.beginRound(listShards(3))
		state.recordUsageBounds(listShards(3), accounts, computeShares(total, accounts, false))
		state.lastRoundTime = time.Now().Add(-test.roundGap)

		state.beginRound(listShards(2))

		if actual := state.limitTotal(total, accounts[:2], listShards(2), 3).RunningPower; actual != test.expected {
			t.Errorf("%s: running_power=%d, expected %d", name, actual, test.expected)
		}
	}
}

func TestNewLeaderRecoversTheShareInTransitToADeadShard(t *testing.T) {
	var state outage
	state.beginRound(listShards(2))

	// The dead shard has a share of 100.
	limited := state.limitTotal(&ledgerpb.Quota{RunningPower: 500}, []Account{newPowerAccount(1, 0), newPowerAccount(100, 0)}, listShards(2), 3)

	var err error
	if limited.RunningPower != 400 {
		err = fmt.Errorf("running_power=%d, expected 400", limited.RunningPower)
	}
	require.ExpectedFailure(t, "failover-strands-quota-share", err)
}
