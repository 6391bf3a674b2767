package quota

import (
	"fmt"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// checkRemoteBatchJobYields returns an error unless a claim spares the standard job of its own shard.
func checkRemoteBatchJobYields(t *testing.T, forbidsSuspension bool) error {
	total := &ledgerpb.Quota{Tenant: "tenant", RunningPower: 800e3}
	accounts := []Account{
		measureAccount(t, total, 400e3, 400e3, umbrav1.Priority_PRIORITY_STANDARD),
		measureAccount(t, total, 400e3, 400e3, umbrav1.Priority_PRIORITY_BATCH, func(spec *ledgerpb.Spec) { spec.ForbidSuspension = forbidsSuspension }),
	}
	accounts[0].criticalClaims = []*ledgerpb.Quota{{RunningPower: 400e3}}
	if _, mustYield := grantCriticalClaims(total, accounts); !slices.Equal(mustYield, []bool{false, true}) {
		return fmt.Errorf("mustYield = %v, expected only shard 1, which has the batch job", mustYield)
	}
	return nil
}

func TestClaimTakesARemoteBatchJobBeforeALocalStandardJob(t *testing.T) {
	require.NoError(t, checkRemoteBatchJobYields(t, false))
}

func TestClaimTakesARemoteBatchJobThatMustSaveBeforeALocalStandardJob(t *testing.T) {
	require.NoError(t, checkRemoteBatchJobYields(t, true))
}

func TestClaimantYieldsOnlyAfterTheOtherShards(t *testing.T) {
	total := &ledgerpb.Quota{Tenant: "tenant", RunningPower: 1000e3}
	accounts := []Account{
		measureAccount(t, total, 150e3, 100e3, umbrav1.Priority_PRIORITY_STANDARD),
		measureAccount(t, total, 850e3, 850e3, umbrav1.Priority_PRIORITY_STANDARD),
	}
	accounts[0].criticalClaims = []*ledgerpb.Quota{{RunningPower: 500e3}}
	if _, mustYield := grantCriticalClaims(total, accounts); !slices.Equal(mustYield, []bool{false, true}) {
		t.Errorf("first mustYield = %v, expected only shard 1", mustYield)
	}
	accounts[1] = measureAccount(t, total, 500e3, 500e3, umbrav1.Priority_PRIORITY_STANDARD)
	if _, mustYield := grantCriticalClaims(total, accounts); !slices.Equal(mustYield, []bool{true, false}) {
		t.Errorf("second mustYield = %v, expected only shard 0", mustYield)
	}
}

func TestClaimantSavesAtOnceIfTheOtherShardsFreeTooLittle(t *testing.T) {
	total := &ledgerpb.Quota{Tenant: "tenant", RunningPower: 1000e3}
	for claimPower, isSaveExpected := range map[int64]bool{900e3: false, 950e3: true} {
		accounts := []Account{
			measureAccount(t, total, 150e3, 100e3, umbrav1.Priority_PRIORITY_STANDARD),
			measureAccount(t, total, 850e3, 850e3, umbrav1.Priority_PRIORITY_STANDARD),
		}
		accounts[0].criticalClaims = []*ledgerpb.Quota{{RunningPower: claimPower}}
		granted, _ := grantCriticalClaims(total, accounts)
		if saveTo := granted[0].saveTo; (saveTo != nil) != isSaveExpected || isSaveExpected && saveTo.RunningPower != 50e3 {
			t.Errorf("claim of %d mW: saveTo = %v, expected a limit of 50 W: %t", claimPower, saveTo, isSaveExpected)
		}
	}
}

func TestClaimWaitsForTheSaveOfARemoteBatchJob(t *testing.T) {
	c := newTestCluster(t, 2, 800)
	c.submitTask(0, "standard", 400, umbrav1.Priority_PRIORITY_STANDARD)
	c.submitTask(1, "batch", 400, umbrav1.Priority_PRIORITY_BATCH, forbidSuspension)
	c.advanceTime(10 * second)
	c.submitTask(0, "critical", 400, umbrav1.Priority_PRIORITY_CRITICAL)

	c.advanceTime(20 * second)
	c.expectTask(1, "batch", "saving 1")
	c.expectTask(0, "critical", "waiting 0")
	c.completeSave(1, "batch")
	c.advanceTime(second)

	c.expectTask(0, "critical", "running 1")
	c.expectTask(0, "standard", "running 1")
}

func TestClaimWithLittleSlackStopsOnlyTheRemoteBatchJob(t *testing.T) {
	for slack := int64(4 * second); slack <= 6*second; slack += 100 {
		c := newTestCluster(t, 2, 800)
		c.submitTask(0, "standard", 400, umbrav1.Priority_PRIORITY_STANDARD)
		c.submitTask(1, "batch", 400, umbrav1.Priority_PRIORITY_BATCH, forbidSuspension)
		c.advanceTime(10 * second)
		c.submitTask(0, "critical", 400, umbrav1.Priority_PRIORITY_CRITICAL, func(spec *ledgerpb.Spec) { spec.Deadline = c.now + spec.Duration + slack })

		c.advanceTime(slack)

		c.expectTask(0, "critical", "running 1")
		c.expectTask(0, "standard", "running 1")
	}
}

func TestClaimTakesARemoteJobThatMayBeSuspendedBeforeALocalOneThatMayNot(t *testing.T) {
	c := newTestCluster(t, 2, 800)
	c.submitTask(0, "local", 400, umbrav1.Priority_PRIORITY_STANDARD, forbidSuspension)
	c.submitTask(1, "remote", 400, umbrav1.Priority_PRIORITY_STANDARD)
	c.advanceTime(10 * second)
	c.submitTask(0, "critical", 400, umbrav1.Priority_PRIORITY_CRITICAL)

	c.advanceTime(second)

	c.expectTask(0, "critical", "running 1")
	c.expectTask(0, "local", "running 1")
}
