package replication

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// GetStorageRequirement returns the storage that must be free on each replica of a new job with occupation.
// It begins at the earliest start, so that no window waits for storage: a job that ends leaves
// a result of unknown size, and repair releases its state only later.
func GetStorageRequirement(now int64, task *ledgerpb.Task, occupation timeline.Grant) timeline.Grant {
	start := min(occupation.Start, max(now, task.Spec.EarliestStart))
	return timeline.Grant{Start: start, End: occupation.End, Load: timeline.NewLoad(timeline.Storage, ledger.ComputeReservedBytes(task.Spec))}
}

// isUnplaced reports whether object, which may be nil, has neither a version nor a replica.
// Its task then needs the storage of every copy, as a new one does.
func isUnplaced(object *ledgerpb.Object) bool {
	return object.GetContent() == nil && len(object.GetReplicas()) == 0
}

// awaitsStart reports whether object gets its replicas only with the next instance of task, which is nil if it has finished.
func awaitsStart(object *ledgerpb.Object, task *ledgerpb.Task) bool {
	return isUnplaced(object) && task != nil && !ledger.IsStarted(task)
}

// CheckCopyStorage returns why too few cells besides cell can store the copies of a new job over
// the interval of occupation. A critical job that starts now takes precedence over advance reservations.
func (m *Manager) CheckCopyStorage(now int64, task *ledgerpb.Task, cell *ledger.Cell, occupation timeline.Grant) (lifecycle.Cause, bool) {
	if !ledger.NeedsObject(task.Spec) || !isUnplaced(m.state.Object(task.Id)) {
		return lifecycle.Cause{}, false
	}
	requirement := GetStorageRequirement(now, task, occupation)
	blockingCause := lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_STORAGE}
	// An unreachable cell will return or be fenced, so it does not hold up admission.
	isSufficient := m.hasSufficientHolders(cell, func(other *ledger.Cell) bool {
		shortfall := requirement.Load.FindShortfall(other.GetVacancy())
		if !lifecycle.IsImmediate(now, occupation.Start) || !shortfall.IsFound() && task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL {
			shortfall, _ = other.Timeline.FindShortfall(requirement)
		}
		if shortfall.IsFound() {
			blockingCause, _ = lifecycle.ToCause(shortfall)
		}
		return !shortfall.IsFound()
	})
	return blockingCause, !isSufficient
}

// checkReplicaStorage reports whether cell can store a replica of object, and whether an
// advance reservation of another task would then lack storage. task may be nil. An object
// without CreatedAt is only planned, and needs the storage in the task's window.
func checkReplicaStorage(now int64, cell *ledger.Cell, object *ledgerpb.Object, task *ledgerpb.Task) (canStore, hasConflict bool) {
	if replica := ledger.FindReplica(object, cell.Name); replica != nil {
		// A former holder keeps its reservation even on a new disk that is too small for it.
		return !replica.HadCopy || !IsStorageOvercommitted(cell), false
	}
	if object.ReservedBytes == 0 {
		return !IsStorageOvercommitted(cell), false
	}
	occupation := timeline.Grant{Start: now, End: ledger.GetStorageEnd(task), Load: timeline.NewLoad(timeline.Storage, object.ReservedBytes)}
	if isPlanned := object.CreatedAt == 0 && ledger.HasAdvanceReservation(task); isPlanned {
		occupation.Start = max(now, task.Reservation[0].Start)
		return cell.Timeline.CanReserve(occupation), false
	}
	return occupation.Load.FitsIn(cell.GetVacancy()), cell.StorageReservationCount() > 0 && !cell.Timeline.CanReserve(occupation)
}

// IsStorageOvercommitted reports whether the ledger refuses any new replica on cell, even an empty one.
func IsStorageOvercommitted(cell *ledger.Cell) bool {
	return cell.GetVacancy().Get(timeline.Storage) < 0
}

