package runner

import (
	"sync"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver/exec"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestProgramLendsItsPowerAndTakesItBack(t *testing.T) {
	t.Parallel()
	_, sandboxErr := exec.New(exec.Config{})
	sandboxtest.SkipIfUnavailable(t, sandboxErr)
	// The cell has 8 W for jobs. The owner reserves 6 W, and needs 2 W while it sleeps.
	shape := devcluster.NewShape(1, 1)
	shape.ServerCount, shape.Fleet.CellPowerWatts = 1, shape.Fleet.SafetyPowerWatts+10
	var mutex sync.Mutex
	var hasBorrowed, hasYielded, hasOwnerPaused bool
	result, _ := runScenario(t, Options{
		Shape: shape, EndsWhenIdle: true,
		EditSpec: func(key scenario.TaskKey, spec *umbrav1.TaskSpec) {
			if key.RequestID == "owner" {
				spec.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"/bin/sh", "-c", "sleep 20; timeout 4 sh -c 'while :; do :; done'; true"}}}
			}
		},
		OnRecord: func(record history.Record) {
			mutex.Lock()
			defer mutex.Unlock()
			if record.Commit != nil {
				for _, task := range record.Commit.Tasks {
					hasBorrowed = hasBorrowed || task.RequestID == "borrower" && len(task.Lease) > 0
				}
			}
			for _, event := range record.JobEvents {
				hasYielded = hasYielded || event.Kind == history.JobPaused && event.RequestID == "borrower"
				hasOwnerPaused = hasOwnerPaused || event.Kind == history.JobPaused && event.RequestID == "owner"
			}
		},
	}, []scenario.Event{newSubmit(0, "owner", 6, 24), newSubmit(1, "borrower", 5, 12), &scenario.End{Header: atSecond(120)}})

	if len(result.Violations) > 0 || result.FinalStates[history.StateSucceeded] != 2 {
		t.Errorf("violations = %v and final states = %v, expected none and two successes", result.Violations, result.FinalStates)
	}
	if !hasBorrowed || !hasYielded || hasOwnerPaused {
		t.Errorf("the borrower had a lease = %t and was paused = %t, and the owner was paused = %t, expected true, true and false", hasBorrowed, hasYielded, hasOwnerPaused)
	}
}
