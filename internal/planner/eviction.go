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
	occupation := ledger.GetOccupation(candidate.task, candidate.task.Cell)
	if candidate.task.Cell != c.cell.name {
		occupation.Load = timeline.Load{}
	}
	if candidate.isUnbounded {
		occupation.End = timeline.Forever
	}
	if !candidate.isRunning && slices.Contains(candidate.task.StorageCells, c.cell.name) {
		occupation.Load.Add(timeline.Storage, ledger.ComputeReservedBytes(candidate.task.Spec))
	}
	return occupation
}

// evictCandidates evicts candidates until the plan has capacity for occupation, both on its
// timeline and at present, and reports whether it has.
func (c *cellPlan) evictCandidates(task *ledgerpb.Task, occupation timeline.Grant) bool {
	immediateFootprint, vacancy := getImmediateFootprint(c.now, task, c.cell, occupation), c.cell.GetVacancy()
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

// reviseEvictedCandidate returns the next revision of an evicted candidate.
func (c *cellPlan) reviseEvictedCandidate(candidate *preemptionCandidate, reason umbrav1.ReasonCode) *ledgerpb.Task {
	task := lifecycle.CopyTask(candidate.task)
	// What the incoming task leaves of the resource was less than the candidate's part of it.
	requested := c.getOccupation(candidate).Load.Get(candidate.eviction.Resource)
	blockingCause, _ := lifecycle.ToCause(timeline.Shortfall{Resource: candidate.eviction.Resource, Requested: requested, Available: requested - candidate.eviction.GetDeficit()})
	if !candidate.isEvictionScheduled {
		c.planner.evictTask(c.now, task, blockingCause.WithReason(reason))
		return task
	}
	lifecycle.ReplaceProfile(c.now, task, candidate.profile)
	c.planner.addEvictor(task, c.incomingID)
	c.planner.deferOrStop(c.now, task, blockingCause.WithReason(reason))
	return task
}

// hasScheduledEviction reports whether the task's decision says that its instance has yielded its footprint to a window.
func hasScheduledEviction(task *ledgerpb.Task) bool {
	return ledger.IsStarted(task) && !task.HasJobEnded && task.Decision.Reason == umbrav1.ReasonCode_REASON_CODE_PREEMPTED &&
		(task.Decision.Resource == umbrav1.Resource_RESOURCE_MEMORY || task.Decision.Resource == umbrav1.Resource_RESOURCE_JOB_SLOTS)
}

// addEvictor records in task, a new record, to which task it yields. Unlike the cause of its decision, that outlasts later decisions.
func (p *Planner) addEvictor(task *ledgerpb.Task, evictorID uint64) {
	isObsolete := func(id uint64) bool { return id == evictorID || p.findWindowStart(id, task.Cell) == 0 }
	task.EvictorIds = append(slices.DeleteFunc(slices.Clone(task.EvictorIds), isObsolete), evictorID)
}

// findWindowStart returns the start of the advance reservation of task id, if that occupies the named cell, or 0.
func (p *Planner) findWindowStart(id uint64, cellName string) int64 {
	if task := p.state.Task(id); ledger.HasAdvanceReservation(task) && (task.Cell == cellName || slices.Contains(task.StorageCells, cellName)) {
		return task.Reservation[0].Start
	}
	return 0
}

// findEvictionTime returns when a scheduled eviction ends the task's instance. It returns Never if there is none, or no window needs it any more.
func (p *Planner) findEvictionTime(now int64, task *ledgerpb.Task) int64 {
	if !hasScheduledEviction(task) && (len(task.EvictorIds) == 0 || !ledger.IsStarted(task) || task.HasJobEnded) {
		return Never
	}
	budget, occupation := &p.state.Cell(task.Cell).Timeline, ledger.GetOccupation(p.state.Task(task.Id), task.Cell)
	_, time := budget.FindConflict(timeline.Grant{Start: now, End: occupation.End, Load: occupation.Load})
	if time == Never {
		_, time = budget.FindShortfall(timeline.Grant{Start: max(now, occupation.End), End: Never, Load: occupation.Load})
	}
	mayEvict := func(id uint64) bool {
		start := p.findWindowStart(id, task.Cell)
		return start != 0 && time <= max(now, start)
	}
	if hasScheduledEviction(task) || slices.ContainsFunc(task.EvictorIds, mayEvict) {
		return time
	}
	return Never
}

// continueUntilEviction gives task, a new record of a started task that cannot finish before its scheduled eviction,
// one uninterrupted run that ends by that eviction. It does so, and returns true, only if that extends the reservation.
func (p *Planner) continueUntilEviction(now int64, task *ledgerpb.Task) bool {
	evictionTime, reservationEnd := p.findEvictionTime(now, task), max(now, lifecycle.GetReservationEnd(task))
	if evictionTime >= task.Spec.Deadline || lifecycle.IsImmediate(reservationEnd, evictionTime) || task.Move != nil {
		return false
	}
	if _, isBlocked := p.checkQuota(task, p.getTenant(task.Tenant)); isBlocked {
		return false
	}
	cell := p.fleet.cells.Get(task.Cell)
	if !ledger.IsOverrunning(task) {
		return p.reserveRunUntil(now, task, cell, evictionTime)
	}
	// The extension outlasts the eviction, so the job remains a waiter and gets its save time.
	extraWork, runTime := task.ExtraWork, computeRunTime(now, task)
	task.ExtraWork = task.Spec.Power * (runTime + evictionTime - now + lifecycle.MinOverrunStep - task.Spec.Duration)
	if p.limitExtension(task, runTime) && p.reserveRunUntil(now, task, cell, evictionTime) {
		return true
	}
	task.ExtraWork = extraWork
	return false
}

// reserveRunUntil is continueUntilEviction for a task that may continue.
func (p *Planner) reserveRunUntil(now int64, task *ledgerpb.Task, cell *cellEntry, evictionTime int64) bool {
	demand := p.newCellDemand(now, task, cell)
	demand.End = task.Spec.Deadline
	if ledger.IsOverrunning(task) {
		demand.LatestStart = demand.Start
	}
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
	if runEnd <= lifecycle.GetReservationEnd(task) {
		return false
	}
	lifecycle.ReplaceProfile(now, task, truncateProfile(profile, min(runEnd, evictionTime)))
	lifecycle.DecideTask(now, task, lifecycle.GetCause(task))
	return true
}

// listDueEvictions returns the next revisions of the instances that the start of the task's advance reservation evicts.
// It returns none if the task could not start even so.
func (p *Planner) listDueEvictions(now int64, task *ledgerpb.Task) []*ledgerpb.Task {
	cell := p.state.Cell(task.Cell)
	missing := p.computeFootprint(task, p.fleet.cells.Get(task.Cell)).Minus(cell.GetVacancy())
	victims := p.listDueEvictionsOn(now, task, cell, missing, isAwaitingSlot(cell))
	for _, victim := range victims {
		missing.Add(timeline.Memory, -victim.Spec.MemoryBytes)
	}
	if task.Spec.MemoryBytes > 0 && missing.Get(timeline.Memory) > 0 {
		return nil
	}
	for _, name := range task.StorageCells {
		if other := p.state.Cell(name); other != nil && other != cell {
			missingBytes := ledger.ComputeReservedBytes(task.Spec) - other.GetVacancy().Get(timeline.Storage)
			victims = append(victims, p.listDueEvictionsOn(now, task, other, timeline.NewLoad(timeline.Storage, missingBytes), false)...)
		}
	}
	if len(victims) > 0 && p.isTooLateAfterEvictions(now, task, victims) {
		return nil
	}
	return victims
}

// isTooLateAfterEvictions reports whether checkStartTime would refuse the task once victims, which are new records, have left.
func (p *Planner) isTooLateAfterEvictions(now int64, task *ledgerpb.Task, victims []*ledgerpb.Task) bool {
	budget := p.state.Cell(task.Cell).Timeline.Clone()
	for _, victim := range victims {
		if old := p.state.Task(victim.Id); old.Cell == task.Cell {
			budget.RemoveGrant(ledger.GetOccupation(old, old.Cell))
		}
	}
	_, isTooLate := p.checkStartTime(now, task, &budget)
	return isTooLate
}

// listDueEvictionsOn is listDueEvictions for one cell, on which the task lacks missing.
func (p *Planner) listDueEvictionsOn(now int64, task *ledgerpb.Task, cell *ledger.Cell, missing timeline.Load, lacksSlot bool) (victims []*ledgerpb.Task) {
	if missing.Get(timeline.Memory) <= 0 && missing.Get(timeline.Storage) <= 0 && !lacksSlot {
		return nil
	}
	if _, isBlocked := p.checkStart(task); isBlocked {
		return nil
	}
	p.committer.AddCost(1 + int64(cell.TaskCount()/4))
	var remaining []*ledgerpb.Task
	for old := range cell.StartedTasks {
		isNeeded := missing.Get(timeline.Memory) > 0 && old.Spec.MemoryBytes > 0 || missing.Get(timeline.Storage) > 0 && old.Spec.UnpackedBytes > 0 || lacksSlot && len(victims) == 0
		switch {
		case !isNeeded || ledger.IsEvicted(old) || old.Cell != cell.Name:
		case hasYieldedTo(old, task) && lifecycle.GetReservationEnd(old) <= max(now, task.Reservation[0].Start):
			victim := lifecycle.CopyTask(old)
			p.evictTask(now, victim, lifecycle.GetCause(old))
			victims, missing = append(victims, victim), missing.Minus(ledger.GetInstanceFootprint(old.Spec))
		default:
			remaining = append(remaining, old)
		}
	}
	if missing.Get(timeline.Memory) > 0 {
		victims = append(victims, p.listOverrunEvictions(now, task, remaining, missing.Get(timeline.Memory))...)
	}
	return victims
}
