package planner

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// preemptionLevel is how far a plan may go to free capacity for a task.
type preemptionLevel int

const (
	// preemptNone takes only free load.
	preemptNone preemptionLevel = iota
	// preemptForShare is preemptByDelay for the tasks of a lower rank.
	preemptForShare
	// preemptByDelay changes the profiles of started tasks that still finish in time.
	preemptByDelay
	// preemptByRelocation also takes the profile from small tasks that can continue on another cell.
	preemptByRelocation
	// preemptByEviction also revokes reservations and takes profiles.
	preemptByEviction
)

// findPreemptionPlan returns a plan that preempts others for the task on another cell than
// that of its instance, or nil. It takes the first plan that costs no task its profile, and
// otherwise the cheapest.
func (p *Planner) findPreemptionPlan(now int64, task *ledgerpb.Task, earliestStart int64, rank ledgerpb.Rank, level preemptionLevel) *cellPlan {
	limiter := p.fleet.findSearchLimiter(task, rank)
	if limiter != nil && limiter.isExhausted(now) {
		return nil
	}
	var best *cellPlan
	sampleCount, remainingAttempts := p.countPreemptionProbes(task, rank, level)
	costBefore := p.committer.GetCost()
	minLoad, start := getMinLoad(task.Spec), max(earliestStart, task.Spec.EarliestStart)
	isScreened := level < preemptByEviction && rank != ledger.RankCritical && !p.isBacklogShort()
	demand, relocatedPower := p.newDemand(now, task, lifecycle.ComputeNewInstanceWork(now, task)), int64(0)
	if level == preemptByRelocation {
		relocatedPower = task.Spec.Power / minRelocationRatio
	}
	p.fleet.sampleCells(now, task, sampleCount, false, func(cell *cellEntry) bool {
		fall := cell.trend.PredictRamp(now, estimates.RampLookahead)
		if cell.name == task.Cell && ledger.IsStarted(task) || !minLoad.FitsIn(cell.Timeline.At(start).Limit.Minus(fall)) {
			return false
		}
		if isScreened && fall != (timeline.Load{}) {
			// The cell's jobs need their slack for the rest of the ramp.
			return false
		}
		if level != preemptByEviction && cell.TaskCount() >= ledger.MaxTasksPerCell {
			// Only an eviction frees a slot.
			return false
		}
		if _, isBlocked := p.checkHost(task, cell); isBlocked || !p.fleet.mayPostponeOn(now, task, cell) {
			return false
		}
		p.committer.AddCost(2)
		if !isScreened || cell.hasSpareWork(now, &demand, relocatedPower) {
			if plan := p.newCellPlan(now, cell); plan.planPreemption(task, start, rank, level) && (best == nil || plan.isBetterThan(best)) {
				best = plan
				p.scratch.retainLastPlan()
			}
		}
		remainingAttempts--
		return remainingAttempts == 0 || p.committer.GetCost() >= costBefore+maxPreemptionCost ||
			best != nil && best.droppedWork == 0 && (best.incoming[0].Start == start || rank != ledger.RankCritical)
	})
	if best != nil {
		best = p.delayPlanForSaves(best, task, level)
	}
	if limiter != nil {
		limiter.debt += p.committer.GetCost() - costBefore
	}
	return best
}

// countPreemptionProbes returns how many cells a search for victims samples, and on how many eligible ones it tries.
func (p *Planner) countPreemptionProbes(task *ledgerpb.Task, rank ledgerpb.Rank, level preemptionLevel) (sampleCount, attemptCount int) {
	switch {
	case p.costRate.isIdle():
		return idleProbeCount, idleProbeCount
	case p.fleet.isLarge(task.Spec) && (rank == ledger.RankCritical || task.StartedAt != 0 || level == preemptByRelocation):
		return probeCount, probeCount
	}
	return probeCount, preemptionProbeCount
}

