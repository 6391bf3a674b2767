package planner

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Suspending a job frees its power and heat. Only evicting it frees its footprint: an advance
// reservation is revoked, and an instance is fenced and later resumes from its checkpoint.

// addOccupants completes the holders of the draft for a task that needs footprint. It adds the
// instances without a profile, and the advance reservations that only hold storage on the cell.
func (c *cellPlan) addOccupants(footprint timeline.Load) {
	for _, task := range c.suspendedTasks {
		c.holders = append(c.holders, holder{task: task, isRunning: true})
	}
	if footprint.Storage == 0 {
		return
	}
	for task := range c.cell.StorageReservations() {
		if task.Cell != c.cell.name {
			c.holders = append(c.holders, holder{task: task})
		}
	}
}

// getOccupation returns what evicting the holder frees on the cell. The storage of an instance stays with its checkpoint.
func (c *cellPlan) getOccupation(h *holder) timeline.Grant {
	occupation := ledger.GetOccupation(h.task, h.task.Cell)
	if h.task.Cell != c.cell.name {
		occupation.Load = timeline.Load{}
	}
	if !h.isRunning && slices.Contains(h.task.StorageCells, c.cell.name) {
		occupation.Load.Storage = ledger.ComputeReservedBytes(h.task.Spec)
	}
	return occupation
}

// evictHolders evicts holders until the draft has room for occupation, both on its
// timeline and at present, and reports whether it has.
func (c *cellPlan) evictHolders(task *ledgerpb.Task, occupation timeline.Grant) bool {
	immediateFootprint, vacancy := getImmediateFootprint(c.now, task, c.cell, occupation), c.cell.GetVacancy()
	for {
		shortfall, time := c.budget.FindShortfall(occupation)
		getRelief := func(h *holder) timeline.Load {
			if held := c.getOccupation(h); held.Start <= time && time < held.End {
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

// getImmediateRelief returns what evicting the holder adds to the cell's vacancy.
func (c *cellPlan) getImmediateRelief(h *holder) timeline.Load {
	footprint := c.getOccupation(h).Load
	if !h.isRunning {
		return timeline.Load{Slots: footprint.Slots}
	}
	return footprint
}

// chooseEvictionVictim returns the holder of the lowest class that loses the least work for its relief of shortfall, or nil.
func (c *cellPlan) chooseEvictionVictim(shortfall timeline.Shortfall, getRelief func(*holder) timeline.Load) *holder {
	var victim *holder
	var victimCost int64
	c.planner.effort += 1 + int64(len(c.holders)/16)
	for index := range c.holders {
		h := &c.holders[index]
		if !h.canEvict || h.eviction != nil {
			continue
		}
		relief := min(getRelief(h).Get(shortfall.Resource), shortfall.GetDeficit())
		if relief == 0 {
			continue
		}
		cost := timeline.MulDiv(1+c.estimateEvictionLoss(h), shortfall.GetDeficit(), relief)
		if victim == nil || cmp.Or(cmp.Compare(h.rank, victim.rank), cmp.Compare(h.task.Spec.Priority, victim.task.Spec.Priority), cmp.Compare(cost, victimCost)) < 0 {
			victim, victimCost = h, cost
		}
	}
	return victim
}

// estimateEvictionLoss returns the work that the holder has done since its checkpoint.
func (c *cellPlan) estimateEvictionLoss(h *holder) int64 {
	if !h.isRunning {
		return 0
	}
	return 1 + estimateLostWork(c.now, h.task, interruptionFence)
}

// countEvictions adds the evicted holders to the draft's totals.
func (c *cellPlan) countEvictions() {
	for index := range c.holders {
		if h := &c.holders[index]; h.eviction != nil {
			c.changedCount++
			c.countLoss(h, c.estimateEvictionLoss(h))
		}
	}
}

// findVacancyEnd returns until when a running holder can stay without taking memory that is reserved for another task.
func (c *cellPlan) findVacancyEnd(h *holder) int64 {
	occupation := c.getOccupation(h)
	_, end := c.budget.FindShortfall(timeline.Grant{Start: max(c.now, occupation.End), End: Never, Load: timeline.Load{Memory: occupation.Load.Memory}})
	return end
}

// reviseEvictedHolder returns the next revision of an evicted holder, which waits for another placement.
func (c *cellPlan) reviseEvictedHolder(h *holder, reason umbrav1.ReasonCode) *ledgerpb.Task {
	task := copyTask(h.task)
	if h.isRunning {
		fenceInstance(c.now, task)
	}
	task.Status, task.Cell, task.Reservation, task.StorageCells = ledgerpb.Status_STATUS_PENDING, "", nil, nil
	// What the incoming task leaves of the resource was less than the holder's part of it.
	requested := c.getOccupation(h).Load.Get(h.eviction.Resource)
	blockingCause, _ := toCause(timeline.Shortfall{Resource: h.eviction.Resource, Requested: requested, Available: requested - h.eviction.GetDeficit()})
	if c.now >= computeExpiry(task) {
		rejectTask(c.now, task, blockingCause.withReason(reason))
	} else {
		decideWithCause(c.now, task, blockingCause.withReason(reason))
	}
	return task
}
