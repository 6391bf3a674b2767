package exec

import (
	"errors"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestMoveKeepsTheWorkOfAJobThatNeverCalls(t *testing.T) {
	j := startScript(t, "touch progress"+awaitFileScript, func(spec *ledgerpb.Spec) { spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT })
	j.waitForOutput("waiting")
	var violation error
	if j.pause(); !j.isConsistent() {
		violation = errors.New("the pause of a move finds no state to resume from")
	}
	require.ExpectedFailure(t, "undeclared-job-repeats-work", violation)
}
