package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

func TestSignalledJobContinuesAfterACutThatOutlastsItsGracePeriod(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.cutDuringSignalledMove(2*second, 3*second)

	var violation error
	if power := s.sumPower("a"); power != 1500 {
		violation = fmt.Errorf("power=%d W after the cut, expected 1500 W", power)
	}
	require.ExpectedFailure(t, "cut-stalls-move", violation)
}

func TestSignalledTaskEndsAtItsDeadlineAlthoughItsMoveStillTransfers(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.transferSavePastDeadline()

	var violation error
	if live := s.state.Task(s.tasks["a"].Id); live != nil {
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

func TestMaintenanceLeavesAJobWithoutSlackBesideADeclaredState(t *testing.T) {
	checkJobStays := func(hasNeighbor bool) error {
		s := newTestShard(t, 3, 2)
		s.submit("job", 500, 16*second, 70*second, asProgram, withGracePeriod(2*second), withSlowState, onCell("p0-c0"))
		if hasNeighbor {
			s.submit("neighbor", 500, 12*second, hour, asProgram, withSlowState, onCell("p0-c0"))
		}
		s.advance(11 * second)
		s.scheduleMaintenance("p0-c0", 105*second, minute)
		s.advance(second)
		if move := s.tasks["job"].Move; move != nil {
			return fmt.Errorf("move = %v, expected that the job finishes in place", move)
		}
		return nil
	}

	require.NoError(t, checkJobStays(false))
	require.ExpectedFailure(t, "maintenance-counts-declared-states", checkJobStays(true))
}
