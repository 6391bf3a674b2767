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
