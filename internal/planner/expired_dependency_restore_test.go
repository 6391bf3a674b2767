package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreReopensAnExpiredDependencyOnlyIfItWasRequeued(t *testing.T) {
	t.Parallel()
	for seed := range uint64(80) {
		isChain, isReplaced := seed&1 == 0, seed&2 == 0
		s := newTestShard(t, 3, 2)
		s.setPolicy(&pb.Policy{TaskRetention: minute})
		s.submit("first", 100, hour, minute, dependingOn())
		middle, last := dependingOn(), dependingOn("first", "middle")
		if isChain {
			middle, last = dependingOn("first"), dependingOn("middle")
		}
		s.tryWithFinished(newSubmitCommand("middle", s.newSpec(100, hour, minute, middle)))
		s.tryWithFinished(newSubmitCommand("last", s.newSpec(100, hour, minute, last)))
		m := newRestoreModel(s, seed)
		requeued := []string{"first", "middle", "last"}
		if isReplaced {
			requeued = requeued[1:]
			if replacement := s.submit("first", 100, minute, hour, dependingOn()); !isChain {
				s.execute(newExitCommand(replacement, &pb.ExitReport{}))
			}
		}
		for _, requestID := range requeued {
			expectEqual(t, "requeue_count", s.tryWithFinished(newRequeueCommand(requestID, &pb.Amendment{Deadline: s.now + 10*hour})).Task.GetRequeueCount(), 1)
		}

		m.restoreBackup()
		m.finishRestore(true)

		if first, stage := s.tasks["first"], s.tasks["last"]; (first.RequeueCount == 0) != isReplaced || ledger.IsBlocked(stage) == (isChain && isReplaced) {
			t.Errorf("isChain=%t, isReplaced=%t, seed %d: first is %v and last is %v", isChain, isReplaced, seed, first.Status, stage.Status)
		}
	}
}
