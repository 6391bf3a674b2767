package preemption

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// reconciliation is a cell as a transaction leaves it.
type reconciliation struct {
	now  int64
	cell *ledger.Cell
	// budget has the limits and the reservations, and then what each occupant keeps.
	budget timeline.Timeline
	// vacancy is likewise for the present footprint. arrivals are the tasks that newly occupy some.
	vacancy  timeline.Load
	arrivals []claimant
	// windows are the advance reservations on the cell, in order of start.
	windows   []claimant
	occupants []occupant
	// indefiniteFootprint is that of the other instances whose reservation does not cover their work.
	indefiniteFootprint timeline.Load
	// lenders are the tasks whose reservation has power that they do not need.
	lenders []*ledgerpb.Task
	// devices has the instances without a lease, and then the leases that stay.
	devices ledger.DeviceTable
}

// claimant is a task that needs footprint from start on.
type claimant struct {
	task      *ledgerpb.Task
	start     int64
	footprint timeline.Load
}

// occupant is an instance for which ledger.IsRevocable holds, and what the reservations leave for it.
type occupant struct {
	task *ledgerpb.Task
	// releaseAt is when footprintClaim takes its footprint: timeline.Forever for never, and 0 for at once.
	releaseAt      int64
	footprintClaim Claim
	// profile is that of its lease. If that is less than it asks for, powerClaim is why.
	profile    []timeline.Grant
	powerClaim Claim
}

// Planner is what ReconcileCell needs of the planner.
type Planner interface {
	Link
	// NewHost returns the Host of a plan for cell.
	NewHost(cell *ledger.Cell) Host
}

// ReconcileCell completes a transaction that changes the limits or the tasks of cell. It shortens the leases to
// what the reservations leave, evicts the revocable instances whose footprint a reservation needs, cancels the
// evictions that nothing needs any more, and sets the times of the others, for whose saves it may postpone reservations. It adds the tasks that it changes.
func ReconcileCell(state *ledger.State, planner Planner, cell *ledger.Cell, transaction *ledgerpb.Transaction) {
	now := transaction.Time
	isRevocableHere := func(task *ledgerpb.Task) bool { return ledger.IsRevocable(task) && task.Cell == cell.Name }
	if cell.HasRevocableInstances() || slices.ContainsFunc(transaction.Tasks, isRevocableHere) {
		for _, o := range reserveSaves(state, planner, cell, transaction).occupants {
			if slices.Contains(transaction.Tasks, o.task) {
				o.reviseTask(now, state.Task(o.task.Id), o.task)
			} else if task := lifecycle.CopyTask(o.task); o.reviseTask(now, o.task, task) {
				transaction.Tasks = append(transaction.Tasks, task)
			}
		}
	}
	scheduleEvictions(planner, now, cell, transaction.Tasks)
}

// ListLeaseVictims returns the leased instances of cell that transaction would fence or signal. It changes nothing.
func ListLeaseVictims(state *ledger.State, cell *ledger.Cell, transaction *ledgerpb.Transaction) (victims []Victim) {
	for _, o := range allotCell(state, cell, transaction).occupants {
		fenceTime := o.releaseAt
		if o.task.Spec.ForbidSuspension {
			fenceTime = min(fenceTime, getEnd(o.profile))
		}
		switch {
		case o.task.Lease == nil:
		case fenceTime < getFenceTime(o.task), o.releaseAt < GetReleaseTime(o.task):
			victims = append(victims, Victim{o.task, fenceTime, true})
		case ledger.SavesOnStopSignal(o.task) && getEnd(o.profile) < lifecycle.GetReservationEnd(o.task):
			victims = append(victims, Victim{o.task, getEnd(o.profile), false})
		}
	}
	return victims
}

