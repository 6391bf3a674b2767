package quota

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// forbidSuspension makes the job a program that may not be suspended, and has 30 s to save its state.
func forbidSuspension(spec *ledgerpb.Spec) {
	spec.Exec, spec.CheckpointMode = &umbrav1.ExecJob{}, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	spec.ForbidSuspension, spec.StopSignal, spec.StopGracePeriod = true, "SIGTERM", 30*second
}

func allowOverrun(spec *ledgerpb.Spec) {
	spec.Duration, spec.MaxDuration, spec.MayOverrun = 2*second, 2*second, true
}

func TestOverrunSavesForAWaiterOfAnyShard(t *testing.T) {
	for _, waiterShard := range []int{0, 1} {
		c := newTestCluster(t, 2, 1000)
		c.submitTask(0, "job", 800, umbrav1.Priority_PRIORITY_STANDARD, forbidSuspension, allowOverrun)
		c.submitTask(0, "batch", 100, umbrav1.Priority_PRIORITY_BATCH)
		c.advanceTime(60 * second)
		c.submitTask(waiterShard, "waiter", 800, umbrav1.Priority_PRIORITY_BATCH)

		c.advanceTime(10 * second)
		c.expectTask(0, "job", "saving 1")
		c.completeSave(0, "job")
		c.advanceTime(second)

		c.expectTask(waiterShard, "waiter", "running 1")
		c.advanceTime(10 * second)
		c.expectTask(0, "job", "waiting 2")
		c.expectTask(0, "batch", "running 1")
	}
}

func TestOverrunThatCannotSaveDoesNotRetakeItsQuota(t *testing.T) {
	c := newTestCluster(t, 2, 1000)
	c.submitTask(0, "job", 800, umbrav1.Priority_PRIORITY_STANDARD, forbidSuspension, allowOverrun, func(spec *ledgerpb.Spec) { spec.StopSignal, spec.StopGracePeriod = "", 0 })
	c.advanceTime(60 * second)
	c.submitTask(1, "waiter", 800, umbrav1.Priority_PRIORITY_BATCH)

	c.advanceTime(2 * second)

	c.expectTask(1, "waiter", "running 1")
	c.expectTask(0, "job", "waiting 2")
}

func TestOverrunKeepsItsQuotaFromARemoteWaiterThatCouldNotStart(t *testing.T) {
	for name, blockWaiter := range map[string]func(*testCluster){
		"no cell": func(c *testCluster) {
			c.executeCommand(1, &ledgerpb.Command{Kind: &ledgerpb.Command_CordonCell{CordonCell: testCell}})
		},
		"too little quota": func(c *testCluster) { c.submitTask(0, "batch", 200, umbrav1.Priority_PRIORITY_BATCH) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 2, 1000)
			c.submitTask(0, "job", 800, umbrav1.Priority_PRIORITY_BATCH, forbidSuspension, allowOverrun)
			blockWaiter(c)
			c.advanceTime(10 * second)
			c.submitTask(1, "waiter", 900, umbrav1.Priority_PRIORITY_STANDARD)

			c.advanceTime(60 * second)

			c.expectTask(0, "job", "running 1")
		})
	}
}

func TestJobsThatLoseTheirOverrunsToEachOtherRestartLogarithmically(t *testing.T) {
	c := newTestCluster(t, 3, 1000)
	for shard := range 3 {
		c.submitTask(shard, "job", 800, umbrav1.Priority_PRIORITY_STANDARD, forbidSuspension, allowOverrun, func(spec *ledgerpb.Spec) { spec.StopSignal, spec.StopGracePeriod = "", 0 })
		c.advanceTime(second)
	}

	c.advanceTime(60 * second)

	for shard, state := range c.states {
		if task := state.FindTask(testTenant, "job"); task.Epoch == 0 && shard < 2 || task.Epoch > 8 {
			t.Errorf("the job of shard %d has epoch=%d, expected at most 4 instances, and one at least on the first two shards", shard, task.Epoch)
		}
	}
}

func TestOverrunKeepsItsQuotaFromADistantWindowOfAnotherShard(t *testing.T) {
	c := newTestCluster(t, 2, 1000)
	c.submitTask(0, "job", 800, umbrav1.Priority_PRIORITY_STANDARD, forbidSuspension, allowOverrun, func(spec *ledgerpb.Spec) { spec.ForbidSuspension = false })
	c.advanceTime(10 * second)
	c.expectTask(0, "job", "running 1")
	filler := &ledgerpb.Spec{Power: 1500 * watt, MinPower: 1500 * watt, Duration: 600 * second, MaxDuration: 600 * second, Deadline: c.now + 601*second,
		Priority: umbrav1.Priority_PRIORITY_STANDARD, MaxAttempts: 1, Platforms: []string{"p0"}}
	c.executeCommand(1, &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{Tenant: "other", RequestId: "filler", Spec: filler}}})
	c.submitTask(1, "waiter", 800, umbrav1.Priority_PRIORITY_STANDARD)

	c.advanceTime(60 * second)

	var violation error
	if state := c.describeTask(0, "job"); state != "running 1" {
		violation = fmt.Errorf("the job is %q, expected it to run until the window of the waiter is near", state)
	}
	require.NoError(t, violation)
}

func TestSuspendedOverrunGetsOnlyUnusedQuota(t *testing.T) {
	c := newTestCluster(t, 2, 1000)
	c.submitTask(0, "job", 850, standard, forbidSuspension, allowOverrun, func(spec *ledgerpb.Spec) { spec.ForbidSuspension = false })
	c.advanceTime(10 * second)
	c.submitTask(1, "first", 400, batch)
	c.advanceTime(5 * second)
	c.expectTask(0, "job", "waiting 1")
	c.expectTask(1, "first", "running 1")

	c.cancelTask(1, "first")
	c.submitTask(1, "second", 400, batch)
	c.expectTask(1, "second", "running 1")
	c.cancelTask(1, "second")
	c.advanceTime(2 * second)

	c.expectTask(0, "job", "running 1")
}
