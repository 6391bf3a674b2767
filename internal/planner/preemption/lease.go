package preemption

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxLeaseSegments bounds a lease's segments. The last one has the job's lowest power, so the bound never ends a lease.
const maxLeaseSegments = 16

// RequestLease replaces the profile of task, a new record of an instance, by a lease of its
// full power until its deadline. ReconcileCell shortens that to what is unused, and decides the task.
func RequestLease(now int64, task *ledgerpb.Task) {
	lease := &ledgerpb.Lease{GrantedAt: now, ExpiresAt: task.Spec.Deadline}
	if task.Lease != nil && lifecycle.GetReservationEnd(task) > now {
		lease.GrantedAt, lease.IsInitial = task.Lease.GrantedAt, task.Lease.IsInitial
	}
	start := now
	if segments := ledger.GetProfile(task); len(segments) > 0 && (lifecycle.IsImmediate(now, segments[0].Start) || task.Spec.ForbidSuspension || ledger.AwaitsStart(task, now)) {
		start = max(now, segments[0].Start) // The instance may have yet to begin.
	}
	var profile []timeline.Grant
	if start < lease.ExpiresAt && !IsFrozenForSave(task) && !ledger.IsInterrupted(now, task, task) {
		profile = []timeline.Grant{{Start: start, End: lease.ExpiresAt, Load: lifecycle.GetLoad(task.Spec)}}
	}
	lifecycle.ReplaceProfile(now, task, profile)
	lease.Segments = ledger.GetProfile(task)
	task.Lease, task.Reservation = lease, nil
}

// HasFirmLease reports whether the task has a lease whose end without notice would discard work of its job.
// A firm lease has no lent power, which its owner can reclaim at once, and yields nothing to another lease.
func HasFirmLease(task *ledgerpb.Task) bool {
	return task.Lease != nil && !ledger.IsBorrowing(task) && needsFirmLease(task)
}

func needsFirmLease(task *ledgerpb.Task) bool {
	return task.Spec.ForbidSuspension || ledger.SavesOnStopSignal(task)
}

// AddPrecedingLeases adds to budget what the leases of cell would keep beside a new one of task. For a firm lease, that includes the power that is lent.
func AddPrecedingLeases(budget *timeline.Timeline, now int64, cell *ledger.Cell, task *ledgerpb.Task) {
	if !needsFirmLease(task) {
		cell.AddLeases(budget, now)
		return
	}
	for lessee := range cell.StartedTasks {
		if lessee.Cell == cell.Name && lessee.Lease != nil && ledger.IsRevocable(lessee) {
			budget.Add(now, timeline.Forever, ledger.GetInstanceFootprint(lessee.Spec))
			budget.AddProfile(lifecycle.AppendGrants(nil, lessee.Lease.Segments, now))
		}
	}
}

// allotFirmPower sets the profiles of the firm leases. Each first keeps what it has in state, and only then gets what it requests.
// The grace period of one that is saving precedes the power that the others have beyond their least.
func (r *reconciliation) allotFirmPower() {
	var lessees []*occupant
	for index := range r.occupants {
		if o := &r.occupants[index]; HasFirmLease(o.task) {
			lessees = append(lessees, o)
		}
	}
	allot := func(o *occupant, request []timeline.Grant) {
		r.budget.RemoveProfile(o.profile)
		r.allotPower(o, request)
		r.budget.AddProfile(o.profile)
	}
	isSaving := func(o *occupant) bool { return o.task.Move != nil && ledger.SavesOnStopSignal(o.task) }
	if slices.ContainsFunc(lessees, isSaving) {
		for _, o := range lessees {
			allot(o, listMinGrants(r.now, o.task, ledger.GetProfile(r.state.Task(o.task.Id))))
		}
	}
	for _, o := range lessees {
		if isSaving(o) {
			allot(o, listMinGrants(r.now, o.task, o.task.Lease.Segments))
		}
	}
	for _, o := range lessees {
		if !isSaving(o) {
			allot(o, lifecycle.AppendGrants(nil, ledger.GetProfile(r.state.Task(o.task.Id)), r.now))
		}
	}
	for _, o := range lessees {
		allot(o, lifecycle.AppendGrants(nil, o.task.Lease.Segments, r.now))
	}
	for _, o := range lessees {
		r.budget.RemoveProfile(o.profile)
		r.addLease(o)
		ledger.AddLeasedLoad(&r.leases, o.task, r.cell.Name, -1)
	}
}

// allotSparePower sets the profiles of the other leases, from the power that is still free or is lent.
// Stable leases whose turns come first keep their profiles if they fit together. So it begins with all in the budget, and takes out the last ones.
func (r *reconciliation) allotSparePower() {
	r.sum.CopySum(&r.budget, &r.leases, r.now, timeline.NoMinimum)
	r.budget, r.sum = r.sum, r.budget
	turns := r.listTurns()
	keptCount := 0
	for keptCount < len(turns) && r.mayKeepLease(turns[keptCount]) {
		keptCount++
	}
	for _, o := range turns[keptCount:] {
		r.removeLease(o)
	}
	for step, isOvercommitted := r.budget.FindOvercommit(r.now); isOvercommitted && keptCount > 0; step, isOvercommitted = r.budget.FindOvercommit(step.Start) {
		keptCount--
		r.removeLease(turns[keptCount])
	}
	for index, o := range turns {
		switch {
		case index < keptCount:
			o.isUnchanged = true
		case o.isBorrowing:
			r.allotBorrowedPower(o)
		default:
			r.allotPower(o, lifecycle.AppendGrants(nil, o.task.Lease.Segments, r.now))
			r.addLease(o)
		}
	}
}