// FindFootprintEnd returns until when task, a new record with a lease on cell, would keep its footprint there. It changes nothing.
func FindFootprintEnd(state *ledger.State, cell *ledger.Cell, now int64, task *ledgerpb.Task) int64 {
	occupants := allotFootprints(state, cell, &ledgerpb.Transaction{Time: now, Tasks: []*ledgerpb.Task{task}}).occupants
	return occupants[slices.IndexFunc(occupants, func(o occupant) bool { return o.task == task })].releaseAt
}

// allotCell returns cell after transaction. Each occupant gets what the reservations and the occupants before it leave.
func allotCell(state *ledger.State, cell *ledger.Cell, transaction *ledgerpb.Transaction) *reconciliation {
	r := allotFootprints(state, cell, transaction)
	r.allotFirmPower(state)
	r.allotSparePower()
	return r
}

// allotFootprints is allotCell without the power of the leases.
func allotFootprints(state *ledger.State, cell *ledger.Cell, transaction *ledgerpb.Transaction) *reconciliation {
	r := newReconciliation(state, cell, transaction)
	for index := range r.occupants {
		r.allotFootprint(&r.occupants[index])
	}
	return r
}

// newReconciliation returns cell after transaction, with nothing allotted to its occupants.
func newReconciliation(state *ledger.State, cell *ledger.Cell, transaction *ledgerpb.Transaction) *reconciliation {
	r := &reconciliation{now: transaction.Time, cell: cell, vacancy: cell.GetVacancy(), devices: make(ledger.DeviceTable, cell.Record.Agent.GetDevices().GetCount())}
	r.budget.CopyFrom(&cell.Timeline, r.now)
	for _, record := range transaction.Cells {
		if record.Name == cell.Name {
			r.budget.SetLimits(ledger.ComputeCustomerLimits(record))
		}
	}
	var revisedIDs ledger.IDSet
	for _, task := range transaction.Tasks {
		revisedIDs.Add(task.Id)
		r.replaceTask(state, state.Task(task.Id), task)
	}
	for task := range cell.Tasks() {
		if !revisedIDs.Contains(task.Id) {
			r.addTask(task)
		}
	}
	for task := range cell.StorageReservations() {
		if task.Cell != cell.Name && !revisedIDs.Contains(task.Id) {
			r.addTask(task)
		}
	}
	slices.SortFunc(r.windows, func(a, b claimant) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.task.Id, b.task.Id))
	})
	slices.SortFunc(r.occupants, func(a, b occupant) int { return CompareOccupants(a.task, b.task) })
	return r
}

// CompareOccupants orders revocable instances by precedence: the higher rank, then one that is not yet leaving, then the earlier lease.
func CompareOccupants(a, b *ledgerpb.Task) int {
	isLeaving := func(task *ledgerpb.Task) bool { return task.Move != nil || ledger.HasScheduledEviction(task) }
	return cmp.Or(cmp.Compare(ledger.GetRank(b), ledger.GetRank(a)), lifecycle.CompareBools(isLeaving(a), isLeaving(b)),
		cmp.Compare(a.Lease.GetGrantedAt(), b.Lease.GetGrantedAt()), cmp.Compare(a.Id, b.Id))
}

// replaceTask applies the replacement of old, which may be nil, by task to the budget and the vacancy.
func (r *reconciliation) replaceTask(state *ledger.State, old, task *ledgerpb.Task) {
	var gain timeline.Load
	if old != nil {
		gain = r.countTask(old, -1)
	}
	if !ledger.IsFinished(task) {
		gain = gain.Plus(r.countTask(task, 1))
		r.addTask(task)
	}
	if r.isPresent(task) && !r.isPresent(old) {
		arrival := claimant{task, r.now, ledger.GetOccupation(task, r.cell.Name).Load}
		if ledger.NeedsObject(task.Spec) && ledger.FindReplica(state.Object(task.Id), r.cell.Name) == nil {
			arrival.footprint.Add(timeline.Storage, ledger.ComputeReservedBytes(task.Spec))
			gain.Add(timeline.Storage, ledger.ComputeReservedBytes(task.Spec))
		}
		r.arrivals = append(r.arrivals, arrival)
	}
	r.vacancy = r.vacancy.Minus(gain)
}

