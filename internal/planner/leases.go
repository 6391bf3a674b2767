package planner

import (
	"cmp"
	"iter"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// leaseMoveDelay is the milliseconds for which a job whose lease has ended waits on its cell before it looks for another.
const leaseMoveDelay = 5_000

// reconcileTransaction makes the leases and the evictions follow the transaction's changes, in that transaction.
func (p *Planner) reconcileTransaction(transaction *ledgerpb.Transaction) {
	p.limitLeasesToQuotas(transaction)
	var buffer [4]*ledger.Cell
	cells := buffer[:0]
	addCell := func(name string, isRequired bool) {
		if name == "" || !isRequired && p.revocableCount == 0 {
			return
		}
		if cell := p.state.Cell(name); cell != nil && (isRequired || cell.HasRevocableInstances()) && !slices.Contains(cells, cell) {
			cells = append(cells, cell)
		}
	}
	for _, cell := range transaction.Cells {
		addCell(cell.Name, false)
	}
	for _, task := range transaction.Tasks {
		addCell(task.Cell, task.Eviction != nil || task.Lease != nil)
		if p.revocableCount == 0 {
			continue
		}
		old := p.state.Task(task.Id)
		for _, name := range slices.Concat([]string{old.GetCell(), task.Move.GetTarget()}, old.GetStorageCells(), task.StorageCells) {
			addCell(name, false)
		}
	}
	for _, cell := range cells {
		p.reconciler.ReconcileCell(cell, transaction)
	}
}

// AddCost implements preemption.Planner.
func (p *Planner) AddCost(cost int64) { p.committer.AddCost(cost) }

// countLease observes that task is added or removed, as sign is 1 or -1.
func (t *tenant) countLease(task *ledgerpb.Task, sign int64) {
	if t.quotaHolders == nil || task.Lease == nil && !hasLaterStart(task) {
		return
	}
	ids := &t.windowIDs
	if task.Lease != nil {
		ids = &t.lesseeIDs
	}
	if ids.Contains(task.Id) == (sign > 0) {
		return
	}
	if leasesQuota(task) {
		t.leasedPower += sign * task.Spec.Power
	}
	if sign > 0 {
		ids.Add(task.Id)
	} else {
		ids.Remove(task.Id)
	}
}

// hasLaterStart reports whether the task's job draws nothing before the first segment of its reservation. A dispatched one may be backfilled earlier.
func hasLaterStart(task *ledgerpb.Task) bool {
	return ledger.HasAdvanceReservation(task) || len(task.Reservation) > 0 && task.Reservation[0].Start > task.WorkTime && task.Move == nil && task.Dispatch == nil
}

// findQuotaStart returns from when on task, which may be nil, uses the power quota that it holds, or Never if it holds none.
func findQuotaStart(now int64, task *ledgerpb.Task) int64 {
	switch {
	case ledger.GetReservedQuota(task)[ledger.QuotaPower] == 0:
		return Never
	case ledger.HasAdvanceReservation(task):
		return max(now, task.Reservation[0].Start-lifecycle.StartLead) // Its instance counts from its commit on.
	case hasLaterStart(task):
		return max(now, task.Reservation[0].Start)
	}
	return now
}

// leasesQuota reports whether the task uses power quota that it does not hold.
func leasesQuota(task *ledgerpb.Task) bool {
	return len(task.Lease.GetSegments()) > 0 && !holdsReservation(task)
}

// lacksLeasedQuota reports whether the task's lease has ended for lack of quota.
func lacksLeasedQuota(task *ledgerpb.Task) bool {
	return task.Lease != nil && len(task.Lease.Segments) == 0 && task.Phase == ledger.PhaseActive && task.Eviction.GetCause() == preemption.CauseQuota
}

func (t *tenant) getLeasedQuota() ledger.QuotaAmount {
	return ledger.QuotaAmount{ledger.QuotaPower: t.leasedPower}
}

// limitLeasesToQuotas lowers Lease.ExpiresAt in the leases whose quota the transaction takes.
func (p *Planner) limitLeasesToQuotas(transaction *ledgerpb.Transaction) {
	var owners []*tenant
	for _, task := range transaction.Tasks {
		if p.revocableCount == 0 && task.Lease == nil {
			continue
		}
		if owner := p.getTenant(task.Tenant); (owner.leasedPower > 0 || task.Lease != nil) && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	for _, owner := range owners {
		for task, expiresAt := range p.listQuotaExpiries(transaction, owner) {
			if !slices.Contains(transaction.Tasks, task) {
				task = lifecycle.CopyTask(task)
				transaction.Tasks = append(transaction.Tasks, task)
			}
			task.Lease = ledger.CopyMessage(task.Lease)
			task.Lease.ExpiresAt = expiresAt
		}
	}
}

// listQuotaExpiries yields each lease of owner that outlasts the unused power quota after transaction, and when it must end.
// A reservation leaves its quota unused until it begins. A firm lease that has power goes before the others.
func (p *Planner) listQuotaExpiries(transaction *ledgerpb.Transaction, owner *tenant) iter.Seq2[*ledgerpb.Task, int64] {
	return func(yield func(*ledgerpb.Task, int64) bool) {
		if owner.quota.Total[ledger.QuotaPower] == ledger.UnlimitedQuota {
			return
		}
		now, heldPower := transaction.Time, owner.quota.GetHeld()[ledger.QuotaPower]
		var tasks []*ledgerpb.Task
		var revisedIDs ledger.IDSet
		takenAt := int64(Never)
		for _, task := range transaction.Tasks {
			if task.Tenant == owner.name {
				old := p.state.Task(task.Id)
				heldPower += ledger.GetReservedQuota(task)[ledger.QuotaPower] - ledger.GetReservedQuota(old)[ledger.QuotaPower]
				if start := findQuotaStart(now, task); start < findQuotaStart(now, old) {
					takenAt = min(takenAt, start)
				}
				tasks = append(tasks, task)
				revisedIDs.Add(task.Id)
			}
		}
		for _, id := range slices.Concat(owner.lesseeIDs, owner.windowIDs) {
			if !revisedIDs.Contains(id) {
				tasks = append(tasks, p.state.Task(id))
			}
		}
		budget := timeline.New()
		budget.Add(now, Never, timeline.Load{Power: heldPower - owner.getPowerLimit(umbrav1.Priority_PRIORITY_CRITICAL)})
		for _, task := range tasks {
			if start := findQuotaStart(now, task); start != Never {
				budget.Remove(now, start, timeline.Load{Power: task.Spec.Power})
			}
		}
		tasks = slices.DeleteFunc(tasks, func(task *ledgerpb.Task) bool { return !leasesQuota(task) })
		keepsQuota := func(task *ledgerpb.Task) bool {
			old := p.state.Task(task.Id)
			return preemption.HasFirmLease(task) && ledger.IsStarted(old) && lifecycle.GetReservationEnd(old) > now
		}
		slices.SortFunc(tasks, func(a, b *ledgerpb.Task) int {
			return cmp.Or(lifecycle.CompareBools(keepsQuota(b), keepsQuota(a)), preemption.CompareOccupants(a, b))
		})
		for _, task := range tasks {
			use := timeline.Grant{Start: now, End: lifecycle.GetReservationEnd(task), Load: timeline.Load{Power: task.Spec.Power}}
			_, time := budget.FindShortfall(use)
			if old := p.state.Task(task.Id); isSaveDue(now, old) || task.Move != nil {
				time = max(time, min(takenAt, lifecycle.GetReservationEnd(old)))
			}
			if time < use.End {
				if use.End = time; !yield(task, time) {
					return
				}
			}
			budget.AddGrant(use)
		}
	}
}

// isSaveDue reports whether task, which may be nil, needs its present profile for a save, if it cannot have a lease beyond that.
// A lower quota or share does not take that profile, unless another task then uses the quota.
func isSaveDue(now int64, task *ledgerpb.Task) bool {
	return ledger.IsStarted(task) && (hasSignalDue(now, task) || task.Lease == nil && lifecycle.GetStopReserve(task.Spec) > 0)
}

// needsQuotaOfSave reports whether a lease of owner is saving its state, and the power quota lacks room for all leases beside an instance of task.
func (p *Planner) needsQuotaOfSave(task *ledgerpb.Task, owner *tenant) bool {
	addedPower := task.Spec.Power - ledger.GetReservedQuota(p.state.Task(task.Id))[ledger.QuotaPower]
	return owner.quota.GetHeld()[ledger.QuotaPower]+addedPower+owner.leasedPower > owner.getPowerLimit(umbrav1.Priority_PRIORITY_CRITICAL) &&
		slices.ContainsFunc(owner.lesseeIDs, func(id uint64) bool { return p.state.Task(id).Move != nil && leasesQuota(p.state.Task(id)) })
}

// reviewLeases follows a change of the quota or the usage of owner. It takes what its leases have in excess, and renews the others.
func (p *Planner) reviewLeases(now int64, owner *tenant) {
	if len(owner.lesseeIDs) == 0 {
		return
	}
	var excess []*ledgerpb.Task
	for task, expiresAt := range p.listQuotaExpiries(&ledgerpb.Transaction{Time: now}, owner) {
		if expiresAt <= now {
			excess = append(excess, task)
		}
	}
	p.takeQuota(now, excess, Never, owner.getLeasedQuota())
	for _, id := range owner.lesseeIDs {
		if task := p.state.Task(id); isSlowed(task) {
			p.fleet.markChanged(p.fleet.cells.Get(task.Cell))
		}
	}
}

// renewCellLeases gives the load that a fill of the cell has left to its leases.
func (p *Planner) renewCellLeases(now int64, cell *cellEntry) {
	var tasks []*ledgerpb.Task
	for index := 0; cell.HasLeases() && index < len(cell.slowed); index++ {
		if entry := &cell.slowed[index]; entry.isOverrunning {
			tasks = append(tasks, p.state.Task(entry.id))
		}
	}
	p.renewLeases(now, tasks...)
}

// renewalAttempt has everything on which the result of renewLeases depends.
type renewalAttempt struct {
	time     int64
	sequence uint64
	tasks    []*ledgerpb.Task
}

// renewLeases commits a new lease for each of tasks, which are overrunning instances, that gains by it. It reports whether any does.
func (p *Planner) renewLeases(now int64, tasks ...*ledgerpb.Task) bool {
	requestLeases := func(tasks []*ledgerpb.Task) *ledgerpb.Transaction {
		transaction := p.committer.NewTransaction(now)
		for _, old := range tasks {
			task := copyForResumption(old)
			preemption.RequestLease(now, task)
			task.Lease.IsInitial = task.Lease.IsInitial || old.Lease == nil && preemption.HasJustResumed(now, old)
			transaction.Tasks = append(transaction.Tasks, task)
		}
		return transaction
	}
	if tasks = slices.DeleteFunc(tasks, func(task *ledgerpb.Task) bool { return !p.mayRenewLease(now, task) }); len(tasks) == 0 {
		return false
	}
	// A visit tries a cell's overruns before and after its fill, which usually starts nothing.
	last := &p.scratch.lastRenewal
	if last.time == now && last.sequence == p.state.Sequence() && slices.Equal(last.tasks, tasks) {
		return false
	}
	*last = renewalAttempt{now, p.state.Sequence(), append(last.tasks[:0], tasks...)}
	trial := requestLeases(tasks)
	p.reconcileTransaction(trial)
	var gainers []*ledgerpb.Task
	for index, old := range tasks {
		task := trial.Tasks[index]
		gain := ledger.SumWork(ledger.GetProfile(task), now, Never) - ledger.SumWork(ledger.GetProfile(old), now, Never)
		if old.Lease == nil || gain >= old.Spec.Power*minSpeedup || gain > 0 && lifecycle.ComputeUncoveredWork(task) < lifecycle.ComputeUncoveredWork(old) {
			gainers = append(gainers, old)
		}
	}
	return len(gainers) > 0 && p.committer.Commit(requestLeases(gainers)) == nil
}

// mayRenewLease reports whether an overrunning instance may get more power. It gets none while the servers reclaim its quota for another shard.
func (p *Planner) mayRenewLease(now int64, task *ledgerpb.Task) bool {
	if task.Lease == nil {
		return ledger.NeedsReconciliation(task)
	}
	hasEnded := lifecycle.GetReservationEnd(task) <= now
	if !isSlowed(task) || ledger.IsStopping(task) || hasEnded && task.Spec.ForbidSuspension || task.Move != nil && !p.mayResumeDuringMove(now, task) {
		return false
	}
	if hasEnded && ledger.SavesOnStopSignal(task) && !preemption.HasUnsavedWork(now, task) && preemption.GetReleaseTime(task) < now+task.Spec.StopGracePeriod {
		return false // The job could not save what it would do.
	}
	owner := p.getTenant(task.Tenant)
	return owner.getPowerLimit(overrunPriority) == owner.getPowerLimit(umbrav1.Priority_PRIORITY_CRITICAL)
}

// getPowerLimit returns the power that the tenant's tasks of at most priority may hold on this shard.
func (t *tenant) getPowerLimit(priority umbrav1.Priority) int64 {
	return t.quota.GetFree(priority).Plus(t.quota.GetHeld())[ledger.QuotaPower]
}

// amendLease follows a change of the deadline, the priority or the max_duration of task, a new record with a lease.
// It returns false if the task can keep neither its lease nor its power.
func (p *Planner) amendLease(now int64, task *ledgerpb.Task) bool {
	hasPower := ledger.FindSegment(task.Lease.Segments, now) != nil
	if ledger.IsBorrowing(task) {
		task.Lease = ledger.CopyMessage(task.Lease)
		task.Lease.ExpiresAt = task.Spec.Deadline
		return true
	}
	if task.Spec.MayOverrun {
		if lifecycle.GetReservationEnd(task) > now {
			preemption.RequestLease(now, task)
		}
		return true
	}
	var graceProfile []timeline.Grant
	if task.Move != nil && preemption.HasFirmLease(task) {
		graceProfile = preemption.TruncateProfile(lifecycle.AppendGrants(nil, task.Lease.Segments, now), now+task.Spec.StopGracePeriod)
	}
	lifecycle.EndLease(now, task)
	lifecycle.ReplaceProfile(now, task, graceProfile)
	if len(graceProfile) == 0 && !ledger.IsStopping(task) && mayExtendReservation(task) {
		p.continueTask(now, task, preemption.LevelNone)
	}
	return !hasPower || task.Move != nil || ledger.HasJobExited(task) || ledger.FindSegment(task.Reservation, now) != nil
}
