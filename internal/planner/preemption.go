package planner

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// preemptionLevel is how far a plan may go to free capacity for a task.
type preemptionLevel int

const (
	// preemptNone takes only free load, and in a plan that of overrunning jobs.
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
// that of its instance and excludedCells, or nil. It takes the first plan that costs no task its profile, and
// otherwise the cheapest.
func (p *Planner) findPreemptionPlan(now int64, task *ledgerpb.Task, earliestStart int64, rank ledgerpb.Rank, level preemptionLevel, excludedCells ...string) *cellPlan {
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
		fall := cell.trend.predictRamp(now, rampLookahead)
		if cell.name == task.Cell && ledger.IsStarted(task) || slices.Contains(excludedCells, cell.name) || !minLoad.FitsIn(cell.Timeline.At(start).Limit.Minus(fall)) {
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
	if c.evictsOverruns {
		c.extendOverrunOccupations()
	}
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
	c.reserveGracePeriods(fixed, &demand)
	for range maxPreemptionRounds {
		if !c.fitAfterSaves(task, fixed, demand) {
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
				fixed.RemoveProfile(truncateProfile(candidate.original, candidate.graceEnd))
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

// reserveGracePeriods adds to fixed the grace period of each running candidate that may lose its profile, or the save time of one
// that needs no signal and would be fenced. If demand would then not fit, it halves the save time, and finally adds nothing. So they delay a task but never exclude it.
func (c *cellPlan) reserveGracePeriods(fixed *timeline.Timeline, demand *timeline.Demand) {
	var savingTask *ledgerpb.Task
	var addedBytes int64
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.needsSaveTime(c.now) {
			savingTask = candidate.task
			addedBytes += getUncountedSaveBytes(savingTask)
		}
	}
	if savingTask != nil {
		for saveTime := c.planner.estimateSharedSaveTime(savingTask, addedBytes); saveTime >= minShortenedSaveTime; saveTime /= 2 {
			if c.tryGracePeriods(fixed, demand, saveTime) {
				return
			}
		}
	}
	c.tryGracePeriods(fixed, demand, 0)
}

// needsSaveTime reports whether the candidate may lose its profile, would then be fenced, and can save its state without a grace period.
func (candidate *preemptionCandidate) needsSaveTime(now int64) bool {
	spec := candidate.task.Spec
	return candidate.isRunning && candidate.canLoseProfile && spec.ForbidSuspension && spec.StopGracePeriod == 0 && canSaveOnRequest(now, candidate.task)
}

// tryGracePeriods is reserveGracePeriods for one saveTime. It returns false, and adds nothing, if demand would not fit.
func (c *cellPlan) tryGracePeriods(fixed *timeline.Timeline, demand *timeline.Demand, saveTime int64) bool {
	for index := range c.candidates {
		candidate := &c.candidates[index]
		if !candidate.isRunning || !candidate.canLoseProfile {
			continue
		}
		duration := lifecycle.GetGracePeriod(c.now, candidate.task)
		if candidate.needsSaveTime(c.now) {
			duration = saveTime
		}
		if duration > 0 {
			candidate.graceEnd = c.now + duration
			c.graceEnd = max(c.graceEnd, candidate.graceEnd)
			fixed.AddProfile(truncateProfile(candidate.original, candidate.graceEnd))
		}
	}
	if c.graceEnd == 0 {
		return true
	}
	if _, found := fixed.Fit(demand, nil); found {
		return true
	}
	for index := range c.candidates {
		candidate := &c.candidates[index]
		fixed.RemoveProfile(truncateProfile(candidate.original, candidate.graceEnd))
		candidate.graceEnd = 0
	}
	c.graceEnd = 0
	return false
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
		candidate.canEvict = candidate.canLoseProfile && !candidate.task.HasJobEnded && (level != preemptNone || c.evictsOverruns)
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
	return task.Decision.GetReason() == umbrav1.ReasonCode_REASON_CODE_PREEMPTED && now < task.Decision.DecidedAt+minRetryDelay
}

// setPermissions decides what the candidate gives up for a task of the class rank.
// A started candidate loses its profile only to a critical task, to a tenant within
// its share if its own is beyond, or to a task that has run for longer. A reserved
// window also yields to an interrupted task of at least its power.
func (candidate *preemptionCandidate) setPermissions(now int64, task *ledgerpb.Task, rank ledgerpb.Rank, level preemptionLevel) {
	canEvict, isPeerOrLower := level == preemptByEviction, candidate.rank <= rank || candidate.rank <= ledger.RankStandard && rank >= ledger.RankBatch
	switch {
	case candidate.task.Move != nil && (!isSavingForQuota(candidate.task) || candidate.task.Tenant != task.Tenant):
	case candidate.rank == ledger.RankLease:
		candidate.canLoseProfile, candidate.canReschedule = true, true
	case level == preemptNone, level == preemptForShare && candidate.rank >= rank:
	case candidate.isRunning:
		isOutranked := candidate.rank < rank && (rank == ledger.RankCritical || ledger.IsBeyondShare(candidate.rank))
		hasRunLess := ledger.EstimateWorkDone(candidate.task, now)/candidate.task.Spec.Power < ledger.EstimateWorkDone(task, now)/task.Spec.Power
		candidate.canLoseProfile = canEvict && (isOutranked || isPeerOrLower && candidate.rank != ledger.RankCritical && hasRunLess)
		isExempt := candidate.task.Decision.Version >= maxPostponedVersion && rank != ledger.RankCritical && task.StartedAt == 0
		candidate.canReschedule = candidate.canLoseProfile || isPeerOrLower && !candidate.task.Spec.ForbidSuspension && candidate.slack > minRun && !isExempt
	default:
		isOutranked := candidate.rank < rank && (task.StartedAt == 0 || rank == ledger.RankCritical || ledger.IsBeyondShare(candidate.rank))
		candidate.canLoseProfile = canEvict && (isOutranked || task.StartedAt != 0 && candidate.rank != ledger.RankCritical && candidate.task.Spec.Power <= task.Spec.Power)
		candidate.canReschedule = candidate.canLoseProfile
	}
}

// isBetterThan orders plans for one task by the work that they lose, and then by when it finishes.
func (c *cellPlan) isBetterThan(other *cellPlan) bool {
	return cmp.Or(cmp.Compare(c.droppedWork, other.droppedWork), cmp.Compare(getEnd(c.incoming), getEnd(other.incoming)),
		cmp.Compare(c.changedCount, other.changedCount)) < 0
}