// planPreemption adds the task, which has the class rank, to the plan from earliestStart on, if others can yield to it.
func (c *cellPlan) planPreemption(task *ledgerpb.Task, earliestStart int64, rank ledgerpb.Rank, level preemptionLevel) bool {
	if rank == ledger.RankLease {
		return false
	}
	fixed := &c.planner.scratch.budget
	demand := c.planner.newCellDemand(c.now, task, c.cell)
	demand.Start = max(demand.Start, earliestStart)
	if demand.Footprint.Get(timeline.Slots) > 0 {
		c.addOccupants(demand.Footprint)
	}
	if ledger.HasAdvanceReservation(task) && task.Cell == c.cell.name {
		c.budget.RemoveGrant(ledger.GetOccupation(task, task.Cell))
	}
	c.candidates = slices.DeleteFunc(c.candidates, func(candidate preemptionCandidate) bool {
		if candidate.task.Id == task.Id {
			c.budget.RemoveProfile(candidate.profile)
		}
		return candidate.task.Id == task.Id
	})
	c.rank, c.incomingID = rank, task.Id
	c.classifyCandidates(task, demand.Start, level)
	fixed.CopyFrom(&c.budget, c.now)
	for index := range c.candidates {
		candidate := &c.candidates[index]
		if candidate.canReschedule {
			fixed.RemoveProfile(candidate.profile)
		}
		if candidate.canEvict && demand.Footprint.Get(timeline.Slots) > 0 {
			fixed.RemoveGrant(c.getOccupation(candidate))
		}
	}
	for range maxPreemptionRounds {
		if !c.fitIncoming(task, fixed, &demand) {
			return false
		}
		c.budget.AddGrant(c.incomingOccupation)
		c.budget.AddProfile(c.incoming)
		if c.resolveOvercommit() {
			c.countEvictions()
			c.planner.addStopReserve(c.now, task, c.cell, &c.budget, &demand, c.incoming)
			return c.droppedPeerWork <= c.estimatePreservedWork(task)
		}
		// The candidates that could not yield stay as they are in the next round.
		for index := range c.candidates {
			if candidate := &c.candidates[index]; candidate.canReschedule && c.isInOvercommit(candidate) {
				candidate.canReschedule = false
				fixed.AddProfile(candidate.original)
			}
		}
		c.resetCandidates()
		c.removeIncoming()
	}
	return false
}

// fitIncoming sets the incoming profile to a fit of demand in fixed, and evicts the candidates whose footprint it needs.
func (c *cellPlan) fitIncoming(task *ledgerpb.Task, fixed *timeline.Timeline, demand *timeline.Demand) bool {
	var found bool
	c.incoming, found = c.planner.fitAroundDrains(c.cell, fixed, demand, c.incoming)
	if !found {
		return false
	}
	c.incomingOccupation = demand.GetOccupation(c.incoming)
	if task.Spec.UnpackedBytes > 0 && findStorageWait(c.now, fixed, task, c.incomingOccupation).IsFound() {
		return false
	}
	_, lacksCopies := c.planner.replicas.CheckCopyStorage(c.now, task, c.cell.Cell, c.incomingOccupation)
	return (!lacksCopies || c.ignoresCopies) && c.evictCandidates(task, c.incomingOccupation)
}

func (c *cellPlan) resetCandidates() {
	for index := range c.candidates {
		c.resetCandidate(&c.candidates[index])
	}
}

// resetCandidate undoes the plan's changes to the candidate.
func (c *cellPlan) resetCandidate(candidate *preemptionCandidate) {
	if candidate.eviction != nil {
		c.budget.AddGrant(c.getOccupation(candidate))
	}
	if candidate.isChanged {
		c.setProfile(candidate, candidate.original)
	}
	candidate.isChanged = false
	candidate.isDropped = false
	candidate.eviction = nil
}

func (c *cellPlan) removeIncoming() {
	c.budget.RemoveProfile(c.incoming)
	c.budget.RemoveGrant(c.incomingOccupation)
}

// estimatePreservedWork returns the work that the task keeps by getting capacity on the plan's cell.
func (c *cellPlan) estimatePreservedWork(task *ledgerpb.Task) int64 {
	work := ledger.EstimateWorkDone(task, c.now)
	if ledger.IsStarted(task) && task.Cell != c.cell.name {
		work -= lifecycle.EstimateLostWork(c.now, task, lifecycle.InterruptionMove)
	}
	return work
}

