package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Which exit will serve a waiter depends on later arrivals, so no estimate predicts its start. The planner follows the
// estimate instead: a task that still waits at its estimated start postpones jobs that have slack. See journal/honest-windows.md.

// getDueTime returns the estimated start that the planner tries to keep for a pending task, or Never.
// A stage of a pipeline has none, because the admission of pipelines counts on the order of their stages.
func getDueTime(task *ledgerpb.Task) int64 {
	decision := task.Decision
	// The window of a decision without an estimate ends at the deadline.
	hasEstimate := decision != nil && !decision.WindowReserved && !decision.WindowUnlikely && decision.WindowEnd < task.Spec.Deadline
	if !hasEstimate || task.StartedAt != 0 || isPipelineStage(task) {
		return Never
	}
	return decision.WindowStart
}

// planDueStart returns a plan that starts the task now if its estimated start has come, or nil. A busy planner makes none.
// start is the present estimate. If that is not soon, much work has gone ahead of the task, which must not overtake it.
func (p *Planner) planDueStart(now int64, task *ledgerpb.Task, owner *tenant, rank ledgerpb.Rank, start estimate) *preemption.Plan {
	if now < getDueTime(task) || now >= getOverdueTime(task) || int64(start)-now > p.fleet.getShortWait() || !p.costRate.isIdle() {
		return nil
	}
	// A flood would take the power that its own exits owe to the other tenants.
	if ledger.IsBeyondShare(rank) && p.fleet.reachesShare(timeline.Load{Power: owner.requestedPower}, p.computeShare(owner, owner, minDominantPercent)) {
		return nil
	}
	return p.findPreemptionPlan(now, task, now, rank, preemption.LevelDueStart)
}
