package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreDoesNotRequeueADependencyWhoseRequestIDWasReused(t *testing.T) {
	for hasSucceeded, expected := range map[bool]pb.Status{false: pb.Status_STATUS_REJECTED, true: pb.Status_STATUS_STARTED} {
		s := newTestShard(t, 3, 1)
		s.setPolicy(&pb.Policy{TaskRetention: minute})
		s.submit("first", 100, hour, minute, dependingOn())
		s.tryWithFinished(newSubmitCommand("stage", s.newSpec(100, minute, 10*hour, asProgram, dependingOn("first"))))
		m := newRestoreModel(s, 0)
		if replacement := s.submit("first", 100, minute, hour, dependingOn()); hasSucceeded {
			s.execute(newExitCommand(replacement, &pb.ExitReport{}))
		}
		expectEqual(t, "requeue_count of the stage", s.tryWithFinished(newRequeueCommand("stage", nil)).Task.GetRequeueCount(), 1)

		m.restoreBackup()
		m.finishRestore(true)

		expectEqual(t, "requeue_count of the dependency", s.tasks["first"].RequeueCount, 0)
		s.expectStatus("stage", expected)
	}
}
