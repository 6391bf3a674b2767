package planner

import (
	"cmp"
	"iter"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A waiting task may borrow: it starts on a lease of the power that other jobs have and do not need. Reservations that become
// free go to the borrowers first. So on a full cell every job begins as a borrower and ends as an owner, and no exit disturbs a lease.
// A borrower is never a waiter: the reconciliation of its cell keeps its lease covering, or ends it.

// lendingProbeCount is how many cells a task asks for a lease. The cells offer what becomes spare later.
const lendingProbeCount = 4

// A lease that gives no more power at once replaces another only if it saves that one's remaining time over leaseGainDivisor.
const leaseGainDivisor = 5

// A suspended job displaces the borrowers whose slack exceeds displacedSlackFactor times its own, and its remaining run time
// over displacedSlackDivisor. Two jobs that cannot both finish would otherwise displace each other in turn; see journal/lending.md.
const displacedSlackFactor, displacedSlackDivisor = 2, 4

// recordDraw commits what an instance needs of its power.
func (p *Planner) recordDraw(now int64, cellName string, report *ledgerpb.DrawReport) *ledgerpb.Result {
	old, refusal := p.committer.FindInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	task := lifecycle.CopyTask(old)
	if task.NeededPower = max(0, report.NeededPower); task.NeededPower >= task.Spec.Power {
		task.NeededPower = 0
	}
	if p.isFillingGap(now, p.fleet.cells.Get(cellName)) {
		task.NeededPower = p.discountNeededPower(now, task)
	}
	if task.NeededPower == old.NeededPower || ledger.HasJobExited(old) {
		return commit.EmptyResult
	}
	return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
}

// mayBorrow reports whether a pending task can do without a reservation: it needs no guarantee, and loses nothing by a suspension.
func (p *Planner) mayBorrow(now int64, task *ledgerpb.Task, owner *tenant) bool {
	spec := task.Spec
	if spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL || spec.ForbidSuspension || spec.StopSignal != "" || spec.Resources != nil ||
		spec.EarliestStart > now || ledger.IsOverrunning(task) {
		return false
	}
	// The quota of its own window counts too, which errs on the safe side.
	_, isExceeded := owner.quota.FindExcess(task, getQuotaPriority(task), owner.promotedQuota.Plus(owner.getLeasedQuota()))
	return !isExceeded
}

// fitNewLease returns a lease on cell that begins at start and covers a pending task. It is valid until the next fit.
func (p *Planner) fitNewLease(now, start int64, task *ledgerpb.Task, cell *cellEntry) ([]timeline.Grant, bool) {
	if !cell.HasLenders() || !getMinLoad(task.Spec).FitsIn(cell.GetSpareLoad(start).Max(timeline.Load{})) || p.fleet.isHeldFromTask(now, task, cell, true) {
		return nil, false
	}
	if _, isBlocked := p.checkHost(task, cell); isBlocked || start > now && !p.canDispatch(now, task, cell, start) {
		return nil, false
	}
	p.committer.AddCost(1)
	demand := p.newCellDemand(now, task, cell)
	demand.Start, demand.LatestStart = start, start
	if ledger.HasAdvanceReservation(task) {
		demand.End = min(demand.End, lifecycle.GetReservationEnd(task)-minSpeedup)
	}
	budget, planned := p.getSpareBudget(now, task, cell), task
	if !lifecycle.IsImmediate(now, start) {
		planned = &ledgerpb.Task{NeededPower: p.predictNeededPower(now, task)}
	}
	profile, found := preemption.FitLease(budget, planned, demand, p.scratch.profile)
	// A reservation would evict the borrower for its footprint, so that must leave room for another of its size.
	if p.scratch.profile = profile; !found || !demand.Footprint.Times(2).FitsIn(cell.GetVacancy().Max(timeline.Load{})) {
		return nil, false
	}
	_, isOccupied := p.checkOccupancy(now, task, cell, demand.GetOccupation(profile))
	return profile, !isOccupied && p.keepsFootprint(now, task, cell, profile)
}

// spareBudget is the result of CopySpareBudget for cell at time, in the state of sequence.
type spareBudget struct {
	timeline.Timeline
	cell     *cellEntry
	time     int64
	sequence uint64
}

// getSpareBudget is getBudget for a new lease. A fill fits many waiters to one cell, so it keeps the last result.
func (p *Planner) getSpareBudget(now int64, task *ledgerpb.Task, cell *cellEntry) *timeline.Timeline {
	last := &p.scratch.spareBudget
	if last.cell != cell || last.time != now || last.sequence != p.state.Sequence() {
		cell.CopySpareBudget(&last.Timeline, now)
		last.cell, last.time, last.sequence = cell, now, p.state.Sequence()
	}
	if task.Cell != cell.name {
		return &last.Timeline
	}
	p.scratch.budget.CopyFrom(&last.Timeline, now)
	ledger.AddReservations(&p.scratch.budget, task, cell.name, -1)
	return &p.scratch.budget
}

// keepsFootprint reports whether the windows on cell leave a new lease of the task its footprint until profile ends.
func (p *Planner) keepsFootprint(now int64, task *ledgerpb.Task, cell *cellEntry, profile []timeline.Grant) bool {
	if cell.TaskCount() == cell.JobCount && cell.StorageReservationCount() == 0 {
		return true
	}
	borrower := lifecycle.CopyTask(task)
	borrower.Status, borrower.Phase, borrower.Cell, borrower.Eviction, borrower.StorageCells = ledgerpb.Status_STATUS_STARTED, ledger.PhaseActive, cell.name, nil, nil
	borrower.Reservation = lifecycle.ToSegments(profile)
	convertToLease(now, borrower)
	return p.reconciler.FindFootprintEnd(cell.Cell, now, borrower) >= getEnd(profile)
}

// nominateLease proposes a lease for a pending task that no cell can reserve for now. Its cell is nil if there is none.
func (p *Planner) nominateLease(now int64, task *ledgerpb.Task, owner *tenant, preferredCells []string) (nominee nomination) {
	if p.fleet.lenderCount == 0 || !p.mayBorrow(now, task, owner) {
		return nominee
	}
	tryCell := func(cell *cellEntry) bool {
		if profile, found := p.fitNewLease(now, now, task, cell); found {
			nominee = nomination{cell: cell, profile: profile, isBorrowed: true, cause: p.findBlockingCause(now, task, cell, false)}
		}
		return nominee.cell != nil
	}
	for _, name := range preferredCells {
		if cell := p.fleet.cells.Get(name); cell != nil && ledger.IsOnAllowedPlatform(cell.Record, task.Spec) && tryCell(cell) {
			return nominee
		}
	}
	p.fleet.sampleCells(now, task, lendingProbeCount, false, tryCell)
	return nominee
}

// convertToLease turns the reservation of task, a new record that has just got its instance, into a lease.
func convertToLease(now int64, task *ledgerpb.Task) {
	task.Lease, task.Reservation = &ledgerpb.Lease{Segments: task.Reservation, GrantedAt: now, ExpiresAt: task.Spec.Deadline, IsBorrowed: true}, nil
}

// startBorrower starts a pending task on a lease of the cell from start on, and reports whether it has.
func (p *Planner) startBorrower(now, start int64, old *ledgerpb.Task, cell *cellEntry) bool {
	owner := p.getTenant(old.Tenant)
	if _, isBlocked := p.checkPolicy(old, owner); isBlocked || ledger.IsStarted(old) || !p.mayBorrow(now, old, owner) {
		return false
	}
	profile, found := p.fitNewLease(now, start, old, cell)
	if !found {
		return false
	}
	task := lifecycle.CopyTask(old)
	p.applyNomination(now, task, &nomination{cell: cell, profile: profile, isBorrowed: true, cause: p.findBlockingCause(now, old, cell, false)})
	return p.committer.CommitTasks(now, task) == nil
}

// listBorrowers yields the present records of the cell's borrowers that are free to change their profile, those with precedence first. The caller may commit.
func (p *Planner) listBorrowers(cell *cellEntry, isSelected func(borrower) bool) iter.Seq[*ledgerpb.Task] {
	return func(yield func(*ledgerpb.Task) bool) {
		var selected []borrower
		for _, entry := range cell.borrowers {
			if isSelected(entry) {
				selected = append(selected, entry)
			}
		}
		slices.SortStableFunc(selected, func(a, b borrower) int {
			return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.grantedAt, b.grantedAt))
		})
		for _, entry := range selected {
			if !isSelected(entry) {
				continue
			}
			task := p.state.Task(entry.id)
			if ledger.IsBorrowing(task) && task.Phase == ledger.PhaseActive && task.Move == nil && !ledger.HasScheduledEviction(task) && !yield(task) {
				return
			}
		}
	}
}

