package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

func TestSignalledJobContinuesAfterAShortCutDuringItsMove(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 10*minute, hour, asProgram, withGracePeriod(minute), onCell("p0-c0"))
	s.drain("p0-c0")
	s.publish("p0-c0", 100)
	s.advance(second)

	s.publish("p0-c0", 2000)
	s.advance(3 * second)

	expectEqual(t, "has a move", s.tasks["a"].Move != nil, true)
	var violation error
	if power := s.sumPower("a"); power != 1500 {
		violation = fmt.Errorf("power=%d W in the grace period, expected 1500 W", power)
	}
	require.ExpectedFailure(t, "cut-stalls-move", violation)
}

func TestTaskEndsAtItsDeadlineAlthoughItsMoveStillTransfers(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.hasManualExits = true
	s.submit("a", 1500, 12*second, 25*second, asCrashSafeProgram, onCell("p0-c0"))
	s.drain("p0-c0")
	task := s.tasks["a"]
	progress := &pb.MoveProgressReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, MoveAttempt: task.Move.Attempt}

	// The job is paused for the last delta, so it reports no work.
	for s.now < task.Spec.Deadline+minute && s.state.Task(task.Id) != nil {
		s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_MoveProgress{MoveProgress: progress}}}})
		s.advance(second)
	}

	var violation error
	if live := s.state.Task(task.Id); live != nil {
		violation = fmt.Errorf("outcome=%v a minute after the deadline, expected a final one", live.Decision.Outcome)
	}
	require.ExpectedFailure(t, "move-outlasts-deadline", violation)
}

func TestMoveFromDegradedCellKeepsTheGracePeriodThatItReserves(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 16*second, 41*second, asProgram, withGracePeriod(2*second), withSlowState, onCell("p0-c0"))
	s.advance(11 * second)
	publication := s.newPublication("p0-c0", 2000)
	publication.Telemetry.Degraded = true
	s.execute(newPublishCommand(publication))
	s.advance(commit.ScanInterval)
	move := s.tasks["a"].Move
	expectEqual(t, "has a move", move != nil, true)
	var violation error
	if gracePeriod := move.GraceDeadline - move.StartedAt; gracePeriod != 2*second {
		violation = fmt.Errorf("grace period = %d ms, expected 2000 ms", gracePeriod)
	}
	require.ExpectedFailure(t, "degraded-move-misjudges-signal", violation)
}
