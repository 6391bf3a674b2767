package dependency

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// WaitingCause is the cause of a blocked task's decisions.
var WaitingCause = lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_WAITING_FOR_DEPENDENCIES}

// ResolveDependencies gives task, a new record, a spec with the ids of its inputs and
// of its unfinished dependencies, or rejects it if more have failed than it tolerates. It returns a refusal, or nil.
// finished holds the final records of the dependencies that are not live, by request ID.
func (g *Graph) ResolveDependencies(now int64, task *ledgerpb.Task, finished map[string]*ledgerpb.Task) *ledgerpb.Result {
	group, dependencies := task.Spec.Pipeline.Group, map[string]*ledgerpb.Task{}
	var blockerIDs, requeueableIDs []uint64
	var failedIDs, omittedIDs []string
	// A saved state has not seen the outputs of a dependency that has been requeued since.
	hasState := len(task.Checkpoint.GetContent().GetStateTree()) > 0
	for requestID := range ledger.ListDependencies(task.Spec) {
		dependency := g.state.FindTask(task.Tenant, requestID)
		if dependency == nil {
			dependency = finished[requestID]
		}
		switch {
		case dependency == nil || dependency.Status == ledgerpb.Status_STATUS_FORWARDED || dependency.Spec.Pipeline.GetGroup() != group:
			return ledger.RefuseUnknownDependency(requestID, group)
		case dependencies[requestID] != nil:
		case !hasState && ledger.IsRequeueable(dependency):
			failedIDs, requeueableIDs = append(failedIDs, requestID), append(requeueableIDs, dependency.Id)
		case hasState && ledger.IsFailedDependency(task.Spec, requestID), ledger.IsFinished(dependency) && dependency.Status != ledgerpb.Status_STATUS_SUCCEEDED:
			failedIDs, omittedIDs = append(failedIDs, requestID), append(omittedIDs, requestID)
		case !ledger.IsFinished(dependency):
			blockerIDs = append(blockerIDs, dependency.Id)
		default: // No edge will show that this dependency has run.
			task.PipelineState = ledgerpb.PipelineState_PIPELINE_STATE_BEGUN
		}
		dependencies[requestID] = dependency
	}
	if len(dependencies) == 0 {
		return nil
	}
	if failedID := findExcessFailure(task, failedIDs); failedID != "" {
		rejectForDependency(now, task, failedID)
		return nil
	}
	slices.Sort(failedIDs)
	inputs := slices.Clone(ledger.ListSubmittedInputs(task.Spec))
	for index, input := range inputs {
		if _, hasFailed := slices.BinarySearch(failedIDs, input.Task); hasFailed {
			inputs[index] = &ledgerpb.Input{Task: input.Task, TaskId: dependencies[input.Task].Id, Path: input.Path}
		} else if producer := dependencies[input.Task]; producer != nil {
			if len(producer.Checkpoint.GetContent().GetResultTree()) > 0 && g.state.Object(producer.Id) == nil {
				return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "spec.inputs names the task %q, whose outputs have expired", input.Task)
			}
			if task.Epoch > 0 && input.TaskId != producer.Id {
				return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "spec.inputs names the task %q, which has expired and been submitted again since this one ran", input.Task)
			}
			inputs[index] = &ledgerpb.Input{Task: input.Task, TaskId: producer.Id, Path: input.Path}
		}
	}
	if len(blockerIDs) > 0 {
		// While the task waits, an edge and a marker let it wait again for a failed dependency that is requeued.
		blockerIDs, failedIDs = append(blockerIDs, requeueableIDs...), omittedIDs
	}
	slices.Sort(blockerIDs)
	g.ReplaceDependencies(task, inputs, blockerIDs, failedIDs)
	return nil
}

