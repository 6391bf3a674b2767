package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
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

// newShardWithTimedOutTask returns a shard on which a critical task of 10 s has failed after its extensions to a minute.
func newShardWithTimedOutTask(t *testing.T) *testShard {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	s.submit("task", 1000, 10*second, hour, asCritical, func(spec *pb.Spec) { spec.MaxDuration = minute })
	for task := s.tasks["task"]; ledger.ComputeTotalWork(task) < task.Spec.Power*minute; task = s.tasks["task"] {
		s.advance(lifecycle.ComputeRemainingWork(s.now, task) / task.Spec.Power)
		s.execute(s.newProgressCommand(task, ledger.ComputeTotalWork(task)))
	}
	s.execute(newExitCommand(s.tasks["task"], &pb.ExitReport{ExitCode: 1}))
	s.hasManualExits = false
	return s
}

func TestRequeuedTaskIsPlannedForItsDeclarationOnceItsEarlierRunTimeDoesNotFit(t *testing.T) {
	for name, test := range map[string]struct{ timeout, blockedTime, expectedDuration int64 }{
		"with time for the earlier run": {90 * second, second, 61 * second},
		"at the requeue":                {30 * second, second, 11 * second},
		"after a wait":                  {90 * second, 50 * second, 11 * second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShardWithTimedOutTask(t)
			s.submit("blocker", 1000, test.blockedTime, test.blockedTime+second, asCritical, withoutSuspension)

			expectEqual(t, "refusal", s.tryWithFinished(newRequeueCommand("task", &pb.Amendment{Deadline: s.now + test.timeout})).Refusal, pb.Refusal_REFUSAL_NONE)
			s.advance(test.blockedTime + second)

			s.expectStatus("task", pb.Status_STATUS_STARTED)
			expectEqual(t, "planned duration", ledger.ComputeTotalWork(s.tasks["task"])/(1000*watt), test.expectedDuration)
		})
	}
}
