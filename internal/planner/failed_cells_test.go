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
