package runner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/report"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	sourceCell, coolCell = "p0-c0", "p1-c0"
	evacuatedJobCount    = 8
	evacuatedStateBytes  = 1_000_000
	// timeoutSeconds ends a run whose tasks do not finish.
	timeoutSeconds = 120
)

// checkpointRun is a scenario on 3 platforms of 2 cells, whose backplanes carry
// 5 MB/s. It passes without a finding, and with every task succeeded.
type checkpointRun struct {
	name string
	// endSeconds is by when a host that is not starved has finished every task. Only -faults.long requires that.
	endSeconds float64
	events     []scenario.Event
	check      func(t *testing.T, result *report.Report, tasks []report.TaskLine)
}

func (r checkpointRun) execute(t *testing.T) {
	shape := devcluster.NewShape(3, 2)
	shape.Fleet.BackplaneBitsPerSecond = 40e6
	endSeconds := r.endSeconds
	if !*longFlag {
		endSeconds = timeoutSeconds
	}
	options := Options{Shape: shape, EndsWhenIdle: !*longFlag, OnRecord: newMoveChecker(t)}
	result, directory := runScenario(t, options, sortEvents(append(r.events, &scenario.End{Header: atSecond(endSeconds)})))
	if len(result.FindingCounts) > 0 {
		t.Errorf("findings = %v, expected none", result.FindingCounts)
	}
	tasks := readTaskLines(t, directory)
	for _, task := range tasks {
		if task.FinalState != history.StateSucceeded {
			t.Errorf("task %s is %s, expected %s", task.RequestID, task.FinalState, history.StateSucceeded)
		}
	}
	r.check(t, result, tasks)
}

// newMoveChecker returns a function that fails the test if a job's first move has another cause than the degradation.
func newMoveChecker(t *testing.T) func(history.Record) {
	var movedTasks sync.Map
	return func(record history.Record) {
		if record.Commit == nil {
			return
		}
		for _, task := range record.Commit.Tasks {
			if task.MoveCount == 0 {
				continue
			}
			expected := umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED.String()
			if _, hasMoved := movedTasks.LoadOrStore(task.TaskKey, true); !hasMoved && task.Decision.Reason != expected {
				t.Errorf("task %s moved with the reason %s, expected %s", task.RequestID, task.Decision.Reason, expected)
			}
		}
	}
}

// newSourceJobs returns jobs of 100 W on sourceCell that take no periodic checkpoint.
func newSourceJobs(durationSeconds float64, edits ...func(*scenario.Submit)) (events []scenario.Event) {
	for index := range evacuatedJobCount {
		job := newCanary(0.5, sourceCell, durationSeconds)
		job.RequestID, job.Priority = fmt.Sprint("job-", index), scenario.PriorityStandard
		job.PowerWatts, job.StateBytes, job.CheckpointIntervalSeconds = 100, evacuatedStateBytes, 1000
		for _, edit := range edits {
			edit(job)
		}
		events = append(events, job)
	}
	return events
}

// newFillers returns a job for each of cells that leaves it 40 W of heat, a quarter of what the full link rate needs.
func newFillers(durationSeconds float64, cells ...string) (events []scenario.Event) {
	for _, cell := range cells {
		filler := newCanary(0, cell, durationSeconds)
		filler.Tenant, filler.Priority, filler.PowerWatts, filler.StateBytes = "filler-"+cell, scenario.PriorityBatch, 1660, 0
		events = append(events, filler)
	}
	return events
}

func newDegradation() []scenario.Event {
	return []scenario.Event{&scenario.Degrade{Header: atSecond(2), Cell: sourceCell}}
}

// newEvacuation degrades sourceCell, and takes its power away before a job of 12 s can end there.
// However late the moves are, a job can then succeed only after one. With -faults.long the moves must be in time.
func newEvacuation() []scenario.Event {
	if *longFlag {
		return newDegradation()
	}
	return append(newDegradation(), newPowerStep(10, 0, sourceCell))
}

