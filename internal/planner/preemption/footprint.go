package preemption

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Suspending a job frees its power and heat. Only evicting it frees its footprint: an advance
// reservation is revoked, and an instance is fenced and later resumes from its checkpoint.
//
// An eviction for a window in the future is scheduled: the instance keeps its profile until that window,
// whose start fences it. The timeline has the footprint of both meanwhile, so no third task can reserve it.

// addOccupants completes the candidates of the plan for a task that needs footprint. It adds the
// instances without a profile, and the advance reservations that only hold storage on the cell.
func (c *Plan) addOccupants(footprint timeline.Load) {
	for _, task := range c.suspendedTasks {
		c.candidates = append(c.candidates, candidateTask{task: task, isRunning: true})
	}
	if footprint.Get(timeline.Storage) == 0 {
		return
	}
	for task := range c.Cell.StorageReservations() {
		if task.Cell != c.Cell.Name {
			c.candidates = append(c.candidates, candidateTask{task: task})
		}
	}
}

// getOccupation returns what evicting the candidate frees on the cell. The object of an instance keeps its storage.
func (c *Plan) getOccupation(candidate *candidateTask) timeline.Grant {
	if ledger.IsStarted(candidate.task) {
		return ledger.GetOccupation(candidate.task, c.Cell.Name)
	}
	occupation := ledger.GetOccupation(candidate.task, candidate.task.Cell)
	if candidate.task.Cell != c.Cell.Name {
		occupation.Load = timeline.Load{}
	}
	if slices.Contains(candidate.task.StorageCells, c.Cell.Name) {
		occupation.Load.Add(timeline.Storage, ledger.ComputeReservedBytes(candidate.task.Spec))
	}
	return occupation
}

// evictCandidates evicts candidates until the plan has capacity for occupation, both on its
// timeline and at present, and reports whether it has. A victim that the later ones make unnecessary stays.
func (c *Plan) evictCandidates(task *ledgerpb.Task, occupation timeline.Grant) bool {
	immediateFootprint, vacancy := lifecycle.GetImmediateFootprint(c.now, task, c.Cell, occupation), c.Cell.GetAdmissibleFootprint()
	if c.MayAwaitSlot && !lifecycle.IsImmediate(c.now, occupation.Start) {
		vacancy.Add(timeline.Slots, ledger.MaxSlotWaiters)
	}
	canSchedule := !lifecycle.IsImmediate(c.now, occupation.Start) && immediateFootprint.Get(timeline.Slots) <= vacancy.Get(timeline.Slots)
	// shortfallTime is when the result of the last findShortfall begins. A victim keeps its profile until then.
	var shortfallTime int64
	findShortfall := func() (timeline.Shortfall, func(*candidateTask) timeline.Load) {
		shortfall, time := c.budget.FindShortfall(occupation)
		if shortfallTime = time; shortfall.IsFound() {
			return shortfall, func(candidate *candidateTask) timeline.Load { return c.getReliefAt(candidate, time) }
		}
		shortfallTime = occupation.Start
		if shortfall = immediateFootprint.FindShortfall(vacancy); !shortfall.IsFound() && occupation.Load.Get(timeline.Devices) > 0 {
			return c.findDeviceShortfall(task, occupation), func(candidate *candidateTask) timeline.Load { return c.getDeviceRelief(candidate, occupation) }
		}
		return shortfall, c.getImmediateRelief
	}
	evictVictim := func(victim *candidateTask, shortfall timeline.Shortfall) {
		vacancy = vacancy.Plus(c.getImmediateRelief(victim))
		var profile []timeline.Grant
		if victim.isEvictionScheduled = canSchedule && victim.isRunning; victim.isEvictionScheduled {
			profile = TruncateProfile(victim.profile, shortfallTime)
		}
		c.setProfile(victim, profile)
		c.budget.RemoveGrant(c.getOccupation(victim))
		victim.eviction = &shortfall
	}
	var victims []*candidateTask
	for shortfall, getRelief := findShortfall(); shortfall.IsFound(); shortfall, getRelief = findShortfall() {
		victim := c.chooseEvictionVictim(shortfall, getRelief)
		if victim == nil {
			return false
		}
		evictVictim(victim, shortfall)
		victims = append(victims, victim)
	}
	for index := len(victims) - 2; index >= 0; index-- {
		victim := victims[index]
		c.resetCandidate(victim)
		vacancy = vacancy.Minus(c.getImmediateRelief(victim))
		if shortfall, _ := findShortfall(); shortfall.IsFound() {
			evictVictim(victim, shortfall)
		}
	}
	return true
}

