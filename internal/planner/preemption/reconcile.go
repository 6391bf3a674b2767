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
//
// It costs what the transaction changes. The cell's timelines are sums, so they show without any task's record whether every
// revocable instance still fits. Only if not, or if one is unstable, does the reconciliation list and allot the occupants.
type reconciliation struct {
	now         int64
	state       *ledger.State
	cell        *ledger.Cell
	transaction *ledgerpb.Transaction
	// revisedIDs holds the tasks of transaction.
	revisedIDs ledger.IDSet
	// budget has the limits and the reservations, and then what each occupant keeps.
	budget timeline.Timeline
	// leases is the lease layer, in which each lease has what it requests. sum is a buffer.
	leases, sum timeline.Timeline
	// Unless mayChangeFootprints, every occupant has a suspendable lease and keeps its footprint. Unless mayChangePower, it also keeps its profile.
	mayChangeFootprints, mayChangePower bool
	// isExhaustive disables every shortcut.
	isExhaustive bool
	// vacancy is like budget for the present footprint. arrivals are the tasks that newly occupy some.
	vacancy  timeline.Load
	arrivals []claimant
	// windows are the advance reservations on the cell, in order of start.
	windows []claimant
	// occupants is in the order of CompareOccupants. rankedTasks, turns and borrowers are buffers for sorting them.
	occupants   []occupant
	rankedTasks []rankedTask
	turns       []*occupant
	borrowers   []rankedBorrower
	// grants is the storage of the borrowers' present profiles.
	grants []timeline.Grant
	// keptFootprint is that of the occupants that stay indefinitely, while budget lacks it.
	keptFootprint timeline.Load
	// indefiniteFootprint is that of the other instances whose reservation does not cover their work.
	indefiniteFootprint timeline.Load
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
	// Its task is nil until the reconciliation needs the record.
	rankedTask
	// releaseAt is when footprintClaim takes its footprint: timeline.Forever for never, and 0 for at once.
	releaseAt      int64
	footprintClaim Claim
	// profile is that of its lease. If that is less than it asks for, powerClaim is why.
	profile    []timeline.Grant
	powerClaim Claim
	// isUnchanged is set if the occupant keeps its record. profile may then be missing.
	isUnchanged bool
}

// Planner is what a Reconciler needs of the planner.
type Planner interface {
	Link
	// NewHost returns the Host of a plan for cell.
	NewHost(cell *ledger.Cell) Host
	// AddCost counts work in the unit of commit.TickCost.
	AddCost(cost int64)
}

// stepsPerCost of a cell's timelines cost one unit in a reconciliation. That includes the passes
// of the ledger and of the planner's indexes that follow it; see journal/incremental-reconciliation.md.
const stepsPerCost = 2

// Reconciler reconciles the cells of one ledger. It keeps only buffers, and is not safe for concurrent use.
type Reconciler struct {
	state   *ledger.State
	planner Planner
	// released holds the reconciliations that are no longer in use.
	released []*reconciliation
}

// NewReconciler returns a reconciler for the cells of state.
func NewReconciler(state *ledger.State, planner Planner) *Reconciler {
	return &Reconciler{state: state, planner: planner}
}

// acquireBuffers returns a reconciliation that must be reset.
func (c *Reconciler) acquireBuffers() *reconciliation {
	count := len(c.released)
	if count == 0 {
		return &reconciliation{}
	}
	r := c.released[count-1]
	c.released = c.released[:count-1]
	return r
}

// releaseBuffers ends the use of r.
func (c *Reconciler) releaseBuffers(r *reconciliation) { c.released = append(c.released, r) }

// ReconcileCell completes a transaction that changes the limits or the tasks of cell. It shortens the leases to
// what the reservations leave, evicts the revocable instances whose footprint a reservation needs, cancels the
// evictions that nothing needs any more, and sets the times of the others, for whose saves it may postpone reservations. It adds the tasks that it changes.
func (c *Reconciler) ReconcileCell(cell *ledger.Cell, transaction *ledgerpb.Transaction) {
	now := transaction.Time
	isRevocableHere := func(task *ledgerpb.Task) bool { return ledger.IsRevocable(task) && task.Cell == cell.Name }
	if cell.HasRevocableInstances() || slices.ContainsFunc(transaction.Tasks, isRevocableHere) {
		r := c.reserveSaves(cell, transaction)
		defer c.releaseBuffers(r)
		for index := range r.occupants {
			o := &r.occupants[index]
			if o.isUnchanged {
				continue
			}
			if slices.Contains(transaction.Tasks, o.task) {
				o.reviseTask(now, c.state.Task(o.task.Id), o.task)
			} else if task := lifecycle.CopyTask(o.task); o.reviseTask(now, o.task, task) {
				transaction.Tasks = append(transaction.Tasks, task)
			}
		}
	}
	scheduleEvictions(c.planner, now, cell, transaction.Tasks)
}

