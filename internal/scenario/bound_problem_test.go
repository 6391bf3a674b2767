package scenario

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

// findSolverPython returns UMBRA_HIGHS_PYTHON, or else python3 if that has HiGHS. Otherwise it skips the test.
func findSolverPython(t *testing.T) string {
	if python := os.Getenv("UMBRA_HIGHS_PYTHON"); python != "" {
		return python
	}
	if err := exec.CommandContext(t.Context(), "python3", "-c", "import highspy, numpy").Run(); err != nil {
		sandboxtest.SkipIfUnavailable(t, fmt.Errorf("python3 lacks highspy or numpy, and UMBRA_HIGHS_PYTHON is not set: %w", err))
	}
	return "python3"
}

func TestJointBoundOfScenariosWithKnownOptimum(t *testing.T) {
	python, taskCount := findSolverPython(t), 0
	// Each task has the whole of its window of 10 s.
	newTasks := func(count int, powerWatts, heatWatts float64, platforms ...string) (events []Event) {
		for range count {
			taskCount++
			task := newTask(strconv.Itoa(taskCount), 0, powerWatts, 10, 10)
			task.HeatWatts, task.Platforms = &heatWatts, platforms
			events = append(events, task)
		}
		return events
	}
	// Two platforms of one cell, each with 1800 W of power and 1700 W of heat for customers.
	for name, test := range map[string]struct {
		events   []Event
		expected float64
		// isTighter tells whether the energetic bound exceeds the optimum.
		isTighter bool
	}{
		"everything fits": {newTasks(3, 900, 800), 27_000, false},
		"power":           {newTasks(10, 900, 0), 36_000, false},
		"heat on one platform, and power on the other": {slices.Concat(newTasks(2, 900, 1700, "p0"), newTasks(4, 900, 0, "p1")), 27_000, false},
		"task above every cell during a cut": {
			slices.Concat([]Event{newPowerLimit("p0", 0, 0.5, 0, 0), newPowerLimit("p1", 0, 0.5, 0, 0)}, newTasks(1, 900, 0), newTasks(1, 100, 0)), 1_000, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := writeScenario(t, Scenario{NewFleet(2, 1), slices.Values(append(test.events, &End{Header{At: 120}}))})
			problem := require.Value(ReadProblem(path))
			command := exec.CommandContext(t.Context(), python, "../../bench/joint-bound")
			command.Stdin, command.Stderr = bytes.NewReader(require.Value(json.Marshal(problem))), t.Output()
			output, err := command.Output()
			require.NoError(t, err)
			var result struct {
				JointBound float64 `json:"joint_bound"`
			}
			require.NoError(t, json.Unmarshal(output, &result))

			if result.JointBound < test.expected-0.01 || result.JointBound > 1.002*test.expected {
				t.Errorf("joint bound = %g, expected the optimum %g, or at most 0.2%% more", result.JointBound, test.expected)
			}
			if isTighter := problem.EnergeticBound > 1.01*test.expected; isTighter != test.isTighter {
				t.Errorf("energetic bound = %g for the optimum %g, expected isTighter = %t", problem.EnergeticBound, test.expected, test.isTighter)
			}
		})
	}
}
