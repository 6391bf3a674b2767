package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestLateCancellationSparesLaterTasksUntilItsCallArrives(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.execute(newSubmitCommand("task-early", s.newSpec(100, 100_000, 600_000)))
	requestedAt := s.now
	s.advance(1000)
	s.execute(newSubmitCommand("task-late", s.newSpec(100, 100_000, 600_000)))

	s.execute(newCancelTasksCommand(1, &pb.Cancellation{Tenant: newKey("").Tenant, RequestIdPrefix: "task", RequestedAt: requestedAt}))
	s.advance(1000)
	expectEqual(t, "early status", s.tasks["task-early"].Status, pb.Status_STATUS_CANCELLED)
	expectEqual(t, "the late task has finished", ledger.IsFinished(s.tasks["task-late"]), false)

	s.execute(newCancelTasksCommand(1, &pb.Cancellation{Tenant: newKey("").Tenant, RequestIdPrefix: "task"}))
	s.advance(1000)
	expectEqual(t, "late status", s.tasks["task-late"].Status, pb.Status_STATUS_CANCELLED)
}
