package quota

import (
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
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

func TestCriticalTaskWaitsForTheUnusedQuotaOfAShardInFailover(t *testing.T) {
	for name, test := range map[string]struct {
		outageDuration int64
		expectedJob    string
	}{
		"failover":    {2 * second, "running 1"},
		"long outage": {6 * second, "waiting 2"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 2, 900)
			c.submitTask(0, "job", 100, standard, func(spec *ledgerpb.Spec) { spec.ForbidSuspension = true })
			c.isolateShards(0)
			c.submitTask(0, "critical", 450, umbrav1.Priority_PRIORITY_CRITICAL)
			c.advanceTime(test.outageDuration)

			c.expectTask(0, "job", test.expectedJob)
			c.isolateShards(0, 1)
			c.advanceTime(2 * second)

			c.expectTask(0, "critical", "running 1")
			if test.expectedJob == "running 1" {
				c.expectTask(0, "job", test.expectedJob)
			}
			c.expectSharesWithin(900)
		})
	}
}
