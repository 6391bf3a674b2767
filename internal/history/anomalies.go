package history

import (
	"slices"
	"time"
)

// stuckTimeout is how long past its due time a step may take before it is an anomaly.
const stuckTimeout = 10 * time.Second

// findAnomalies reports calls and jobs that failed or stopped progressing although nothing was injected that explains it.
func (t *taskChecker) findAnomalies() {
	for _, call := range t.Calls {
		isStuck := call.Code == CodeUnanswered && call.Server == "" && !slices.ContainsFunc(t.run.Outages, func(outages []Interval) bool {
			return slices.ContainsFunc(outages, Interval{call.Invoked, call.Returned}.Overlaps)
		})
		if isStuck || call.Code == "Internal" || call.Code == "Unknown" {
			t.report(RuleFailedCall, call.Invoked, "%s ended after %v with %s: %s", call.Method, call.Returned-call.Invoked, call.Code, call.Message)
		}
	}
	end := t.run.End.Time
	last := t.GetRevisionAt(end)
	if last == nil {
		return
	}
	request := t.FirstSubmit.Request
	isDisturbed := t.isDisturbed(Interval{t.Revisions[0].Time, end})
	// A synthetic job never fails by itself. It may run out of time after a delay, and checkLoss judges a lost checkpoint.
	ranOutOfTime := last.Time+request.Duration > request.Deadline && (isDisturbed || t.wasShed())
	switch {
	case last.State == StateFailed && !ranOutOfTime && !last.hasLostCheckpoint():
		t.report(RuleFailedTask, last.Time, "the task failed on %s: %s", last.Cell, last.Failure)
	case isDisturbed:
	case !last.IsFinished() && request.Deadline+stuckTimeout < end:
		t.report(RuleStuckTask, request.Deadline, "the task is %s on %q, %v after its deadline", last.State, last.Cell, end-request.Deadline)
	case last.IsStarted() && t.findIssuer(last.Epoch).Time+stuckTimeout < end && request.StateBytes == 0 &&
		findFirst(t.Events, func(event *JobEvent) bool { return event.Epoch == last.Epoch }) == nil:
		t.report(RuleStuckTask, last.Time, "%s never started the instance of epoch %d", last.Cell, last.Epoch)
	}
}

// isDisturbed reports whether a fault affected the task's shard or one of its cells during the interval.
func (t *taskChecker) isDisturbed(during Interval) bool {
	return slices.ContainsFunc(t.Revisions, func(revision *Revision) bool {
		return t.run.hasFault(revision.Cell, during) || slices.ContainsFunc(t.run.getOutages(revision.Shard), during.Overlaps)
	})
}

// wasShed reports whether the task lost power to a lower limit or to a task of higher priority.
func (t *taskChecker) wasShed() bool {
	return slices.ContainsFunc(t.Revisions, func(revision *Revision) bool {
		return revision.Decision.Reason == "REASON_CODE_LIMIT_REDUCED" || revision.Decision.Reason == "REASON_CODE_PREEMPTED"
	})
}
