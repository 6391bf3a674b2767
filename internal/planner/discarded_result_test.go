package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreIgnoresAResultThatTheLostHistoryHadDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		exitCode       int32
		discardedEpoch uint64
		expected       pb.Status
	}{
		"retried failure":       {9, 3, pb.Status_STATUS_STARTED},
		"fenced success":        {0, 3, pb.Status_STATUS_STARTED},
		"failure after a retry": {9, 1, pb.Status_STATUS_FAILED},
	} {
		t.Run(name, func(t *testing.T) {
			s, task := newRestoredShard(t, 1)
			s.finishRestoreWith(&pb.InventoryReport{
				Versions:           []*pb.StoredVersion{newStoredResult(task, 3, 1, 0, &pb.StoredExit{ExitCode: test.exitCode})},
				DiscardedInstances: []*pb.DiscardedInstance{{TaskId: task.Id, Tenant: task.Tenant, Epoch: test.discardedEpoch}},
			})
			s.expectStatus("job", test.expected)
		})
	}
}
