package planner

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxRoomRounds bounds how often makeRoom fits a task again around the holders that could not yield.
const maxRoomRounds = 3

// maxRoomEffort ends a search for room among cells with very many tasks.
const maxRoomEffort = 3 * tickEffort

// maxPostponedVersion is the decision version from which a task is no longer postponed for ordinary ones.
const maxPostponedVersion = 16

// force is how far a draft may go to make room for a task.
type force int

const (
	// forceNone takes only free load, and in a draft that of overrunning jobs.
	forceNone force = iota
	// forcePostpone changes the profiles of started tasks that still finish in time.
	forcePostpone
	// forceRelocate also takes the profile from small tasks that can continue on another cell.
	forceRelocate
	// forceEvict also revokes reservations and takes profiles.
	forceEvict
)

// findRoom returns a draft that makes room for the task on another cell than
// its own, or nil. It takes the first draft that costs no task its profile, and
// otherwise the cheapest.
func (p *Planner) findRoom(now int64, task *ledgerpb.Task, earliestStart int64, rank class, limit force) *cellPlan {
	var best *cellPlan
	remainingAttempts, effortLimit := roomProbeCount, p.getEffort()+maxRoomEffort
	if p.fleet.isLarge(task.Spec) && (rank == classCritical || task.StartedAt != 0 || limit == forceRelocate) {
		remainingAttempts = probeCount
	}
	minLoad, start := getMinLoad(task.Spec), max(earliestStart, task.Spec.EarliestStart)
	p.fleet.sampleCells(now, task, probeCount, false, func(cell *cellEntry) bool {
		if cell.name == task.Cell || !minLoad.FitsIn(cell.Timeline.At(start).Limit.Minus(cell.cut.getHeadroom(now))) {
			return false
		}
		if _, isBlocked := p.checkHost(task, cell); isBlocked || p.mustAvoid(now, task, cell) {
			return false
		}
		if plan := p.newCellPlan(now, cell); plan.makeRoom(task, start, rank, limit) && (best == nil || plan.isBetterThan(best)) {
			best = plan
			p.scratch.keepPlan()
		}
		remainingAttempts--
		return remainingAttempts == 0 || p.getEffort() >= effortLimit ||
			best != nil && best.droppedWork == 0 && (best.incoming[0].Start == start || rank != classCritical)
	})
	return best
}

// makeRoom adds the task, which has the class rank, to the draft from earliestStart on, if others can yield to it.
func (c *cellPlan) makeRoom(task *ledgerpb.Task, earliestStart int64, rank class, limit force) bool {
	if rank == classOverrun {
		return false
	}
	fixed := &c.planner.scratch.budget
	demand := c.planner.newCellDemand(c.now, task, c.cell)
	demand.Start = max(demand.Start, earliestStart)
	c.holders = slices.DeleteFunc(c.holders, func(holder holder) bool {
		if holder.task.Id == task.Id {
			c.budget.RemoveProfile(holder.profile)
		}
		return holder.task.Id == task.Id
	})
	c.rank = rank
	if demand.Footprint.Slots > 0 {
		c.addOccupants(demand.Footprint)
	}
	c.classifyHolders(task, demand.Start, limit)
	fixed.CopyFrom(&c.budget, c.now)
	for index := range c.holders {
		holder := &c.holders[index]
		if holder.canYield {
			fixed.RemoveProfile(holder.profile)
		}
		if holder.canEvict && demand.Footprint.Slots > 0 {
			fixed.RemoveGrant(c.getOccupation(holder))
		}
	}
	c.reserveGracePeriods(fixed, &demand)
	for range maxRoomRounds {
		var found bool
		if c.incoming, found = fixed.Fit(&demand, c.incoming); !found {
			return false
		}
		c.incomingOccupation = demand.GetOccupation(c.incoming)
		_, lacksCopies := c.planner.custodian.checkCopyStorage(c.now, task, c.cell.Cell, c.incomingOccupation)
		if lacksCopies || !c.evictHolders(task, c.incomingOccupation) {
			return false
		}
		c.budget.AddGrant(c.incomingOccupation)
		c.budget.AddProfile(c.incoming)
		if c.resolveOvercommit() {
			c.countEvictions()
			return c.droppedPeerWork <= c.estimateRescuedWork(task)
		}
		// The holders that could not yield stay as they are in the next round.
		for index := range c.holders {
			if holder := &c.holders[index]; holder.canYield && c.isInOvercommit(holder) {
				holder.canYield = false
				fixed.RemoveProfile(truncateProfile(holder.original, holder.graceEnd))
				fixed.AddProfile(holder.original)
			}
		}
		for index := range c.holders {
			c.resetHolder(&c.holders[index])
		}
		c.removeIncoming()
	}
	return false
}

// resetHolder undoes the draft's changes to the holder.
func (c *cellPlan) resetHolder(h *holder) {
	if h.eviction != nil {
		c.budget.AddGrant(c.getOccupation(h))
	}
	if h.isChanged {
		c.setProfile(h, h.original)
	}
	h.isChanged, h.isDropped, h.eviction = false, false, nil
}

func (c *cellPlan) removeIncoming() {
	c.budget.RemoveProfile(c.incoming)
	c.budget.RemoveGrant(c.incomingOccupation)
}

