package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// maxFailedCells bounds Restart.FailedCells.
const maxFailedCells = 16

// Durations, in milliseconds.
const (
	// The delay before a restart doubles from firstRestartDelay to maxRestartDelay.
	firstRestartDelay = 500
	maxRestartDelay   = 30_000
	// For avoidanceDuration after that delay, the task takes only other cells.
	avoidanceDuration = 5_000
	// repeatedAvoidanceDuration replaces it from the second failed attempt on.
	repeatedAvoidanceDuration = 10 * 60_000
)

// planRestart sets the next restart of task, a new record whose instance has sent report, an excused exit.
func (p *Planner) planRestart(now int64, task *ledgerpb.Task, report *ledgerpb.ExitReport) {
	if report.Interrupted && report.IsPlanned {
		return
	}
	count, suspectedCount := lifecycle.CountRestarts(now, task, report)
	if !report.Interrupted {
		suspectedCount++
	}
	slack := lifecycle.ComputeRestartSlack(now, task)
	notBefore := now + max(0, min(firstRestartDelay<<count, maxRestartDelay, slack/4))
	failedCells := task.Restart.GetFailedCells()
	if count > 0 { // Or else two faulty cells that hold the checkpoint would get every restart.
		failedCells = appendFailedCell(appendFailedCell(failedCells, task.Restart.Cell), task.Cell)
		failedCells = failedCells[p.findFirstAvoidedCell(task, failedCells):]
	}
	task.Restart = &ledgerpb.Restart{
		Count: count + 1, NotBefore: notBefore, Cell: task.Cell, AvoidUntil: notBefore + max(0, min(avoidanceDuration, slack/4)),
		FailedCells: failedCells,
	}
	task.Restart.SuspectedCount = suspectedCount
}

// appendFailedCell returns a copy of failedCells that ends with cellName, and has at most maxFailedCells.
func appendFailedCell(failedCells []string, cellName string) []string {
	failedCells = slices.DeleteFunc(slices.Clone(failedCells), func(name string) bool { return name == cellName })
	return append(failedCells[max(0, len(failedCells)+1-maxFailedCells):], cellName)
}

// avoidFailedCell sends the next attempt of task, a new record, to a cell on which none has failed, or else to the eligible
// one whose failure is the oldest. A cell on which jobs fail at once is the emptiest, so it would get every attempt.
func (p *Planner) avoidFailedCell(now int64, task *ledgerpb.Task) {
	previous := task.Restart
	failedCells := appendFailedCell(previous.GetFailedCells(), task.Cell)
	firstIndex := p.findFirstAvoidedCell(task, failedCells)
	if firstIndex == len(failedCells) {
		return
	}
	duration := int64(avoidanceDuration)
	if previous.GetCell() == task.Cell || firstIndex == 0 && len(failedCells) > 1 {
		duration = repeatedAvoidanceDuration
	}
	task.Restart = &ledgerpb.Restart{
		Count: previous.GetCount(), SuspectedCount: previous.GetSuspectedCount(), NotBefore: previous.GetNotBefore(),
		Cell: task.Cell, AvoidUntil: now + min(duration, lifecycle.ComputeRestartSlack(now, task)/4),
	}
	task.Restart.FailedCells = failedCells[firstIndex:]
}

// findFirstAvoidedCell returns the index of the longest suffix of failedCells that leaves the task an eligible cell of sufficient rating.
func (p *Planner) findFirstAvoidedCell(task *ledgerpb.Task, failedCells []string) int {
	task = lifecycle.CopyTask(task)
	task.Restart = nil
	firstIndex := len(failedCells)
	var buffer [4]*pool
	for _, pool := range p.fleet.listPools(task.Spec, buffer[:0]) {
		for _, cell := range pool.members {
			if _, isRefused := p.checkHost(task, cell); !isRefused && !cell.isCordoned && !isAboveRating(task.Spec, cell.rating) {
				firstIndex = min(firstIndex, slices.Index(failedCells, cell.name)+1)
			}
			if firstIndex == 0 {
				return 0
			}
		}
	}
	return firstIndex
}

// getReadyTime returns the time before which the task, which has no reservation, does not wait for free load.
func getReadyTime(task *ledgerpb.Task) int64 {
	return max(task.Spec.EarliestStart, getRestartTime(task))
}

// getRestartTime returns the end of the delay that follows a fault, or the stop of a lease without a save.
func getRestartTime(task *ledgerpb.Task) int64 {
	if task.Eviction != nil && task.Eviction.SignalAt == 0 && !ledger.IsStarted(task) && ledger.IsOverrunning(task) {
		return max(task.Restart.GetNotBefore(), task.WorkTime+minRetryDelay)
	}
	return task.Restart.GetNotBefore()
}

// isAvoided reports whether the task may not use the cell, because that has just made one of its instances fail.
// After a failed attempt that holds only while a cell outside Restart.FailedCells is eligible, and an evacuation waits for none.
func (p *Planner) isAvoided(task *ledgerpb.Task, cell *cellEntry) bool {
	restart := task.Restart
	if restart == nil || task.Cell == cell.name || !lifecycle.HasRecentlyFailedOn(p.getTime(), task, cell.name) ||
		ledger.IsStarted(task) && ledger.MustMoveJobs(p.state.Cell(task.Cell).Record) {
		return false
	}
	return !slices.Contains(restart.FailedCells, cell.name) || p.findFirstAvoidedCell(task, restart.FailedCells) == 0
}
