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
	// repeatedAvoidanceDuration replaces it after a second failed attempt in a row on one cell.
	repeatedAvoidanceDuration = 10 * 60_000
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

// avoidFailedCell sends the next attempt of task, a new record, to another cell than its present one, if any is eligible.
// A cell on which jobs fail at once is the emptiest, so it would get every attempt.
func (p *Planner) avoidFailedCell(now int64, task *ledgerpb.Task) {
	previous, duration := task.Restart, int64(avoidanceDuration)
	if previous.GetCell() == task.Cell {
		duration = repeatedAvoidanceDuration
	}
	task.Restart = &ledgerpb.Restart{
		Count: previous.GetCount(), NotBefore: previous.GetNotBefore(), Cell: task.Cell, AvoidUntil: now + min(duration, computeRestartSlack(now, task)/4),
	}
	for cell := range p.state.Cells("") {
		if _, isRefused := p.checkHost(task, p.fleet.cells.Get(cell.Name)); !isRefused {
			return
		}
	}
	task.Restart = previous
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