// promoteBorrowers gives a reservation to each borrower of the cell that finishes no later by it.
func (p *Planner) promoteBorrowers(now int64, cell *cellEntry) {
	free := cell.Timeline.At(now).Free()
	for old := range p.listBorrowers(cell, func(entry borrower) bool { return entry.power <= free.Power }) {
		if _, isBlocked := p.checkQuota(old, p.getTenant(old.Tenant)); isBlocked || p.fleet.takesHeldLoad(now, old.Spec, cell) {
			continue
		}
		demand := p.newCellDemand(now, old, cell)
		demand.End = min(demand.End, lifecycle.GetReservationEnd(old)+minSpeedup)
		// The lease's footprint is not in the cell's timeline.
		demand.Footprint, demand.OccupiedFrom = ledger.GetInstanceFootprint(old.Spec), now
		p.committer.AddCost(1)
		profile, found := cell.Timeline.Fit(&demand, p.scratch.profile)
		if p.scratch.profile = profile; !found {
			continue
		}
		// The reservation begins now, even if the lease has granted the same power before.
		task := lifecycle.CopyTask(old)
		lifecycle.EndLease(now, task)
		if p.discardsLeasedWork(now, task, cell, profile) {
			continue
		}
		task.Reservation = lifecycle.ToSegments(profile)
		lifecycle.DecideTask(now, task, p.findBlockingCause(now, old, cell, isAsRequested(now, task, profile)))
		_ = p.committer.CommitTasks(now, task)
		free = cell.Timeline.At(now).Free()
	}
}