// isPresent reports whether task, which may be nil, has an instance on the cell or moves to it.
func (r *reconciliation) isPresent(task *ledgerpb.Task) bool {
	return ledger.IsStarted(task) && (task.Cell == r.cell.Name || task.Move.GetTarget() == r.cell.Name)
}

// countTask adds the task's reservations to the budget, and returns its part of the present footprint, both multiplied by sign.
func (r *reconciliation) countTask(task *ledgerpb.Task, sign int64) timeline.Load {
	name := r.cell.Name
	ledger.AddReservations(&r.budget, task, name, sign)
	if r.isPresent(task) {
		return ledger.GetPresentFootprint(task, name).Times(sign)
	}
	if ledger.HasAdvanceReservation(task) && slices.Contains(task.StorageCells, name) {
		storage := ledger.GetStorageReservation(task)
		r.budget.Add(storage.Start, storage.End, storage.Load.Times(sign))
	}
	if task.Cell == name {
		return timeline.NewLoad(timeline.Slots, sign)
	}
	return timeline.Load{}
}

// addTask lists task, which the budget contains, if it is a window or an occupant.
func (r *reconciliation) addTask(task *ledgerpb.Task) {
	name := r.cell.Name
	if task.Spec.Resources != nil && (task.Lease == nil || task.Cell != name) {
		r.devices.AddTask(task, ledger.GetDeviceMask(task, name))
	}
	if ledger.IsLending(task) && r.isPresent(task) && (task.Lease == nil || task.Cell != name) {
		r.lenders = append(r.lenders, task)
	}
	if ledger.IsRevocable(task) && task.Cell == name {
		r.budget.RemoveGrant(ledger.GetOccupation(task, name))
		r.vacancy = r.vacancy.Plus(ledger.GetInstanceFootprint(task.Spec))
		r.occupants = append(r.occupants, occupant{task: task})
	} else if task.Cell == name && ledger.IsStarted(task) && lifecycle.ComputeUncoveredWork(task) > 0 {
		r.indefiniteFootprint = r.indefiniteFootprint.Plus(ledger.GetExclusiveFootprint(ledger.GetOccupation(task, name).Load))
	}
	if !ledger.HasAdvanceReservation(task) {
		return
	}
	window := claimant{task: task, start: task.Reservation[0].Start}
	if task.Cell == name {
		window.footprint = ledger.GetInstanceFootprint(task.Spec)
		r.vacancy.Add(timeline.Slots, 1)
	}
	if slices.Contains(task.StorageCells, name) {
		window.footprint.Add(timeline.Storage, ledger.ComputeReservedBytes(task.Spec))
	}
	r.windows = append(r.windows, window)
}

// findShortfall returns the first resource that c uses, and of which free has less than footprint.
func (c claimant) findShortfall(footprint, free timeline.Load) timeline.Shortfall {
	for resource := range timeline.ResourceCount {
		if c.footprint.Get(resource) == 0 {
			footprint.Set(resource, 0)
		}
	}
	return footprint.FindShortfall(free)
}

// allotFootprint sets until when the occupant keeps its footprint.
func (r *reconciliation) allotFootprint(o *occupant) {
	task, footprint := o.task, ledger.GetInstanceFootprint(o.task.Spec)
	for _, arrival := range r.arrivals {
		if shortfall := arrival.findShortfall(footprint, r.vacancy); shortfall.IsFound() && task.Lease != nil {
			o.footprintClaim = newClaim(CausePreemption, arrival.task.Id, shortfall)
			return
		}
	}
	if task.Lease != nil && task.Spec.Resources != nil {
		if claim, isClaimed := r.findDeviceClaim(task); isClaimed {
			o.footprintClaim = claim
			return
		}
	}
	o.releaseAt, o.footprintClaim = r.findWindowClaim(task, footprint)
	if task.Move != nil && GetReleaseTime(task) < o.releaseAt {
		// A signal cannot be undone.
		o.releaseAt, o.footprintClaim = task.Eviction.ReleaseAt, GetClaim(task)
	}
	r.vacancy = r.vacancy.Minus(footprint)
	r.budget.Add(r.now, o.releaseAt, footprint)
	if task.Lease == nil && task.Move == nil && lifecycle.ComputeUncoveredWork(task) == 0 && lifecycle.GetReservationEnd(task) <= o.releaseAt {
		o.releaseAt = timeline.Forever // The job is planned to exit in time, so it would get no signal. The window awaits it like any predecessor.
	}
}

