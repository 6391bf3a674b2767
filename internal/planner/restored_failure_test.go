package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The failure was final because of an update that the restore lacks, and one of its three copies is lost.
func TestRestoreKeepsAFailureWhoseOwnCellHasDeletedItsResumePoint(t *testing.T) {
	const presentBootID, earlierBootID = 1, 7
	for name, test := range map[string]struct {
		epoch, bootID             uint64
		hasOwnCell, hasOlderPoint bool
		expectedStatus            pb.Status
	}{
		"the backup names the cell":   {epoch: 1, bootID: earlierBootID, hasOwnCell: true, expectedStatus: pb.Status_STATUS_FAILED},
		"the boot ID names the cell":  {epoch: 3, bootID: presentBootID, hasOwnCell: true, expectedStatus: pb.Status_STATUS_FAILED},
		"only other cells have it":    {epoch: 1, bootID: earlierBootID, expectedStatus: pb.Status_STATUS_PENDING},
		"the cell has kept the point": {epoch: 1, bootID: earlierBootID, hasOwnCell: true, hasOlderPoint: true, expectedStatus: pb.Status_STATUS_PENDING},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, len(restoredCells), 1)
			task := s.submit("job", 100, minute, 10*hour, asProgram, onCell(restoredCells[0]), func(spec *pb.Spec) { spec.MaxAttempts = 2 })
			s.restore(minute)
			point, failure := newStoredCheckpoint(task, test.epoch, 1, 1), newStoredCheckpoint(task, test.epoch, 2, 1)
			point.Checkpoint.WorkDone, failure.Checkpoint.WorkDone = watt*second, watt*second
			failure.Exit = &pb.StoredExit{AttemptNumber: 1, ExitCode: 1}
			versions := map[int][]*pb.StoredVersion{1: {withAncestry(failure, test.bootID, nil)}}
			if test.hasOlderPoint {
				versions[0] = []*pb.StoredVersion{withAncestry(point, test.bootID, nil)}
			}
			if test.hasOwnCell {
				versions[0] = append(versions[0], failure)
			} else {
				versions[2] = versions[1]
			}

			for index, cell := range restoredCells {
				s.sendInventory(cell, &pb.InventoryReport{Versions: versions[index]})
			}
			s.repeatDueInventories()

			s.expectStatus("job", test.expectedStatus)
		})
	}
}
