package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// cause is a reason code with its quantities, which are in the unit of resource.
type cause struct {
	reason               umbrav1.ReasonCode
	resource             umbrav1.Resource
	requested, available int64
}

// getCause returns the cause of the task's present decision.
func getCause(task *ledgerpb.Task) cause {
	decision := task.Decision
	return cause{decision.GetReason(), decision.GetResource(), decision.GetRequested(), decision.GetAvailable()}
}

// withReason returns the same quantities under another code, or none if they would
// contradict it: every code but WITHIN_BUDGET states that its resource falls short.
func (c cause) withReason(reason umbrav1.ReasonCode) cause {
	if isShortfall := c.available < c.requested; isShortfall == (reason == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET) {
		return cause{reason: reason}
	}
	c.reason = reason
	return c
}

// findShortfall returns the first resource that budget lacks to run the task at
// full power from start, or the power that is free if it lacks none.
func findShortfall(budget *timeline.Timeline, start int64, task *ledgerpb.Task) cause {
	return findShortfallOf(budget, getRequestedGrant(start, task, timeline.Load{}))
}

// getRequestedGrant returns the task's full load and footprint, for as long as it needs them from start.
func getRequestedGrant(start int64, task *ledgerpb.Task, footprint timeline.Load) timeline.Grant {
	end := start + timeline.DivideUp(computeRemainingWork(start, task), task.Spec.Power) + getPaddingTime(task)
	return timeline.Grant{Start: start, End: end, Load: getLoad(task.Spec).Plus(footprint)}
}

func findShortfallOf(budget *timeline.Timeline, grant timeline.Grant) cause {
	if free := budget.MinimumFree(grant.Start, grant.End); grant.Load.FitsIn(free) {
		return cause{umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET, umbrav1.Resource_RESOURCE_POWER, grant.Load.Power, free.Power}
	}
	shortfall, _ := budget.FindShortfall(grant)
	why, _ := toCause(shortfall)
	return why
}

// findObstacle returns what keeps the task from running on cell as it requested.
func (p *Planner) findObstacle(now int64, task *ledgerpb.Task, cell *cellEntry, isAsRequested bool) cause {
	spec, budget := task.Spec, p.getBudget(now, task, cell)
	start := max(now, spec.EarliestStart)
	var footprint timeline.Load
	if !isAsRequested {
		footprint = p.computeFootprint(task, cell)
	}
	if task.Cell == cell.name {
		// The budget contains the storage of the task's own reservation.
		footprint.Storage = 0
	}
	requested := getRequestedGrant(start, task, footprint)
	shortfall := findShortfallOf(budget, requested)
	if isAsRequested || shortfall.reason != umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET {
		return shortfall
	}
	// The load is free, but perhaps not with the headroom, the transfers or the margins on top.
	demand := p.newCellDemand(now, task, cell)
	free := budget.MinimumFree(start, spec.Deadline).Minus(demand.Headroom)
	if why, isShort := toCause(getLoad(spec).FindShortfall(free)); isShort {
		return why
	}
	requested.Load = footprint
	if why, isShort := p.checkOccupancy(now, task, cell, requested); isShort && len(task.Reservation) == 0 {
		return why
	}
	if why, isShort := p.findTimeShortfall(task, cell, &demand); isShort {
		return why
	}
	return shortfall
}

// findTimeShortfall returns why demand would not end in time even at full power, if it would not.
func (p *Planner) findTimeShortfall(task *ledgerpb.Task, cell *cellEntry, demand *timeline.Demand) (cause, bool) {
	spec := task.Spec
	neededTime := timeline.DivideUp(demand.Work, spec.Power) + spec.Deadline - demand.End
	availableTime := max(0, spec.Deadline-demand.Start)
	missingTime := neededTime - availableTime
	if transferTime := p.custodian.estimateStagingTime(task, cell.Cell) + p.computeMoveAllowance(task, cell); missingTime <= transferTime {
		return cause{umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_BANDWIDTH, umbrav1.Resource_RESOURCE_TIME, transferTime, transferTime - missingTime}, missingTime > 0
	}
	return cause{umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE, umbrav1.Resource_RESOURCE_TIME, neededTime, availableTime}, true
}

// isAsRequested reports whether profile runs the task at full power from its earliest start.
func isAsRequested(now int64, task *ledgerpb.Task, profile []timeline.Grant) bool {
	return len(profile) == 1 && profile[0].Load.Power == task.Spec.Power &&
		profile[0].Start <= max(now+startLead, task.Spec.EarliestStart)
}

// decide gives task, a new record, its next decision, derived from its status and reservation.
func (p *Planner) decide(now int64, task *ledgerpb.Task, reason umbrav1.ReasonCode) {
	decideWithCause(now, task, cause{reason: reason})
}

