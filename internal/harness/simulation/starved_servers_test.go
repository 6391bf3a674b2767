package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// checkDeferralsAtDeadline overloads the fleet, sets syncLatency, and returns an error if a task is still deferred at its deadline.
func (f scriptedFleet) checkDeferralsAtDeadline(syncLatency time.Duration) error {
	const timeout = 10 * time.Second
	deadline := f.Now() + timeout
	requests := f.submitJobs(100*len(f.fleet.cells), 3*time.Second, timeout)
	isDeferred := func(r *request) bool {
		return f.shard.findTask(r.key.RequestId).GetDecision().GetOutcome() == umbrav1.Outcome_OUTCOME_DEFERRED
	}
	f.waitUntil(time.Second, "a task is deferred", func() bool { return slices.ContainsFunc(requests, isDeferred) })

	f.syncLatency = syncLatency
	f.runFor(deadline - f.Now())

	if index := slices.IndexFunc(requests, isDeferred); index >= 0 {
		return fmt.Errorf("seed %d: task %s is still deferred at its deadline", f.seed, requests[index].key.RequestId)
	}
	return nil
}

func TestDeferralIsDecidedBeforeItsDeadline(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) { require.NoError(t, f.checkDeferralsAtDeadline(time.Millisecond)) })
}

// Each sync takes 6 to 24 s.
func TestDeferralIsDecidedBeforeItsDeadlineOnSlowDisks(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		require.ExpectedFailure(t, "starved-servers-miss-deadlines", f.checkDeferralsAtDeadline(12*time.Second))
	})
}
