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