// ListLeaseVictims returns the leased instances of cell that transaction would fence or signal. It changes nothing.
func (c *Reconciler) ListLeaseVictims(cell *ledger.Cell, transaction *ledgerpb.Transaction) (victims []Victim) {
	r := c.newReconciliation(cell, transaction)
	defer c.releaseBuffers(r)
	if !r.mayChangeFootprints {
		return nil
	}
	r.allotResources()
	for _, o := range r.occupants {
		fenceTime := o.releaseAt
		if o.task.Spec.ForbidSuspension {
			fenceTime = min(fenceTime, getEnd(o.profile))
		}
		switch {
		case o.task.Lease == nil:
		case fenceTime < getFenceTime(o.task), o.releaseAt < GetReleaseTime(o.task):
			victims = append(victims, Victim{Task: o.task, ReleaseAt: fenceTime, IsFenced: true})
		case ledger.SavesOnStopSignal(o.task) && getEnd(o.profile) < lifecycle.GetReservationEnd(o.task):
			victims = append(victims, Victim{Task: o.task, ReleaseAt: getEnd(o.profile)})
		}
	}
	return victims
}

// FindFootprintEnd returns until when task, a new record with a lease on cell, would keep its footprint there. It changes nothing.
func (c *Reconciler) FindFootprintEnd(cell *ledger.Cell, now int64, task *ledgerpb.Task) int64 {
	r := c.newReconciliation(cell, &ledgerpb.Transaction{Time: now, Tasks: []*ledgerpb.Task{task}})
	defer c.releaseBuffers(r)
	if !r.mayChangeFootprints {
		return timeline.Forever
	}
	r.allotFootprints()
	return r.occupants[slices.IndexFunc(r.occupants, func(o occupant) bool { return o.task == task })].releaseAt
}

// allotCell returns cell after transaction, with its resources allotted.
func (c *Reconciler) allotCell(cell *ledger.Cell, transaction *ledgerpb.Transaction) *reconciliation {
	r := c.newReconciliation(cell, transaction)
	r.allotResources()
	return r
}

// allotResources gives each occupant what the reservations and the occupants before it leave. It lists none if none can change.
func (r *reconciliation) allotResources() {
	switch {
	case r.mayChangeFootprints:
		r.allotFootprints()
		r.allotFirmPower()
		r.allotSparePower()
	case r.mayChangePower:
		r.listLessees()
		r.allotSparePower()
	}
}

// allotFootprints lists the occupants, and sets until when each keeps its footprint.
func (r *reconciliation) allotFootprints() {
	r.listTasks()
	for index := range r.occupants {
		r.allotFootprint(&r.occupants[index])
	}
	r.budget.Add(r.now, timeline.Forever, r.keptFootprint)
	r.leases.Remove(r.now, timeline.Forever, r.leases.At(r.now).Reserved.GetFootprint())
}

// newReconciliation returns cell after transaction, without its occupants.
func (c *Reconciler) newReconciliation(cell *ledger.Cell, transaction *ledgerpb.Transaction) *reconciliation {
	if VerifiesShortcuts {
		c.verifyShortcuts(cell, transaction)
	}
	r := c.acquireBuffers()
	r.reset(c.state, cell, transaction)
	c.planner.AddCost(int64(len(r.budget.Steps(r.now))+len(r.leases.Steps(r.now))) / stepsPerCost)
	return r
}

// reset makes r the result of newReconciliation, and reuses its storage.
func (r *reconciliation) reset(state *ledger.State, cell *ledger.Cell, transaction *ledgerpb.Transaction) {
	*r = reconciliation{
		now: transaction.Time, state: state, cell: cell, transaction: transaction, vacancy: cell.GetVacancy(), mayChangeFootprints: cell.HasUnstableInstances(),
		revisedIDs: r.revisedIDs[:0], budget: r.budget, leases: r.leases, sum: r.sum, arrivals: r.arrivals[:0], windows: r.windows[:0],
		occupants: r.occupants[:0], rankedTasks: r.rankedTasks[:0], turns: r.turns[:0], borrowers: r.borrowers[:0], grants: r.grants[:0],
	}
	r.budget.CopyFrom(&cell.Timeline, r.now)
	cell.CopyLeaseLayer(&r.leases, r.now)
	for _, record := range transaction.Cells {
		if record.Name == cell.Name {
			r.budget.SetLimits(ledger.ComputeCustomerLimits(record))
		}
	}
	for _, task := range transaction.Tasks {
		r.revisedIDs.Add(task.Id)
		r.replaceTask(state.Task(task.Id), task)
	}
	fitsDraw, fitsFootprint := r.budget.CheckLayer(&r.leases, r.now)
	r.mayChangeFootprints = r.mayChangeFootprints || !fitsFootprint || slices.ContainsFunc(r.arrivals, r.mayEvictLessee)
	r.mayChangePower = r.mayChangePower || !fitsDraw
}

