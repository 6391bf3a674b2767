package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Limits on the restarts of one task that count as no attempt.
const (
	// maxInterruptedRestarts applies if the cell has certainly ended the instance.
	maxInterruptedRestarts = 8
	// maxSuspectedRestarts applies if the program has failed, and the cell only may have caused that.
	maxSuspectedRestarts = 2
)

// Durations, in milliseconds.
const (
	// The delay before a restart doubles from firstRestartDelay to maxRestartDelay.
	firstRestartDelay = 500
	maxRestartDelay   = 30_000
	// For avoidanceDuration after that delay, the task takes only other cells.
	avoidanceDuration = 5_000
	// An interruption after restartResetDelay without one begins a new count.
	restartResetDelay = 10 * 60_000
)

// planRestart sets the next restart of task, a new record whose instance has sent report.
// It reports whether the exit is no fault of the job, and the task has such a restart left.
func planRestart(now int64, task *ledgerpb.Task, report *ledgerpb.ExitReport) bool {
	count, slack := task.Restart.GetCount(), computeRestartSlack(now, task)
	switch {
	case !report.Interrupted:
		// A task that could not run again fails with this instance's exit code and logs.
		if report.SuspectedCellFault == "" || count >= maxSuspectedRestarts || slack <= 0 {
			return false
		}
	case report.WasSignalled:
		return true
	case now-task.Restart.GetNotBefore() >= restartResetDelay:
		count = 0
	case count >= maxInterruptedRestarts:
		return false
	}
	notBefore := now + max(0, min(firstRestartDelay<<count, maxRestartDelay, slack/4))
	task.Restart = &ledgerpb.Restart{
		Count: count + 1, NotBefore: notBefore, Cell: task.Cell, AvoidUntil: notBefore + max(0, min(avoidanceDuration, slack/4)),
	}
	return true
}

// computeRestartSlack returns for how long the task could wait before it repeats the work since its checkpoint.
func computeRestartSlack(now int64, task *ledgerpb.Task) int64 {
	return lifecycle.ComputeRestartExpiry(task, ledger.GetResumePoint(task)) - now
}

// getReadyTime returns the time before which the task, which has no reservation, does not wait for free load.
func getReadyTime(task *ledgerpb.Task) int64 {
	return max(task.Spec.EarliestStart, task.Restart.GetNotBefore())
}

// isAvoided reports whether the cell has just made an instance of the task fail.
func (p *Planner) isAvoided(task *ledgerpb.Task, cell *cellEntry) bool {
	return task.Restart != nil && task.Restart.Cell == cell.name && p.getTime() < task.Restart.AvoidUntil
}
