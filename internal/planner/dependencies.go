package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

var waitingForDependencies = lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_WAITING_FOR_DEPENDENCIES}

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
		if refusal := p.resolveDependencies(now, task); refusal != nil || ledger.IsFinished(task) {
			return nil, refusal
		}
	}
	return p.admitTask(now, task, owner), nil
}

// resolveDependencies gives task, a new record, a spec with the ids of its inputs and
// of its unfinished dependencies, or rejects it if one has not succeeded. It returns a refusal, or nil.
func (p *Planner) resolveDependencies(now int64, task *ledgerpb.Task) *ledgerpb.Result {
	group, dependencies := task.Spec.Pipeline.Group, map[string]*ledgerpb.Task{}
	var blockerIDs []uint64
	var failedID string
	for requestID := range ledger.ListDependencies(task.Spec) {
		dependency := p.state.FindTask(task.Tenant, requestID)
		if dependency == nil {
			dependency = p.finishedTasks[requestID]
		}
		switch {
		case dependency == nil || dependency.Status == ledgerpb.Status_STATUS_FORWARDED || dependency.Spec.Pipeline.GetGroup() != group:
			return ledger.RefuseUnknownDependency(requestID, group)
		case !ledger.IsFinished(dependency):
			blockerIDs = append(blockerIDs, dependency.Id)
		case dependency.Status != ledgerpb.Status_STATUS_SUCCEEDED && failedID == "":
			failedID = requestID
		}
		dependencies[requestID] = dependency
	}
	if len(dependencies) == 0 {
		return nil
	}
	if failedID != "" {
		rejectForDependency(now, task, failedID)
		return nil
	}
	inputs := slices.Clone(task.Spec.Inputs)
	for index, input := range inputs {
		if producer := dependencies[input.Task]; producer != nil {
			if len(producer.Checkpoint.GetContent().GetResultTree()) > 0 && p.state.Object(producer.Id) == nil {
				return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "spec.inputs names the task %q, whose outputs have expired", input.Task)
			}
			if task.Epoch > 0 && input.TaskId != producer.Id {
				return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "spec.inputs names the task %q, which has expired and been submitted again since this one ran", input.Task)
			}
			inputs[index] = &ledgerpb.Input{Task: input.Task, TaskId: producer.Id, Path: input.Path}
		}
	}
	slices.Sort(blockerIDs)
	p.replaceDependencies(task, inputs, slices.Compact(blockerIDs))
	return nil
}

// replaceDependencies revises the spec of task, a new record. Without blockers, it fills in the sizes of inputs, a slice that it may modify.
func (p *Planner) replaceDependencies(task *ledgerpb.Task, inputs []*ledgerpb.Input, blockerIDs []uint64) {
	for index, input := range inputs {
		if input.Task != "" && len(blockerIDs) == 0 {
			sizeBytes := p.state.Object(input.TaskId).GetContent().GetResultBytes()
			inputs[index] = &ledgerpb.Input{Task: input.Task, TaskId: input.TaskId, Path: input.Path, SizeBytes: sizeBytes}
		}
	}
	spec := ledger.ReviseSpec(task)
	spec.Inputs = inputs
	spec.Pipeline = &ledgerpb.Pipeline{Group: spec.Pipeline.Group, DependsOn: spec.Pipeline.DependsOn, BlockerIds: blockerIDs}
}

func rejectForDependency(now int64, task *ledgerpb.Task, requestID string) {
	lifecycle.RejectTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_DEPENDENCY_FAILED}).Dependency = requestID
}

// holdBlockedTask defers or rejects task, a new record that is blocked. If all of its producers have succeeded, it unblocks it and returns false.
func (p *Planner) holdBlockedTask(now int64, task *ledgerpb.Task) bool {
	if failedID := p.dependencies.FindFailedProducer(task); failedID != "" {
		rejectForDependency(now, task, failedID)
		return true
	}
	if last, finish := p.findLastProducer(now, task); last != nil {
		lifecycle.DeferOrReject(now, task, waitingForDependencies)
		estimateWindow(task, finish)
		return true
	}
	p.replaceDependencies(task, slices.Clone(task.Spec.Inputs), nil)
	task.NeededBy = p.dependencies.GetNeededBy(task)
	return p.rejectInfeasible(now, task)
}

// findLastProducer returns the unfinished producer of the blocked task that is expected to finish last, and when. It returns nil if there is none.
func (p *Planner) findLastProducer(now int64, task *ledgerpb.Task) (last *ledgerpb.Task, finish int64) {
	for _, id := range task.Spec.Pipeline.BlockerIds {
		if producer := p.state.Task(id); producer != nil {
			if end := max(now, producer.Decision.WindowEnd, lifecycle.GetReservationEnd(producer)); end > finish {
				last, finish = producer, end
			}
		}
	}
	return last, finish
}

// estimateWindow moves the window of a blocked task's new deferral, which is its latest one, to readyTime if that is earlier.
func estimateWindow(task *ledgerpb.Task, readyTime int64) {
	start := max(readyTime, task.Spec.EarliestStart)
	if decision := task.Decision; start < decision.WindowStart {
		decision.WindowStart, decision.WindowEnd = start, start+task.Spec.Duration
	}
}

// explainBlockedTask gives task, a copy of a blocked task, an outlook that names the dependency that it will wait for longest.
func (p *Planner) explainBlockedTask(now int64, task *ledgerpb.Task) {
	last, finish := p.findLastProducer(now, task)
	lifecycle.DecideTask(now, task, waitingForDependencies)
	task.Decision.Dependency = last.GetRequestId()
	estimateWindow(task, max(now, finish))
}

// ReviewBlockedTask rejects or admits old.
func (p *Planner) ReviewBlockedTask(now int64, old *ledgerpb.Task) {
	task := lifecycle.CopyTask(old)
	var displaced []*ledgerpb.Task
	if !p.holdBlockedTask(now, task) {
		displaced = p.admitTask(now, task, p.getTenant(task.Tenant))
	}
	_ = p.committer.CommitTasks(now, append(displaced, task)...)
}

// ExpediteTask commits neededBy. A window that ends later is exchanged for an earlier one, if there is one.
func (p *Planner) ExpediteTask(now int64, old *ledgerpb.Task, neededBy int64) {
	task := lifecycle.CopyTask(old)
	task.NeededBy = neededBy
	var displaced []*ledgerpb.Task
	if ledger.HasAdvanceReservation(task) && lifecycle.GetReservationEnd(task) > neededBy &&
		task.Reservation[0].Start > max(now+lifecycle.RejectionMargin, task.Spec.EarliestStart) {
		displaced, _ = p.exchangeWindow(now, task, lifecycle.GetReservationEnd(task))
	}
	_ = p.committer.CommitTasks(now, append(displaced, task)...)
}