// listTurns returns the leased occupants without a firm lease, in the order in which they get power.
func (r *reconciliation) listTurns() []*occupant {
	borrowers := r.listBorrowersBySlack()
	for index := range r.occupants {
		switch o := &r.occupants[index]; {
		case o.isBorrowing:
			// Each borrower's turn goes to the one with the least slack, so the others are the ones to wait.
			r.turns, borrowers = append(r.turns, &r.occupants[borrowers[0].index]), borrowers[1:]
		case !r.mayChangeFootprints || o.task.Lease != nil && !HasFirmLease(o.task):
			r.turns = append(r.turns, o)
		}
	}
	return r.turns
}

// mayKeepLease reports whether the occupant keeps its record, provided that its profile fits. One whose record was not read is stable.
func (r *reconciliation) mayKeepLease(o *occupant) bool {
	return o.task == nil || o.releaseAt == timeline.Forever && r.isUnchangedIfFitting(o.task) && !r.isExhaustive
}

// isUnchangedIfFitting reports whether the lease of task, an occupant, is stable. That of an overrun in the transaction is only a request.
func (r *reconciliation) isUnchangedIfFitting(task *ledgerpb.Task) bool {
	return ledger.HasStableLease(task) && (ledger.IsBorrowing(task) || !r.revisedIDs.Contains(task.Id))
}

// removeLease takes the lease that the occupant requests out of the budget.
func (r *reconciliation) removeLease(o *occupant) {
	if o.task == nil {
		o.task = r.cell.GetLessee(o.id)
	}
	ledger.AddLeasedLoad(&r.budget, o.task, r.cell.Name, -1)
}

// allotPower sets the profile of a leased occupant: one run from now on, with at most the power of request.
func (r *reconciliation) allotPower(o *occupant, request []timeline.Grant) {
	task := o.task
	o.profile, o.powerClaim = nil, Claim{}
	end := min(o.releaseAt, task.Lease.ExpiresAt)
	demand := timeline.Demand{Load: lifecycle.GetLoad(task.Spec)}
	for _, requested := range TruncateProfile(request, end) {
		if len(o.profile) > 0 && getEnd(o.profile) < requested.Start {
			break
		}
		steps := r.budget.Steps(requested.Start)
		for index := 0; index < len(steps) && steps[index].Start < requested.End; index++ {
			grant, free := requested, steps[index].Free()
			grant.Start = max(grant.Start, steps[index].Start)
			if index+1 < len(steps) {
				grant.End = min(grant.End, steps[index+1].Start)
			}
			needed := grant.Load
			if !HasFirmLease(task) {
				needed = ledger.GetNeededLoad(task, needed)
			}
			if shortfall := needed.FindShortfall(free); shortfall.IsFound() {
				o.powerClaim = newClaim(r.findPowerCause(grant.Start), 0, shortfall)
				power := min(grant.Load.Power, free.Power)
				if demand.Load.Heat > 0 {
					power = min(power, timeline.MulDiv(demand.Load.Power, max(0, free.Heat), demand.Load.Heat))
				}
				if power < max(1, task.Spec.MinPower) {
					return
				}
				grant.Load = demand.ScaleLoad(power)
			}
			if count := len(o.profile); count >= maxLeaseSegments-1 && o.profile[count-1].Load != grant.Load {
				grant.Load = demand.ScaleLoad(task.Spec.MinPower)
			}
			o.profile = appendGrant(o.profile, grant)
		}
	}
	switch {
	case end >= lifecycle.GetReservationEnd(task):
	case end == o.releaseAt:
		o.powerClaim = o.footprintClaim
	default:
		o.powerClaim = newClaim(CauseQuota, 0, timeline.Shortfall{Resource: timeline.Power, Requested: task.Spec.Power})
	}
}

// appendGrant appends grant, which begins at the end of profile, or lengthens the last one.
func appendGrant(profile []timeline.Grant, grant timeline.Grant) []timeline.Grant {
	if count := len(profile); count > 0 && profile[count-1].Load == grant.Load {
		profile[count-1].End = grant.End
		return profile
	}
	return append(profile, grant)
}

// findPowerCause returns why less power or heat is free from time on.
func (r *reconciliation) findPowerCause(time int64) ledgerpb.EvictionCause {
	before, after := r.budget.At(time-1).Limit, r.budget.At(time).Limit
	if time == r.now {
		before = r.cell.Timeline.At(time).Limit
	}
	if after.Power < before.Power || after.Heat < before.Heat {
		return CauseLimit
	}
	return CausePreemption
}

// reviseLease gives task, the next revision of old, the allotted profile, and decides it if that is not the profile of old. It reports whether it is not.
func (o *occupant) reviseLease(now int64, old, task *ledgerpb.Task) bool {
	previous := lifecycle.AppendGrants(nil, ledger.GetProfile(old), now)
	lifecycle.ReplaceProfile(now, task, o.profile)
	lifecycle.GrantLeasedWork(task)
	claim := o.powerClaim
	if claim.Cause != ledgerpb.EvictionCause_EVICTION_CAUSE_UNSPECIFIED {
		RecordClaim(now, task, claim)
	}
	if old.Lease != nil && slices.Equal(o.profile, previous) {
		return false
	}
	if len(o.profile) == 0 && (task.Eviction == nil || task.Move != nil && task.Spec.ForbidSuspension) {
		// The deadline has passed, or the job is leaving. The end of its power does not end the upload of its state.
		return true
	}
	task.Decision = old.Decision
	switch {
	case len(o.profile) == 0:
		WithdrawPower(now, task, cmp.Or(claim, GetClaim(task)))
	case claim == Claim{} || old.Lease == nil || getEnd(o.profile) > getEnd(previous):
		lifecycle.DecideTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_RESERVATION_EXTENDED})
	default:
		lifecycle.DecideTask(now, task, claim.Report)
	}
	return true
}
