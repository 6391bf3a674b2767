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

func TestLateCancellationGoesByTheTimeOfARequeue(t *testing.T) {
	s := newTestShard(t, 3, 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	s.execute(newResultCommand(task, 1, s.state.Object(task.Id).Replicas))
	s.advance(second)
	requeuedAt := s.now
	expectEqual(t, "refusal", s.tryWithFinished(newRequeueCommand("job", &pb.Amendment{})).Refusal, pb.Refusal_REFUSAL_NONE)
	s.now += second
	s.advance(second)

	for index, expected := range []pb.Status{pb.Status_STATUS_STARTED, pb.Status_STATUS_CANCELLED} {
		s.execute(newCancelTasksCommand(uint64(index+1), &pb.Cancellation{Tenant: task.Tenant, RequestIdPrefix: "job", RequestedAt: requeuedAt - 1 + int64(index)}))
		s.advance(second)
		s.expectStatus("job", expected)
	}
}
