package quota

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestShardWithoutAShareAdmitsNoTask(t *testing.T) {
	c := newTestCluster(t, 2, 1000)
	c.submitTask(0, "job", 1000, standard)
	c.advanceTime(second)

	c.submitTask(1, "milliwatt", 0, standard, func(spec *ledgerpb.Spec) { spec.Power, spec.MinPower = 1, 1 })
	c.advanceTime(2 * second)

	c.expectTask(0, "job", "running 1")
	c.expectTask(1, "milliwatt", "waiting 0")
}

func TestOneShardGetsBothPowerAndEnergy(t *testing.T) {
	c := newTestCluster(t, 2, 0)
	require.NoError(t, c.setQuota(&ledgerpb.Quota{RunningPower: 1000 * watt, ReservedWork: 7200 * watt * second}))
	c.submitTask(0, "long", 600, standard, withDuration(10*second))
	c.submitTask(1, "short", 700, standard, withDuration(6*second))

	c.advanceTime(second)
	c.expectTask(0, "long", "running 1")
	c.cancelTask(0, "long")
	c.advanceTime(second)

	c.expectTask(1, "short", "running 1")
}

func TestNoShardReusesQuotaAboveALoweredTotal(t *testing.T) {
	for finishingShard := range 2 {
		c := newTestCluster(t, 2, 800)
		c.submitTask(0, "job", 200, standard)
		c.submitTask(1, "job", 400, standard)
		require.NoError(t, c.setTotalPower(500))
		c.expectTask(finishingShard, "job", "running 1")

		c.cancelTask(finishingShard, "job")
		c.submitTask(finishingShard, "next", 200+200*int64(finishingShard), standard)
		c.advanceTime(3 * second)

		c.expectTask(finishingShard, "next", "waiting 0")
		c.cancelTask(1-finishingShard, "job")
		c.advanceTime(second)
		c.expectTask(finishingShard, "next", "running 1")
	}
}

func TestClaimantStartsOnlyWithinALoweredTotal(t *testing.T) {
	c := newTestCluster(t, 3, 1800)
	c.submitTask(0, "suspendable", 300, batch)
	c.submitTask(1, "saving", 600, standard, forbidSuspension)
	c.advanceTime(10 * second)
	require.NoError(t, c.setTotalPower(600))
	c.submitTask(2, "critical", 200, critical)

	c.advanceTime(5 * second)
	c.expectTask(2, "critical", "waiting 0")
	c.completeSave(1, "saving")
	c.advanceTime(second)

	c.expectTask(2, "critical", "running 1")
}

func TestNewShardGetsOnlyUnusedQuota(t *testing.T) {
	c := newTestCluster(t, 1, 1000)
	c.submitTask(0, "job", 800, standard)

	c.addShard()

	c.expectPowerShares(900, 100)
}

func TestSharesOfAnEarlierReleaseBecomeTheInitialOnes(t *testing.T) {
	c := newTestCluster(t, 3, 0)
	total := &ledgerpb.Quota{Tenant: testTenant, RunningPower: 900 * watt}
	// 100 W were between two shards, and 1 mW stood for an empty share.
	for shard, share := range []*ledgerpb.Quota{{RunningPower: 1}, {RunningPower: 1}, {RunningPower: 300 * watt, Withheld: &ledgerpb.Quota{RunningPower: 500 * watt}}} {
		share.Tenant, share.Total = testTenant, total
		settings := []*ledgerpb.Setting{{Key: `quota/"tenant"`, Value: []byte{1}}}
		state := c.states[shard]
		c.planners[shard].Observe(state.Load(&ledgerpb.Transaction{Sequence: state.Sequence(), Time: c.now, Quotas: []*ledgerpb.Quota{share}, Settings: settings}))
	}
	c.expectPowerShares(0, 0, 800)
	c.submitTask(2, "job", 750, standard)

	c.advanceTime(second)

	c.expectPowerShares(50, 50, 800)
	if own, err := c.escrow.ReadOwnQuota(t.Context(), testTenant); err != nil || own.RunningPower != total.RunningPower {
		t.Errorf("ReadOwnQuota = %v, %v, expected %v", own, err, total)
	}
	if setting := c.states[0].Setting(`quota/"tenant"`); setting != nil {
		t.Errorf("shard 0 keeps the setting %v, expected none", setting)
	}
}
