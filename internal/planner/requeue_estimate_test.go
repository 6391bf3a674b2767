package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRequeueOnAnIdleShardEstimatesAPromptStart(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.execute(newExitCommand(s.submit("task", 100, minute, hour), &pb.ExitReport{ExitCode: 1}))

	s.tryWithFinished(newRequeueCommand("task", nil))

	decision := s.expectDecision("task", deferred, "TASK_REQUEUED")
	s.advance(second)
	s.expectStatus("task", pb.Status_STATUS_STARTED)
	if decision.WindowStart > s.now || decision.WindowUnlikely {
		t.Errorf("window_start=%d window_unlikely=%t, expected a likely start by %d", decision.WindowStart, decision.WindowUnlikely, s.now)
	}
}

func TestRequeueOnAFullCellEstimatesTheEndOfItsJob(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.execute(newExitCommand(s.submit("task", 100, minute, hour), &pb.ExitReport{ExitCode: 1}))
	s.submit("other", 1750, 20*minute, 21*minute)

	s.tryWithFinished(newRequeueCommand("task", nil))

	if wait := s.expectDecision("task", deferred, "TASK_REQUEUED").WindowStart - s.now; wait < 20*minute || wait > 21*minute {
		t.Errorf("estimated wait = %d ms, expected about 20 minutes", wait)
	}
}
