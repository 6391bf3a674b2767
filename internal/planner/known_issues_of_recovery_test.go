package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestUpdateAfterTheBackupSurvivesARestore(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	deadline := s.now + 20*hour
	s.restoreWithout(newUpdateCommand("job", &pb.Amendment{Deadline: deadline}))
	require.ExpectedFailure(t, "restore-loses-updates", checkEqual("deadline", s.state.Task(task.Id).Spec.Deadline, deadline))
}

func TestRetryWaitsForABusyCellAfterFailuresOnBothFreeOnes(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.hasManualExits = true
	healthyCell := s.submit("other", 1800, minute, 2*minute, withSmallState).Cell
	s.submit("job", 1800, second, hour, withSmallState, func(spec *pb.Spec) { spec.MaxAttempts = 3 })
	for range 2 {
		s.expectStatus("job", pb.Status_STATUS_STARTED)
		s.execute(newExitCommand(s.tasks["job"], newFailedExit()))
		s.advance(avoidanceDuration + 500)
	}
	s.execute(newExitCommand(s.tasks["other"], &pb.ExitReport{}))
	s.advance(500)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
	require.ExpectedFailure(t, "retries-alternate-between-faulty-cells", checkEqual("cell of the third attempt", s.tasks["job"].Cell, healthyCell))
}
