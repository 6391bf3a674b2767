package simulation

import (
	"slices"
	"testing"
	"time"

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

// The victim runs its jobs twice under their reset epoch, since a rollback erases their claims. No cell can replace a holder.
func TestResultOfAReusedGrantIsAcknowledgedWithoutASpareCell(t *testing.T) {
	reusedCount := 0
	runFleetScript(t, func(f scriptedFleet) {
		for _, spare := range f.fleet.cells[3:] {
			spare.injectDrain(0)
		}
		f.runFor(time.Second)
		f.victim.announceGap(10*time.Second, 200*time.Second)
		requests := f.submitJobs(12, 40*time.Second, time.Hour)
		f.runFor(25 * time.Second)
		resetEpochs := map[*request]uint64{}
		for _, r := range requests {
			if task := f.shard.findTask(r.key.RequestId); task.Cell == f.victim.name {
				resetEpochs[r] = task.Dispatch.GetResetEpoch()
			}
		}
		rollBack := f.victim.injectRollback(0)
		f.victim.crash()
		f.victim.start()
		f.runFor(60 * time.Second)
		rollBack()

		f.waitForSuccess(10*time.Minute, requests)

		f.require(f.fleet.counters["conflicting pushes refused"] == 0, "a push has conflicted with a version of the first instance")
		for _, r := range requests {
			if f.shard.findTask(r.key.RequestId).Epoch == resetEpochs[r] {
				reusedCount++
			}
		}
	})
	if reusedCount == 0 {
		t.Error("no task has succeeded under a reset epoch, expected some")
	}
}
