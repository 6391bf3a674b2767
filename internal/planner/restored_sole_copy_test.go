package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreKeepsOutputsOfACheckpointThatLostTwoHolders(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	// Sequence 2 is acknowledged. Its only remaining holder did not learn of that, and neither did the former holders.
	for index, sequences := range [][]uint64{{1, 2}, {1}, {1}} {
		inventory := &pb.InventoryReport{}
		for _, sequence := range sequences {
			inventory.Versions = append(inventory.Versions, newStoredCheckpoint(task, 1, sequence, sequence))
		}
		s.sendInventory(restoredCells[index], inventory)
	}

	var violation error
	if outputCount := s.tasks["job"].Checkpoint.GetOutputCount(); outputCount != 2 {
		violation = fmt.Errorf("output_count = %d, expected 2", outputCount)
	}
	require.ExpectedFailure(t, "restore-discards-last-copy", violation)
}