// mayEvictLessee reports whether arrival may need a leased footprint at once. No sum shows whether a particular device has room.
func (r *reconciliation) mayEvictLessee(arrival claimant) bool {
	return r.vacancy.Min(timeline.Load{}) != timeline.Load{} ||
		arrival.task.Spec.Resources != nil && r.leases.At(r.now).Reserved.Get(timeline.Devices) > 0
}

// listTasks lists the windows and the occupants, and takes the occupants' footprints out of the budget and the vacancy.
func (r *reconciliation) listTasks() {
	r.devices = make(ledger.DeviceTable, r.cell.Record.Agent.GetDevices().GetCount())
	for _, task := range r.transaction.Tasks {
		if !ledger.IsFinished(task) {
			r.addTask(task)
		}
	}
	for task := range r.cell.Tasks() {
		if !r.revisedIDs.Contains(task.Id) {
			r.addTask(task)
		}
	}
	for task := range r.cell.StorageReservations() {
		if task.Cell != r.cell.Name && !r.revisedIDs.Contains(task.Id) {
			r.addTask(task)
		}
	}
	slices.SortFunc(r.windows, func(a, b claimant) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.task.Id, b.task.Id))
	})
	r.sortOccupants()
}

// listLessees lists the occupants, if all keep their footprint.
func (r *reconciliation) listLessees() {
	for _, task := range r.transaction.Tasks {
		if r.isOccupant(task) {
			r.rankedTasks = append(r.rankedTasks, rankTask(r.now, task))
		}
	}
	lessees := r.cell.SummarizeLessees(r.now)
	for index := range lessees {
		if lessee := &lessees[index]; !r.revisedIDs.Contains(lessee.ID) {
			r.rankedTasks = append(r.rankedTasks, rankSummary(r.now, lessee))
		}
	}
	r.sortOccupants()
}

// sortOccupants turns rankedTasks into occupants that keep their footprint.
func (r *reconciliation) sortOccupants() {
	slices.SortFunc(r.rankedTasks, compareRankedTasks)
	for _, ranked := range r.rankedTasks {
		r.occupants = append(r.occupants, occupant{rankedTask: ranked, releaseAt: timeline.Forever})
	}
}

// rankedTask is a revocable instance with its sort keys.
type rankedTask struct {
	task             *ledgerpb.Task
	id               uint64
	grantedAt, slack int64
	// class is lower for a higher rank, and then for an instance that is not yet leaving.
	class       int32
	isBorrowing bool
}

// rankSummary returns a rankedTask without its record.
func rankSummary(now int64, summary *ledger.InstanceSummary) rankedTask {
	class := int32(lifecycle.CompareBools(summary.IsLeaving, false)) - 2*int32(summary.Rank)
	return rankedTask{id: summary.ID, grantedAt: summary.GrantedAt, slack: summary.ComputeSlack(now), class: class, isBorrowing: summary.IsBorrowing}
}

func rankTask(now int64, task *ledgerpb.Task) rankedTask {
	summary := ledger.SummarizeInstance(now, task)
	ranked := rankSummary(now, &summary)
	ranked.task = task
	return ranked
}

func compareRankedTasks(a, b rankedTask) int {
	switch {
	case a.class != b.class:
		return cmp.Compare(a.class, b.class)
	case a.grantedAt != b.grantedAt:
		return cmp.Compare(a.grantedAt, b.grantedAt)
	}
	return cmp.Compare(a.id, b.id)
}

// CompareOccupants orders revocable instances by precedence: the higher rank, then one that is not yet leaving, then the earlier lease.
func CompareOccupants(a, b *ledgerpb.Task) int {
	return compareRankedTasks(rankTask(0, a), rankTask(0, b))
}

// replaceTask applies the replacement of old, which may be nil, by task to the budget, the leases and the vacancy.
func (r *reconciliation) replaceTask(old, task *ledgerpb.Task) {
	if ledger.IsFinished(task) {
		task = nil
	}
	ledger.ReplaceReservations(&r.budget, old, task, r.cell.Name)
	ledger.ReplaceLeasedLoad(&r.leases, r.selectPresent(old), r.selectPresent(task), r.cell.Name)
	gain := r.countTask(old, -1).Plus(r.countTask(task, 1))
	if r.isOccupant(task) {
		r.mayChangeFootprints = r.mayChangeFootprints || !ledger.HasSuspendableLease(task)
		r.mayChangePower = r.mayChangePower || !r.isUnchangedIfFitting(task)
	}
	if r.isPresent(task) && !r.isPresent(old) {
		arrival := claimant{task, r.now, ledger.GetOccupation(task, r.cell.Name).Load}
		if ledger.NeedsObject(task.Spec) && ledger.FindReplica(r.state.Object(task.Id), r.cell.Name) == nil {
			arrival.footprint.Add(timeline.Storage, ledger.ComputeReservedBytes(task.Spec))
			gain.Add(timeline.Storage, ledger.ComputeReservedBytes(task.Spec))
		}
		r.arrivals = append(r.arrivals, arrival)
	}
	r.vacancy = r.vacancy.Minus(gain)
}

