package quota

import (
	"testing"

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