// lendSpareLoad gives what is spare on the cell to its slowed borrowers, its suspended jobs, and then to waiters. It returns false if it has stopped at maxChangesPerPass.
func (p *Planner) lendSpareLoad(now int64, cell *cellEntry) bool {
	p.speedUpBorrowers(now, cell)
	for _, entry := range slices.Clone(cell.slowed) {
		if !entry.isCovered && !entry.isOverrunning && cell.HasLenders() {
			p.resumeOnLease(now, p.state.Task(entry.id))
		}
	}
	return !cell.HasLenders() || p.runFill(fill{now: now, start: now, cell: cell, isLending: true})
}

// speedUpBorrowers commits, in one transaction, an earlier lease for each slowed borrower of the cell that can have one.
func (p *Planner) speedUpBorrowers(now int64, cell *cellEntry) {
	var tasks []*ledgerpb.Task
	var budget *timeline.Timeline
	sparePower := cell.GetSpareLoad(now).Power
	for old := range p.listBorrowers(cell, func(entry borrower) bool { return entry.isSlowed && entry.neededPower <= sparePower }) {
		if budget == nil {
			budget = &p.scratch.budget
			cell.CopySpareBudget(budget, now)
		}
		task, demand := old, preemption.NewLeaseDemand(now, old)
		demand.End = lifecycle.GetReservationEnd(old) - minSpeedup
		ledger.AddLeasedLoad(budget, old, cell.name, -1)
		p.committer.AddCost(1)
		profile, found := preemption.FitLease(budget, old, demand, p.scratch.profile)
		if p.scratch.profile = profile; found && isWorthNewLease(now, old, profile) {
			task = lifecycle.CopyTask(old)
			lifecycle.ReplaceProfile(now, task, profile)
			if preemption.LowersPresentPower(now, old, profile) {
				lifecycle.DecideTask(now, task, lifecycle.FindShortfall(budget, now, old))
			}
			tasks = append(tasks, task)
		}
		ledger.AddLeasedLoad(budget, task, cell.name, 1)
		sparePower = budget.At(now).Free().Power
	}
	if len(tasks) > 0 {
		_ = p.committer.CommitTasks(now, tasks...)
	}
}

