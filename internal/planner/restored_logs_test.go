package planner

import (
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreReportsLogsThatWereLostWithTheirCells(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram, func(spec *pb.Spec) { spec.EarliestStart = s.now + hour })
	s.expectStatus("job", pb.Status_STATUS_PENDING)
	// The program runs and prints after the backup. Then the servers and every disk are lost.
	s.restore(2 * hour)
	for index, cell := range restoredCells {
		s.register(cell, &pb.Agent{DiskId: uint64(100 + index), BootId: 1})
		s.sendInventory(cell, &pb.InventoryReport{})
	}

	s.execute(&pb.Command{Kind: &pb.Command_Cancel{Cancel: &pb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}}})
	s.execute(newFinishCommand(false))

	s.expectStatus("job", pb.Status_STATUS_CANCELLED)
	var violation error
	if object := s.state.Object(task.Id); object != nil && object.Content == nil && len(object.UnsavedLogs) == 0 {
		violation = errors.New("the task's object describes complete, empty logs")
	}
	require.ExpectedFailure(t, "restore-hides-lost-logs", violation)
}