// ReserveStorage sets the StorageCells of task, a new record with an advance reservation: its own
// cell and, unless its object has replicas already, keptCells and as many others as its copies need.
func (m *Manager) ReserveStorage(now int64, task *ledgerpb.Task, keptCells []string) {
	object := m.state.Object(task.Id)
	if ledger.ComputeReservedBytes(task.Spec) == 0 || ledger.FindReplica(object, task.Cell) != nil {
		return
	}
	holders := append([]string{task.Cell}, keptCells...)
	planned := &ledgerpb.Object{Id: task.Id, ReservedBytes: ledger.ComputeReservedBytes(task.Spec)}
	for isUnplaced(object) && len(holders) <= ledger.RequiredCopies && !m.state.AreSufficientHolders(holders, task.Cell) {
		cell := m.ChooseHolder(now, planned, task, holders)
		if cell == nil {
			break
		}
		holders = append(holders, cell.Name)
	}
	task.StorageCells = holders
}

// claimStorage designates the cells on which task, the new record of a new instance, had reserved storage.
func (m *Manager) claimStorage(now int64, object *ledgerpb.Object, task *ledgerpb.Task) {
	for _, name := range task.StorageCells {
		cell := m.state.Cell(name)
		if cell != nil && CanTakeCopy(now, cell) && timeline.NewLoad(timeline.Storage, object.ReservedBytes).FitsIn(cell.GetVacancy()) {
			m.DesignateReplica(object, cell.Record)
		}
	}
	task.StorageCells = nil
}

// A replica holds up to three versions at once: the acknowledged one, a recovery point, and one in transit.
// Few jobs have all three, so an object reserves the third only once its job has a checkpoint and plans points.

// reservePointStorage adds the third version to the object of task, a new record, if it needs one.
func (m *Manager) reservePointStorage(transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	hasPoints := task.Recovery.GetLocalInterval() > 0 && ledger.IsStarted(task) || len(ledger.GetPoints(task)) > 0
	if hasPoints && !ledger.IsFinished(task) && m.countMissingPointBytes(task) > 0 {
		m.GrowForPoints(m.IncludeObject(transaction, task), task)
	}
}

// GrowForPoints makes object, a mutable record, reserve a recovery point beside the task's checkpoint, if it has one.
func (m *Manager) GrowForPoints(object *ledgerpb.Object, task *ledgerpb.Task) {
	if ledger.HasData(task.Checkpoint.GetContent()) {
		object.ReservedBytes = max(object.ReservedBytes, ledger.ComputeReservedBytesWithPoints(task.Spec))
	}
}

// countMissingPointBytes returns what GrowForPoints would add to each replica of the task's committed object.
func (m *Manager) countMissingPointBytes(task *ledgerpb.Task) int64 {
	if !ledger.HasData(task.Checkpoint.GetContent()) {
		return 0
	}
	return max(0, ledger.ComputeReservedBytesWithPoints(task.Spec)-m.state.Object(task.Id).GetReservedBytes())
}

// HasStorageForPoints reports whether the task's replicas, and the named cell as one of them, have the storage for GrowForPoints.
func (m *Manager) HasStorageForPoints(task *ledgerpb.Task, cellName string) bool {
	missingBytes, object := m.countMissingPointBytes(task), m.state.Object(task.Id)
	if missingBytes == 0 {
		return true
	}
	hasRoom := func(name string, byteCount int64) bool {
		if old := m.state.Task(task.Id); name == cellName && (!ledger.IsStarted(old) || name != old.Cell && name != old.Move.GetTarget()) {
			byteCount += ledger.GetUnpackedStorage(task, name)
		}
		return m.state.Cell(name).GetVacancy().Get(timeline.Storage) >= byteCount
	}
	return (ledger.FindReplica(object, cellName) != nil || hasRoom(cellName, object.GetReservedBytes()+missingBytes)) &&
		!slices.ContainsFunc(object.GetReplicas(), func(replica *ledgerpb.Replica) bool { return !hasRoom(replica.Cell, missingBytes) })
}
