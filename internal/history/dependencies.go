package history

import (
	"slices"
	"time"
)

// dependencyUse is a commit whose validity depends on another task: the start of a consumer, or its rejection for that task.
type dependencyUse struct {
	Position
	// TaskKey is the dependency.
	TaskKey
	Consumer    string
	IsRejection bool
}

// splitDependencies hands each use in a task's record to the dependency's partition.
func (c *checker) splitDependencies(position Position, task *TaskRecord) {
	for _, requestID := range task.Dependencies {
		key := TaskKey{task.Tenant, requestID}
		c.addTaskItem(key, &taskItem{Use: &dependencyUse{position, key, task.RequestID, task.State == StateRejected}})
	}
}

// checkConsumers checks that a consumer ran only after this task had succeeded in its shard, and was rejected for it only after it had ended otherwise (P1).
func (t *taskChecker) checkConsumers() {
	for _, use := range t.uses {
		if slices.ContainsFunc(t.Revisions, func(revision *Revision) bool {
			return revision.Shard == use.Shard && revision.Sequence <= use.Sequence && revision.IsFinished() && use.IsRejection == (revision.State != StateSucceeded)
		}) {
			continue
		}
		if use.IsRejection {
			t.report(RuleDependencyOrder, use.Received, "%q was rejected for this task, which had not ended without success in shard %d", use.Consumer, use.Shard)
		} else {
			t.report(RuleDependencyOrder, use.Received, "%q ran before this task had succeeded in shard %d", use.Consumer, use.Shard)
		}
	}
}

// isRequeue reports whether a call explains why revision follows previous, which is final.
func (t *taskChecker) isRequeue(previous, revision *Revision) bool {
	callCount := uint32(0)
	for _, call := range t.Calls {
		if call.Method == MethodRequeue && call.Invoked <= revision.Received && (call.Code == CodeOK || call.Code == CodeUnanswered) {
			callCount++
		}
	}
	return (previous.State == StateFailed || previous.State == StateRejected) && revision.Decision.Version > previous.Decision.Version &&
		revision.RequeueCount == previous.RequeueCount+1 && revision.RequeueCount <= callCount
}

// findDeadline returns the deadline that the calls had given the task at revision, or the latest that an unanswered one may have.
func (t *taskChecker) findDeadline(revision *Revision) time.Duration {
	deadline, setAt, unansweredDeadline := t.FirstSubmit.Request.Deadline, uint64(0), -Never
	for _, call := range t.Calls {
		switch {
		case call.Method != MethodUpdate && call.Method != MethodRequeue || call.Request == nil || call.Request.Deadline == 0:
		case call.Reply != nil && call.Reply.Revision <= revision.Revision && call.Reply.Revision >= setAt:
			deadline, setAt = call.Request.Deadline, call.Reply.Revision
		case call.Invoked <= revision.Received && (call.Code == CodeUnanswered || call.Reply != nil && call.Reply.Revision > revision.Revision):
			// The reply to a retry may be newer than the revision that the call made.
			unansweredDeadline = max(unansweredDeadline, call.Request.Deadline)
		}
	}
	return max(deadline, unansweredDeadline)
}
