package replication

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A cell without heat receives with that of its overhead, at under a hundredth of its link's rate.
// It is a holder only if a version could not otherwise get the required copies.

// lacksHeat reports whether the cell's heat limit leaves nothing beside the safety share.
func lacksHeat(now int64, cell *ledger.Cell) bool {
	return cell.Record.Telemetry.GetTransferHeat() > 0 && cell.Timeline.At(now).Limit.Heat == 0 && !ledger.IsGround(cell.Record)
}

// lacksOnlyHeat reports whether the cell could take a copy if it had heat.
func lacksOnlyHeat(now int64, cell *ledger.Cell) bool {
	return lacksHeat(now, cell) && ledger.IsSchedulable(cell.Record) && isHealthy(cell) && !cell.Record.Agent.GetSensorLost()
}

// isUnfitToReceive reports whether the cell cannot receive, unless it lacks only heat and object needs such a cell. task may be nil.
func (m *Manager) isUnfitToReceive(now int64, object *ledgerpb.Object, task *ledgerpb.Task, cell *ledger.Cell) bool {
	return cannotReceive(now, cell) && (!lacksOnlyHeat(now, cell) || !m.needsHeatlessHolder(now, object, task))
}

// needsHeatlessHolder reports whether the cells that can receive, now or after a planned contact, are too few for a version of object.
func (m *Manager) needsHeatlessHolder(now int64, object *ledgerpb.Object, task *ledgerpb.Task) bool {
	var holders []string
	source := getSourceCell(object, task)
	if source != "" {
		holders = append(holders, source)
	}
	for _, platform := range m.platforms {
		count, mayAwait := 0, source != "" && platform.isSilent()
		for _, cell := range platform.Cells {
			if count == ledger.RequiredCopies || cell.Name == source || !CanTakeCopy(now, cell) && (!mayAwait || !m.mayAwaitContact(now, cell)) {
				continue
			}
			if canStore, _ := checkReplicaStorage(now, cell, object, task); canStore {
				holders, count = append(holders, cell.Name), count+1
			}
		}
		if m.state.AreSufficientHoldersOf(object, holders, getOwnCell(task)) {
			return false
		}
	}
	return true
}

// chooseHeatlessHolder returns a cell without heat that object needs besides holders, or nil.
func (m *Manager) chooseHeatlessHolder(now int64, object *ledgerpb.Object, task *ledgerpb.Task, holders []string) (best *ledger.Cell) {
	for _, platform := range m.platforms {
		if object.HomePlatform != "" && platform.Name != object.HomePlatform || !m.isUsefulPlatform(holders, platform) {
			continue
		}
		for _, cell := range platform.Cells {
			if !lacksOnlyHeat(now, cell) || slices.Contains(holders, cell.Name) {
				continue
			}
			// The cell with the fewest copies has the fewest transfers to share its rate among.
			if canStore, _ := checkReplicaStorage(now, cell, object, task); canStore && (best == nil || cell.ObjectCount() < best.ObjectCount()) {
				best = cell
			}
		}
	}
	if best == nil || !m.needsHeatlessHolder(now, object, task) {
		return nil
	}
	return best
}
