package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// An advance reservation whose memory or storage is still occupied at its start is tried
// again every vacancyPollInterval milliseconds, and is revoked after maxVacancyDelay.
const (
	vacancyPollInterval = 50
	maxVacancyDelay     = 2_000
)

// shortfallCauses has the reason code and the public name of each resource.
var shortfallCauses = [timeline.ResourceCount]cause{
	timeline.Power:   {reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_POWER, resource: umbrav1.Resource_RESOURCE_POWER},
	timeline.Heat:    {reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_HEAT, resource: umbrav1.Resource_RESOURCE_HEAT},
	timeline.Memory:  {reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_MEMORY, resource: umbrav1.Resource_RESOURCE_MEMORY},
	timeline.Storage: {reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_STORAGE, resource: umbrav1.Resource_RESOURCE_STORAGE},
	timeline.Slots:   {reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_JOB_SLOTS, resource: umbrav1.Resource_RESOURCE_JOB_SLOTS},
}

// toCause returns the cause that describes shortfall, and false if there is no shortfall.
func toCause(shortfall timeline.Shortfall) (cause, bool) {
	if !shortfall.IsFound() {
		return cause{}, false
	}
	result := shortfallCauses[shortfall.Resource]
	result.requested, result.available = shortfall.Requested, max(0, shortfall.Available)
	return result, true
}

// computeFootprint returns the memory, storage and slot that the task would add to cell.
func (p *Planner) computeFootprint(task *ledgerpb.Task, cell *cellEntry) timeline.Load {
	if ledger.IsStarted(task) && task.Cell == cell.name {
		return timeline.Load{}
	}
	footprint := ledger.GetInstanceFootprint(task.Spec)
	if !ledger.NeedsObject(task.Spec) {
		return footprint
	}
	object := p.state.Object(task.Id)
	if ledger.FindReplica(object, cell.name) != nil {
		return footprint
	}
	footprint.Storage = max(ledger.ComputeReservedBytes(task.Spec), object.GetReservedBytes())
	if isStorageOvercommitted(cell.Cell) {
		footprint.Storage = max(1, footprint.Storage)
	}
	return footprint
}

// isImmediate reports whether a job that occupies a cell from start on gets its instance or its move at once.
func isImmediate(now, start int64) bool { return start <= now+startLead }

// getImmediateFootprint returns the part of occupation that must be vacant on cell now.
// An advance reservation needs only its slot, since the slots bound the records of a cell.
func getImmediateFootprint(now int64, task *ledgerpb.Task, cell *cellEntry, occupation timeline.Grant) timeline.Load {
	footprint := occupation.Load
	if !isImmediate(now, occupation.Start) {
		footprint = timeline.Load{Slots: footprint.Slots}
	}
	if task.Cell == cell.name {
		footprint.Slots = 0
	}
	return footprint
}

// checkOccupancy returns why the task cannot have occupation on cell, although that fits
// the cell's timeline: a job has outlasted its reservation, or other cells cannot store the copies.
func (p *Planner) checkOccupancy(now int64, task *ledgerpb.Task, cell *cellEntry, occupation timeline.Grant) (cause, bool) {
	if shortfall := getImmediateFootprint(now, task, cell, occupation).FindShortfall(cell.GetVacancy()); shortfall.IsFound() {
		return toCause(shortfall)
	}
	if occupation.Load.Storage > 0 && !isImmediate(now, occupation.Start) {
		if shortfall, _ := cell.Timeline.FindShortfall(getStorageRequirement(now, task, occupation)); shortfall.IsFound() {
			return toCause(shortfall)
		}
	}
	return p.custodian.checkCopyStorage(now, task, cell.Cell, occupation)
}

// getStorageRequirement returns the storage that must be free on each replica of a new job with occupation.
// It begins at the earliest start, so that no window waits for storage: a job that ends leaves
// a result of unknown size, and repair releases its state only later.
func getStorageRequirement(now int64, task *ledgerpb.Task, occupation timeline.Grant) timeline.Grant {
	start := min(occupation.Start, max(now, task.Spec.EarliestStart))
	return timeline.Grant{Start: start, End: occupation.End, Load: timeline.Load{Storage: ledger.ComputeReservedBytes(task.Spec)}}
}

// checkCopyStorage returns why too few cells besides cell can store the copies of a new job over
// the interval of occupation. A critical job that starts now takes precedence over advance reservations.
func (c *custodian) checkCopyStorage(now int64, task *ledgerpb.Task, cell *ledger.Cell, occupation timeline.Grant) (cause, bool) {
	if !ledger.NeedsObject(task.Spec) || c.state.Object(task.Id) != nil {
		return cause{}, false
	}
	requirement := getStorageRequirement(now, task, occupation)
	blockingCause := cause{reason: umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_STORAGE}
	// An unreachable cell will return or be fenced, so it does not hold up admission.
	isSufficient := c.hasSufficientHolders(cell, func(other *ledger.Cell) bool {
		shortfall := requirement.Load.FindShortfall(other.GetVacancy())
		if !isImmediate(now, occupation.Start) || !shortfall.IsFound() && task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL {
			shortfall, _ = other.Timeline.FindShortfall(requirement)
		}
		if shortfall.IsFound() {
			blockingCause, _ = toCause(shortfall)
		}
		return !shortfall.IsFound()
	})
	return blockingCause, !isSufficient
}

