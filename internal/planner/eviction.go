package planner

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Suspending a job frees its power and heat. Only evicting it frees its footprint: an advance
// reservation is revoked, and an instance is fenced and later resumes from its checkpoint.
//
// An eviction for a window in the future is scheduled: the instance keeps its profile until that window,
// whose start fences it. The timeline has the footprint of both meanwhile, so no third task can reserve it.

// addOccupants completes the candidates of the plan for a task that needs footprint. It adds the
// instances without a profile, and the advance reservations that only hold storage on the cell.
func (c *cellPlan) addOccupants(footprint timeline.Load) {
	for _, task := range c.suspendedTasks {
		c.candidates = append(c.candidates, preemptionCandidate{task: task, isRunning: true})
	}
	if footprint.Get(timeline.Storage) == 0 {
		return
	}
	for task := range c.cell.StorageReservations() {
		if task.Cell != c.cell.name {
			c.candidates = append(c.candidates, preemptionCandidate{task: task})
		}
	}
}

// getOccupation returns what evicting the candidate frees on the cell. The object of an instance keeps its storage.
func (c *cellPlan) getOccupation(candidate *preemptionCandidate) timeline.Grant {
	if ledger.IsStarted(candidate.task) {
		return ledger.GetOccupation(candidate.task, c.cell.name)
	}
	occupation := ledger.GetOccupation(candidate.task, candidate.task.Cell)
	if candidate.task.Cell != c.cell.name {
		occupation.Load = timeline.Load{}
	}
	if slices.Contains(candidate.task.StorageCells, c.cell.name) {
		occupation.Load.Add(timeline.Storage, ledger.ComputeReservedBytes(candidate.task.Spec))
	}
	return occupation
}

// evictCandidates evicts candidates until the plan has capacity for occupation, both on its
// timeline and at present, and reports whether it has.
func (c *cellPlan) evictCandidates(task *ledgerpb.Task, occupation timeline.Grant) bool {
	immediateFootprint, vacancy := getImmediateFootprint(c.now, task, c.cell, occupation), c.cell.GetAdmissibleFootprint()
	if c.mayAwaitSlot && !lifecycle.IsImmediate(c.now, occupation.Start) {
		vacancy.Add(timeline.Slots, ledger.MaxSlotWaiters)
	}
	canSchedule := !lifecycle.IsImmediate(c.now, occupation.Start) && immediateFootprint.Get(timeline.Slots) <= vacancy.Get(timeline.Slots)
	for {
		shortfall, time := c.budget.FindShortfall(occupation)
		getRelief := func(candidate *preemptionCandidate) timeline.Load {
			if held := c.getOccupation(candidate); held.Start <= time && time < held.End {
				return held.Load
			}
			return timeline.Load{}
		}
		if !shortfall.IsFound() {
			shortfall, getRelief = immediateFootprint.FindShortfall(vacancy), c.getImmediateRelief
		}
		if !shortfall.IsFound() {
			return true
		}
		victim := c.chooseEvictionVictim(shortfall, getRelief)
		if victim == nil {
			return false
		}
		vacancy = vacancy.Plus(c.getImmediateRelief(victim))
		var profile []timeline.Grant
		if victim.isEvictionScheduled = canSchedule && victim.isRunning; victim.isEvictionScheduled {
			profile = preemption.TruncateProfile(victim.profile, occupation.Start)
		}
		c.setProfile(victim, profile)
		c.budget.RemoveGrant(c.getOccupation(victim))
		victim.eviction = &shortfall
	}
}

// getImmediateRelief returns what evicting the candidate adds to the cell's vacancy.
func (c *cellPlan) getImmediateRelief(candidate *preemptionCandidate) timeline.Load {
	footprint := c.getOccupation(candidate).Load
	if !ledger.IsStarted(candidate.task) {
		return timeline.NewLoad(timeline.Slots, footprint.Get(timeline.Slots))
	}
	return footprint
}

// chooseEvictionVictim returns the candidate of the lowest class that loses the least work for its relief of shortfall, or nil.
func (c *cellPlan) chooseEvictionVictim(shortfall timeline.Shortfall, getRelief func(*preemptionCandidate) timeline.Load) *preemptionCandidate {
	var victim *preemptionCandidate
	var victimCost int64
	c.planner.committer.AddCost(1 + int64(len(c.candidates)/16))
	for index := range c.candidates {
		candidate := &c.candidates[index]
		if !candidate.canEvict || candidate.eviction != nil {
			continue
		}
		relief := min(getRelief(candidate).Get(shortfall.Resource), shortfall.GetDeficit())
		if relief == 0 {
			continue
		}
		cost := timeline.MulDiv(1+c.estimateEvictionLoss(candidate), shortfall.GetDeficit(), relief)
		if victim == nil || cmp.Or(cmp.Compare(candidate.rank, victim.rank), cmp.Compare(candidate.task.Spec.Priority, victim.task.Spec.Priority), cmp.Compare(cost, victimCost)) < 0 {
			victim, victimCost = candidate, cost
		}
	}
	return victim
}

// estimateEvictionLoss returns the work that the candidate has done since its checkpoint.
func (c *cellPlan) estimateEvictionLoss(candidate *preemptionCandidate) int64 {
	if !candidate.isRunning {
		return 0
	}
	return 1 + lifecycle.EstimateLostWork(c.now, candidate.task, lifecycle.InterruptionFence)
}

// countEvictions adds the evicted candidates to the plan's totals.
func (c *cellPlan) countEvictions() {
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.eviction != nil {
			c.changedCount++
			c.countLoss(candidate, c.estimateEvictionLoss(candidate))
		}
	}
}

// findVacancyEnd returns until when a running candidate can stay without taking memory that is reserved for another task.
func (c *cellPlan) findVacancyEnd(candidate *preemptionCandidate) int64 {
	occupation := c.getOccupation(candidate)
	_, end := c.budget.FindShortfall(timeline.Grant{Start: max(c.now, occupation.End), End: Never, Load: timeline.NewLoad(timeline.Memory, occupation.Load.Get(timeline.Memory))})
	return end
}

// reviseEvictedCandidate evicts task, the next revision of candidate, or schedules that.
func (c *cellPlan) reviseEvictedCandidate(candidate *preemptionCandidate, task *ledgerpb.Task) {
	// What the incoming task leaves of the resource was less than the candidate's part of it.
	requested := c.getOccupation(candidate).Load.Get(candidate.eviction.Resource)
	report, _ := lifecycle.ToCause(timeline.Shortfall{Resource: candidate.eviction.Resource, Requested: requested, Available: requested - candidate.eviction.GetDeficit()})
	if candidate.isEvictionScheduled && !ledger.IsStopping(task) {
		lifecycle.ReplaceProfile(c.now, task, candidate.profile)
		preemption.ScheduleEviction(c.now, task, c.newClaim(report))
	} else {
		preemption.Evict(c.now, task, c.newClaim(report))
	}
}
