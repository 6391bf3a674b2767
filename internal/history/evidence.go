package history

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// evidenceTimeout covers several attempts of an agent to reconnect to the simulator.
	evidenceTimeout      = 30 * time.Second
	evidencePollInterval = 20 * time.Millisecond
)

// evidence identifies a job event that the checker requires for a commit.
type evidence struct {
	kind, cell string
	version    Version
}

// taskEvidence compares the commits of one task with its job events. Either may arrive first.
type taskEvidence struct {
	// firstTime is the ledger time of the first revision, and last the latest revision.
	firstTime time.Duration
	last      *TaskRecord
	arrived   map[evidence]bool
	// missing holds when the commit that requires each event was received.
	missing map[evidence]time.Duration
}

// evidenceTracker finds the job events that are still on their way. They travel
// through the simulator, so they may follow their commits by a whole reconnection.
type evidenceTracker struct {
	mutex sync.Mutex
	tasks map[TaskKey]*taskEvidence
	// lastEventTimes holds the time of each cell's latest event. A cell sends its events in order.
	lastEventTimes map[string]time.Duration
	run            Run
}

func newEvidenceTracker() *evidenceTracker {
	return &evidenceTracker{tasks: map[TaskKey]*taskEvidence{}, lastEventTimes: map[string]time.Duration{}, run: Run{faultsByNode: map[string][]Fault{}}}
}

func (e *evidenceTracker) addRecord(record Record) {
	if record.Commit == nil && record.Fault == nil && len(record.JobEvents) == 0 {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if record.Fault != nil {
		e.run.addFault(*record.Fault)
	}
	if commit := record.Commit; commit != nil {
		for _, revision := range commit.Tasks {
			e.updateTask(revision.TaskKey, func(task *taskEvidence) { task.addRevision(commit.Position, &revision) })
		}
	}
	for _, event := range record.JobEvents {
		e.lastEventTimes[event.Cell] = event.Time
		if event.Kind == JobExited || event.Kind == JobCaptured || event.Kind == JobCopyVerified {
			e.updateTask(event.TaskKey, func(task *taskEvidence) { task.addEvent(event) })
		}
	}
}

// updateTask applies update, and forgets a finished task that lacks nothing.
func (e *evidenceTracker) updateTask(key TaskKey, update func(*taskEvidence)) {
	task := e.tasks[key]
	if task == nil {
		task = &taskEvidence{}
		e.tasks[key] = task
	}
	update(task)
	if task.last != nil && task.last.IsFinished() && len(task.missing) == 0 {
		delete(e.tasks, key)
	}
}

func (t *taskEvidence) addRevision(position Position, revision *TaskRecord) {
	previous := t.last
	t.last = revision
	if previous == nil {
		t.firstTime = position.Time
		return
	}
	// The events of a task that predates the run may predate the recording.
	if t.firstTime < 0 {
		return
	}
	if revision.State == StateSucceeded {
		t.requireEvent(evidence{JobExited, previous.Cell, Version{Epoch: revision.Epoch}}, position)
	}
	if point := revision.GetResumePoint(); len(revision.Points) > 0 && !previous.hasPoint(point.Version) {
		t.requireEvent(evidence{JobCaptured, previous.Cell, point.Version}, position)
		for _, holder := range point.Holders {
			t.requireEvent(evidence{JobCopyVerified, holder, point.Version}, position)
		}
	}
	checkpoint := revision.Checkpoint
	if checkpoint.Version == previous.Checkpoint.Version {
		return
	}
	if len(checkpoint.NewOutputs) > 0 && !previous.hasPoint(checkpoint.Version) {
		t.requireEvent(evidence{JobCaptured, previous.Cell, checkpoint.Version}, position)
	}
	for _, holder := range checkpoint.Holders {
		t.requireEvent(evidence{JobCopyVerified, holder, checkpoint.Version}, position)
	}
}

func (t *taskEvidence) requireEvent(required evidence, position Position) {
	if t.arrived[required] {
		// The acknowledgement of a recovery point requires its events again.
		if !t.last.hasPoint(required.version) {
			delete(t.arrived, required)
		}
		return
	}
	if t.missing == nil {
		t.missing = map[evidence]time.Duration{}
	}
	t.missing[required] = position.Received
}

func (t *taskEvidence) addEvent(event JobEvent) {
	provided := []evidence{{event.Kind, event.Cell, event.Version}}
	if event.Kind == JobExited {
		// An exit also stages the outputs of the final checkpoint.
		provided = []evidence{{JobExited, event.Cell, Version{Epoch: event.Epoch}}, {JobCaptured, event.Cell, event.Version}}
	}
	if t.arrived == nil {
		t.arrived = map[evidence]bool{}
	}
	for _, item := range provided {
		t.arrived[item] = true
		delete(t.missing, item)
	}
}

// listLateCells returns the cells that may yet send an event which a commit before
// endTime requires. If a cell has sent a later event instead, the checker judges the gap.
func (e *evidenceTracker) listLateCells(endTime time.Duration) []string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	lateCells := map[string]bool{}
	for _, task := range e.tasks {
		for required, received := range task.missing {
			hasSentLaterEvent := e.lastEventTimes[required.cell] > received+clockTolerance
			if received <= endTime && !hasSentLaterEvent && !e.run.mayHaveLostEvents(required.cell, Interval{task.firstTime, received + GracePeriod}) {
				lateCells[required.cell] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(lateCells))
}

// WaitForEvidence returns once the history has the job events that its commits up to
// endTime require. Its error belongs in End.Errors: without those events the history is incomplete.
func (w *Writer) WaitForEvidence(ctx context.Context, endTime time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	for {
		lateCells := w.evidence.listLateCells(endTime)
		if len(lateCells) == 0 {
			return nil
		}
		select {
		case <-time.After(evidencePollInterval):
		case <-ctx.Done():
			return fmt.Errorf("job events of %d cells, such as %s, did not arrive from the simulator within %v", len(lateCells), lateCells[0], evidenceTimeout)
		}
	}
}
