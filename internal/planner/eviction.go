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

// Suspending a job frees its power and heat. Only evicting it frees its footprint: an advance
// reservation is revoked, and an instance is fenced and later resumes from its checkpoint.

// addOccupants completes the candidates of the plan for a task that needs footprint. It adds the
// instances without a profile, and the advance reservations that only hold storage on the cell.
func (c *cellPlan) addOccupants(footprint timeline.Load) {
	for _, task := range c.suspendedTasks {
		c.candidates = append(c.candidates, preemptionCandidate{task: task, isRunning: true})
	}
	if footprint.Storage == 0 {
		return
	}
	for task := range c.cell.StorageReservations() {
		if task.Cell != c.cell.name {
			c.candidates = append(c.candidates, preemptionCandidate{task: task})
		}
	}
}

// getOccupation returns what evicting the candidate frees on the cell. The storage of an instance stays with its checkpoint.
func (c *cellPlan) getOccupation(candidate *preemptionCandidate) timeline.Grant {
	occupation := ledger.GetOccupation(candidate.task, candidate.task.Cell)
	if candidate.task.Cell != c.cell.name {
		occupation.Load = timeline.Load{}
	}
	if !candidate.isRunning && slices.Contains(candidate.task.StorageCells, c.cell.name) {
		occupation.Load.Storage = ledger.ComputeReservedBytes(candidate.task.Spec)
	}
	return occupation
}

// evictCandidates evicts candidates until the plan has capacity for occupation, both on its
// timeline and at present, and reports whether it has.
func (c *cellPlan) evictCandidates(task *ledgerpb.Task, occupation timeline.Grant) bool {
	immediateFootprint, vacancy := getImmediateFootprint(c.now, task, c.cell, occupation), c.cell.GetVacancy()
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
		c.setProfile(victim, nil)
		c.budget.RemoveGrant(c.getOccupation(victim))
		victim.eviction = &shortfall
	}
}

// getImmediateRelief returns what evicting the candidate adds to the cell's vacancy.
func (c *cellPlan) getImmediateRelief(candidate *preemptionCandidate) timeline.Load {
	footprint := c.getOccupation(candidate).Load
	if !candidate.isRunning {
		return timeline.Load{Slots: footprint.Slots}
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
	_, end := c.budget.FindShortfall(timeline.Grant{Start: max(c.now, occupation.End), End: Never, Load: timeline.Load{Memory: occupation.Load.Memory}})
	return end
}

// reviseEvictedCandidate returns the next revision of an evicted candidate, which waits for another placement.
func (c *cellPlan) reviseEvictedCandidate(candidate *preemptionCandidate, reason umbrav1.ReasonCode) *ledgerpb.Task {
	task := lifecycle.CopyTask(candidate.task)
	lifecycle.ReleaseCell(c.now, task)
	task.StorageCells = nil
	// What the incoming task leaves of the resource was less than the candidate's part of it.
	requested := c.getOccupation(candidate).Load.Get(candidate.eviction.Resource)
	blockingCause, _ := lifecycle.ToCause(timeline.Shortfall{Resource: candidate.eviction.Resource, Requested: requested, Available: requested - candidate.eviction.GetDeficit()})
	lifecycle.DeferOrReject(c.now, task, blockingCause.WithReason(reason))
	return task
}