// classifyCandidates decides what each candidate gives up for the task, which needs capacity from start on.
func (c *cellPlan) classifyCandidates(task *ledgerpb.Task, start int64, level preemptionLevel) {
	if isRecentlyPreempted(c.now, task) {
		level = min(level, preemptByDelay)
	}
	p, preemptor := c.planner, c.planner.getTenant(task.Tenant)
	canRelocate := level >= preemptByRelocation && task.Spec.Power-c.budget.At(start).Free().Power <= p.computeRelocatablePower(c.now, task)
	for index := range c.candidates {
		candidate := &c.candidates[index]
		candidate.rank = p.classifyTaskAgainst(candidate.task, p.getTenant(candidate.task.Tenant), preemptor)
		candidate.setPermissions(c.now, task, c.rank, level)
		candidate.canEvict = candidate.canLoseProfile && !ledger.HasJobExited(candidate.task)
		isProtected := candidate.rank == ledger.RankCritical || ledger.IsBeyondShare(c.rank) && !ledger.IsBeyondShare(candidate.rank)
		if canRelocate && candidate.isRunning && !isProtected && p.isRelocatable(c.now, candidate.task, task) {
			candidate.isRelocatable = true
			candidate.canLoseProfile = true
			candidate.canReschedule = true
		}
	}
}

// isRecentlyPreempted reports whether the task has just lost its reservation to
// another. It may not evict in turn, so evictions cannot form a cycle.
func isRecentlyPreempted(now int64, task *ledgerpb.Task) bool {
	return task.Eviction.GetCause() == preemption.CausePreemption && now < task.Decision.DecidedAt+minRetryDelay
}

// setPermissions decides what the candidate gives up for a task of the class rank.
// A started candidate loses its profile only to a critical task, to a tenant within
// its share if its own is beyond, or to a task that outranks it and has run for longer. A reserved
// window also yields to an interrupted task of at least its power. Only a critical task shortens a save.
func (candidate *preemptionCandidate) setPermissions(now int64, task *ledgerpb.Task, rank ledgerpb.Rank, level preemptionLevel) {
	canEvict, isPeerOrLower := level == preemptByEviction, candidate.rank <= rank || candidate.rank <= ledger.RankStandard && rank >= ledger.RankBatch
	switch {
	case candidate.task.Move != nil:
		candidate.canLoseProfile = canEvict && rank == ledger.RankCritical && candidate.rank < rank
		candidate.canReschedule = candidate.canLoseProfile
	case candidate.rank == ledger.RankLease:
		candidate.canLoseProfile, candidate.canReschedule = true, true
	case level == preemptNone, level == preemptForShare && candidate.rank >= rank:
	case candidate.isRunning:
		isOutranked := candidate.rank < rank && (rank == ledger.RankCritical || ledger.IsBeyondShare(candidate.rank))
		hasRunLess := ledger.EstimateWorkDone(candidate.task, now)/candidate.task.Spec.Power < ledger.EstimateWorkDone(task, now)/task.Spec.Power
		candidate.canLoseProfile = canEvict && (isOutranked || candidate.rank != ledger.RankCritical && hasRunLess && outranks(task, rank, candidate))
		isExempt := candidate.task.Decision.Version >= maxPostponedVersion && rank != ledger.RankCritical && task.StartedAt == 0
		candidate.canReschedule = candidate.canLoseProfile || isPeerOrLower && !candidate.task.Spec.ForbidSuspension && candidate.slack > minRun && !isExempt
	default:
		isOutranked := candidate.rank < rank && (task.StartedAt == 0 || rank == ledger.RankCritical || ledger.IsBeyondShare(candidate.rank))
		candidate.canLoseProfile = canEvict && (isOutranked || task.StartedAt != 0 && candidate.rank != ledger.RankCritical && candidate.task.Spec.Power <= task.Spec.Power)
		candidate.canReschedule = candidate.canLoseProfile
	}
}

// outranks reports whether task, which has rank, precedes the started candidate: by rank, then by priority, then by the earlier first start.
func outranks(task *ledgerpb.Task, rank ledgerpb.Rank, candidate *preemptionCandidate) bool {
	other := candidate.task
	return cmp.Or(cmp.Compare(rank, candidate.rank), cmp.Compare(task.Spec.Priority, other.Spec.Priority), cmp.Compare(other.StartedAt, task.StartedAt)) > 0
}

// isBetterThan orders plans for one task by the work that they lose, and then by when it finishes.
func (c *cellPlan) isBetterThan(other *cellPlan) bool {
	return cmp.Or(cmp.Compare(c.droppedWork, other.droppedWork), cmp.Compare(getEnd(c.incoming), getEnd(other.incoming)),
		cmp.Compare(c.changedCount, other.changedCount)) < 0
}