// decideWithCause is decide with quantities. A task without a reservation is
// waitlisted, and its window is the latest one that meets the deadline.
func decideWithCause(now int64, task *ledgerpb.Task, why cause) {
	decision := addDecision(now, task, umbrav1.Outcome_OUTCOME_DEFERRED, why)
	decision.Cell = task.Cell
	if getReservationEnd(task) <= now {
		decision.WindowStart, decision.WindowEnd = max(now, computeLatestStart(task)), task.Spec.Deadline
		return
	}
	start := task.Reservation[0].Start
	decision.WindowStart, decision.WindowEnd, decision.WindowReserved = start, getReservationEnd(task), true
	decision.Changes = listChanges(now, task)
	if !ledger.IsStarted(task) && start > task.Spec.EarliestStart {
		return
	}
	decision.Outcome = umbrav1.Outcome_OUTCOME_ACCEPTED
	if len(decision.Changes) == 0 {
		return
	}
	decision.Outcome = umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES
	if change := decision.Changes[0]; why.reason == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET &&
		change.Kind == umbrav1.ChangeKind_CHANGE_KIND_LONGER_CHECKPOINT_INTERVAL {
		decision.Reason, decision.Resource = umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_BANDWIDTH, umbrav1.Resource_RESOURCE_BANDWIDTH
		decision.Available = computePeriodicRate(task.Spec, change.Granted)
		// Both rates are rounded down, so those of two close intervals may be equal.
		decision.Requested = max(computePeriodicRate(task.Spec, change.Requested), decision.Available+1)
	}
}

// addDecision gives task, a new record, its next decision, and returns that for the caller to complete.
func addDecision(now int64, task *ledgerpb.Task, outcome umbrav1.Outcome, why cause) *ledgerpb.Decision {
	task.Decision = &ledgerpb.Decision{
		Version: task.Decision.GetVersion() + 1, Outcome: outcome, DecidedAt: now,
		Reason: why.reason, Resource: why.resource, Requested: why.requested, Available: why.available,
	}
	return task.Decision
}

// listChanges returns how the task's reservation, from now on, and its checkpoint interval differ from its request.
func listChanges(now int64, task *ledgerpb.Task) []*ledgerpb.DecisionChange {
	spec := task.Spec
	lowestPower, suspendedTime, previousEnd := spec.Power, int64(0), task.Reservation[0].Start
	if ledger.IsStarted(task) && previousEnd > now+startLead {
		previousEnd = now
	}
	for _, segment := range task.Reservation {
		if segment.End > now {
			lowestPower = min(lowestPower, segment.Power)
			suspendedTime += max(0, segment.Start-max(now, previousEnd))
		}
		previousEnd = segment.End
	}
	var changes []*ledgerpb.DecisionChange
	if lowestPower < spec.Power {
		changes = append(changes, &ledgerpb.DecisionChange{
			Kind: umbrav1.ChangeKind_CHANGE_KIND_REDUCED_POWER, Requested: spec.Power, Granted: lowestPower,
		})
	}
	if suspendedTime > 0 {
		changes = append(changes, &ledgerpb.DecisionChange{Kind: umbrav1.ChangeKind_CHANGE_KIND_PLANNED_SUSPENSION, Granted: suspendedTime})
	}
	if hasLongerInterval(task) {
		changes = append(changes, &ledgerpb.DecisionChange{
			Kind: umbrav1.ChangeKind_CHANGE_KIND_LONGER_CHECKPOINT_INTERVAL, Requested: getDesiredInterval(spec), Granted: task.CheckpointInterval,
		})
	}
	return changes
}

// finishTask gives task, a new record, a final status and releases what it holds.
func finishTask(now int64, task *ledgerpb.Task, status ledgerpb.Status) {
	task.WorkDone, task.WorkTime = max(task.WorkDone, min(ledger.EstimateWorkDone(task, now), ledger.ComputeTotalWork(task))), now
	task.Status, task.FinishedAt, task.Reservation, task.Move = status, now, nil, nil
	if task.StartedAt == 0 {
		task.Cell = ""
	}
}

// rejectTask finishes task, a new record, and returns its rejection for the caller to add suggestions.
// The work after its checkpoint is discarded, and so is not billed.
func rejectTask(now int64, task *ledgerpb.Task, why cause) *ledgerpb.Decision {
	if why.reason == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET {
		// No budget has kept the task waiting, so only its time has run out.
		why = cause{reason: umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE}
	}
	finishTask(now, task, ledgerpb.Status_STATUS_REJECTED)
	task.WorkDone = task.Checkpoint.GetWorkDone()
	return addDecision(now, task, umbrav1.Outcome_OUTCOME_REJECTED, why)
}
