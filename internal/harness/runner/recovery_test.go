package runner

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// The backplanes cannot acknowledge these states every second. A synthetic job fails if it is
// restored wrongly, and the promise check follows its outputs through the recovery points.
func TestJobsResumeFromRecoveryPointsAfterResetAndLoss(t *testing.T) {
	t.Parallel()
	acquireSlot(t, getFaultRunSlots())
	shape := devcluster.NewShape(2, 3)
	shape.Fleet.BackplaneBitsPerSecond = 8e6
	var events []scenario.Event
	for index := range 8 {
		events = append(events, &scenario.Submit{
			Header: atSecond(0.5), TaskKey: scenario.TaskKey{Tenant: "large", RequestID: fmt.Sprint("job-", index)}, Cells: []string{fmt.Sprint("p", index%2, "-c0")},
			PowerWatts: 50, DurationSeconds: 18, DeadlineSeconds: 120, StateBytes: 1e6, DirtyFraction: new(0.2), CheckpointIntervalSeconds: 1,
		})
	}
	events = append(events,
		&scenario.Fault{Header: atSecond(12), Action: kill, Target: "p0-c0", ForSeconds: new(0.5)},
		&scenario.Fault{Header: atSecond(12), Action: wipe, Target: "p1-c0"},
		&scenario.End{Header: atSecond(40)})
	var resumedCount atomic.Int64
	countResumed := func(record history.Record) {
		if record.Commit == nil {
			return
		}
		for _, task := range record.Commit.Tasks {
			if task.IsStarted() && len(task.Points) > 0 && task.GetResumePoint().Epoch < task.Epoch {
				resumedCount.Add(1)
			}
		}
	}

	result, directory := runScenario(t, Options{Shape: shape, OnRecord: countResumed}, events)

	if len(result.FindingCounts) > 0 || resumedCount.Load() == 0 {
		t.Errorf("findings = %v with %d revisions that resume from a recovery point, expected none and some", result.FindingCounts, resumedCount.Load())
	}
	for _, task := range readTaskLines(t, directory) {
		if task.FinalState != history.StateSucceeded {
			t.Errorf("%s is %s, expected %s", task.RequestID, task.FinalState, history.StateSucceeded)
		}
	}
	t.Logf("lost seconds: %+v", result.LostSecondsByFault)
}
