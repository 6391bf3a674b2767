package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// getMinLoad returns the load of the job at its lowest power.
func getMinLoad(spec *ledgerpb.Spec) timeline.Load { return lifecycle.GetMinLoad(spec) }

// isSlowed reports whether more free load on its cell could make a started task finish earlier.
func isSlowed(task *ledgerpb.Task) bool {
	segments := ledger.GetProfile(task)
	return len(segments) != 1 || segments[0].Power < task.Spec.Power ||
		segments[0].Start > task.WorkTime || lifecycle.ComputeUncoveredWork(task) > 0
}

func computeMinRun(spec *ledgerpb.Spec) int64 { return min(minRun, spec.Duration/minRunDivisor) }

// computeWork returns the work of the job's full power over duration, or maxWork if that is less.
func computeWork(spec *ledgerpb.Spec, duration int64) int64 {
	return min(maxWork, timeline.MulDiv(spec.Power, duration, 1))
}

// newDemand returns the demand of remainingWork of the task, for a new instance.
// The margins of a task with work to lose take at most half of its slack.
func (p *Planner) newDemand(now int64, task *ledgerpb.Task, remainingWork int64) timeline.Demand {
	spec, padding := task.Spec, lifecycle.GetPaddingTime(task)
	slack := max(0, spec.Deadline-now-remainingWork/spec.Power)
	start, latestStart := max(now, spec.EarliestStart), max(now, spec.Deadline-lifecycle.RejectionMargin)
	needsLease := ledger.IsOverrunning(task) && !ledger.IsStarted(task)
	if needsLease {
		padding += preemption.ComputeInitialSaveTime(task, slack)
		latestStart = start // A window would outrank the leases, so two overruns would evict each other in turn.
	}
	if ledger.IsStarted(task) {
		padding -= max(0, lifecycle.ProfilePadding-slack/2)
	}
	margin := p.computeStartMargin(task)
	if task.StartedAt != 0 {
		margin = min(p.margins.ComputeFinishMargin(task), max(0, slack-padding)/2)
	}
	if ledger.HasAdvanceReservation(task) { // A margin that has grown since must not keep it from replacing that window.
		margin = min(margin, max(lifecycle.MinFinishMargin, spec.Deadline-lifecycle.GetReservationEnd(task)))
	}
	padding += min(p.limitPadding(task, p.margins.GetExtraPadding(spec)), max(0, slack-margin-padding)/2)
	return timeline.Demand{
		Load: lifecycle.GetLoad(spec), MinPower: spec.MinPower, Work: remainingWork + computeWork(spec, padding),
		Start: start, LatestStart: latestStart, End: spec.Deadline - margin,
		MinRun: computeMinRun(spec), IsContinuous: spec.ForbidSuspension || needsLease,
	}
}

// computeStartMargin returns how long before the deadline the first profile of a task ends at the latest.
// While others wait for the same load, it leaves the slack that a move away from a cut needs.
func (p *Planner) computeStartMargin(task *ledgerpb.Task) int64 {
	margin := p.margins.ComputeFinishMargin(task)
	if p.isBacklogShort() {
		return margin
	}
	return max(margin, min(contendedStartMargin, ledger.GetInitialDuration(task)/contendedStartDivisor, estimates.ComputeInitialSlack(task)/2))
}

// computeContinuationWork returns the work that a profile from now on must grant to cover a started task.
// What it grants while the job is still staged does none of the job's work.
func computeContinuationWork(now int64, task *ledgerpb.Task) int64 {
	return lifecycle.ComputeRemainingWork(now, task) + task.Spec.Power*max(0, task.WorkTime-max(now, task.Spec.EarliestStart))
}

