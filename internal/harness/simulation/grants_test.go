package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// runGapScript runs jobs of 40 s into a planned gap of a minute, and calls inject 15 s into it. Each job of the victim must
// finish before the gap ends, under the epoch that the dispatch has granted to its own cell or, if isHandedOff, to its partner.
func runGapScript(t *testing.T, isHandedOff bool, inject func(f scriptedFleet)) {
	runFleetScript(t, func(f scriptedFleet) {
		if !slices.ContainsFunc(f.fleet.cells, func(c *cell) bool { return c != f.victim && c.platform == f.victim.platform }) {
			return
		}
		f.victim.announceGap(10*time.Second, 70*time.Second)
		gapEnd := f.getTrueTime().Add(70 * time.Second).UnixMilli()
		requests := f.submitJobs(12, 40*time.Second, time.Hour)
		f.runFor(25 * time.Second)
		var dispatched []*ledgerpb.Task
		for _, r := range requests {
			if task := f.shard.findTask(r.key.RequestId); task.Cell == f.victim.name {
				dispatched = append(dispatched, task)
			}
		}
		f.require(len(dispatched) > 0, "the victim has no job")
		inject(f)
		f.waitForSuccess(2*time.Minute, requests)
		for _, old := range dispatched {
			task, expectedEpoch := f.shard.findTask(old.RequestId), old.Dispatch.GetResetEpoch()
			if isHandedOff {
				expectedEpoch++
			}
			f.require(task.Epoch == expectedEpoch && task.FinishedAt < gapEnd, "%v finished at %d, expected epoch %d and a time before %d",
				taskSummary{task}, task.FinishedAt, expectedEpoch, gapEnd)
		}
	})
}

func (f scriptedFleet) degradeAndCrashVictim() {
	repair := f.victim.injectDegradation(0)
	f.runFor(5 * time.Second)
	f.victim.crash()
	repair()
}

func TestCellResumesItsJobsAfterAResetOutOfContact(t *testing.T) {
	runGapScript(t, false, func(f scriptedFleet) {
		f.victim.crash()
		f.runFor(time.Second)
		f.victim.start()
	})
}

func TestCellThatFailsOutOfContactHandsOffItsJobs(t *testing.T) {
	runGapScript(t, true, scriptedFleet.degradeAndCrashVictim)
}

func TestHandoffSurvivesAResetOfItsSource(t *testing.T) {
	runGapScript(t, true, func(f scriptedFleet) {
		f.degradeAndCrashVictim()
		f.victim.start()
	})
}

func TestHandoffPrevailsOverARolledBackSource(t *testing.T) {
	runGapScript(t, true, func(f scriptedFleet) {
		rollBack := f.victim.injectRollback(0)
		f.degradeAndCrashVictim()
		rollBack()
	})
}

func TestResultsOfACellThatFailsOutOfContactReachItsPartners(t *testing.T) {
	runGapScript(t, true, func(f scriptedFleet) {
		f.runFor(20 * time.Second)
		f.degradeAndCrashVictim()
	})
}

// reuseResetGrants runs the victim's jobs twice under their reset epoch, since a rollback erases their claims. Both results of a job have the same version.
func (f scriptedFleet) reuseResetGrants() []*request {
	f.victim.announceGap(10*time.Second, 200*time.Second)
	requests := f.submitJobs(12, 40*time.Second, time.Hour)
	f.runFor(25 * time.Second)
	rollBack := f.victim.injectRollback(0)
	f.victim.crash()
	f.victim.start()
	f.runFor(60 * time.Second)
	rollBack()
	return requests
}

func TestReplicasRefuseAnotherResultOfAReusedGrant(t *testing.T) {
	runFleetScript(t, func(f scriptedFleet) {
		requests := f.reuseResetGrants()
		f.waitForSuccess(10*time.Minute, requests)
		for _, r := range requests {
			object := f.shard.objects[f.shard.findTask(r.key.RequestId).Id]
			for _, replica := range object.Replicas {
				f.require(!replica.Verified || !f.fleet.findCell(replica.Cell).disk.hasConflict(object.Id, object.Content),
					"the ledger counts the copy of object %d on %s, which has other data", object.Id, replica.Cell)
			}
		}
		f.require(f.fleet.counters["conflicting pushes refused"] > 0, "no push has conflicted with a version of the first instance")
	})
}

func TestResultOfAReusedGrantIsAcknowledgedWithoutASpareCell(t *testing.T) {
	var violation error
	runFleetScript(t, func(f scriptedFleet) {
		if len(f.fleet.cells) != 4 {
			return
		}
		undrain := f.fleet.cells[3].injectDrain(0)
		f.runFor(time.Second)
		requests := f.reuseResetGrants()
		f.runFor(10 * time.Minute)
		for _, r := range requests {
			if task := f.shard.findTask(r.key.RequestId); task.Status != ledgerpb.Status_STATUS_SUCCEEDED {
				violation = fmt.Errorf("seed %d has %v after 10 minutes, expected its success", f.seed, taskSummary{task})
			}
		}
		undrain()
		f.waitForSuccess(5*time.Minute, requests)
	})
	require.ExpectedFailure(t, "reused-grant-blocks-result", violation)
}
