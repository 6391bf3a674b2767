package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreKeepsOutputsOfACheckpointThatLostOneHolder(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	// A move has acknowledged sequence 2, and its target's disk is gone. No other cell learned of that.
	for index, sequences := range [][]uint64{{1, 2}, {1, 2}, {1}} {
		inventory := &pb.InventoryReport{}
		for _, sequence := range sequences {
			inventory.Versions = append(inventory.Versions, newStoredCheckpoint(task, 1, sequence, sequence))
		}
		s.sendInventory(restoredCells[index], inventory)
	}
	expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 2)
}

func TestHolderOfAnUnadoptedVersionCannotBeRetired(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	const holder, empty = "p0-c8", "p0-c9"
	for _, cell := range []string{holder, empty} {
		s.publish(cell, 2000)
		s.register(cell, s.state.Cell(restoredCells[0]).Record.Agent)
	}
	s.sendInventory(holder, &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredCheckpoint(task, 1, 1, 1)}})
	for _, cell := range []string{holder, empty} {
		s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: cell, Draining: true}}})
	}

	s.expectRefusal(&pb.Command{Kind: &pb.Command_RetireCell{RetireCell: holder}}, pb.Refusal_REFUSAL_WRONG_STATE, "finish the restore")
	s.execute(&pb.Command{Kind: &pb.Command_RetireCell{RetireCell: empty}})
	expectEqual(t, "the empty cell exists", s.state.Cell(empty) != nil, false)
}

func TestRestoreKeepsAFailureWhoseAcknowledgementOnlyOneHolderHasSeen(t *testing.T) {
	s, task := newRestoredShard(t, 2)
	checkpoint := newStoredCheckpoint(task, 1, 1, 0)
	s.sendInventories(checkpoint)
	result := newStoredResult(task, s.tasks["job"].Epoch, 2, 0, &pb.StoredExit{ExitCode: 3})
	result.Checkpoint.Content.StateTree = checkpoint.Checkpoint.Content.StateTree
	s.restore(minute)

	for index, versions := range [][]*pb.StoredVersion{{result}, {checkpoint, result}, {checkpoint, result}} {
		s.sendInventory(restoredCells[index], &pb.InventoryReport{Versions: versions})
	}

	s.expectStatus("job", pb.Status_STATUS_FAILED)
}
