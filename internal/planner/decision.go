package planner

import (
	"cmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// findBlockingCause returns what keeps the task from running on cell as it requested.
func (p *Planner) findBlockingCause(now int64, task *ledgerpb.Task, cell *cellEntry, isAsRequested bool) lifecycle.Cause {
	spec, budget := task.Spec, p.getBudget(now, task, cell)
	start := max(now, spec.EarliestStart)
	if start >= spec.Deadline && !isAsRequested {
		return lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE}
	}
	var footprint timeline.Load
	if !isAsRequested {
		footprint = p.computeFootprint(task, cell)
	}
	if task.Cell == cell.name {
		// The budget contains the storage of the task's own reservation.
		footprint.Set(timeline.Storage, 0)
	}
	requested := lifecycle.GetRequestedGrant(start, task, footprint)
	shortfall := lifecycle.FindShortfallOf(budget, requested)
	if isAsRequested || shortfall.Reason != umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET {
		return shortfall
	}
	if cause, isLeased := p.findLeasedResource(now, task, cell, requested); isLeased {
		return cause
	}
	// The load is free, but perhaps not with the headroom, the drains of devices, the transfers or the margins on top.
	demand := p.newCellDemand(now, task, cell)
	withheld, _ := preemption.ListDrains(now, cell.Cell, task).SumLoad(start)
	free := budget.MinimumFree(start, spec.Deadline).Minus(demand.Headroom).Minus(withheld)
	if cause, isShort := lifecycle.ToCause(lifecycle.GetLoad(spec).FindShortfall(free)); isShort {
		return cause
	}
	requested.Load = footprint
	if cause, isShort := p.checkOccupancy(now, task, cell, requested); isShort && len(task.Reservation) == 0 {
		return cause
	}
	if cause, isShort := p.findTimeShortfall(task, cell, &demand); isShort {
		return cause
	}
	if len(task.Reservation) > 0 || ledger.IsStarted(task) {
		return shortfall
	}
	if p.findDrainEnd(cell.Cell, start) != start || p.losesWindowInGap(now, task, cell, start) {
		return lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL}
	}
	if cause, isBlocked := p.replicas.CheckLinks(now, task, cell.Cell); isBlocked {
		return cause
	}
	if p.fleet.isHeldFromReservation(now, task, cell) {
		cause, _ := lifecycle.ToCause(lifecycle.GetLoad(spec).FindShortfall(cell.Timeline.At(now).Free().Minus(p.fleet.findHeldLoad(now, cell))))
		return cause.OrElse(lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_POWER, umbrav1.Resource_RESOURCE_POWER, spec.Power, 0))
	}
	if p.fleet.isHeldFromTask(now, task, cell, false) {
		return lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_POWER, umbrav1.Resource_RESOURCE_POWER, spec.Power, 0)
	}
	if yieldsToShortenedJobs(now, task, cell, start) {
		budget = p.addShortenedJobs(budget, cell)
	}
	// A predicted fall lowers the limits, and staging or throttling lengthens the occupation.
	free = budget.MinimumFree(start, spec.Deadline).Min(findFreeBelowCeiling(budget, &demand))
	if cause, isShort := lifecycle.ToCause(lifecycle.GetLoad(spec).Plus(footprint).FindShortfall(free.Minus(demand.Headroom))); isShort {
		return cause
	}
	return p.findSaveCause(now, task, cell, start).OrElse(shortfall)
}

// findSaveCause returns what the task would take from the first job whose save it must await on cell, if it began at start. It is zero if there is none.
func (p *Planner) findSaveCause(now int64, task *ledgerpb.Task, cell *cellEntry, start int64) lifecycle.Cause {
	if p.revocableCount == 0 {
		return lifecycle.Cause{}
	}
	victims := p.listVictims(now, task, cell.Cell, []timeline.Grant{lifecycle.GetRequestedGrant(start, task, timeline.Load{})}, nil)
	if len(victims) == 0 {
		return lifecycle.Cause{}
	}
	needed := lifecycle.GetLoad(task.Spec)
	if victim := victims[0].Task; victims[0].IsFenced && !victim.Spec.ForbidSuspension || victim.Eviction.GetTakesFootprint() {
		needed = cmp.Or(selectUsedResources(ledger.GetExclusiveFootprint(ledger.GetInstanceFootprint(task.Spec)), victim.Spec), needed)
	}
	cause, _ := lifecycle.ToCause(needed.FindShortfall(timeline.Load{}))
	return lifecycle.Cause{Reason: cause.Reason}
}

