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
//
// An eviction for a window in the future is scheduled: the instance keeps its profile until that window,
// whose start fences it. The timeline has the memory of both meanwhile, so no third task can reserve it.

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
	canSchedule := !lifecycle.IsImmediate(c.now, occupation.Start) && immediateFootprint.Slots <= vacancy.Slots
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
			profile = truncateProfile(victim.profile, occupation.Start)
		}
		c.setProfile(victim, profile)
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

// reviseEvictedCandidate returns the next revision of an evicted candidate.
func (c *cellPlan) reviseEvictedCandidate(candidate *preemptionCandidate, reason umbrav1.ReasonCode) *ledgerpb.Task {
	task := lifecycle.CopyTask(candidate.task)
	if candidate.isEvictionScheduled {
		lifecycle.ReplaceProfile(c.now, task, candidate.profile)
	} else {
		lifecycle.ReleaseCell(c.now, task)
		task.StorageCells = nil
	}
	// What the incoming task leaves of the resource was less than the candidate's part of it.
	requested := c.getOccupation(candidate).Load.Get(candidate.eviction.Resource)
	blockingCause, _ := lifecycle.ToCause(timeline.Shortfall{Resource: candidate.eviction.Resource, Requested: requested, Available: requested - candidate.eviction.GetDeficit()})
	lifecycle.DeferOrReject(c.now, task, blockingCause.WithReason(reason))
	return task
}

// reserveSaveTimes adds to fixed the memory of each running candidate for as long as it needs to
// save its work before an eviction. It adds none if demand would then not fit.
func (c *cellPlan) reserveSaveTimes(fixed *timeline.Timeline, demand *timeline.Demand) {
	if demand.Footprint.Memory == 0 {
		return
	}
	var grants []timeline.Grant
	for index := range c.candidates {
		candidate := &c.candidates[index]
		if task := candidate.task; candidate.isRunning && candidate.canEvict && task.Spec.MemoryBytes > 0 && canSaveOnRequest(c.now, task) {
			grants = append(grants, timeline.Grant{Start: c.now, End: c.now + c.planner.estimateSaveTime(task), Load: timeline.Load{Memory: task.Spec.MemoryBytes}})
		}
	}
	if len(grants) == 0 {
		return
	}
	fixed.AddProfile(grants)
	if _, found := fixed.Fit(demand, nil); !found {
		fixed.RemoveProfile(grants)
	}
}

// hasScheduledEviction reports whether the task's instance has yielded its memory to a window that has not begun.
func hasScheduledEviction(task *ledgerpb.Task) bool {
	return ledger.IsStarted(task) && !task.HasJobEnded &&
		task.Decision.Reason == umbrav1.ReasonCode_REASON_CODE_PREEMPTED && task.Decision.Resource == umbrav1.Resource_RESOURCE_MEMORY
}

// findEvictionTime returns when a scheduled eviction ends the task's instance. It returns Never if there is none, or no window needs it any more.
func (p *Planner) findEvictionTime(now int64, task *ledgerpb.Task) int64 {
	if !hasScheduledEviction(task) {
		return Never
	}
	memory := timeline.Grant{Start: now, End: Never, Load: timeline.Load{Memory: task.Spec.MemoryBytes}}
	_, time := p.state.Cell(task.Cell).Timeline.FindConflict(memory)
	return time
}

// continueUntilEviction gives task, a new record of a started task that cannot finish before its scheduled eviction,
// one uninterrupted run that ends by that eviction. It does so, and returns true, only if that extends the reservation.
func (p *Planner) continueUntilEviction(now int64, task *ledgerpb.Task) bool {
	evictionTime, reservationEnd := p.findEvictionTime(now, task), max(now, lifecycle.GetReservationEnd(task))
	if evictionTime >= task.Spec.Deadline || lifecycle.IsImmediate(reservationEnd, evictionTime) || task.Move != nil || ledger.IsOverrunning(task) {
		return false
	}
	if _, isBlocked := p.checkQuota(task, p.getTenant(task.Tenant)); isBlocked {
		return false
	}
	cell := p.fleet.cells.Get(task.Cell)
	demand := p.newCellDemand(now, task, cell)
	demand.End = task.Spec.Deadline
	if runTime := evictionTime - now; runTime < demand.Work/task.Spec.Power {
		demand.Work = task.Spec.Power * runTime
	}
	profile, found := p.fitProfile(now, task, cell, &demand)
	if !found || profile[0].Start >= evictionTime {
		return false
	}
	// findSaveTime sends the stop signal before the end of the reservation, so that must be its first suspension.
	runEnd := profile[0].Start
	for _, grant := range profile {
		if grant.Start == runEnd {
			runEnd = grant.End
		}
	}
	if runEnd <= reservationEnd {
		return false
	}
	lifecycle.ReplaceProfile(now, task, truncateProfile(profile, min(runEnd, evictionTime)))
	lifecycle.DecideTask(now, task, lifecycle.GetCause(task))
	return true
}

// listDueEvictions returns the next revisions of the instances that the start of the task's advance reservation evicts.
func (p *Planner) listDueEvictions(now int64, task *ledgerpb.Task) (victims []*ledgerpb.Task) {
	cell := p.state.Cell(task.Cell)
	missingBytes := task.Spec.MemoryBytes - cell.GetVacancy().Memory
	if missingBytes <= 0 {
		return nil
	}
	if _, isBlocked := p.checkStart(task); isBlocked {
		return nil
	}
	p.committer.AddCost(1 + int64(cell.TaskCount()/4))
	for old := range cell.StartedTasks {
		if missingBytes > 0 && old.Cell == cell.Name && hasScheduledEviction(old) && lifecycle.GetReservationEnd(old) <= max(now, task.Reservation[0].Start) {
			victim := lifecycle.CopyTask(old)
			lifecycle.ReleaseCell(now, victim)
			lifecycle.DeferOrReject(now, victim, lifecycle.GetCause(old))
			victims, missingBytes = append(victims, victim), missingBytes-old.Spec.MemoryBytes
		}
	}
	return victims
}