func (r *reconciliation) isOccupant(task *ledgerpb.Task) bool {
	return task.GetCell() == r.cell.Name && ledger.IsRevocable(task)
}

// isPresent reports whether task, which may be nil, has an instance on the cell or moves to it.
func (r *reconciliation) isPresent(task *ledgerpb.Task) bool {
	return ledger.IsStarted(task) && (task.Cell == r.cell.Name || task.Move.GetTarget() == r.cell.Name)
}

// selectPresent returns task if isPresent holds for it, and otherwise nil.
func (r *reconciliation) selectPresent(task *ledgerpb.Task) *ledgerpb.Task {
	if !r.isPresent(task) {
		return nil
	}
	return task
}

// countTask adds the storage that task, which may be nil, reserves to the budget, and returns its part of the present footprint, both multiplied by sign.
func (r *reconciliation) countTask(task *ledgerpb.Task, sign int64) timeline.Load {
	name := r.cell.Name
	if r.isPresent(task) {
		return ledger.GetPresentFootprint(task, name).Times(sign)
	}
	if ledger.HasAdvanceReservation(task) && slices.Contains(task.StorageCells, name) {
		storage := ledger.GetStorageReservation(task)
		r.budget.Add(storage.Start, storage.End, storage.Load.Times(sign))
	}
	if task.GetCell() == name {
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
	if r.isOccupant(task) {
		r.budget.RemoveGrant(ledger.GetOccupation(task, name))
		r.vacancy = r.vacancy.Plus(ledger.GetInstanceFootprint(task.Spec))
		r.rankedTasks = append(r.rankedTasks, rankTask(r.now, task))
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
			o.releaseAt, o.footprintClaim = 0, newClaim(CausePreemption, arrival.task.Id, shortfall)
			return
		}
	}
	if task.Lease != nil && task.Spec.Resources != nil {
		if claim, isClaimed := r.findDeviceClaim(task); isClaimed {
			o.releaseAt, o.footprintClaim = 0, claim
			return
		}
	}
	o.releaseAt, o.footprintClaim = r.findWindowClaim(task, footprint)
	r.vacancy = r.vacancy.Minus(footprint)
	if o.releaseAt == timeline.Forever {
		r.keptFootprint = r.keptFootprint.Plus(footprint)
	} else {
		r.budget.Add(r.now, o.releaseAt, footprint)
	}
	if task.Lease == nil && task.Move == nil && lifecycle.ComputeUncoveredWork(task) == 0 && lifecycle.GetReservationEnd(task) <= o.releaseAt {
		o.releaseAt = timeline.Forever // The job is planned to exit in time, so it would get no signal. The window awaits it like any predecessor.
	}
}

// findWindowClaim returns the start and the claim of the first window that needs the footprint of task and may take it.
func (r *reconciliation) findWindowClaim(task *ledgerpb.Task, footprint timeline.Load) (int64, Claim) {
	revokesLoan := ledger.IsBorrowing(task) || task.Eviction.GetRevokesLoan()
	for _, window := range r.windows {
		if window.start >= task.Spec.Deadline && task.Lease != nil {
			break
		}
		rank, ownRank := ledger.GetRank(window.task), ledger.GetRank(task)
		mayEvict := task.Lease != nil || revokesLoan || rank > ownRank || window.task.Id == task.Eviction.BeneficiaryId && ledger.Outranks(window.task, rank, task, ownRank)
		shortfall := window.findShortfall(footprint, r.budget.At(max(r.now, window.start)).Free().Minus(r.keptFootprint))
		// Without the occupant, the window would still wait for a job that has outlasted its reservation.
		isFutile := shortfall.Available < 0 && window.start < GetReleaseTime(task) && (!ledger.HasScheduledEviction(task) || window.task.Id != task.Eviction.BeneficiaryId)
		if mayEvict && shortfall.IsFound() && !isFutile {
			claim := newClaim(CausePreemption, window.task.Id, shortfall)
			claim.RevokesLoan = revokesLoan
			return window.start, claim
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
		isChanged = isChanged || o.footprintClaim.BeneficiaryID != old.Eviction.BeneficiaryId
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
			signalAt = computeSignalTime(link, now, cell, task, stateBytes)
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
