package quota

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOnlyACriticalTaskThatCanRunTakesQuotaFromALowerPriority(t *testing.T) {
	for name, test := range map[string]struct {
		holders        [2]umbrav1.Priority
		waiter         umbrav1.Priority
		expectedWaiter string
		expectedHolder string
	}{
		"critical waiter":       {[2]umbrav1.Priority{batch, standard}, critical, "running 1", "waiting 1"},
		"standard waiter":       {[2]umbrav1.Priority{batch, batch}, standard, "waiting 0", "running 1"},
		"critical holders":      {[2]umbrav1.Priority{critical, critical}, critical, "waiting 0", "running 1"},
		"too little to reclaim": {[2]umbrav1.Priority{batch, critical}, critical, "waiting 0", "running 1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1000)
			for shard, priority := range test.holders {
				c.submitTask(shard, "holder", 500, priority)
			}
			c.advanceTime(2 * second)
			c.submitTask(2, "waiter", 800, test.waiter)

			c.advanceTime(second)

			c.expectTask(2, "waiter", test.expectedWaiter)
			c.expectTask(0, "holder", test.expectedHolder)
			c.expectTask(1, "holder", test.expectedHolder)
		})
	}
}

func TestClaimTakesARemoteBatchJobBeforeALocalStandardJob(t *testing.T) {
	c := newTestCluster(t, 2, 800)
	c.submitTask(0, "standard", 400, standard)
	c.submitTask(1, "batch", 400, batch)
	c.submitTask(0, "critical", 400, critical)

	c.advanceTime(second)

	c.expectTask(0, "critical", "running 1")
	c.expectTask(0, "standard", "running 1")
}

func TestLocalJobSavesAtOnceIfTheOtherShardsFreeTooLittle(t *testing.T) {
	for claimWatts, expectedLocal := range map[int64]string{900: "running 1", 950: "saving 1"} {
		c := newTestCluster(t, 2, 1000)
		c.submitTask(0, "local", 100, standard, forbidSuspension)
		c.submitTask(1, "remote", 850, standard, forbidSuspension)
		c.advanceTime(10 * second)
		c.submitTask(0, "critical", claimWatts, critical)

		for range 5 {
			c.advanceTime(second)
			c.expectTask(0, "local", expectedLocal)
			c.expectTask(1, "remote", "saving 1")
		}
	}
}

func TestOneClaimEvictsOnOneOfSeveralDonors(t *testing.T) {
	c := newTestCluster(t, 3, 800)
	c.submitTask(0, "first", 400, batch, forbidSuspension)
	c.submitTask(1, "second", 400, batch, forbidSuspension)
	c.advanceTime(10 * second)
	c.submitTask(2, "critical", 400, critical)
	c.isolateShards(1, 2)
	c.advanceTime(5 * second)
	c.expectTask(1, "second", "saving 1")

	c.isolateShards(0, 1, 2)
	c.advanceTime(5 * second)
	c.completeSave(1, "second")
	c.advanceTime(second)

	c.expectTask(2, "critical", "running 1")
	c.expectTask(0, "first", "running 1")
}

func TestClaimWaitsForTheSaveOfARemoteBatchJob(t *testing.T) {
	c := newTestCluster(t, 2, 800)
	c.submitTask(0, "standard", 400, standard)
	c.submitTask(1, "batch", 400, batch, forbidSuspension)
	c.advanceTime(10 * second)
	c.submitTask(0, "critical", 400, critical)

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
		c.submitTask(0, "standard", 400, standard)
		c.submitTask(1, "batch", 400, batch, forbidSuspension)
		c.advanceTime(10 * second)
		c.submitTask(0, "critical", 400, critical, func(spec *ledgerpb.Spec) { spec.Deadline = c.now + spec.Duration + slack })

		c.advanceTime(slack)

		c.expectTask(0, "critical", "running 1")
		c.expectTask(0, "standard", "running 1")
	}
}

func TestClaimTakesARemoteJobThatMayBeSuspendedBeforeALocalOneThatMayNot(t *testing.T) {
	c := newTestCluster(t, 2, 800)
	c.submitTask(0, "local", 400, standard, forbidSuspension)
	c.submitTask(1, "remote", 400, standard)
	c.advanceTime(10 * second)
	c.submitTask(0, "critical", 400, critical)

	c.advanceTime(second)

	c.expectTask(0, "critical", "running 1")
	c.expectTask(0, "local", "running 1")
}