func expectAllSavedWithoutDisplacement(t *testing.T, result *report.Report, tasks []report.TaskLine) {
	if evacuation := result.Evacuations[0]; evacuation.SavedJobs != evacuatedJobCount {
		t.Errorf("evacuation = %+v, expected %d saved jobs", evacuation, evacuatedJobCount)
	}
	for _, task := range tasks {
		if isEvacuated := task.Tenant == canaryTenant; isEvacuated != (task.MoveCount > 0) {
			t.Errorf("task %s has moved %d times, expected only the jobs of %s to move", task.RequestID, task.MoveCount, sourceCell)
		}
	}
}

func TestCheckpointPlane(t *testing.T) {
	t.Parallel()
	hotCells := []string{"p0-c1", "p1-c1", "p2-c0", "p2-c1"}
	runs := []checkpointRun{{
		name: "fleet_is_full", endSeconds: 32, check: expectAllSavedWithoutDisplacement,
		events: slices.Concat(newFillers(14, append(hotCells, coolCell)...), newSourceJobs(12), newEvacuation()),
	}, {
		name: "only_cool_receiver_fails", endSeconds: 32, check: expectAllSavedWithoutDisplacement,
		events: slices.Concat(newFillers(14, hotCells...), newSourceJobs(16), newEvacuation(), []scenario.Event{
			&scenario.Fault{Header: atSecond(1), Action: kill, Target: coolCell, AtStep: scenario.StepReserved},
		}),
	}, {
		name: "jobs_rewrite_all_state", endSeconds: 24,
		events: slices.Concat(newEvacuation(), newSourceJobs(12, func(job *scenario.Submit) {
			job.DirtyFraction, job.CheckpointIntervalSeconds = new(1.0), 0.1
		})),
		check: func(t *testing.T, result *report.Report, tasks []report.TaskLine) {
			expectAllSavedWithoutDisplacement(t, result, tasks)
			// A pre-copy that a starved host delays is rewritten meanwhile, so these bytes measure the host too.
			// Without the flag, simulation.TestEvacuationSendsRewrittenStateLittleMoreThanOnce holds this limit in virtual time.
			if actual, limit := result.Evacuations[0].BytesSent, int64(1.5*evacuatedJobCount*evacuatedStateBytes); *longFlag && actual > limit {
				t.Errorf("bytes sent = %d, expected at most %d", actual, limit)
			}
		},
	}, {
		name: "source_dies_half_way", endSeconds: 30,
		events: slices.Concat(newSourceJobs(8), newDegradation(), []scenario.Event{
			&scenario.Fault{Header: atSecond(1), Action: kill, Target: sourceCell, AtStep: scenario.StepStarted},
		}),
		check: func(t *testing.T, result *report.Report, _ []report.TaskLine) {
			if evacuation := result.Evacuations[0]; evacuation.SavedJobs == 0 || evacuation.FencedJobs == 0 || evacuation.RemainingJobs > 0 {
				t.Errorf("evacuation = %+v, expected some jobs saved and the others fenced", evacuation)
			}
		},
	}, {
		name: "disk_stays_full", endSeconds: 18,
		events: append(newSourceJobs(4), &scenario.Fault{Header: atSecond(0), Action: fullDisk, Target: sourceCell}),
		check: func(t *testing.T, _ *report.Report, tasks []report.TaskLine) {
			if !slices.ContainsFunc(tasks, func(task report.TaskLine) bool { return task.DecisionCount > 1 }) {
				t.Error("no task was decided again, so none met the full disk")
			}
		},
	}, {
		name: "exits_survive_outage_and_restart", endSeconds: 24,
		events: append(newSourceJobs(3), newFault(2, isolate, "p0", 14), newFault(12, kill, sourceCell, 5)),
		check: func(t *testing.T, _ *report.Report, tasks []report.TaskLine) {
			for _, task := range tasks {
				if task.FinishedAt == nil || *task.FinishedAt > 12 {
					t.Errorf("task %s finished at %v, expected the time of its exit during the outage", task.RequestID, *cmp.Or(task.FinishedAt, new(math.Inf(1))))
				}
			}
		},
	}}
	var group sync.WaitGroup
	for _, run := range runs {
		group.Go(func() { t.Run(run.name, run.execute) })
	}
	group.Wait()
}