// reserveGracePeriods adds to fixed the grace period of each running holder that may lose
// its profile. It adds none if demand would then not fit, so a grace period delays a task but never excludes it.
func (c *cellPlan) reserveGracePeriods(fixed *timeline.Timeline, demand *timeline.Demand) {
	for index := range c.holders {
		if h := &c.holders[index]; h.isRunning && h.canLose && getGracePeriod(c.now, h.task) > 0 {
			h.graceEnd = c.now + getGracePeriod(c.now, h.task)
			c.graceEnd = max(c.graceEnd, h.graceEnd)
			fixed.AddProfile(truncateProfile(h.original, h.graceEnd))
		}
	}
	if c.graceEnd == 0 {
		return
	}
	if _, found := fixed.Fit(demand, nil); found {
		return
	}
	for index := range c.holders {
		h := &c.holders[index]
		fixed.RemoveProfile(truncateProfile(h.original, h.graceEnd))
		h.graceEnd = 0
	}
	c.graceEnd = 0
}

// estimateRescuedWork returns the work that the task keeps by getting room on the draft's cell.
func (c *cellPlan) estimateRescuedWork(task *ledgerpb.Task) int64 {
	work := ledger.EstimateWorkDone(task, c.now)
	if ledger.IsStarted(task) && task.Cell != c.cell.name {
		work -= estimateLostWork(c.now, task, interruptionMove)
	}
	return work
}

// classifyHolders decides what each holder gives up for the task, which needs room from start on.
func (c *cellPlan) classifyHolders(task *ledgerpb.Task, start int64, limit force) {
	if isRecentlyPreempted(c.now, task) {
		limit = min(limit, forcePostpone)
	}
	p, applicant := c.planner, c.planner.getTenant(task.Tenant)
	canRelocate := limit >= forceRelocate && task.Spec.Power-c.budget.At(start).Free().Power <= p.computeRelocatablePower(c.now, task)
	for index := range c.holders {
		h := &c.holders[index]
		h.rank = p.classifyAgainst(h.task, p.getTenant(h.task.Tenant), applicant)
		h.setPermissions(c.now, task, c.rank, limit)
		h.canEvict = h.canLose && (limit != forceNone || c.evictsOverruns)
		isProtected := h.rank == classCritical || c.rank == classOverShare && h.rank != classOverShare
		if canRelocate && h.isRunning && !isProtected && p.isRelocatable(c.now, h.task, task) {
			h.isRelocatable, h.canLose, h.canYield = true, true, true
		}
	}
}

// isRecentlyPreempted reports whether the task has just lost its reservation to
// another. It may not evict in turn, so evictions cannot form a cycle.
func isRecentlyPreempted(now int64, task *ledgerpb.Task) bool {
	return task.Decision.GetReason() == umbrav1.ReasonCode_REASON_CODE_PREEMPTED && now < task.Decision.DecidedAt+minRetryDelay
}

// setPermissions decides what the holder gives up for a task of the class rank.
// A started holder loses its profile only to a critical task, to a tenant within
// its share if its own is beyond, or to a task that has run for longer. A reserved
// window also yields to an interrupted task of at least its power.
func (h *holder) setPermissions(now int64, task *ledgerpb.Task, rank class, limit force) {
	canEvict, isPeerOrLower := limit == forceEvict, h.rank <= rank || h.rank == classStandard && rank == classBatch
	switch {
	case h.task.Move != nil:
	case h.rank == classOverrun:
		h.canLose, h.canYield = true, true
	case limit == forceNone:
	case h.isRunning:
		isOutranked := h.rank < rank && (rank == classCritical || h.rank == classOverShare)
		hasRunLess := ledger.EstimateWorkDone(h.task, now)/h.task.Spec.Power < ledger.EstimateWorkDone(task, now)/task.Spec.Power
		h.canLose = canEvict && (isOutranked || isPeerOrLower && h.rank != classCritical && hasRunLess)
		isSpared := h.task.Decision.Version >= maxPostponedVersion && rank != classCritical && task.StartedAt == 0
		h.canYield = h.canLose || isPeerOrLower && !h.task.Spec.ForbidSuspension && h.slack > minRun && !isSpared
	default:
		isOutranked := h.rank < rank && (task.StartedAt == 0 || rank == classCritical || h.rank == classOverShare)
		h.canLose = canEvict && (isOutranked || task.StartedAt != 0 && h.rank != classCritical && h.task.Spec.Power <= task.Spec.Power)
		h.canYield = h.canLose
	}
}

// isBetterThan orders drafts for one task by the work that they lose, and then by when it finishes.
func (c *cellPlan) isBetterThan(other *cellPlan) bool {
	return cmp.Or(cmp.Compare(c.droppedWork, other.droppedWork), cmp.Compare(getEnd(c.incoming), getEnd(other.incoming)),
		cmp.Compare(c.changedCount, other.changedCount)) < 0
}

// admit gives task, the new record for which makeRoom made room, its profile
// and decision. It returns the next revisions of the tasks that yield.
func (c *cellPlan) admit(task *ledgerpb.Task) []*ledgerpb.Task {
	displaced := c.listRevisions(umbrav1.ReasonCode_REASON_CODE_PREEMPTED)
	c.removeIncoming()
	why := findShortfall(&c.budget, max(c.now, task.Spec.EarliestStart), task)
	c.planner.assignProfile(c.now, task, c.cell, c.incoming)
	decideWithCause(c.now, task, why)
	return displaced
}
