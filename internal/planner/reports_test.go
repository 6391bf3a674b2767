package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestFailedAttemptIsRetriedUnderNewEpoch(t *testing.T) {
	s := newTestShard(t, 1, 1)
	first := s.submit("a", 100, minute, hour, func(spec *pb.Spec) { spec.MaxAttempts = 2 })

	s.execute(newExitCommand(first, &pb.ExitReport{Interrupted: true}))
	s.advance(firstRestartDelay + avoidanceDuration)
	expectEqual(t, "failed attempts after an interruption", s.tasks["a"].FailedAttempts, 0)
	expectEqual(t, "exit of the old epoch", s.tryCommand(newExitCommand(first, &pb.ExitReport{})).Refusal, pb.Refusal_REFUSAL_STALE_EPOCH)
	s.execute(newExitCommand(s.tasks["a"], &pb.ExitReport{ExitCode: 3}))
	s.expectStatus("a", pb.Status_STATUS_STARTED)
	s.execute(newExitCommand(s.tasks["a"], &pb.ExitReport{ExitCode: 4}))
	s.expectStatus("a", pb.Status_STATUS_FAILED)
	expectEqual(t, "exit code", s.tasks["a"].GetExitCode(), 4)
}

func TestLostProgressExtendsReservationAheadOfBookedTask(t *testing.T) {
	s := newTestShard(t, 1, 1)
	task := s.submit("behind", 1800, 20*second, 30*second)
	s.submit("booked", 1800, minute, hour)
	s.advance(10 * second)

	s.execute(s.newProgressCommand(task, 1800*watt*5*second))
	expectEqual(t, "window end", s.expectDecision("behind", accepted, "WITHIN_BUDGET").WindowEnd, s.now+15*second+lifecycle.ProfilePadding)
	s.advance(2 * minute)
	s.expectStatus("booked", pb.Status_STATUS_SUCCEEDED)
}

func TestRepeatedExtensionOutgrowsSlowDelivery(t *testing.T) {
	const roundTrip = second
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	s.submit("a", 100, 2*second, minute)
	for range 2 {
		s.advance(roundTrip)
		s.execute(s.newProgressCommand(s.tasks["a"], 0))
	}
	if padding := s.tasks["a"].Decision.WindowEnd - s.now - 2*second; padding < roundTrip {
		t.Errorf("padding = %d ms, expected at least %d", padding, roundTrip)
	}
}

func TestOverrunIsExtendedUpToMaxDuration(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	began := s.now
	s.submit("a", 100, 10*second, hour, func(spec *pb.Spec) { spec.MaxDuration = 30 * second })
	for s.tasks["a"].Status == pb.Status_STATUS_STARTED && s.now < began+minute {
		if s.advance(100); lifecycle.ComputeRemainingWork(s.now, s.tasks["a"]) == 0 {
			s.execute(s.newProgressCommand(s.tasks["a"], 100*watt*(s.now-began)))
		}
	}
	s.expectStatus("a", pb.Status_STATUS_FAILED)
	expectEqual(t, "run time", s.now-began, 30*second+ledger.OverrunGrace+lifecycle.ProfilePadding)
}

func TestLateExitIsCreditedAtItsOwnTime(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	task := s.submit("late", 100, 10*second, 20*second)
	s.submit("silent", 100, 10*second, 20*second)
	s.advance(minute)

	s.execute(newExitCommand(task, &pb.ExitReport{ExitedAt: task.StartedAt + 10*second}))
	s.expectStatus("late", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "finish time", s.tasks["late"].FinishedAt, task.StartedAt+10*second)
	s.advance(exitTimeout * 3 / 2)
	s.expectStatus("silent", pb.Status_STATUS_FAILED)
}
