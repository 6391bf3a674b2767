package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// A cell that has just lost contact still counts as connected, and starts its dispatched jobs by itself. So a dispatch
// is recalled through a stop: it frees the power and the footprint at once, and keeps its epoch until the cell has answered.

// RecallDispatch returns old to the backlog if its job has not begun, and so has nothing to move. It reports whether it did.
func (p *Planner) RecallDispatch(now int64, old *ledgerpb.Task, reason umbrav1.ReasonCode) bool {
	if !p.isRecallable(now, old) {
		return false
	}
	task := lifecycle.CopyTask(old)
	if !requestRecall(now, task, lifecycle.Cause{Reason: reason}) {
		task = p.Requeue(now, old, reason)
	}
	return p.committer.CommitTasks(now, task) == nil
}

// recallFirstStarts recalls, for a pause of admission, the cell's dispatched tasks that have never run.
func (p *Planner) recallFirstStarts(now int64, cell *cellEntry) {
	for old := range p.state.RereadTasks(cell.StartedTasks) {
		if old.StartedAt > now {
			p.RecallDispatch(now, old, umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED)
		}
	}
}

// isRecallable reports whether the task is dispatched and not stopping, and its cell has shown that backfill has not started its job.
func (p *Planner) isRecallable(now int64, task *ledgerpb.Task) bool {
	return ledger.AwaitsStart(task, now) && !ledger.IsStopping(task) && p.hasReported(now, task.Cell)
}

// requestRecall is preemption.RequestStop for task, a new record that leaves its cell. An earlier eviction keeps its cause.
func requestRecall(now int64, task *ledgerpb.Task, report lifecycle.Cause) bool {
	claim := preemption.Claim{Cause: preemption.CauseExpiry}
	if task.Eviction != nil {
		claim = preemption.GetClaim(task)
	}
	claim.Report = report
	return preemption.RequestStop(now, task, claim, true)
}
