package exec

import (
	"os"
	"path/filepath"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The agent stops every non-nil instance, also after a failed start.
func TestFailedStartReturnsNilInstance(t *testing.T) {
	spec := &ledgerpb.Spec{Exec: &umbrav1.ExecJob{Command: []string{"true"}}, CheckpointMode: 99}
	job := driver.Job{Task: &ledgerpb.Task{Spec: spec}, InputDirectory: t.TempDir(), ResultDirectory: t.TempDir(), ScratchDirectory: t.TempDir(), Host: &testJob{}}

	started, err := new(Driver).Start(t.Context(), job)

	if err == nil || started != nil {
		t.Errorf("Start = %#v, %v, expected a nil instance and an error", started, err)
	}
}

func TestTextDecidesTheModeOnlyOfALegacyTask(t *testing.T) {
	for _, test := range []struct {
		command, program string
		expected         bool
	}{
		{"render | umbra job commit-output -", "", true},
		{"curl --unix-socket /umbra/job.sock", "", true},
		{"python3 /umbra/inputs/program", `run(["umbra", "job", "checkpoint"])`, true},
		{"/umbra/inputs/program", `getenv("UMBRA_SOCKET")`, true},
		{"/umbra/inputs/program", "count the umbra jobs", false},
		{"sort /umbra/inputs/other", "umbra job checkpoint", false},
	} {
		spec := &ledgerpb.Spec{Exec: &umbrav1.ExecJob{Command: []string{"sh", "-c", test.command}}, Inputs: []*ledgerpb.Input{{Path: "program"}}}
		job := driver.Job{Task: &ledgerpb.Task{Spec: spec}, InputDirectory: t.TempDir(), StateDirectory: t.TempDir(), ResultDirectory: t.TempDir()}
		job.InputSources = map[string]string{"program": filepath.Join(t.TempDir(), "program")}
		require.NoError(t, os.WriteFile(job.InputSources["program"], []byte(test.program), 0o644))
		require.NoError(t, os.WriteFile(filepath.Join(job.StateDirectory, "step"), nil, 0o644))

		points, err := loadConsistentPoints(job)

		if err != nil || points.isExplicit != test.expected {
			t.Errorf("%+v: isExplicit = %t, error = %v", test, points.isExplicit, err)
		}
		for _, spec.CheckpointMode = range ledger.CheckpointModes {
			points, err := loadConsistentPoints(job)
			if err != nil || points.isExplicit != (spec.CheckpointMode != umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC) {
				t.Errorf("%+v with %s: isExplicit = %t, error = %v", test, spec.CheckpointMode, points.isExplicit, err)
			}
		}
	}
}
