package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRequeueOnAnIdleShardEstimatesAPromptStart(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.execute(newExitCommand(s.submit("task", 100, minute, hour), &pb.ExitReport{ExitCode: 1}))

	s.tryWithFinished(newRequeueCommand("task", nil))

	decision := s.expectDecision("task", deferred, "TASK_REQUEUED")
	s.advance(second)
	s.expectStatus("task", pb.Status_STATUS_STARTED)
	var violation error
	if decision.WindowStart > s.now {
		violation = fmt.Errorf("window_start=%d, expected at most %d", decision.WindowStart, s.now)
	}
	require.ExpectedFailure(t, "requeue-misstates-start", violation)
}
