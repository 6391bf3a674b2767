package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func newFailedExit() *pb.ExitReport { return &pb.ExitReport{ExitCode: 1} }

func TestRetryTakesAnotherCellAtOnce(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.submit("job", 100, second, hour, withSmallState, onCell("p0-c0"), func(spec *pb.Spec) { spec.MaxAttempts = 2 })
	instances, startTimes := s.repeatExit("job", newFailedExit)
	expectEqual(t, "instance count", len(instances), 2)
	if delay := startTimes[1] - startTimes[0]; instances[1].Cell == instances[0].Cell || delay >= firstRestartDelay {
		t.Errorf("the retry came after %d ms on %s, expected no delay and another cell", delay, instances[1].Cell)
	}
}

func TestRetryWaitsForABusyCellAfterTwoFailuresOnTheFreeOne(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.hasManualExits = true
	s.submit("other", 1800, minute, 2*minute, withSmallState)
	faultyCell := s.submit("job", 1800, second, hour, withSmallState, func(spec *pb.Spec) { spec.MaxAttempts = 3 }).Cell
	for range 2 {
		s.expectStatus("job", pb.Status_STATUS_STARTED)
		expectEqual(t, "cell", s.tasks["job"].Cell, faultyCell)
		s.execute(newExitCommand(s.tasks["job"], newFailedExit()))
		s.advance(avoidanceDuration + 500)
	}
	otherCell := s.tasks["other"].Cell
	s.execute(newExitCommand(s.tasks["other"], &pb.ExitReport{}))
	s.advance(500)
	expectEqual(t, "cell of the third attempt", s.tasks["job"].Cell, otherCell)
}