// ReplaceDependencies revises the spec of task, a new record. Without blockers, it fills in the sizes of inputs, a slice that it may modify,
// and omits those from the tasks with failedIDs.
func (g *Graph) ReplaceDependencies(task *ledgerpb.Task, inputs []*ledgerpb.Input, blockerIDs []uint64, failedIDs []string) {
	for index, input := range inputs {
		if input.Task != "" && len(blockerIDs) == 0 {
			sizeBytes := g.state.Object(input.TaskId).GetContent().GetResultBytes()
			inputs[index] = &ledgerpb.Input{Task: input.Task, TaskId: input.TaskId, Path: input.Path, SizeBytes: sizeBytes}
		}
	}
	spec := ledger.ReviseSpec(task)
	spec.Inputs = inputs
	spec.Pipeline = &ledgerpb.Pipeline{Group: spec.Pipeline.Group, DependsOn: spec.Pipeline.DependsOn, BlockerIds: blockerIDs, Tolerance: spec.Pipeline.Tolerance}
	ledger.SetFailedDependencies(spec, failedIDs)
}

// UnblockTask ends the wait of task, a new record that is blocked.
func (g *Graph) UnblockTask(task *ledgerpb.Task) {
	g.ReplaceDependencies(task, slices.Clone(task.Spec.Inputs), nil, g.listFailedDependencies(task))
}

// findExcessFailure returns the first of failedIDs, which are distinct, that the task does not tolerate, or "".
func findExcessFailure(task *ledgerpb.Task, failedIDs []string) string {
	maxCount := getMaxFailedCount(task)
	if len(failedIDs) > maxCount {
		return failedIDs[maxCount]
	}
	return ""
}

func rejectForDependency(now int64, task *ledgerpb.Task, requestID string) {
	lifecycle.RejectTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_DEPENDENCY_FAILED}).Dependency = requestID
}

// HoldBlockedTask defers or rejects task, a new record that is blocked. If all of its producers have ended, and enough have succeeded, it unblocks it and returns false.
func (g *Graph) HoldBlockedTask(now int64, task *ledgerpb.Task) bool {
	if failedID := g.FindFailedProducer(task); failedID != "" {
		rejectForDependency(now, task, failedID)
		return true
	}
	if last, finish := g.findLastProducer(now, task); last != nil {
		lifecycle.DeferOrReject(now, task, WaitingCause)
		estimateWindow(task, finish)
		return true
	}
	g.UnblockTask(task)
	task.NeededBy = g.GetNeededBy(task)
	return false
}

// findLastProducer returns the unfinished producer of the blocked task that is expected to finish last, and when. It returns nil if there is none.
func (g *Graph) findLastProducer(now int64, task *ledgerpb.Task) (last *ledgerpb.Task, finish int64) {
	for _, id := range task.Spec.Pipeline.BlockerIds {
		if producer := g.state.Task(id); producer != nil {
			if end := max(now, producer.Decision.WindowEnd, getLateFinish(producer), lifecycle.GetReservationEnd(producer)); end > finish {
				last, finish = producer, end
			}
		}
	}
	return last, finish
}

// getLateFinish returns when a blocked task that is unlikely to meet its deadline is expected to finish, or 0.
func getLateFinish(task *ledgerpb.Task) int64 {
	if ledger.IsBlocked(task) {
		return task.Decision.SuggestedDeadline
	}
	return 0
}

// estimateWindow moves the window of a blocked task's new deferral, which is its latest one, to readyTime if that is earlier.
// Otherwise it states that the task is unlikely to run, and with which deadline it would.
func estimateWindow(task *ledgerpb.Task, readyTime int64) {
	start, duration := max(readyTime, task.Spec.EarliestStart), ledger.GetExpectedDuration(task)
	switch decision := task.Decision; {
	case ledger.IsFinished(task):
	case start <= decision.WindowStart:
		decision.WindowStart, decision.WindowEnd = start, start+duration
	default:
		decision.WindowUnlikely, decision.SuggestedDeadline = true, start+duration*(100+handoffPercent)/100+handoffMargin
	}
}

// ExplainBlockedTask gives task, a copy of a blocked task, an outlook that names the dependency that it will wait for longest.
func (g *Graph) ExplainBlockedTask(now int64, task *ledgerpb.Task) {
	last, finish := g.findLastProducer(now, task)
	lifecycle.DecideTask(now, task, WaitingCause)
	task.Decision.Dependency = last.GetRequestId()
	estimateWindow(task, max(now, finish))
}
