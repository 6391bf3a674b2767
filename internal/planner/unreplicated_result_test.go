package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreDoesNotRerunAJobWhoseResultHasOneCopy(t *testing.T) {
	s, task := newRestoredShard(t, 1)

	s.sendInventories(newStoredCheckpoint(task, 1, 1, 1), newStoredResult(task, 1, 2, 2, &pb.StoredExit{}))
	s.execute(newFinishCommand(false))
	s.advance(10 * second)

	var rerunErr error
	if restored := s.tasks["job"]; restored.Status == pb.Status_STATUS_STARTED {
		rerunErr = fmt.Errorf("the job runs again with epoch=%d", restored.Epoch)
	}
	require.ExpectedFailure(t, "restore-discards-uncopied-result", rerunErr)
}
