package lifecycle

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// KeepsWindow reports whether the task has an advance reservation on cell that stands during the cell's maintenance drain.
// The cell may be switched off for the maintenance, so a window after that needs neither heartbeats nor a sensor yet.
func KeepsWindow(cell *ledgerpb.Cell, task *ledgerpb.Task) bool {
	return task.Cell == cell.Name && ledger.HasAdvanceReservation(task) && IsDrainedOnlyForMaintenance(cell, task.Reservation[0].Start)
}

// IsDrainedOnlyForMaintenance reports whether cell, which may be nil, drains for a maintenance, and nothing else keeps it from starting a job at start.
func IsDrainedOnlyForMaintenance(cell *ledgerpb.Cell, start int64) bool {
	if !cell.GetDrainsForMaintenance() || len(cell.MaintenanceWindows) == 0 {
		return false
	}
	undrained := CopyCell(cell)
	undrained.Draining = false
	if start >= cell.MaintenanceWindows[0].End {
		undrained.Liveness, undrained.Agent = ledgerpb.Liveness_LIVENESS_CONNECTED, nil
	}
	return !cell.Cordoned && ledger.IsSchedulable(undrained)
}