// getReliefAt returns what evicting the candidate frees on the timeline at time.
func (c *Plan) getReliefAt(candidate *candidateTask, time int64) timeline.Load {
	if held := c.getOccupation(candidate); held.Start <= time && time < held.End {
		return held.Load
	}
	return timeline.Load{}
}

// getImmediateRelief returns what evicting the candidate adds to the cell's vacancy.
func (c *Plan) getImmediateRelief(candidate *candidateTask) timeline.Load {
	footprint := c.getOccupation(candidate).Load
	if !ledger.IsStarted(candidate.task) {
		return timeline.NewLoad(timeline.Slots, footprint.Get(timeline.Slots))
	}
	return footprint
}

// chooseEvictionVictim returns the candidate of the lowest class that loses the least work for its relief of shortfall, or nil.
func (c *Plan) chooseEvictionVictim(shortfall timeline.Shortfall, getRelief func(*candidateTask) timeline.Load) *candidateTask {
	var victim *candidateTask
	var victimCost int64
	c.host.AddCost(1 + int64(len(c.candidates)/16))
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
func (c *Plan) estimateEvictionLoss(candidate *candidateTask) int64 {
	if !candidate.isRunning {
		return 0
	}
	return 1 + lifecycle.EstimateLostWork(c.now, candidate.task, lifecycle.InterruptionFence)
}

// countEvictions adds the evicted candidates to the plan's totals.
func (c *Plan) countEvictions() {
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.eviction != nil {
			c.changedCount++
			c.countLoss(candidate, c.estimateEvictionLoss(candidate))
		}
	}
}

// findVacancyEnd returns until when an instance with occupation can stay without taking memory or devices that budget reserves for another task.
func findVacancyEnd(now int64, budget *timeline.Timeline, occupation timeline.Grant) int64 {
	_, end := budget.FindShortfall(timeline.Grant{Start: max(now, occupation.End), End: timeline.Forever, Load: ledger.GetExclusiveFootprint(occupation.Load)})
	return end
}

// reviseEvictedCandidate evicts task, the next revision of candidate, or schedules that.
func (c *Plan) reviseEvictedCandidate(candidate *candidateTask, task *ledgerpb.Task) {
	// What the incoming task leaves of the resource was less than the candidate's part of it.
	requested := c.getOccupation(candidate).Load.Get(candidate.eviction.Resource)
	report, _ := lifecycle.ToCause(timeline.Shortfall{Resource: candidate.eviction.Resource, Requested: requested, Available: requested - candidate.eviction.GetDeficit()})
	if candidate.isEvictionScheduled && !ledger.IsStopping(task) {
		lifecycle.ReplaceProfile(c.now, task, candidate.profile)
		ScheduleEviction(task, c.newClaim(report))
		DeferOrStop(c.now, task, c.newClaim(report))
	} else {
		Evict(c.now, task, c.newClaim(report))
	}
}

// AddCopy evicts instances until the cell can hold storage for a copy of a critical task, and reports whether that frees missingBytes.
func (c *Plan) AddCopy(task *ledgerpb.Task, storage timeline.Grant, missingBytes int64) bool {
	c.Rank, c.incomingID = ledger.RankCritical, task.Id
	c.addOccupants(timeline.Load{})
	c.candidates = slices.DeleteFunc(c.candidates, func(candidate candidateTask) bool { return !candidate.isRunning })
	c.classifyCandidates(task, storage.Start, LevelEviction)
	if !c.evictCandidates(task, storage) {
		return false
	}
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.eviction != nil {
			missingBytes -= c.getOccupation(candidate).Load.Get(timeline.Storage)
		}
	}
	return missingBytes <= 0 // No window waits for the storage of a job that ends by itself.
}
