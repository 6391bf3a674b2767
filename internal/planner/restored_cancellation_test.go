package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A capture that is in progress at a cancellation may be stored after the cell has released the task's state.
func TestVersionStoredAfterACancellationDoesNotReviveItsTask(t *testing.T) {
	s, task := newRestoredShard(t, 3)

	s.sendInventories(newStoredResult(task, 1, 1, 1, nil), newStoredCheckpoint(task, 1, 2, 2))

	s.expectStatus("job", pb.Status_STATUS_FAILED)
	expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 1)
}
