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

// A task whose window an overrunning job still occupies is planned again, and may then find another cell.
// If it lacks the slack for that, its window evicts the job.

// isLastWindow reports whether a pending task would expire before it is planned again, if its window from start on is occupied.
func isLastWindow(task *ledgerpb.Task, start int64) bool {
	waiting := lifecycle.CopyTask(task)
	waiting.Reservation = nil
	return lifecycle.ComputeExpiry(waiting) <= start+maxVacancyDelay+minRetryDelay
}

// mustYieldMemory reports whether instance is an overrunning job that the advance reservation of booking evicts if it lacks memory.
func mustYieldMemory(instance, booking *ledgerpb.Task) bool {
	return ledger.IsOverrunning(instance) && !instance.HasJobEnded && instance.Spec.MemoryBytes > 0 &&
		booking.Spec.MemoryBytes > 0 && !booking.HasLostOverrun && isLastWindow(booking, booking.Reservation[0].Start)
}

// hasYieldedTo reports whether instance has a scheduled eviction that the window of booking may carry out.
func hasYieldedTo(instance, booking *ledgerpb.Task) bool {
	return hasScheduledEviction(instance) || !instance.HasJobEnded && slices.Contains(instance.EvictorIds, booking.Id)
}

// selectMemoryVictims returns a minimal subset of candidates that frees missingBytes, or nil if all
// of them free less. It omits earlier candidates in preference to later ones, and overwrites the slice.
func selectMemoryVictims(candidates []*ledgerpb.Task, missingBytes int64) []*ledgerpb.Task {
	surplusBytes := -missingBytes
	for _, candidate := range candidates {
		surplusBytes += candidate.Spec.MemoryBytes
	}
	if surplusBytes < 0 {
		return nil
	}
	victims := candidates[:0]
	for _, candidate := range candidates {
		if candidate.Spec.MemoryBytes <= surplusBytes {
			surplusBytes -= candidate.Spec.MemoryBytes
		} else {
			victims = append(victims, candidate)
		}
	}
	return victims
}

// listOverrunEvictions returns the next revisions of the overrunning instances whose eviction gives booking the missingBytes of memory that it lacks.
func (p *Planner) listOverrunEvictions(now int64, booking *ledgerpb.Task, instances []*ledgerpb.Task, missingBytes int64) (victims []*ledgerpb.Task) {
	candidates := slices.DeleteFunc(instances, func(old *ledgerpb.Task) bool { return !mustYieldMemory(old, booking) })
	slices.SortStableFunc(candidates, func(a, b *ledgerpb.Task) int {
		return cmp.Or(lifecycle.CompareBools(hasYieldedTo(a, booking), hasYieldedTo(b, booking)),
			cmp.Compare(lifecycle.EstimateLostWork(now, b, lifecycle.InterruptionFence), lifecycle.EstimateLostWork(now, a, lifecycle.InterruptionFence)))
	})
	for _, old := range selectMemoryVictims(candidates, missingBytes) {
		victim := lifecycle.CopyTask(old)
		p.evictTask(now, victim, newMemoryEvictionCause(old, missingBytes))
		victims = append(victims, victim)
	}
	return victims
}

// isMemoryVictim reports whether the window of booking needs the memory of task,
// given that the timeline of cell lacks missingBytes for both at its start.
func isMemoryVictim(cell *ledger.Cell, task, booking *ledgerpb.Task, missingBytes int64) bool {
	var candidates []*ledgerpb.Task
	for other := range cell.StartedTasks {
		occupation := ledger.GetOccupation(other, task.Cell)
		switch {
		case other.Id == task.Id || other.Cell != task.Cell || ledger.IsEvicted(other) || occupation.End <= booking.Reservation[0].Start:
		case hasYieldedTo(other, booking):
			missingBytes -= occupation.Load.Get(timeline.Memory)
		case mustYieldMemory(other, booking):
			candidates = append(candidates, other)
		}
	}
	return slices.Contains(selectMemoryVictims(append(candidates, task), missingBytes), task)
}

// newMemoryEvictionCause returns the cause of an eviction of task for a window that lacks missingBytes of memory.
func newMemoryEvictionCause(task *ledgerpb.Task, missingBytes int64) lifecycle.Cause {
	requested := task.Spec.MemoryBytes
	return lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_PREEMPTED, umbrav1.Resource_RESOURCE_MEMORY, requested, max(0, requested-missingBytes))
}

func (p *Planner) hasOverruns(cell *cellEntry) bool {
	_, isFound := p.overrunCounts.Get(cell.name)
	return isFound
}

// extendOverrunOccupations makes the overrunning candidates hold their footprints until they are evicted.
// A task that waited for their saves could otherwise start after their extensions, and so evict none of them.
func (c *cellPlan) extendOverrunOccupations() {
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.canEvict && candidate.isRunning {
			c.budget.RemoveGrant(c.getOccupation(candidate))
			candidate.isUnbounded = true
			c.budget.AddGrant(c.getOccupation(candidate))
		}
	}
}

// scheduleOverrunEviction schedules the eviction of task, a new record of an overrunning job, for the result of findOverrunEvictor.
func (p *Planner) scheduleOverrunEviction(now int64, task *ledgerpb.Task) {
	if booking, missingBytes := p.findOverrunEvictor(now, task); booking != nil {
		p.addEvictor(task, booking.Id)
		p.deferOrStop(now, task, newMemoryEvictionCause(task, missingBytes))
	}
}

// findOverrunEvictor returns the booking to which an overrunning job has yet to yield its memory, if its
// window begins before the job's deadline and within its next extension and its save time, and the memory that it lacks. Otherwise it returns nil.
func (p *Planner) findOverrunEvictor(now int64, task *ledgerpb.Task) (evictor *ledgerpb.Task, missingBytes int64) {
	if task.Spec.MemoryBytes == 0 || p.findEvictionTime(now, task) != Never {
		return nil, 0
	}
	cell := p.state.Cell(task.Cell)
	end := now + computeExtension(now, task.Spec, computeRunTime(now, task)) + getStopReserve(task.Spec) + p.estimateSaveTime(task)
	start, findShortage := max(now, ledger.GetOccupation(p.state.Task(task.Id), task.Cell).End), cell.Timeline.FindShortfall
	if start == Never {
		// The timeline contains the memory of an uncovered instance at all times.
		start, findShortage = now, cell.Timeline.FindConflict
	}
	shortfall, time := findShortage(timeline.Grant{Start: start, End: Never, Load: timeline.NewLoad(timeline.Memory, task.Spec.MemoryBytes)})
	if time >= min(end, task.Spec.Deadline) {
		return nil, 0
	}
	p.committer.AddCost(1 + int64(cell.TaskCount()/4))
	for booking := range cell.Tasks() {
		if ledger.HasAdvanceReservation(booking) && booking.Reservation[0].Start == time && mustYieldMemory(task, booking) &&
			isMemoryVictim(cell, task, booking, shortfall.GetDeficit()) {
			return booking, shortfall.GetDeficit()
		}
	}
	return nil, 0
}
