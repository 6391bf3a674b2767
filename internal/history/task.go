package history

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Revision is a task's record with the commit that wrote it.
type Revision struct {
	Position
	TaskRecord
}

// GetProfile returns the segments that the job follows on its cell.
func (r *Revision) GetProfile() []Segment {
	if len(r.Lease) > 0 {
		return r.Lease
	}
	return r.Reservation
}

// GetStateAt returns the state at a time at which the revision is current. A
// started job alternates between running and suspended by its profile, without a commit.
func (r *Revision) GetStateAt(at time.Duration) string {
	if r.State != StateRunning && r.State != StateSuspended {
		return r.State
	}
	if slices.ContainsFunc(r.GetProfile(), func(segment Segment) bool { return segment.Power > 0 && segment.Start <= at && at < segment.End }) {
		return StateRunning
	}
	return StateSuspended
}

// Task is everything that a history holds about one task.
type Task struct {
	TaskKey
	// Calls are in order of Invoked, Revisions in commit order and Events in order of Time.
	Calls     []*Call
	Revisions []*Revision
	Events    []*JobEvent
	// FirstSubmit is the earliest submission of the spec that the cluster took,
	// or the earliest of all if it took none. It is nil if there was none.
	FirstSubmit *Call

	uses []*dependencyUse
}

// taskItem has one field set.
type taskItem struct {
	Call     *Call
	Revision *Revision
	Event    *JobEvent
	Use      *dependencyUse
}

func (i *taskItem) getKey() TaskKey {
	switch {
	case i.Call != nil:
		return i.Call.TaskKey
	case i.Revision != nil:
		return i.Revision.TaskKey
	case i.Use != nil:
		return i.Use.TaskKey
	}
	return i.Event.TaskKey
}

func assembleTask(items []*taskItem) *Task {
	task := &Task{TaskKey: items[0].getKey()}
	for _, item := range items {
		switch {
		case item.Call != nil:
			task.Calls = append(task.Calls, item.Call)
		case item.Revision != nil:
			task.Revisions = append(task.Revisions, item.Revision)
		case item.Use != nil:
			task.uses = append(task.uses, item.Use)
		default:
			task.Events = append(task.Events, item.Event)
		}
	}
	slices.SortStableFunc(task.Calls, func(a, b *Call) int { return cmp.Compare(a.Invoked, b.Invoked) })
	slices.SortStableFunc(task.Events, func(a, b *JobEvent) int { return cmp.Compare(a.Time, b.Time) })
	for _, code := range []string{CodeOK, CodeUnanswered, ""} {
		if task.FirstSubmit == nil {
			task.FirstSubmit = findFirst(task.Calls, func(call *Call) bool {
				return call.Method == MethodSubmit && (code == "" || call.Code == code)
			})
		}
	}
	if taken := task.FirstSubmit; taken != nil {
		task.FirstSubmit = findFirst(task.Calls, func(call *Call) bool {
			return call.Method == MethodSubmit && call.Request.Digest == taken.Request.Digest
		})
	}
	return task
}

// findFirst returns the first value that matches, or nil.
func findFirst[T any](values []*T, isMatch func(*T) bool) *T {
	if index := slices.IndexFunc(values, isMatch); index >= 0 {
		return values[index]
	}
	return nil
}

// GetRevisionAt returns the last revision whose ledger time is at most at, or nil.
func (t *Task) GetRevisionAt(at time.Duration) (found *Revision) {
	for _, revision := range t.Revisions {
		if revision.Time <= at {
			found = revision
		}
	}
	return found
}

// taskChecker applies the rules that concern one task.
type taskChecker struct {
	*Task
	run      *Run
	findings *findingList
}

func (t *taskChecker) report(rule Rule, at time.Duration, format string, arguments ...any) {
	t.findings.add(rule, at, t.Tenant+"/"+t.RequestID, format, arguments...)
}

func (c *checker) checkTasks(items []*taskItem) {
	for _, group := range groupItems(items, (*taskItem).getKey) {
		task := assembleTask(group)
		c.addReservations(task)
		predatesRun := len(task.Revisions) > 0 && task.Revisions[0].Sequence == 0
		if c.run.IsShared && (task.FirstSubmit == nil || predatesRun) {
			continue
		}
		rules := &taskChecker{task, &c.run, &c.findings}
		rules.checkDecisions()
		rules.checkSlowdowns()
		rules.checkReplies()
		rules.checkLinearizability()
		rules.checkInstances()
		rules.checkConsumers()
		if task.FirstSubmit != nil {
			rules.checkDeadline()
			rules.findAnomalies()
			c.notifyObserver(func() { c.observer.ObserveTask(task) })
		}
	}
}

// addReservations hands the reservations of each revision to their cells.
func (c *checker) addReservations(task *Task) {
	for index, revision := range task.Revisions {
		until := Position{Sequence: math.MaxUint64, Time: Never}
		if index+1 < len(task.Revisions) {
			until = task.Revisions[index+1].Position
		}
		addReservation := func(cell string, segments []Segment) {
			if len(segments) > 0 {
				c.addCellItem(&cellItem{Cell: cell, Reservation: &reservationSpan{revision.Position, until, segments}})
			}
		}
		addReservation(revision.Cell, revision.Reservation)
		addReservation(revision.MoveTarget, revision.MoveReservation)
	}
}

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
	// A synthetic job never fails by itself. It may run out of time after a delay, or if the planner did not know its run time, and checkLoss judges a lost checkpoint.
	ranOutOfTime := last.Time+request.GetActualDuration() > request.Deadline && (isDisturbed || t.wasShed() || request.ActualDuration > 0)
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
