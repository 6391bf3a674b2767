package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRetryWaitsForABusyCellAfterFailuresOnBothFreeOnes(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.hasManualExits = true
	healthyCell := s.submit("other", 1800, minute, 2*minute, withSmallState).Cell
	s.submit("job", 1800, second, hour, withSmallState, func(spec *pb.Spec) { spec.MaxAttempts = 3 })
	for range 2 {
		s.expectStatus("job", pb.Status_STATUS_STARTED)
		s.execute(newExitCommand(s.tasks["job"], newFailedExit()))
		s.advance(avoidanceDuration + 500)
		s.restartPlanner()
	}
	s.execute(newExitCommand(s.tasks["other"], &pb.ExitReport{}))
	s.advance(500)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectEqual(t, "cell of the third attempt", s.tasks["job"].Cell, healthyCell)
}

func TestRetryDoesNotWaitOnceEveryAllowedCellHasFailed(t *testing.T) {
	s := newTestShard(t, 2, 3)
	s.hasManualExits = true
	s.submit("job", 100, second, hour, onPlatform("p0"), func(spec *pb.Spec) { spec.MaxAttempts = 6 })
	attemptCounts := map[string]int{}
	for range 6 {
		s.expectStatus("job", pb.Status_STATUS_STARTED)
		attemptCounts[s.tasks["job"].Cell]++
		s.execute(newExitCommand(s.tasks["job"], newFailedExit()))
		s.advance(100)
	}
	for _, cell := range []string{"p0-c0", "p0-c1", "p0-c2"} {
		expectEqual(t, "attempts on "+cell, attemptCounts[cell], 2)
	}
}

// failTwice reports two failed attempts of the task.
func (s *testShard) failTwice(requestID string) {
	s.Helper()
	for range 2 {
		s.expectStatus(requestID, pb.Status_STATUS_STARTED)
		s.execute(newExitCommand(s.tasks[requestID], newFailedExit()))
		s.advance(100)
	}
}

func withThreeAttempts(spec *pb.Spec) { spec.MaxAttempts = 3 }

func TestEvacuationUsesACellOnWhichAnAttemptHasFailed(t *testing.T) {
	s := newTestShard(t, 4, 1)
	s.submit("other", 1800, 30*hour, 30*hour+second)
	s.submit("job", 400, hour, 24*hour, withThreeAttempts)
	s.failTwice("job")
	s.drain(s.tasks["job"].Cell)
	expectEqual(t, "has a move target", s.tasks["job"].Move.GetTarget() != "", true)
}

func TestEvacuationPrefersACellOnWhichNoAttemptHasFailed(t *testing.T) {
	for _, healthyCell := range []string{"p0-c0", "p1-c0", "p2-c0", "p3-c0"} {
		s := newTestShard(t, 4, 1)
		s.submit("other", 1000, hour, hour+second, onCell(healthyCell))
		s.submit("cancelled", 800, hour, hour+second, onCell(healthyCell))
		s.submit("job", 400, hour, 24*hour, withThreeAttempts)
		s.failTwice("job")
		s.cancel("cancelled")
		s.drain(s.tasks["job"].Cell)
		expectEqual(t, "move target", s.tasks["job"].Move.GetTarget(), healthyCell)
	}
}

func TestRetryStopsWaitingForACellThatIsDrained(t *testing.T) {
	s := newTestShard(t, 3, 1)
	healthyCell := s.submit("other", 1800, hour, 2*hour).Cell
	s.submit("job", 400, hour, 24*hour, withThreeAttempts)
	s.failTwice("job")
	s.expectStatus("job", pb.Status_STATUS_PENDING)
	s.drain(healthyCell)
	s.advance(avoidanceDuration)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
}

func TestRetryDoesNotWaitForACellThatIsTooSmall(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.register("p2-c0", &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: cellMemory / 2})
	s.publish("p2-c0", 2000)
	s.submit("job", 400, hour, 24*hour, withThreeAttempts, withMemory(cellMemory))
	s.failTwice("job")
	s.expectStatus("job", pb.Status_STATUS_STARTED)
}
