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
				DiscardedInstances: []*pb.DiscardedInstance{{TaskId: task.Id, Tenant: task.Tenant, Logs: &pb.UnsavedLogs{Epoch: test.discardedEpoch, Cell: restoredCells[1]}}},
			})
			s.expectStatus("job", test.expected)
		})
	}
}

func TestRestoreNamesTheLogsOfAnInstanceThatEndedInTheLostHistory(t *testing.T) {
	for _, cell := range []string{restoredCells[1], "retired"} {
		s, task := newRestoredShard(t, 1)
		s.finishRestoreWith(&pb.InventoryReport{
			Versions:           []*pb.StoredVersion{newStoredResult(task, 3, 1, 0, &pb.StoredExit{})},
			DiscardedInstances: []*pb.DiscardedInstance{{TaskId: task.Id, Tenant: task.Tenant, Logs: &pb.UnsavedLogs{Epoch: 2, Cell: cell}}},
		})
		if logs := s.state.Object(task.Id).UnsavedLogs; len(logs) != 2 || logs[1].Cell != cell {
			t.Errorf("unsaved_logs = %v, expected epoch 2 on %s", logs, cell)
		}
	}
}

func TestRestoreAdoptsResultThatTheBackupCouldStillCollect(t *testing.T) {
	for name, timeout := range map[string]int64{"waiting": 10 * hour, "collecting": 70 * second} {
		t.Run(name, func(t *testing.T) {
			s, cell := newTestShard(t, len(restoredCells), 1), restoredCells[0]
			s.setPolicy(&pb.Policy{PlatformTimeout: 20 * second})
			task := s.submit("job", 100, minute, timeout, asProgram, onPlatform(getPlatformName(cell)))
			s.silentCells = map[string]bool{cell: true}
			s.advance(minute)
			s.restore(minute)
			clear(s.silentCells)

			s.finishRestoreWith(&pb.InventoryReport{
				Versions:           []*pb.StoredVersion{newStoredResult(task, 1, 1, 0, &pb.StoredExit{})},
				DiscardedInstances: []*pb.DiscardedInstance{{TaskId: task.Id, Tenant: task.Tenant, Logs: &pb.UnsavedLogs{Epoch: 1, Cell: cell}}},
			})

			s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
		})
	}
}
