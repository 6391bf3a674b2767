package estimates

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A segment is rounded by its length over supplyPrecisionDivisor, so that a plan has few distinct times.
const supplyPrecisionDivisor = 16

// AddReservation subtracts the task's reservation until end from supply, which may be nil, multiplied by sign.
func AddReservation(supply *fluid.Supply, task *ledgerpb.Task, end, sign int64) {
	segments := task.Reservation
	if supply == nil || len(segments) == 0 {
		return
	}
	// The changes are rounded to a part of the profile's length, and those that then coincide are one update.
	tolerance := (end - segments[0].Start) / supplyPrecisionDivisor
	changeTime, change := RoundDown(segments[0].Start, tolerance), int64(0)
	addChange := func(time, power int64) {
		if time > changeTime {
			supply.AddChange(changeTime, change)
			changeTime, change = time, 0
		}
		change += power
	}
	for _, segment := range segments {
		power := sign * ToWatts(segment.Power)
		addChange(RoundDown(segment.Start, tolerance), -power)
		addChange(-RoundDown(-min(segment.End, end), tolerance), power)
	}
	supply.AddChange(changeTime, change)
}

// supplyChange is a step of a limit.
type supplyChange struct{ time, watts int64 }

// listSupplyChanges appends to changes when and by how many watts the limit that the cell, which may be nil, offers to new tasks changes.
func listSupplyChanges(changes []supplyChange, cell *ledgerpb.Cell) []supplyChange {
	isInMaintenance := lifecycle.IsDrainedOnlyForMaintenance(cell, timeline.Forever)
	if !isInMaintenance && (!ledger.IsSchedulableAtContact(cell) || cell.Cordoned) {
		return changes
	}
	var previous int64
	addStep := func(time, power int64) {
		watts := ToWatts(max(0, power))
		changes, previous = append(changes, supplyChange{time, watts - previous}), watts
	}
	if len(cell.MaintenanceWindows) > 0 {
		var availableAt int64
		if isInMaintenance {
			availableAt = cell.MaintenanceWindows[0].End
			addStep(0, 0)
		}
		for _, limit := range ledger.ComputeCustomerLimits(cell) {
			addStep(max(availableAt, limit.Start), limit.Load.Power)
		}
	} else {
		for _, step := range cell.Limits {
			addStep(step.Start, step.Power-ledger.GetPlatformLoad(cell).Power)
		}
	}
	return changes[min(1, len(changes)):]
}

// ReplaceSupplyLimits changes supplies, of which any may be nil, for the replacement of old by cell. Either may be nil.
// A publication mostly repeats the distant part of its forecast, which is skipped.
func ReplaceSupplyLimits(old, cell *ledgerpb.Cell, supplies ...*fluid.Supply) {
	var buffers [2][48]supplyChange
	removed, added := listSupplyChanges(buffers[0][:0], old), listSupplyChanges(buffers[1][:0], cell)
	for len(removed) > 0 && len(added) > 0 && removed[len(removed)-1] == added[len(added)-1] {
		removed, added = removed[:len(removed)-1], added[:len(added)-1]
	}
	for _, supply := range supplies {
		if supply == nil {
			continue
		}
		for _, change := range removed {
			supply.AddChange(change.time, -change.watts)
		}
		for _, change := range added {
			supply.AddChange(change.time, change.watts)
		}
	}
}
