package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A job that is slowed, suspended or extended keeps its footprint, even if a window has reserved that.
// An ordinary window then waits for the job. That of a critical task is reviewed until it starts, and
// the task is nominated again, with its right to evict, as soon as a review finds the window blocked.

// getNextReviewTime returns when the window of the task is reviewed next, or Never. The delay halves toward its start.
func getNextReviewTime(now int64, task *ledgerpb.Task) int64 {
	delay := (task.Reservation[0].Start - now) / 2
	if task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL || delay < minRetryDelay {
		return Never
	}
	return now + delay
}

// isWindowBlocked reports whether an instance that no eviction removes in time holds some of the footprint of the task's window at its start. A later window waits for the task instead.
func (p *Planner) isWindowBlocked(now int64, task *ledgerpb.Task) bool {
	cell, occupation := p.state.Cell(task.Cell), ledger.GetOccupation(task, task.Cell)
	occupation.Start = max(now, occupation.Start)
	occupation.End = min(occupation.End, occupation.Start+1)
	if shortfall, _ := cell.Timeline.FindConflict(occupation); !shortfall.IsFound() {
		return false
	}
	var budget timeline.Timeline
	budget.CopyFrom(&cell.Timeline, now)
	for instance := range cell.StartedTasks {
		if instance.Cell == task.Cell && preemption.GetReleaseTime(instance) <= occupation.Start {
			budget.RemoveGrant(ledger.GetOccupation(instance, task.Cell))
		}
	}
	shortfall, _ := budget.FindConflict(occupation)
	return shortfall.IsFound()
}

// isWindowStillOccupied reports whether the task has waited for the footprint of its due window for half of the slack that this left it, or has it too late for that window.
// The timeline does not show an instance that has outlasted its reservation, and has yet to report that.
func (p *Planner) isWindowStillOccupied(now int64, task *ledgerpb.Task) bool {
	if _, isOccupied := p.checkVacancy(now, task); isOccupied {
		return now+vacancyPollInterval >= (task.Reservation[0].Start+lifecycle.ComputeLatestStart(task))/2
	}
	_, isLate := p.checkStartTime(now, task, &p.state.Cell(task.Cell).Timeline)
	return isLate
}

// replaceBlockedWindow gives old, if it is a critical task for whose window isBlocked holds, another reservation if it can, and reports whether it has.
func (p *Planner) replaceBlockedWindow(now int64, old *ledgerpb.Task, isBlocked func(int64, *ledgerpb.Task) bool) bool {
	if old.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL || !isBlocked(now, old) {
		return false
	}
	task := lifecycle.CopyTask(old)
	victims, isExchanged := p.exchangeWindow(now, task, Never)
	return isExchanged && p.committer.CommitTasks(now, append(victims, task)...) == nil
}
