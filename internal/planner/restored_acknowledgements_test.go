package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// asAcknowledged returns version as a holder lists it that has seen its acknowledgement.
func asAcknowledged(version *pb.StoredVersion) *pb.StoredVersion {
	version = ledger.CopyMessage(version)
	version.IsAcknowledged = true
	return version
}

func TestRestoreKeepsAnAcknowledgedFailureThatItWouldRetry(t *testing.T) {
	// The lost ledger had no time for the second attempt. The restored one has, as after an update of the deadline.
	s, task := newRestoredShard(t, 2)
	failure := withAncestry(newStoredResult(task, 1, 1, 1, &pb.StoredExit{AttemptNumber: 1, ExitCode: 1}), 1, nil)

	s.sendInventories(asAcknowledged(failure))

	s.expectStatus("job", pb.Status_STATUS_FAILED)
	expectEqual(t, "committed outputs", s.tasks["job"].Checkpoint.GetOutputCount(), 1)
}

func TestRestoreKeepsAnAcknowledgedClaimThatBeganFromNothing(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	abandoned := withAncestry(newStoredResult(task, 1, 1, 1, &pb.StoredExit{}), 1, nil)
	claimed := withAncestry(newStoredResult(task, 2, 9, 1, &pb.StoredExit{}), 2, nil)
	claimed.Checkpoint.Ancestry.ClaimingCell = restoredCells[0]

	s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: []*pb.StoredVersion{asAcknowledged(claimed)}})
	s.sendInventory(restoredCells[1], &pb.InventoryReport{Versions: []*pb.StoredVersion{claimed}})
	s.sendInventory(restoredCells[2], &pb.InventoryReport{Versions: []*pb.StoredVersion{abandoned, claimed}})

	expectEqual(t, "epoch of the result", s.tasks["job"].Checkpoint.GetContent().GetEpoch(), 2)
}

func TestRestoreKeepsAnAcknowledgedVersionWhoseOtherHoldersWereRolledBack(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	s.sendInventories(newStoredCheckpoint(task, 1, 1, 1), asAcknowledged(newStoredCheckpoint(task, 1, 2, 2)))

	s.execute(newFinishCommand(true)) // It has not been copied.

	expectEqual(t, "committed outputs", s.tasks["job"].Checkpoint.GetOutputCount(), 2)
}

func TestRestoreKeepsTheOnlyCopyOfACancelledTasksCheckpoint(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	checkpoint := withAncestry(newStoredCheckpoint(task, 1, 1, 0), 1, nil)
	notice := &pb.TaskNotice{TaskId: task.Id, RequestDigest: ledger.DigestRequest(task), Sequence: task.Id + 100, Epoch: 1, LastVersion: &pb.Content{Epoch: 1, Sequence: 1}}

	s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: []*pb.StoredVersion{checkpoint}, Notices: []*pb.TaskNotice{notice}})
	for _, cell := range restoredCells[1:] {
		s.sendInventory(cell, &pb.InventoryReport{})
	}
	s.repeatDueInventories()

	s.expectStatus("job", pb.Status_STATUS_CANCELLED)
	expectEqual(t, "sequence of the checkpoint", s.tasks["job"].Checkpoint.GetContent().GetSequence(), 1)
}
