package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// ExecuteWithFinished is Execute for a command that names other tasks of its tenant than live
// ones. finished holds the final records of those that have finished, by request ID.
func (p *Planner) ExecuteWithFinished(now int64, command *ledgerpb.Command, finished map[string]*ledgerpb.Task) *ledgerpb.Result {
	p.finishedTasks = finished
	defer func() { p.finishedTasks = nil }()
	return p.Execute(now, command)
}

// admitWithDependencies is admitTask for a task whose dependencies are not yet resolved. It may return a refusal instead.
func (p *Planner) admitWithDependencies(now int64, task *ledgerpb.Task, owner *tenant) ([]*ledgerpb.Task, *ledgerpb.Result) {
	if task.Spec.Pipeline != nil {
		if refusal := p.dependencies.ResolveDependencies(now, task, p.finishedTasks); refusal != nil || ledger.IsFinished(task) {
			return nil, refusal
		}
		if p.awaitPipeline(now, task) {
			return nil, nil
		}
	}
	return p.admitTask(now, task, owner), nil
}

// holdBlockedTask defers or rejects task, a new record that is blocked, unless it is ready and still feasible.
func (p *Planner) holdBlockedTask(now int64, task *ledgerpb.Task) bool {
	return p.dependencies.HoldBlockedTask(now, task) || p.rejectInfeasible(now, task)
}

// ReviewBlockedTask rejects or admits old.
func (p *Planner) ReviewBlockedTask(now int64, old *ledgerpb.Task) {
	task := lifecycle.CopyTask(old)
	var displaced []*ledgerpb.Task
	if ledger.IsStarted(old) {
		p.dependencies.HoldBlockedTask(now, task) // A dispatched stage keeps its instance.
	} else if !p.holdBlockedTask(now, task) {
		displaced = p.admitTask(now, task, p.getTenant(task.Tenant))
	}
	_ = p.committer.CommitTasks(now, append(displaced, task)...)
}

// ExpediteTask commits neededBy. A window that ends later, or predates the task's first consumer, is exchanged for an earlier one, if there is one.
func (p *Planner) ExpediteTask(now int64, old *ledgerpb.Task, neededBy int64) {
	task := lifecycle.CopyTask(old)
	task.NeededBy = neededBy
	var displaced []*ledgerpb.Task
	if ledger.HasAdvanceReservation(task) && (lifecycle.GetReservationEnd(task) > neededBy || !isPipelineStage(old)) &&
		task.Reservation[0].Start > max(now+lifecycle.RejectionMargin, task.Spec.EarliestStart) {
		displaced, _ = p.exchangeWindow(now, task, lifecycle.GetReservationEnd(task))
	}
	_ = p.committer.CommitTasks(now, append(displaced, task)...)
}

// FindConsumerID returns the id of the oldest blocked task that depends on the task with the given id, or 0.
func (p *Planner) FindConsumerID(id uint64) uint64 {
	for consumerID := range p.dependencies.ListConsumers(id) {
		return consumerID
	}
	return 0
}
