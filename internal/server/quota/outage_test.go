package quota

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
)

func (c *testCluster) sumShares() (sum ledger.QuotaAmount) {
	for _, state := range c.states {
		sum = sum.Plus(quota.NewAccount(state, testTenant).Share)
	}
	return sum
}

func (c *testCluster) expectShareSum(expectedWatts int64) {
	c.t.Helper()
	if power := c.sumShares()[ledger.QuotaPower]; power != expectedWatts*watt {
		c.t.Errorf("the shares sum to %d mW, expected %d W", power, expectedWatts)
	}
}

func TestShardsDivideOnlyTheirOwnSharesWithoutShardZero(t *testing.T) {
	c := newTestCluster(t, 3, 900)
	c.isolateShards(1, 2)
	c.submitTask(2, "fitting", 600, standard)
	c.advanceTime(second)
	c.submitTask(1, "excess", 100, standard)

	c.advanceTime(5 * second)

	c.expectTask(2, "fitting", "running 1")
	c.expectTask(1, "excess", "waiting 0")
	c.expectShareSum(900)
}

func TestCriticalTaskDropsNoJobForUnusedQuotaWithoutShardZero(t *testing.T) {
	c := newTestCluster(t, 3, 900)
	c.submitTask(1, "job", 300, standard)
	c.isolateShards(1, 2)
	c.submitTask(1, "critical", 300, critical)

	c.advanceTime(5 * second)

	c.expectTask(1, "critical", "running 1")
	c.expectTask(1, "job", "running 1")
}

func TestWithheldShareIsUsedAfterAShardGoesDown(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount, jobShard, waiterShard, nextShard int
		availableShards                              []uint32
	}{
		"by its waiter":                  {3, 1, 2, 2, []uint32{1, 2}},
		"by its shard, without shard 0":  {2, 1, 0, 1, []uint32{1}},
		"by shard 0, without its waiter": {2, 0, 1, 0, []uint32{0}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, test.shardCount, 900)
			c.submitTask(test.jobShard, "job", 800, standard)
			c.advanceTime(second)
			c.submitTask(test.waiterShard, "next", 800, standard)
			c.advanceTime(second)
			c.isolateShards(test.availableShards...)
			c.cancelTask(test.jobShard, "job")
			if test.nextShard != test.waiterShard {
				c.submitTask(test.nextShard, "next", 800, standard)
			}

			c.advanceTime(second)

			c.expectTask(test.nextShard, "next", "running 1")
			c.expectShareSum(900)
		})
	}
}

func TestUnavailableShardKeepsWhatItReceivedWithoutShardZero(t *testing.T) {
	c := newTestCluster(t, 3, 900)
	c.isolateShards(1, 2)
	c.submitTask(2, "job", 600, standard)
	c.advanceTime(second)

	c.isolateShards(0, 1)
	c.submitTask(0, "waiter", 500, standard)
	c.advanceTime(3 * second)

	c.expectTask(2, "job", "running 1")
	c.expectTask(0, "waiter", "waiting 0")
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
			c.submitTask(0, "critical", 450, critical)
			c.advanceTime(test.outageDuration)

			c.expectTask(0, "job", test.expectedJob)
			c.isolateShards(0, 1)
			c.advanceTime(2 * second)

			c.expectTask(0, "critical", "running 1")
			if test.expectedJob == "running 1" {
				c.expectTask(0, "job", test.expectedJob)
			}
			c.expectShareSum(900)
		})
	}
}

func TestGiftToAnUnavailableShardWaitsForIt(t *testing.T) {
	c := newTestCluster(t, 3, 900)
	gifts := []*ledgerpb.PeerQuota{{Peer: 2, Amount: ledger.QuotaAmount{ledger.QuotaPower: 200 * watt}.Encode()}}
	c.executeCommand(0, &ledgerpb.Command{Kind: &ledgerpb.Command_GiveQuota{GiveQuota: &ledgerpb.GiveQuotaCommand{Tenant: testTenant, Gifts: gifts}}})

	c.isolateShards(0, 1)
	c.advanceTime(2 * second)
	c.expectShareSum(700)

	c.isolateShards(0, 1, 2)
	c.advanceTime(second)
	c.expectPowerShares(300, 300, 300)
}

func TestDefaultQuotaMovesWithoutShardZeroAndIsEvenAgainWhenIdle(t *testing.T) {
	c := newTestCluster(t, 3, 0)
	require.NoError(t, c.setDefaultQuota(&ledgerpb.Quota{RunningPower: 900 * watt}))
	c.isolateShards(1, 2)
	c.submitTask(2, "job", 600, standard)
	c.advanceTime(second)
	c.expectTask(2, "job", "running 1")
	c.cancelTask(2, "job")

	c.isolateShards(0, 1, 2)
	c.advanceTime(second)

	c.expectPowerShares(300, 300, 300)
}

func TestShardLearnsAMissedLimitWithoutShardZero(t *testing.T) {
	c := newTestCluster(t, 3, 300)
	c.isolateShards(0, 2)
	if c.setTotalPower(3000) == nil {
		t.Fatal("the change succeeded without shard 1, expected an error")
	}
	c.advanceTime(second)
	c.expectPowerShares(1000, 100, 1000)

	c.isolateShards(1, 2)
	c.advanceTime(second)

	c.expectPowerShares(1000, 1000, 1000)
}

func TestShardThatMissedADefaultQuotaDoesNotRevertIt(t *testing.T) {
	c := newTestCluster(t, 3, 0)
	require.NoError(t, c.setDefaultQuota(&ledgerpb.Quota{RunningPower: 300 * watt}))
	c.isolateShards(0, 2)
	if c.setDefaultQuota(&ledgerpb.Quota{RunningPower: 3000 * watt}) == nil {
		t.Fatal("the change succeeded without shard 1, expected an error")
	}

	c.isolateShards(1, 2)
	c.submitTask(2, "job", 1100, standard)
	c.advanceTime(5 * second)

	c.expectTask(2, "job", "running 1")
	c.expectPowerShares(1000, 0, 1100)
}

func TestLoweredTotalBindsTheShardsThatOweQuotaToAnUnavailableOne(t *testing.T) {
	c := newTestCluster(t, 3, 900)
	c.submitTask(1, "job", 900, standard)
	c.advanceTime(second)
	c.isolateShards(0, 1)
	c.cancelTask(1, "job")
	if c.setTotalPower(300) == nil {
		t.Fatal("the change succeeded without shard 2, expected an error")
	}

	c.advanceTime(second)

	c.expectPowerShares(150, 150, 0)
}
