package replication

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// isOwnReplica reports whether task, which may be nil, has its instance on the replica's cell.
func isOwnReplica(task *ledgerpb.Task, replica *ledgerpb.Replica) bool {
	return ledger.IsStarted(task) && replica.Cell == task.Cell
}

// listSpareReplicas returns the active replicas besides that of the task's instance, the partner first.
func listSpareReplicas(object *ledgerpb.Object, task *ledgerpb.Task) (spares []*ledgerpb.Replica) {
	for _, replica := range object.Replicas {
		switch {
		case replica.Retiring || isOwnReplica(task, replica):
		case replica.IsPartner:
			spares = slices.Insert(spares, 0, replica)
		default:
			spares = append(spares, replica)
		}
	}
	return spares
}

// countMissingSpares returns how many more spare replicas, apart from excluded, should hold the point or a later one.
// The point needs a copy to resume from, and a second one if the job's state is replicated periodically. A handoff needs those of a checkpoint.
func countMissingSpares(object *ledgerpb.Object, task *ledgerpb.Task, point *ledgerpb.Content, excluded *ledgerpb.Replica) int {
	spares, missingCount := listSpareReplicas(object, task), 1
	isStored := ledger.IsStarted(task) && ledger.CompareVersions(ledger.FindReplica(object, task.Cell).GetPoint(), point) >= 0
	isReplicated := (task.Recovery.GetPartnerInterval() > 0 || task.CheckpointInterval < task.Spec.Duration) && len(spares) > 0
	isHandoff := ledger.FindPoint(task, point).GetIsHandoff()
	switch {
	case isHandoff && ledger.IsStarted(task):
		missingCount = max(1, min(ledger.RequiredCopies-1, len(spares)))
	case isHandoff:
		missingCount = max(1, len(spares))
	case isStored && !isReplicated:
		missingCount = 0
	case !ledger.IsStarted(task) && isReplicated:
		missingCount = min(2, len(spares))
	}
	for _, spare := range spares {
		if spare != excluded && ledger.CompareVersions(spare.Point, point) >= 0 {
			missingCount--
		}
	}
	return missingCount
}

// isPointNeeded reports whether the replica must stay for the point that it holds.
// A cell that is lost and drained is released, unless the task waits to resume from its point: it may only have reset.
func (m *Manager) isPointNeeded(object *ledgerpb.Object, task *ledgerpb.Task, replica *ledgerpb.Replica) bool {
	if ledger.FindPoint(task, replica.Point) == nil || !m.state.IsCurrent(replica) {
		return false
	}
	cell := m.state.Cell(replica.Cell).Record
	isGone := ledger.IsLeavingService(cell) && cell.Liveness == ledgerpb.Liveness_LIVENESS_LOST
	isAwaited := !ledger.HasSavedInstance(task) && ledger.CompareVersions(replica.Point, ledger.GetResumePoint(task).GetContent()) == 0
	return (!isGone || isAwaited) && countMissingSpares(object, task, replica.Point, replica) > 0
}

// choosePartner marks the partner among the replicas of object, a mutable record. It
// prefers one on the planned platform, which it designates if necessary, and then one with recent data.
func (m *Manager) choosePartner(now int64, object *ledgerpb.Object, task *ledgerpb.Task) {
	var partner *ledgerpb.Replica
	if ledger.IsStarted(task) && task.Recovery.GetPartnerInterval() > 0 {
		partner = m.findBestPartner(object, task)
		if partner == nil || !m.isPlannedPlatform(task, partner.Cell) {
			cell := m.ChooseHolder(now, object, task, []string{task.Cell})
			if cell != nil && m.isPlannedPlatform(task, cell.Name) && !m.IsPenalized(now, cell.Name) {
				partner = m.DesignateReplica(object, cell.Record)
			}
		}
	}
	for _, replica := range object.Replicas {
		replica.IsPartner = replica == partner
	}
}

func (m *Manager) isPlannedPlatform(task *ledgerpb.Task, partnerCell string) bool {
	return m.isRemote(task, partnerCell) == task.Recovery.IsPartnerRemote
}

// findBestPartner returns the best partner among the active replicas, or nil.
func (m *Manager) findBestPartner(object *ledgerpb.Object, task *ledgerpb.Task) (best *ledgerpb.Replica) {
	for _, replica := range object.Replicas {
		if isOwnReplica(task, replica) || replica.Retiring {
			continue
		}
		if best == nil || cmp.Or(
			lifecycle.CompareBools(m.isPlannedPlatform(task, replica.Cell), m.isPlannedPlatform(task, best.Cell)),
			ledger.CompareVersions(replica.Point, best.Point),
			lifecycle.CompareBools(replica.Verified, best.Verified),
			lifecycle.CompareBools(replica.IsPartner, best.IsPartner),
		) > 0 {
			best = replica
		}
	}
	return best
}

