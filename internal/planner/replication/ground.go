package replication

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A ground link is scarcer than a crosslink. So ground cells get only what starts on the
// ground, what no crosslink can carry, and one copy of each result that no other task consumes.

// groundDetourDuration is for how many milliseconds after a failure of a platform's crosslink its copies go to ground cells.
const groundDetourDuration = 10 * isolationDuration

// IsGround reports whether the platform's cells are on the ground. A platform never has both kinds.
func (d *Platform) IsGround() bool {
	return slices.ContainsFunc(d.Cells, func(cell *ledger.Cell) bool { return ledger.IsGround(cell.Record) })
}

func (d *Platform) mayLackCrosslink(now int64) bool {
	return d.IsIsolated(now) || d.crosslink.lastPeer != nil && now < d.crosslink.failedAt+groundDetourDuration
}

// needsGroundDetour reports whether a ground cell should replace the replica of task, which may be nil, because a crosslink to it may be down.
func (m *Manager) needsGroundDetour(now int64, task *ledgerpb.Task, replica *ledgerpb.Replica) bool {
	return m.groundCellCount > 0 && ledger.IsStarted(task) && !replica.IsGround && m.isRemote(task, replica.Cell) &&
		(m.FindPlatformOf(task.Cell).mayLackCrosslink(now) || m.FindPlatformOf(replica.Cell).IsIsolated(now)) && m.hasUsableGroundCell(now)
}

// computeGroundCost returns what ground cells add to the cost of a further holder on platform.
func (m *Manager) computeGroundCost(now int64, platform *Platform, holders []string) int {
	if m.groundCellCount == 0 {
		return 0
	}
	var origin *Platform
	if len(holders) > 0 {
		origin = m.FindPlatformOf(holders[0])
	}
	prefersGround := origin == nil || origin.IsGround() || origin.mayLackCrosslink(now)
	switch isGround := platform.IsGround(); {
	case isGround && !prefersGround:
		return costGroundLink
	case !isGround && prefersGround && platform != origin:
		return costIsolatedPlatform
	}
	return 0
}

// hasUsableGroundCell reports whether some ground cell may be designated as a holder.
func (m *Manager) hasUsableGroundCell(now int64) bool {
	return m.groundCellCount > 0 && slices.ContainsFunc(m.platforms, func(platform *Platform) bool {
		return slices.ContainsFunc(platform.Cells, func(cell *ledger.Cell) bool { return ledger.IsGround(cell.Record) && CanTakeCopy(now, cell) })
	})
}

// lacksGroundReplica reports whether object needs a copy on the ground, and none of replicas is designated for it.
func (m *Manager) lacksGroundReplica(object *ledgerpb.Object, replicas []*ledgerpb.Replica) bool {
	return object.NeedsGroundCopy && m.groundCellCount > 0 &&
		!slices.ContainsFunc(replicas, func(replica *ledgerpb.Replica) bool { return replica.IsGround && !replica.Retiring })
}

// addGroundReplica gives object, a mutable record, the ground replica that it lacks.
func (m *Manager) addGroundReplica(now int64, object *ledgerpb.Object) {
	if !m.lacksGroundReplica(object, object.Replicas) {
		return
	}
	if cell := m.ChooseHolder(now, object, nil, nil); cell != nil && ledger.IsGround(cell.Record) {
		m.DesignateReplica(object, cell.Record)
	}
}

// rankForGroundLink orders the replicas of object so that a chain crosses a ground link at most once: an upload
// begins on the ground, and any other chain ends there. While a ground cell awaits a copy, holders in contact follow the others.
func (m *Manager) rankForGroundLink(object *ledgerpb.Object, replica *ledgerpb.Replica) int {
	awaitsCopy := func(other *ledgerpb.Replica) bool { return other.IsGround && !other.Verified }
	switch {
	case replica.IsGround && object.Name != "" && object.Content == nil && ledger.GetActiveOrigin(object) == "":
		return -1
	case replica.IsGround:
		return 2
	case object.ExpiresAt != 0 && slices.ContainsFunc(object.Replicas, awaitsCopy) && lifecycle.IsConnected(m.state, replica.Cell):
		return 1
	}
	return 0
}
