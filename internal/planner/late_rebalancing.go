package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// rebalancingAbortLead is how many milliseconds before its rejection a moving task returns to its own cell, if that can cover it again.
// An earlier abort would keep the job on a cell whose limit oscillates, although its move would have met the deadline.
const rebalancingAbortLead = 2_000

// abortLateRebalancing aborts the move of old, for which mayAbortRebalancing holds, if the free load of its own cell covers it.
func (p *Planner) abortLateRebalancing(now int64, old *ledgerpb.Task) {
	// The task holds its quota through the move until it has the new profile.
	task := lifecycle.CopyTask(old)
	if _, found := p.continueTask(now, task, preemption.LevelNone); found {
		task.Move = nil
		_ = p.committer.CommitTasks(now, task)
	}
}

// mayAbortRebalancing reports whether the task is suspended, and moves only because its cell could not cover it.
// An instance that has got its stop signal cannot finish the task, so its move must continue.
func mayAbortRebalancing(task *ledgerpb.Task) bool {
	return task.Move.GetTarget() != "" && !task.Move.IsEvacuation &&
		needsWaiter(task) && (task.Spec.StopSignal == "" || wasDeferredBeforeMove(task))
}

// wasDeferredBeforeMove reports whether a moving task has had no power, and so no stop signal, since its move began.
func wasDeferredBeforeMove(task *ledgerpb.Task) bool {
	return !ledger.IsAccepting(task.Decision.Outcome) && task.Decision.DecidedAt <= task.Move.StartedAt
}