// newContinuationDemand returns the demand of a started task on its own cell.
// Near the deadline, its padding gives way. No profile fits the demand of a job that forbids suspension and has lost its power.
func (p *Planner) newContinuationDemand(now int64, task *ledgerpb.Task) timeline.Demand {
	spec := task.Spec
	work := computeContinuationWork(now, task)
	slack := spec.Deadline - now - timeline.DivideUp(work, spec.Power)
	padding := lifecycle.ProfilePadding + p.margins.GetExtraPadding(spec)
	if decision := task.Decision; decision.DecidedAt == task.ExtendedAt && lifecycle.ComputeUncoveredWork(task) > 0 {
		// The last extension was too short, so its round trip exceeds the usual padding.
		padding = min(max(padding, 2*(now-decision.DecidedAt)), maxPadding)
	}
	padding = lifecycle.ProfilePadding + p.limitPadding(task, padding-lifecycle.ProfilePadding)
	demand := timeline.Demand{
		Load: lifecycle.GetLoad(spec), MinPower: spec.MinPower, Work: max(1, work+spec.Power*min(max(0, slack/2), padding)),
		Start: max(now, spec.EarliestStart, p.findProducersEnd(task)), LatestStart: Never, End: spec.Deadline, MinRun: computeMinRun(spec), IsContinuous: spec.ForbidSuspension,
	}
	if spec.ForbidSuspension {
		demand.LatestStart = demand.Start
		if old := p.state.Task(task.Id); preemption.IsFrozenForSave(old) || ledger.IsInterrupted(now, old, task) {
			demand.LatestStart = 0
		}
	}
	return demand
}

// newCellDemand returns the demand of the task's remaining work on cell.
func (p *Planner) newCellDemand(now int64, task *ledgerpb.Task, cell *cellEntry) timeline.Demand {
	if ledger.IsStarted(task) && task.Cell == cell.name {
		demand := p.newContinuationDemand(now, task)
		demand.End = min(demand.End, preemption.GetReleaseTime(task))
		cell.avoidFall(now, task, &demand)
		return demand
	}
	demand := p.newDemand(now, task, lifecycle.ComputeNewInstanceWork(now, task))
	p.adaptDemand(now, task, &demand, cell)
	return demand
}

// adaptDemand adds to the demand of a new instance what it needs on cell in particular.
func (p *Planner) adaptDemand(now int64, task *ledgerpb.Task, demand *timeline.Demand, cell *cellEntry) {
	if ledger.NeedsObject(task.Spec) {
		stagingTime := p.replicas.EstimateStagingTime(task, cell.Cell)
		demand.Work += computeWork(task.Spec, min(stagingTime, max(maxSuggestionHorizon, task.Spec.Deadline-now)))
		demand.End -= p.computeMoveAllowance(task, cell)
	}
	demand.Footprint = p.computeFootprint(task, cell)
	if ledger.IsStarted(task) {
		// A move occupies its target from its beginning.
		demand.OccupiedFrom = now
	}
	cell.avoidFall(now, task, demand)
	demand.Headroom.Heat += cell.getTransferHeadroom(task.Spec.Heat)
	p.requireStopReserve(task, cell, demand)
}

// requireStopReserve adds computeRequiredStopReserve to demand, which is that of a new instance of task on cell.
// It does so only if the task can reserve such a window there at once, so the reserve may delay a task but excludes none.
func (p *Planner) requireStopReserve(task *ledgerpb.Task, cell *cellEntry, demand *timeline.Demand) {
	reserve := computeRequiredStopReserve(task, cell, demand)
	if reserve == 0 {
		return
	}
	if rank := p.classifyTask(task, p.getTenant(task.Tenant)); task.StartedAt == 0 && rank != ledger.RankCritical && (rank < ledger.RankExcess || !p.isBacklogShort()) {
		return
	}
	budget, longer := cell.Timeline.Clone(), *demand
	ledger.AddReservations(&budget, task, cell.name, -1)
	longer.Work, longer.LatestStart = demand.Work+task.Spec.Power*reserve, task.Spec.Deadline-lifecycle.RejectionMargin
	p.committer.AddCost(1)
	if _, isFound := p.fitAroundDrains(cell, &budget, &longer, nil); isFound {
		demand.Work = longer.Work
	}
}

// getTransferHeadroom returns the heat that a new instance which makes heat leaves free for the cell's transfers.
func (c *cellEntry) getTransferHeadroom(heat int64) int64 {
	if 2*heat >= c.heatLimit || c.ObjectCount() == 0 {
		return 0
	}
	return c.transferHeat / transferHeadroomDivisor
}

