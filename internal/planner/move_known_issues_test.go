package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestSignalledTaskEndsAtItsDeadlineAlthoughItsMoveStillTransfers(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.transferSavePastDeadline()

	var violation error
	if live := s.state.Task(s.tasks["a"].Id); live != nil {
		violation = fmt.Errorf("outcome=%v a minute after the deadline, expected a final one", live.Decision.Outcome)
	}
	require.ExpectedFailure(t, "move-outlasts-deadline", violation)
}
