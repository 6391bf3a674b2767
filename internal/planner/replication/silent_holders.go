package replication

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Two platforms may never be in contact at once. A job or an ingest therefore gets a holder on a silent platform if it has no other.
// That cell learns of the replica at its next contact, and from then on receives over the crosslink, in contact or not.

// isSilent reports whether no cell of the platform is connected.
func (d *Platform) isSilent() bool {
	return !slices.ContainsFunc(d.Cells, func(cell *ledger.Cell) bool { return cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED })
}

// mayAwaitContact reports whether the cell, whose platform is silent, could be a holder after its next contact.
func (m *Manager) mayAwaitContact(now int64, cell *ledger.Cell) bool {
	return isHealthy(cell) && !cannotReceive(now, cell) && !ledger.IsGround(cell.Record) && m.state.GetNextContact(cell.Record.Platform, now) != timeline.Forever
}

// getSourceCell returns the cell that sends the next version of object over the crosslinks: that of task,
// which may be nil, or the origin of an incomplete artifact. It returns "" if there is none.
func getSourceCell(object *ledgerpb.Object, task *ledgerpb.Task) string {
	if task == nil && object.Content == nil && object.HomePlatform == "" {
		return ledger.GetActiveOrigin(object)
	}
	return getOwnCell(task)
}

// chooseSilentHolder returns a cell for a further copy of object on the silent platform whose planned contact is next, or nil.
func (m *Manager) chooseSilentHolder(now int64, object *ledgerpb.Object, task *ledgerpb.Task, holders []string) (best *ledger.Cell) {
	bestContact, offset := int64(timeline.Forever), m.hashPlacement(object, task, holders)
	for index := range uint64(len(m.platforms)) {
		platform := m.platforms[(offset+index)%uint64(len(m.platforms))]
		contact := m.state.GetNextContact(platform.Name, now)
		if contact >= bestContact || platform.IsIsolated(now) || !platform.isSilent() || !m.isUsefulPlatform(holders, platform) {
			continue
		}
		for cellIndex := range uint64(len(platform.Cells)) {
			cell := platform.Cells[(offset+cellIndex)%uint64(len(platform.Cells))]
			if canStore, hasConflict := checkReplicaStorage(now, cell, object, task); canStore && !hasConflict && m.mayAwaitContact(now, cell) && !slices.Contains(holders, cell.Name) {
				best, bestContact = cell, contact
				break
			}
		}
	}
	return best
}

// keepsSilentReplica reports whether a replica of an object with a source cell stays although its platform is silent. It
// stays if no connected cell could replace it, and in a planned gap also until a copy to it has failed.
func (m *Manager) keepsSilentReplica(now int64, object *ledgerpb.Object, task *ledgerpb.Task, name string, hasFailed bool) bool {
	cell, platform, source := m.state.Cell(name), m.FindPlatformOf(name), getSourceCell(object, task)
	if source == "" || !platform.isSilent() || platform.IsIsolated(now) || !m.mayAwaitContact(now, cell) ||
		m.needsGroundDetour(now, task, ledger.FindReplica(object, name)) {
		return false
	}
	if !hasFailed && !m.state.IsInPlannedContact(platform.Name, now) {
		return true
	}
	holders := slices.DeleteFunc(listActiveReplicas(object, source), func(holder string) bool {
		return holder != source && !lifecycle.IsConnected(m.state, holder)
	})
	if m.hasRemoteHolder(source, holders) {
		return false
	}
	// A third holder is always chosen for diversity.
	replacement := m.ChooseHolder(now, object, task, []string{source, source})
	return replacement == nil || m.FindPlatformOf(replacement.Name) == m.FindPlatformOf(source)
}

func (m *Manager) hasRemoteHolder(source string, holders []string) bool {
	return slices.ContainsFunc(holders, func(holder string) bool { return m.FindPlatformOf(holder) != m.FindPlatformOf(source) })
}
