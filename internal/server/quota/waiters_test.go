package quota

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func withDuration(duration int64) func(*ledgerpb.Spec) {
	return func(spec *ledgerpb.Spec) { spec.Duration, spec.MaxDuration = duration, duration }
}

func TestWaitersOfAllShardsFormOneQueue(t *testing.T) {
	// Of 500 W, a job holds 200 W for 10 minutes. A standard task of 400 W waits on shard 0, and ten of 100 W on shard 1.
	for name, test := range map[string]struct {
		holderShard             int
		priority                umbrav1.Priority
		duration, deadlineShift int64
		expectedWatts           [2]int64
	}{
		"earlier tasks":                   {0, standard, 1000 * second, 0, [2]int64{200, 300}},
		"later tasks that end in time":    {0, standard, 100 * second, hour, [2]int64{200, 300}},
		"later tasks that would delay":    {0, standard, 1000 * second, hour, [2]int64{500, 0}},
		"a lower priority":                {0, batch, 100 * second, -hour / 2, [2]int64{500, 0}},
		"a lower priority that has a job": {1, batch, 100 * second, -hour / 2, [2]int64{300, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 2, 500)
			c.submitTask(test.holderShard, "job", 200, standard)
			c.submitTask(0, "large", 400, standard)
			c.advanceTime(second)
			for index := range 10 {
				c.submitTask(1, fmt.Sprint("small-", index), 100, test.priority, withDuration(test.duration), func(spec *ledgerpb.Spec) { spec.Deadline += test.deadlineShift })
			}

			c.advanceTime(second)

			c.expectPowerShares(test.expectedWatts[:]...)
		})
	}
}

func TestNoShardReusesFreedQuotaWhileATaskOfAnotherWaits(t *testing.T) {
	c := newTestCluster(t, 3, 900)
	c.submitTask(0, "job", 400, standard)
	c.submitTask(1, "job", 400, standard)
	c.advanceTime(second)
	c.submitTask(2, "waiter", 400, standard)
	c.advanceTime(second)

	c.cancelTask(0, "job")
	c.submitTask(0, "next", 400, standard, func(spec *ledgerpb.Spec) { spec.Deadline += hour })
	c.advanceTime(second)

	c.expectTask(2, "waiter", "running 1")
	c.expectTask(0, "next", "waiting 0")
}

func TestWaiterThatFitsGetsItsWholeShareInOneRound(t *testing.T) {
	for heldWatts, waiterWatts := range map[int64]int64{1: 600, 700: 200} {
		c := newTestCluster(t, 3, 1000)
		c.submitTask(0, "job", heldWatts, standard)
		c.advanceTime(second)
		c.submitTask(1, "later", 600, standard, func(spec *ledgerpb.Spec) { spec.Deadline += hour })
		c.submitTask(2, "waiter", waiterWatts, standard)

		c.advanceTime(second)

		c.expectTask(2, "waiter", "running 1")
		c.expectTask(1, "later", "waiting 0")
	}
}