// checkReplicaStorage reports whether cell can store a replica of object, and whether an
// advance reservation of another task would then lack storage. task may be nil. An object
// without CreatedAt is only planned, and needs the storage in the task's window.
func checkReplicaStorage(now int64, cell *ledger.Cell, object *ledgerpb.Object, task *ledgerpb.Task) (canStore, hasConflict bool) {
	if ledger.FindReplica(object, cell.Name) != nil {
		return true, false
	}
	if object.ReservedBytes == 0 {
		return !isStorageOvercommitted(cell), false
	}
	occupation := timeline.Grant{Start: now, End: ledger.GetStorageEnd(task), Load: timeline.Load{Storage: object.ReservedBytes}}
	if isPlanned := object.CreatedAt == 0 && ledger.HasAdvanceReservation(task); isPlanned {
		occupation.Start = max(now, task.Reservation[0].Start)
		return cell.Timeline.CanReserve(occupation), false
	}
	return occupation.Load.FitsIn(cell.GetVacancy()), cell.StorageReservationCount() > 0 && !cell.Timeline.CanReserve(occupation)
}

// isStorageOvercommitted reports whether the ledger refuses any new replica on cell, even an empty one.
func isStorageOvercommitted(cell *ledger.Cell) bool { return cell.GetVacancy().Storage < 0 }

// reserveStorage sets the StorageCells of task, a new record with an advance reservation: its own
// cell and, unless it has an object already, keptCells and as many others as its copies need.
func (c *custodian) reserveStorage(now int64, task *ledgerpb.Task, keptCells []string) {
	object := c.state.Object(task.Id)
	if ledger.ComputeReservedBytes(task.Spec) == 0 || ledger.FindReplica(object, task.Cell) != nil {
		return
	}
	holders := append([]string{task.Cell}, keptCells...)
	planned := &ledgerpb.Object{Id: task.Id, ReservedBytes: ledger.ComputeReservedBytes(task.Spec)}
	for object == nil && len(holders) <= ledger.RequiredCopies && !c.state.AreSufficientHolders(holders, task.Cell) {
		cell := c.chooseHolder(now, planned, task, holders)
		if cell == nil {
			break
		}
		holders = append(holders, cell.Name)
	}
	task.StorageCells = holders
}

// claimStorage designates the cells on which task, the new record of a new instance, had reserved storage.
func (c *custodian) claimStorage(now int64, object *ledgerpb.Object, task *ledgerpb.Task) {
	for _, name := range task.StorageCells {
		cell := c.state.Cell(name)
		if cell != nil && canTakeCopy(now, cell) && (timeline.Load{Storage: object.ReservedBytes}).FitsIn(cell.GetVacancy()) {
			c.designate(object, cell.Record)
		}
	}
	task.StorageCells = nil
}

// relocateStorageReservations moves the storage that advance reservations of other cells hold on a cell that leaves service.
func (p *Planner) relocateStorageReservations(now int64, cell *cellEntry) {
	if ledger.IsDurable(cell.Record) {
		return
	}
	for _, old := range slices.Collect(cell.StorageReservations()) {
		task := copyTask(old)
		task.StorageCells = nil
		keptCells := slices.DeleteFunc(slices.Clone(old.StorageCells), func(name string) bool {
			return name == cell.name || name == task.Cell || p.state.Cell(name) == nil
		})
		p.custodian.reserveStorage(now, task, keptCells)
		_ = p.commit(p.newTransaction(now, task))
	}
}

// checkVacancy returns what is still occupied of the footprint of a task whose advance reservation is due.
func (p *Planner) checkVacancy(now int64, task *ledgerpb.Task) (cause, bool) {
	cell := p.fleet.cells.Get(task.Cell)
	// The interval is empty, because the timelines contain the task's own reservation.
	return p.checkOccupancy(now, task, cell, timeline.Grant{Start: now, Load: p.computeFootprint(task, cell)})
}

// shouldAwaitVacancy reports whether the start of an advance reservation waits for the exit of its predecessor.
func (p *Planner) shouldAwaitVacancy(now int64, task *ledgerpb.Task) bool {
	_, isOccupied := p.checkVacancy(now, task)
	return isOccupied && now+vacancyPollInterval < min(task.Reservation[0].Start+maxVacancyDelay, getReservationEnd(task), computeLatestStart(task)+profilePadding)
}