// isWorthNewLease reports whether profile, which ends before the task's lease, is worth a transaction. The later parts of
// a lease change with each exit on its cell, so a small gain in those waits until it concerns the present.
func isWorthNewLease(now int64, task *ledgerpb.Task, profile []timeline.Grant) bool {
	end := lifecycle.GetReservationEnd(task)
	return profile[0].Start <= now && profile[0].Load.Power > ledger.FindSegment(task.Lease.Segments, now).GetPower() || end-getEnd(profile) > (end-now)/leaseGainDivisor
}

// resumeOnLease gives an instance whose profile has ended a lease that covers it on its own cell, if there is one.
func (p *Planner) resumeOnLease(now int64, old *ledgerpb.Task) {
	if old.GetPhase() != ledger.PhaseActive || old.Lease != nil || lifecycle.GetReservationEnd(old) > now || ledger.HasScheduledEviction(old) {
		return
	}
	cell, owner := p.fleet.cells.Get(old.Cell), p.getTenant(old.Tenant)
	if _, isBlocked := p.checkQuota(old, owner); isBlocked || !cell.HasLenders() || !cell.isSchedulable || !p.mayBorrow(now, old, owner) {
		return
	}
	task := lifecycle.CopyTask(old)
	lifecycle.ReplaceProfile(now, task, nil)
	convertToLease(now, task)
	profile, found := p.fitResumedLease(now, task, cell)
	if !found {
		return
	}
	lifecycle.ReplaceProfile(now, task, profile)
	if p.keepsFootprint(now, old, cell, profile) {
		lifecycle.DecideTask(now, task, lifecycle.FindShortfall(&cell.Timeline, now, old))
		_ = p.committer.CommitTasks(now, task)
	}
}

// fitResumedLease returns a lease that covers task, an instance on cell without a profile. It is valid until the next fit.
// If too little is spare, the lease takes the power of the borrowers with much more slack, which the reconciliation of the cell then postpones.
func (p *Planner) fitResumedLease(now int64, task *ledgerpb.Task, cell *cellEntry) (profile []timeline.Grant, found bool) {
	demand, budget := preemption.NewLeaseDemand(now, task), &p.scratch.budget
	fitLease := func() bool {
		p.committer.AddCost(1)
		p.scratch.profile, found = preemption.FitLease(budget, task, demand, p.scratch.profile)
		return found
	}
	if cell.CopySpareBudget(budget, now); fitLease() {
		return p.scratch.profile, true
	}
	minSlack, hasVictim := max(displacedSlackFactor*preemption.ComputeSlack(now, task), demand.Work/task.Spec.Power/displacedSlackDivisor), false
	for victim := range p.listBorrowers(cell, func(borrower) bool { return true }) {
		if preemption.ComputeSlack(now, victim) > minSlack {
			ledger.AddLeasedLoad(budget, victim, cell.name, -1)
			hasVictim = true
		}
	}
	found = hasVictim && fitLease()
	return p.scratch.profile, found
}

// borrower holds enough for most visits of its cell to skip a borrowing task without reading its record.
type borrower struct {
	id                 uint64
	power, neededPower int64
	grantedAt          int64
	priority           umbrav1.Priority
	isSlowed           bool
}

// countLoan observes that task, an instance on cell, is added or removed, as sign is 1 or -1.
func (f *fleet) countLoan(cell *cellEntry, task *ledgerpb.Task, sign int64) {
	if ledger.IsLending(task) {
		f.lenderCount += sign
	}
	if !ledger.IsBorrowing(task) {
		return
	}
	index, _ := slices.BinarySearchFunc(cell.borrowers, task.Id, func(entry borrower, id uint64) int { return cmp.Compare(entry.id, id) })
	if sign < 0 {
		cell.borrowers = slices.Delete(cell.borrowers, index, index+1)
	} else {
		cell.borrowers = slices.Insert(cell.borrowers, index, borrower{task.Id, task.Spec.Power, cmp.Or(task.NeededPower, task.Spec.MinPower), task.Lease.GrantedAt, task.Spec.Priority, isSlowed(task)})
	}
}
