package quota

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func newPowerAccount(sharePower, heldPower int64) Account {
	return Account{Share: &ledgerpb.Quota{RunningPower: sharePower}, Held: &ledgerpb.Quota{RunningPower: heldPower}, waiting: &ledgerpb.Quota{}}
}

func TestOutageLeavesTheOtherShardsWhatTheDeadOneCannotUse(t *testing.T) {
	for name, test := range map[string]struct {
		deadAccount Account
		hasBounds   bool
		expected    int64
	}{
		"share in transit":            {newPowerAccount(100, 0), true, 400},
		"usage above the share":       {newPowerAccount(100, 300), true, 200},
		"share of an earlier release": {newPowerAccount(100, 0), false, 100},
	} {
		total, accounts := &ledgerpb.Quota{RunningPower: 500}, []Account{newPowerAccount(1, 0), newPowerAccount(100, 400), test.deadAccount}
		bounds := make(usageBounds, 3)
		if test.hasBounds {
			bounds.recordShares(listShards(3), accounts, computeShares(total, accounts, false))
		}
		var state outage

		state.beginRound(listShards(2))

		if actual := state.limitTotal(total, accounts[:2], listShards(2), bounds).RunningPower; actual != test.expected {
			t.Errorf("%s: running_power=%d, expected %d", name, actual, test.expected)
		}
	}
}

func TestOutageForgetsItsBudgetsAfterAGapBetweenRounds(t *testing.T) {
	for gap, expected := range map[time.Duration]int64{-time.Hour: 400, maxRoundGap + RoundInterval: 200} {
		total, shards, bounds := &ledgerpb.Quota{RunningPower: 500}, listShards(2), make(usageBounds, 3)
		var state outage
		state.beginRound(shards)
		state.limitTotal(total, []Account{newPowerAccount(200, 0), newPowerAccount(200, 0)}, shards, bounds)
		state.lastRoundTime = time.Now().Add(-gap)

		state.beginRound(shards)

		if actual := state.limitTotal(total, []Account{newPowerAccount(100, 0), newPowerAccount(100, 0)}, shards, bounds).RunningPower; actual != expected {
			t.Errorf("gap=%v: running_power=%d, expected %d", gap, actual, expected)
		}
	}
}