// findLeasedResource returns the part of requested, or of its tenant's quota, that the task gets only once a lease has ended.
func (p *Planner) findLeasedResource(now int64, task *ledgerpb.Task, cell *cellEntry, requested timeline.Grant) (lifecycle.Cause, bool) {
	if p.revocableCount == 0 || leasesQuota(task) {
		return lifecycle.Cause{}, false
	}
	if cell.HasLeases() {
		budget := &p.scratch.leasedBudget
		cell.CopyLeasedBudget(budget, now)
		ledger.AddReservations(budget, task, cell.name, -1)
		if shortfall, _ := budget.FindShortfall(requested); shortfall.IsFound() {
			return lifecycle.ToCause(shortfall)
		}
	}
	if owner := p.getTenant(task.Tenant); owner.leasedPower > 0 && !holdsReservation(task) {
		return owner.quota.FindExcess(task, getQuotaPriority(task), owner.getLeasedQuota())
	}
	return lifecycle.Cause{}, false
}

// findFreeBelowCeiling returns the load that is free below demand.Ceiling throughout the part of the demand's interval that has one.
func findFreeBelowCeiling(budget *timeline.Timeline, demand *timeline.Demand) timeline.Load {
	free, ceiling := budget.At(demand.Start).Free(), demand.Ceiling
	for _, step := range budget.Steps(max(demand.Start, ceiling.Start)) {
		if ceiling.Start == 0 || max(step.Start, ceiling.Start) >= demand.End {
			break
		}
		free.Power, free.Heat = min(free.Power, ceiling.Power-step.Reserved.Power), min(free.Heat, ceiling.Heat-step.Reserved.Heat)
	}
	return free
}

// findTimeShortfall returns why demand would not end in time even at full power, if it would not.
func (p *Planner) findTimeShortfall(task *ledgerpb.Task, cell *cellEntry, demand *timeline.Demand) (lifecycle.Cause, bool) {
	spec := task.Spec
	neededTime := timeline.DivideUp(demand.Work, spec.Power) + spec.Deadline - demand.End
	availableTime := max(0, spec.Deadline-demand.Start)
	missingTime := neededTime - availableTime
	transferTime, _ := p.replicas.EstimateStagingSteps(task, cell.Cell)
	if transferTime += p.computeMoveAllowance(task, cell); missingTime <= transferTime {
		return lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_BANDWIDTH, umbrav1.Resource_RESOURCE_TIME, transferTime, transferTime-missingTime), missingTime > 0
	}
	return lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE, umbrav1.Resource_RESOURCE_TIME, neededTime, availableTime), true
}

// isAsRequested reports whether profile runs the task at full power from its earliest start.
func isAsRequested(now int64, task *ledgerpb.Task, profile []timeline.Grant) bool {
	return len(profile) == 1 && profile[0].Load.Power == task.Spec.Power &&
		profile[0].Start <= max(now+lifecycle.StartLead, task.Spec.EarliestStart)
}

// Requeue returns the next revision of old, off its cell and waiting for a placement.
func (p *Planner) Requeue(now int64, old *ledgerpb.Task, reason umbrav1.ReasonCode) *ledgerpb.Task {
	task := lifecycle.CopyTask(old)
	lifecycle.ReleaseCell(now, task)
	p.DecideOrReject(now, task, reason)
	return task
}

// DecideOrReject gives task, a new record that has lost its instance or its
// cell, its next decision. It rejects a task that has no time left to be deferred.
func (p *Planner) DecideOrReject(now int64, task *ledgerpb.Task, reason umbrav1.ReasonCode) {
	p.DecideOrRejectWithCause(now, task, lifecycle.Cause{Reason: reason})
}

// DecideOrRejectWithCause is DecideOrReject for a reason with quantities.
func (p *Planner) DecideOrRejectWithCause(now int64, task *ledgerpb.Task, cause lifecycle.Cause) {
	p.trimExtension(task)
	if lifecycle.GetReservationEnd(task) > now || now < lifecycle.ComputeExpiry(task) {
		lifecycle.DecideTask(now, task, cause)
	} else {
		p.rejectExpired(now, task, cause)
	}
}