// reactivateReplicas reactivates the retiring replicas of object, a mutable record, that hold a needed
// point on a cell that works again. That saves a whole copy after a reset.
func (m *Manager) reactivateReplicas(now int64, object *ledgerpb.Object, task *ledgerpb.Task) {
	for _, replica := range object.Replicas {
		if replica.Retiring && m.isPointNeeded(object, task, replica) && CanTakeCopy(now, m.state.Cell(replica.Cell)) && !m.IsPenalized(now, replica.Cell) {
			replica.Retiring = false
		}
	}
}

// admitPointFetches lets the cell of a new instance fetch its resume point, and spare replicas
// the last point that has left the job's cell while that has too few copies. object is a mutable record.
func (m *Manager) admitPointFetches(object *ledgerpb.Object, task *ledgerpb.Task) {
	if len(ledger.GetPoints(task)) == 0 {
		return
	}
	for _, replica := range object.Replicas {
		point := ledger.FindPoint(task, replica.FetchingPoint)
		if point == nil || replica.Retiring || !lifecycle.IsConnected(m.state, replica.Cell) || !m.isPointAvailable(object, point) {
			replica.FetchingPoint = nil
		}
	}
	if resumePoint := ledger.GetResumePoint(task); ledger.IsStarted(task) && !ledger.HasSavedInstance(task) {
		if own := ledger.FindReplica(object, task.Cell); !m.holdsPoint(own, resumePoint.Content) && m.isPointAvailable(object, resumePoint) {
			own.FetchingPoint = resumePoint.Content
			return
		}
	}
	point := m.findUnderReplicatedPoint(object, task)
	if point == nil {
		return
	}
	fetched := findLastSharedPoint(task)
	if ledger.CompareVersions(fetched.GetContent(), point.Content) < 0 || !m.isPointAvailable(object, fetched) {
		fetched = point
	}
	if !m.isPointAvailable(object, fetched) {
		return
	}
	missingCount := countMissingSpares(object, task, point.Content, nil)
	for _, spare := range listSpareReplicas(object, task) {
		if missingCount > 0 && ledger.CompareVersions(spare.Point, point.Content) < 0 {
			missingCount--
			if spare.FetchingPoint == nil && m.mayCopyPoint(spare.Cell, fetched) {
				spare.FetchingPoint = fetched.Content
			}
		}
	}
}

// findLastSharedPoint returns the last point or checkpoint that has left the cell of the task's instance, or nil.
func findLastSharedPoint(task *ledgerpb.Task) *ledgerpb.Checkpoint {
	if ledger.IsStarted(task) {
		return ledger.FindOffCellCheckpoint(task)
	}
	return ledger.GetResumePoint(task)
}

// findUnderReplicatedPoint returns that point, or else the last handoff, if it lacks copies, or nil.
func (m *Manager) findUnderReplicatedPoint(object *ledgerpb.Object, task *ledgerpb.Task) *ledgerpb.Checkpoint {
	for _, point := range [...]*ledgerpb.Checkpoint{findLastSharedPoint(task), findHandoffPoint(task)} {
		if point != nil && point != task.Checkpoint && task.Move == nil && countMissingSpares(object, task, point.Content, nil) > 0 {
			return point
		}
	}
	return nil
}

// mayCopyPoint reports whether the named cell has a slot for a further copy of the point, and no evacuation needs a backplane that the copy may cross.
func (m *Manager) mayCopyPoint(cellName string, point *ledgerpb.Checkpoint) bool {
	isEvacuating := func(name string) bool {
		platform := m.FindPlatformOf(name)
		return platform.incomingMoveCount > 0 || m.moveCount > 0 && slices.ContainsFunc(platform.Cells, HasJobsToEvacuate)
	}
	return lifecycle.IsConnected(m.state, cellName) && m.FindPlatformOf(cellName).fetchCount < maxFetchesPerPlatform &&
		!isEvacuating(cellName) && !slices.ContainsFunc(point.Holders, isEvacuating)
}

// hasPoints reports whether a replica of object holds a recovery point or is to receive them.
func hasPoints(object *ledgerpb.Object) bool {
	return slices.ContainsFunc(object.GetReplicas(), func(replica *ledgerpb.Replica) bool { return replica.Point != nil || replica.IsPartner })
}