// findWindowClaim returns the start and the claim of the first window that needs the footprint of task and may take it.
func (r *reconciliation) findWindowClaim(task *ledgerpb.Task, footprint timeline.Load) (int64, Claim) {
	mayEvict := task.Lease != nil
	for _, window := range r.windows {
		if window.start >= task.Spec.Deadline && task.Lease != nil {
			break
		}
		mayEvict = mayEvict || window.task.Id == task.Eviction.BeneficiaryId || ledger.GetRank(window.task) > ledger.GetRank(task)
		shortfall := window.findShortfall(footprint, r.budget.At(max(r.now, window.start)).Free())
		// Without the occupant, the window would still wait for a job that has outlasted its reservation.
		isFutile := shortfall.Available < 0 && !ledger.HasScheduledEviction(task)
		if mayEvict && shortfall.IsFound() && !isFutile {
			return window.start, newClaim(CausePreemption, window.task.Id, shortfall)
		}
	}
	return timeline.Forever, Claim{}
}

// reviseTask applies the allotment to task, the next revision of old, and reports whether it differs from old in that.
func (o *occupant) reviseTask(now int64, old, task *ledgerpb.Task) bool {
	if o.releaseAt == 0 {
		task.Decision = old.Decision
		Evict(now, task, o.footprintClaim)
		return true
	}
	if ledger.IsStopping(task) {
		return false
	}
	isChanged := o.releaseAt != GetReleaseTime(old)
	if o.releaseAt != timeline.Forever {
		task.Eviction = o.footprintClaim.newEviction(o.releaseAt, true)
	} else if ledger.HasScheduledEviction(task) {
		task.Eviction = GetClaim(task).newEviction(now, false)
	}
	if ledger.IsBorrowing(task) {
		return o.reviseBorrowedLease(now, old, task) || isChanged
	}
	return task.Lease != nil && o.reviseLease(now, old, task) || isChanged
}

// scheduleEvictions sets the times of the evictions of those of tasks, which are new records, that have an instance on cell.
func scheduleEvictions(link Link, now int64, cell *ledger.Cell, tasks []*ledgerpb.Task) {
	var evicted []*ledgerpb.Task
	var stateBytes int64
	for _, task := range tasks {
		switch {
		case task.Eviction == nil || task.Cell != cell.Name || !ledger.IsStarted(task) || ledger.IsStopping(task):
		case lifecycle.ComputeUncoveredWork(task) == 0 && !task.Eviction.TakesFootprint:
			if task.Move == nil {
				task.Eviction = nil
			}
		default:
			evicted = append(evicted, task)
			if task.Spec.Exec != nil && getFenceTime(task) != timeline.Forever {
				stateBytes += ledger.EstimateStateBytes(task)
			}
		}
	}
	for _, task := range evicted {
		signalAt, releaseAt := task.Move.GetStartedAt(), task.Eviction.ReleaseAt
		if task.Move == nil {
			signalAt = computeSignalTime(link, now, task, stateBytes)
		}
		if !task.Eviction.TakesFootprint {
			releaseAt = cmp.Or(lifecycle.GetReservationEnd(task), min(now, releaseAt))
		}
		if signalAt != task.Eviction.SignalAt || releaseAt != task.Eviction.ReleaseAt {
			task.Eviction = GetClaim(task).newEviction(releaseAt, task.Eviction.TakesFootprint)
			task.Eviction.SignalAt = signalAt
		}
	}
}
