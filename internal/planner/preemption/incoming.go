package preemption

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Level is how far a plan may go to free capacity for a task.
type Level int

const (
	// LevelNone takes only free load.
	LevelNone Level = iota
	// LevelShare is LevelDelay for the tasks of a lower rank.
	LevelShare
	// LevelSlack is LevelDelay for the jobs that a SlackFilter selects, and only for a start at once.
	LevelSlack
	// LevelDueStart is LevelDelay for the tasks of at most the same rank, and only for a start at once.
	// It spares a cell on which a job is expected to overrun, because postponed work would take the time that its lease needs.
	LevelDueStart
	// LevelDelay changes the profiles of started tasks that still finish in time.
	LevelDelay
	// LevelRelocation also takes the profile from small tasks that can continue on another cell.
	LevelRelocation
	// LevelEviction also revokes reservations and takes profiles.
	LevelEviction
)

// AddTask adds the task, which has the class rank, to the plan from earliestStart on, if others can yield to it.
func (c *Plan) AddTask(task *ledgerpb.Task, earliestStart int64, rank ledgerpb.Rank, level Level) bool {
	if rank == ledger.RankLease || level == LevelDueStart && c.expectsOverrun() {
		return false
	}
	fixed := &c.fixed
	demand := c.host.NewDemand(c.now, task)
	demand.Start = max(demand.Start, earliestStart)
	if level == LevelSlack || level == LevelDueStart {
		demand.LatestStart = min(demand.LatestStart, demand.Start)
	}
	if demand.Footprint.Get(timeline.Slots) > 0 {
		c.addOccupants(demand.Footprint)
	}
	if ledger.HasAdvanceReservation(task) && task.Cell == c.Cell.Name {
		c.budget.RemoveGrant(ledger.GetOccupation(task, task.Cell))
	}
	c.candidates = slices.DeleteFunc(c.candidates, func(candidate candidateTask) bool {
		if candidate.task.Id == task.Id {
			c.budget.RemoveProfile(candidate.profile)
		}
		return candidate.task.Id == task.Id
	})
	c.Rank, c.incomingID = rank, task.Id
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
	fixed.AddProfile(c.KeptGrants)
	var drainLoss int64
	for range maxPreemptionRounds {
		if !c.fitIncoming(task, fixed, &demand) {
			return false
		}
		c.budget.AddGrant(c.IncomingOccupation)
		c.budget.AddProfile(c.Incoming)
		if c.resolveOvercommit() {
			drains := c.listDrains()
			loss := drains.EstimateLoss(c.now, c.Cell, task, c.Incoming, &c.budget, true)
			if loss <= drainLoss {
				if c.delaysOthersByDrains(drains) {
					return false
				}
				c.countEvictions()
				c.host.AddStopReserve(c.now, task, &c.budget, &demand, c.Incoming)
				return c.droppedPeerWork <= c.estimatePreservedWork(task)
			}
			demand.Work, drainLoss = demand.Work+loss-drainLoss, loss
			c.changedCount, c.DroppedWork, c.droppedPeerWork = 0, 0, 0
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

// expectsOverrun reports whether a job on the cell overruns, or is predicted to.
func (c *Plan) expectsOverrun() bool {
	for task := range c.Cell.StartedTasks {
		if ledger.IsOverrunning(task) || ledger.GetExpectedDuration(task) > task.Spec.Duration {
			return true
		}
	}
	return false
}

// fitIncoming sets the incoming profile to a fit of demand in fixed, and evicts the candidates whose footprint it needs.
func (c *Plan) fitIncoming(task *ledgerpb.Task, fixed *timeline.Timeline, demand *timeline.Demand) bool {
	var found bool
	c.Incoming, found = c.host.FitIncoming(c.now, task, fixed, demand, !c.IgnoresCopies)
	if !found {
		return false
	}
	c.IncomingOccupation = demand.GetOccupation(c.Incoming)
	return c.evictCandidates(task, c.IncomingOccupation)
}

func (c *Plan) resetCandidates() {
	for index := range c.candidates {
		c.resetCandidate(&c.candidates[index])
	}
}

// resetCandidate undoes the plan's changes to the candidate.
func (c *Plan) resetCandidate(candidate *candidateTask) {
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

func (c *Plan) removeIncoming() {
	c.budget.RemoveProfile(c.Incoming)
	c.budget.RemoveGrant(c.IncomingOccupation)
}

// estimatePreservedWork returns the work that the task keeps by getting capacity on the plan's cell.
func (c *Plan) estimatePreservedWork(task *ledgerpb.Task) int64 {
	work := ledger.EstimateWorkDone(task, c.now)
	if ledger.IsStarted(task) && task.Cell != c.Cell.Name {
		work -= lifecycle.EstimateLostWork(c.now, task, lifecycle.InterruptionMove)
	}
	return work
}

// classifyCandidates decides what each candidate gives up for the task, which needs capacity from start on.
func (c *Plan) classifyCandidates(task *ledgerpb.Task, start int64, level Level) {
	if isRecentlyPreempted(c.now, task) {
		level = min(level, LevelDelay)
	}
	canRelocate := level >= LevelRelocation && task.Spec.Power-c.budget.At(start).Free().Power <= c.host.ComputeRelocatablePower(c.now, task)
	for index := range c.candidates {
		candidate := &c.candidates[index]
		candidate.rank = c.host.ComputeRank(candidate.task, task)
		if candidate.rank != ledger.RankLease && c.Rank != ledger.RankCritical && candidate.task.Tenant == task.Tenant && candidate.task.Spec.Priority >= task.Spec.Priority {
			// Each is ranked without its own usage, which would let the larger one evict the smaller.
			candidate.rank = max(candidate.rank, c.Rank)
		}
		candidate.setPermissions(c.now, task, c.Rank, level)
		if level == LevelSlack && candidate.canReschedule && candidate.rank != ledger.RankLease {
			candidate.canReschedule = c.host.NewSlackFilter(c.now, task).matchesCandidate(candidate, c.Rank)
		}
		candidate.canEvict = candidate.canLoseProfile && !ledger.HasJobExited(candidate.task)
		isProtected := candidate.rank == ledger.RankCritical || ledger.IsBeyondShare(c.Rank) && !ledger.IsBeyondShare(candidate.rank)
		if canRelocate && candidate.isRunning && !isProtected && c.host.IsRelocatable(c.now, candidate.task, task) {
			candidate.isRelocatable = true
			candidate.canLoseProfile = true
			candidate.canReschedule = true
		}
	}
}

// isRecentlyPreempted reports whether the task has just lost its reservation to
// another. It may not evict in turn, so evictions cannot form a cycle.
func isRecentlyPreempted(now int64, task *ledgerpb.Task) bool {
	return task.Eviction.GetCause() == CausePreemption && now < task.Decision.DecidedAt+evictionDelay
}

// setPermissions decides what the candidate gives up for a task of the class rank.
// A started candidate loses its profile only to a critical task, to a tenant within
// its share if its own is beyond, or to a task that outranks it and has run for longer. A reserved
// window also yields to an interrupted task of at least its power. Only a critical task shortens a save.
func (candidate *candidateTask) setPermissions(now int64, task *ledgerpb.Task, rank ledgerpb.Rank, level Level) {
	canEvict, isPeerOrLower := level == LevelEviction, candidate.rank <= rank || candidate.rank <= ledger.RankStandard && rank >= ledger.RankBatch
	switch {
	case candidate.task.Move != nil:
		candidate.canLoseProfile = canEvict && rank == ledger.RankCritical && candidate.rank < rank
		candidate.canReschedule = candidate.canLoseProfile
	case candidate.rank == ledger.RankLease:
		candidate.canLoseProfile, candidate.canReschedule = true, true
	case level == LevelNone, level == LevelShare && candidate.rank >= rank, level == LevelDueStart && candidate.rank > rank:
	case level == LevelSlack:
		candidate.canReschedule = candidate.isRunning && isPeerOrLower && !candidate.task.Spec.ForbidSuspension
	case candidate.isRunning:
		isOutranked := candidate.rank < rank && (rank == ledger.RankCritical || ledger.IsBeyondShare(candidate.rank))
		hasRunLess := task.StartedAt != 0 && ledger.EstimateWorkDone(candidate.task, now)/candidate.task.Spec.Power < ledger.EstimateWorkDone(task, now)/task.Spec.Power
		candidate.canLoseProfile = canEvict && (isOutranked || candidate.rank != ledger.RankCritical && hasRunLess && ledger.Outranks(task, rank, candidate.task, candidate.rank))
		isExempt := candidate.task.Decision.Version >= maxPostponedVersion && rank != ledger.RankCritical && task.StartedAt == 0
		candidate.canReschedule = candidate.canLoseProfile || isPeerOrLower && !candidate.task.Spec.ForbidSuspension && candidate.slack > minInterruption && !isExempt
	default:
		isOutranked := candidate.rank < rank && (task.StartedAt == 0 || rank == ledger.RankCritical || ledger.IsBeyondShare(candidate.rank))
		candidate.canLoseProfile = canEvict && (isOutranked || task.StartedAt != 0 && candidate.rank != ledger.RankCritical && candidate.task.Spec.Power <= task.Spec.Power)
		candidate.canReschedule = candidate.canLoseProfile
	}
}

// IsBetterThan orders plans for one task by the work that they lose, and then by when it finishes.
func (c *Plan) IsBetterThan(other *Plan) bool {
	return cmp.Or(cmp.Compare(c.DroppedWork, other.DroppedWork), cmp.Compare(getEnd(c.Incoming), getEnd(other.Incoming)),
		cmp.Compare(c.changedCount, other.changedCount)) < 0
}

// FindIncomingShortfall returns what keeps task, which AddTask has added, from running as requested from start. It removes the task from the plan.
func (c *Plan) FindIncomingShortfall(task *ledgerpb.Task, start int64) lifecycle.Cause {
	c.removeIncoming()
	return lifecycle.FindShortfall(&c.budget, start, task)
}
