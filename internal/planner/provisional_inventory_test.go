package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A leader of an earlier release knows only the cells' records, and finishes once none is INVENTORY_DUE.
func TestInventoryWithAnUnadoptedVersionStaysDueWithoutVersion3(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	s.planner.SetVersion3Check(func() bool { return false })
	for range 2 {
		for _, cell := range restoredCells {
			s.sendInventory(cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredResult(task, 1, 1, 0, &pb.StoredExit{})}})
			expectEqual(t, "reconciliation of "+cell, s.state.Cell(cell).Record.Reconciliation, pb.Reconciliation_RECONCILIATION_INVENTORY_DUE)
		}
		expectEqual(t, "cells without an inventory", s.readRestoreReport().CellsWithoutInventory, 0)
	}

	s.planner.SetVersion3Check(func() bool { return true })
	s.execute(newFinishCommand(false))

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}
