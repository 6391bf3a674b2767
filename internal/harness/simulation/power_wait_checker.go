package simulation

import (
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// waitTolerance covers the granularity of a program's run time, and the delay between the ledger's suspension of a job and its cell's.
const waitTolerance = 2 * programInterval

// checkPowerWait checks that a move discards the work of a job that saves on its stop signal only after the job has waited for power.
// Unlike in checkSaveTime, neither a cut nor a higher rank excuses the loss, because a suspension needs no save.
func (c *contentionChecker) checkPowerWait(stopped *job) {
	task, spec, cluster := c.shard.findTask(stopped.task.RequestId), stopped.task.Spec, c.shard.cluster
	isHandedOff := stopped.handoff != nil && isLive(task) && ledger.CompareVersions(ledger.GetResumePoint(task).GetContent(), stopped.handoff) == 0
	if !isHandedOff || c.isSaveDisturbed(stopped, false) || !ledger.SavesOnStopSignal(stopped.task) || spec.ForbidSuspension {
		return
	}
	cluster.counters["handoffs checked"]++
	lostTime := stopped.runTime - stopped.resumePoint.runTime
	if lostTime == 0 || stopped.hasExited || stopped.runTimeAtResponse > 0 || stopped.hasIgnoredSignal() {
		return
	}
	var waitTime time.Duration
	if stopped.share == 0 {
		waitTime = cluster.Now() - stopped.suspendedAt
	}
	// Waiting for half of the slack leaves as much slack as the wait has taken.
	end := task.Spec.Deadline - max(0, ledger.ComputeTotalWork(task)-task.WorkDone)/task.Spec.Power
	if windows := c.shard.cells[stopped.task.Cell].GetMaintenanceWindows(); len(windows) > 0 {
		end = min(end, windows[0].Start)
	}
	slack := time.Duration(end-c.shard.time-rejectionMargin-startMargin) * time.Millisecond
	if expectedTime := min(lostTime, slack); waitTime+waitTolerance < expectedTime {
		cluster.Failf("power wait: the move of epoch %d from %s discarded %v of work after %v without power, expected a wait of %v (signalled=%t, powered for %v since): %v",
			stopped.task.Epoch, stopped.task.Cell, lostTime, waitTime, expectedTime, stopped.isSignalled, stopped.poweredGraceTime, taskSummary{task})
	}
}
