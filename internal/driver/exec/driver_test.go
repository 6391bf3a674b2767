package exec

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/jobapi"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The agent stops every non-nil instance, also after a failed start.
func TestFailedStartReturnsNilInstance(t *testing.T) {
	spec := &ledgerpb.Spec{Exec: &umbrav1.ExecJob{Command: []string{"true"}, Env: map[string]string{jobapi.CheckpointModeVariable: "invalid"}}}
	job := driver.Job{Task: &ledgerpb.Task{Spec: spec}, InputDirectory: t.TempDir(), ResultDirectory: t.TempDir()}

	started, err := new(Driver).Start(t.Context(), job)

	if err == nil || started != nil {
		t.Errorf("Start = %#v, %v, expected a nil instance and an error", started, err)
	}
}
