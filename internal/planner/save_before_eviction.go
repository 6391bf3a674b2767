package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	// minShortenedSaveTime is the least part of a save time, in milliseconds, that is worth delaying a task for.
	minShortenedSaveTime = 1_000
	// maxSaveDelays bounds how often a plan delays its task, since a later start may have other victims.
	maxSaveDelays = 3
)

// findSaveEnd returns when the last evicted candidate has saved its work if it begins now, or 0 if none can.
func (c *cellPlan) findSaveEnd() int64 {
	var slowest *ledgerpb.Task
	var addedBytes int64
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.eviction != nil && candidate.isRunning && canSaveOnRequest(c.now, candidate.task) {
			addedBytes += getUncountedSaveBytes(candidate.task)
			if slowest == nil || candidate.task.Spec.StopGracePeriod > slowest.Spec.StopGracePeriod {
				slowest = candidate.task
			}
		}
	}
	if slowest == nil {
		return 0
	}
	return c.now + c.planner.estimateSharedSaveTime(slowest, addedBytes)
}

// fitAfterSaves is fitIncoming, and delays a pending task by the save time of its victims.
// If it would then miss its deadline, the delay is halved until it does not.
func (c *cellPlan) fitAfterSaves(task *ledgerpb.Task, fixed *timeline.Timeline, demand timeline.Demand) bool {
	found := c.fitIncoming(task, fixed, &demand)
	if !found || ledger.IsStarted(task) || c.findSaveEnd() == 0 {
		return found
	}
	refitFrom := func(start int64) bool {
		c.resetCandidates()
		demand.Start = start
		return c.fitIncoming(task, fixed, &demand)
	}
	if slotCount := c.cell.GetVacancy().Get(timeline.Slots); slotCount <= 0 {
		if c.mayAwaitSlot = slotCount+ledger.MaxSlotWaiters > 0; !c.mayAwaitSlot {
			return true
		}
		if !refitFrom(demand.Start) {
			return false
		}
	}
	for range maxSaveDelays {
		previousStart, delay := demand.Start, c.findSaveEnd()-demand.Start
		if previousStart+delay <= c.incoming[0].Start {
			break
		}
		if refitFrom(previousStart + delay) {
			continue
		}
		for delay /= 2; delay >= minShortenedSaveTime; delay /= 2 {
			if refitFrom(previousStart + delay) {
				return true
			}
		}
		return refitFrom(previousStart)
	}
	return true
}

// nominateMove returns the target of the started task that planPreemption has added, and the next revisions of its victims.
//
// A move occupies its target from its beginning, so it leaves an evicted job no save time. If the task has the slack for
// that, the result is empty instead: the task saves its state and leaves its cell, and then reserves a window like any pending one.
func (c *cellPlan) nominateMove(task *ledgerpb.Task) (lifecycle.Placement, []*ledgerpb.Task) {
	if saveEnd := c.findSaveEnd(); saveEnd != 0 {
		delay := c.planner.estimateSaveTime(task) + min(saveEnd-c.now, minSaveTime) + lifecycle.RejectionMargin
		if getEnd(c.incoming)+delay < task.Spec.Deadline && c.hasLimitsForDelay(delay) {
			return lifecycle.Placement{}, nil
		}
	}
	return lifecycle.Placement{Cell: c.cell.Cell, Profile: lifecycle.ToSegments(c.incoming)}, c.listRevisions(umbrav1.ReasonCode_REASON_CODE_PREEMPTED)
}

// hasLimitsForDelay reports whether the cell's limits would allow the incoming profile delay milliseconds later.
func (c *cellPlan) hasLimitsForDelay(delay int64) bool {
	for _, grant := range c.incoming {
		for _, step := range c.budget.Steps(grant.Start + delay) {
			if step.Start >= grant.End+delay {
				break
			}
			if !grant.Load.FitsIn(step.Limit) {
				return false
			}
		}
	}
	return true
}