// computeMoveAllowance returns the slack that the first profile of a task with
// state must leave. A large task survives a cut only by moving, so while others
// wait it starts only with time for that.
func (p *Planner) computeMoveAllowance(task *ledgerpb.Task, cell *cellEntry) int64 {
	spec := task.Spec
	if task.StartedAt != 0 || spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL || p.isBacklogShort() || !p.fleet.isLarge(spec) {
		return 0
	}
	return min(moveAllowanceFactor*p.replicas.EstimateTransferTime(cell.name, ledger.EstimateStateBytes(task)), estimates.ComputeInitialSlack(task)/2)
}

// checkHost returns why cell cannot have an instance of the task, whatever is free there.
func (p *Planner) checkHost(task *ledgerpb.Task, cell *cellEntry) (lifecycle.Cause, bool) {
	// A cell stays schedulable until the first scan in its gap, but would learn of a new instance only at its next contact.
	isInService := cell.isSchedulable && (task.Cell == cell.name && ledger.IsStarted(task) || !p.liveness.IsEnteringGap(p.getTime(), cell.Cell))
	return p.checkHostInService(task, cell, isInService && !p.avoidsGap(p.getTime(), task, cell))
}

// checkHostInService is checkHost with isInService in place of cell.isSchedulable.
func (p *Planner) checkHostInService(task *ledgerpb.Task, cell *cellEntry, isInService bool) (lifecycle.Cause, bool) {
	isEligible := isInService && (task.Spec.Exec == nil || cell.Record.Agent.GetExecUnavailable() == "") &&
		ledger.CanHost(cell.Record, task) && !p.isAvoided(task, cell) && !p.migrations.IsFailedTarget(p.getTime(), task, cell.name) &&
		p.replicas.CanRestore(p.getTime(), task, cell.Cell) && !p.liveness.AwaitsFencedCell(p.getTime(), task, cell.Cell) && p.fleet.canRestoreImage(p.getTime(), task, cell)
	return lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL}, !isEligible
}

func getEnd(profile []timeline.Grant) int64 { return profile[len(profile)-1].End }

// avoidFall makes demand, which is that of task, leave free what the cell's next fall is expected to take.
//
// An oscillation never leaves a cell idle: it binds no critical task, and no task that lacks
// a covering profile while the cell has much free load. Such jobs then use the next rises.
func (c *cellEntry) avoidFall(now int64, task *ledgerpb.Task, demand *timeline.Demand) {
	if !c.trend.HasPrediction(now) {
		return
	}
	lookahead, runTime := int64(estimates.RampLookahead), demand.Work/demand.Load.Power
	if demand.End-now-runTime > yieldingSlackFactor*runTime {
		lookahead = estimates.MinRampLookahead
	}
	demand.Headroom = c.trend.PredictRamp(now, min(lookahead, demand.Start-now+runTime+estimates.MinRampInterval))
	if mayAwaitRampEnd(task) {
		c.avoidWholeRamp(now, demand)
	}
	isTentative := needsWaiter(task) && (ledger.GetPriorityRank(task.Spec) == ledger.RankCritical || c.hasFreePart(now, unboundLoadDivisor))
	demand.Ceiling = c.trend.PredictReturn(now, isTentative)
}

// mayAwaitRampEnd reports whether the task's job may stay suspended, or pending, for as long as a ramp lasts.
func mayAwaitRampEnd(task *ledgerpb.Task) bool {
	return task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL && (!task.Spec.ForbidSuspension || !ledger.IsStarted(task))
}

// avoidWholeRamp makes demand leave free what a ramp takes until its expected end, if the job
// outlasts that and has ample slack. Every later step of the ramp would otherwise change its profile again.
func (c *cellEntry) avoidWholeRamp(now int64, demand *timeline.Demand) {
	if runTime := demand.Work / demand.Load.Power; runTime > estimates.RampPeriod && demand.End-now-runTime > minRampSlack {
		demand.OptionalHeadroom = c.trend.PredictRampEnd(now).Minus(demand.Headroom).Max(timeline.Load{})
		demand.Headroom = demand.Headroom.Plus(demand.OptionalHeadroom)
	}
}
