package planner

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/pipelines"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// nomination is what the planner proposes for a pending task. Making one changes nothing.
type nomination struct {
	// cell is nil if the task must wait. profile is valid until the next search.
	cell    *cellEntry
	profile []timeline.Grant
	// victims holds the next revisions of the preempted tasks.
	victims []*ledgerpb.Task
	cause   lifecycle.Cause
	// start is the estimate for a task that must wait, or 0 if there is no basis for one.
	start estimate
	// quotaWait is what the task waits for before it takes quota from other tasks.
	quotaWait quotaYield
	// storageCells, if not nil, is the Task.StorageCells for which victims are evicted.
	storageCells []string
	// isBorrowed makes profile a lease.
	isBorrowed bool
}

// checkPolicy returns why the task may not get a reservation now, whatever is free.
func (p *Planner) checkPolicy(task *ledgerpb.Task, owner *tenant) (lifecycle.Cause, bool) {
	if p.isAdmissionPaused(task) {
		return lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED}, true
	}
	return p.checkQuota(task, owner)
}

func (p *Planner) isAdmissionPaused(task *ledgerpb.Task) bool {
	return p.state.Policy().AdmissionPaused && task.StartedAt == 0
}

func (p *Planner) getShortBacklog() int { return max(minShortBacklog, len(p.fleet.all.members)) }

func (p *Planner) isBacklogShort() bool {
	return len(p.backlog.waiters)+p.backlog.lazyTasks.count < p.getShortBacklog()
}

// computeReservationTime returns when a task that waits in the given tier reserves in advance, in a long backlog.
func (p *Planner) computeReservationTime(task *ledgerpb.Task, level tier) int64 {
	if level == tierUrgent || task.StartedAt != 0 {
		return 0
	}
	lead := ledger.GetInitialDuration(task) * reservationLeadPercent / 100
	if p.fleet.isLarge(task.Spec) {
		lead = ledger.GetInitialDuration(task) * largeLeadPercent / 100
	}
	time := lifecycle.ComputeExpiry(task) - ledger.GetTargetLead(task) - lead - (p.computeStartMargin(task) - lifecycle.MinFinishMargin)
	return min(time, pipelines.ComputeUrgentTime(task))
}

// nominateTask proposes a reservation for task, which is pending, or estimates its wait.
func (p *Planner) nominateTask(now int64, task *ledgerpb.Task, owner *tenant) nomination {
	cause, isBlocked := p.checkPolicy(task, owner)
	if !isBlocked {
		nominee := p.nominateForTarget(now, task, owner)
		if plan := p.addEvictionSaves(now, task, quotaYield{}, nominee.victims); plan.waitEnd != 0 {
			return nomination{cause: p.findBlockingCause(now, task, nominee.cell, false), start: estimate(plan.waitEnd), quotaWait: plan}
		}
		return nominee
	}
	if p.isAdmissionPaused(task) {
		return nomination{cause: cause}
	}
	if plan := p.planQuotaPreemption(now, task, owner); plan.victims != nil || plan.waitEnd != 0 {
		if nominee := p.nominateForTarget(now, task, owner); nominee.cell != nil {
			return p.addQuotaVictims(now, task, nominee, plan, cause)
		}
	}
	return nomination{cause: cause, start: p.estimateStart(now, lifecycle.ComputeExpiry(task), task, owner)}
}

// addQuotaVictims returns nominee, a placement of task, with the victims of plan, or the wait for them. cause is what blocks task until they yield.
func (p *Planner) addQuotaVictims(now int64, task *ledgerpb.Task, nominee nomination, plan quotaYield, cause lifecycle.Cause) nomination {
	if start := nominee.profile[0].Start; p.needsExitOfHolder(task, &nominee, plan) {
		// Suspended for the quota, that job would keep its memory, so it finishes first.
		return nomination{cause: cause, start: estimate(start), quotaWait: quotaYield{retryTime: max(start, now+vacancyPollInterval)}}
	}
	if plan = p.addEvictionSaves(now, task, plan, nominee.victims); plan.waitEnd != 0 {
		return nomination{cause: cause, start: estimate(plan.waitEnd), quotaWait: plan}
	}
	nominee.victims = p.mergeRevisions(now, plan.victims, nominee.victims)
	return nominee
}

// needsExitOfHolder reports whether nominee, a placement of task, counts on the memory that a job frees by its exit, although plan suspends that job.
func (p *Planner) needsExitOfHolder(task *ledgerpb.Task, nominee *nomination, plan quotaYield) bool {
	return task.Spec.MemoryBytes > nominee.cell.GetVacancy().Get(timeline.Memory) && slices.ContainsFunc(plan.victims, func(victim *ledgerpb.Task) bool {
		isDisplaced := slices.ContainsFunc(nominee.victims, func(other *ledgerpb.Task) bool { return other.Id == victim.Id })
		return !isDisplaced && ledger.IsStarted(victim) && !ledger.IsEvicted(victim) && victim.Cell == nominee.cell.name && victim.Spec.MemoryBytes > 0 &&
			ledger.GetOccupation(p.state.Task(victim.Id), victim.Cell).End <= nominee.profile[0].Start
	})
}

// nominateForTarget is nominatePlacement with Task.NeededBy as the deadline, for as long as that can be met.
func (p *Planner) nominateForTarget(now int64, task *ledgerpb.Task, owner *tenant) nomination {
	lead := task.Spec.Deadline - ledger.GetTargetFinish(task)
	if lead == 0 || now >= lifecycle.ComputeExpiry(task)-lead {
		return p.nominatePlacement(now, task, owner)
	}
	expedited := lifecycle.CopyTask(task)
	ledger.ReviseSpec(expedited).Deadline = task.NeededBy
	nominee := p.nominatePlacement(now, expedited, owner)
	if nominee.start == Never {
		nominee.start = p.estimateStart(now, lifecycle.ComputeExpiry(task), task, owner)
	}
	return nominee
}

// nominatePlacement is nominateTask for a task that policy and quota allow.
func (p *Planner) nominatePlacement(now int64, task *ledgerpb.Task, owner *tenant) nomination {
	// 1. Take load that no reservation holds now, or else borrow what one leaves unused.
	search := p.newSearch(now, task)
	latestStart, preferredCells := search.demand.LatestStart, p.listPreferredCells(task)
	search.demand.LatestStart = search.demand.Start
	search.searchCells(preferredCells)
	if search.best != nil {
		return search.nominateBest()
	}

	if nominee := p.nominateLease(now, task, owner, preferredCells); nominee.cell != nil {
		return nominee
	}

	// 2. Ask the plan. A task that is due, or cannot wait for it, postpones jobs with slack to start now.
	// In a long backlog, any other goes on only if it is selected and urgent, has precedence, or has work to lose: its own or its pipeline's.
	start := p.estimateStart(now, lifecycle.ComputeExpiry(task), task, owner)
	rank := p.classifyTask(task, owner)
	if plan := p.planDueStart(now, task, owner, rank, start); plan != nil {
		return p.nominateIncoming(now, plan, task)
	}
	if plan := p.planSlackStart(now, task, rank, start); plan != nil {
		return p.nominateIncoming(now, plan, task)
	}
	hasPrecedence := rank == ledger.RankCritical || p.isBelowFairShare(task.Spec, owner)
	// A task that holds a window has no retry at which it would become urgent.
	isUrgent := now >= p.computeReservationTime(task, getTier(rank)) || ledger.HasAdvanceReservation(task)
	mayReserve := hasPrecedence || task.StartedAt != 0 || p.findStageTier(task, owner) != tierUnqueued || isUrgent && (start.isSelected() || p.isBacklogShortFor(now, rank))
	if !mayReserve && !p.isBacklogShort() {
		return search.nominateWait(start)
	}

	// 3. Search for an advance reservation. A lower class only learns when it could have one, until it is urgent.
	search.demand.LatestStart = latestStart
	search.searchCells(preferredCells)
	if search.best != nil && !mayReserve && !isUrgent && rank < ledger.RankExcess {
		return search.nominateWait(max(start, estimate(search.getProfile()[0].Start)))
	}

	// 4. Preempt others.
	if plan := p.considerPreemption(&search, rank, hasPrecedence, isUrgent); plan != nil {
		return p.nominateIncoming(now, plan, task)
	}
	if search.best != nil {
		return search.nominateBest()
	}
	if rank == ledger.RankCritical && isUrgent {
		if nominee := p.nominateCopyEviction(&search); nominee.cell != nil {
			return nominee
		}
	}
	return search.nominateWait(start)
}

// considerPreemption returns a plan that serves the task better than the
// search's result, if the task is entitled to one. A task with precedence
// postpones others to start sooner: a critical one any job, and another only those of a lower rank.
// Any other does so only if it is urgent,
// is interrupted or worth the search, and nothing else fits. One that needs most of a cell may then also relocate.
func (p *Planner) considerPreemption(s *search, rank ledgerpb.Rank, hasPrecedence, isUrgent bool) *preemption.Plan {
	task := s.task
	delayLevel := preemption.LevelDelay
	if rank != ledger.RankCritical && (s.best != nil || !isUrgent) {
		delayLevel = preemption.LevelShare
	}
	if s.best != nil {
		minGain := ledger.GetInitialDuration(task) / minGainDivisor
		if !hasPrecedence || s.getProfile()[0].Start <= s.demand.Start+minGain {
			return nil
		}
		if plan := p.findPreemptionPlan(s.now, task, s.now, rank, delayLevel); plan != nil && getEnd(plan.Incoming)+minGain < s.bestCost {
			return plan
		}
		return nil
	}
	isInterrupted := task.StartedAt != 0
	isTooSmall := estimates.GetSizeClass(task.Spec.Power) < p.fleet.getLargeSizeClass()-preemptingSizeClasses && !p.costRate.isIdle()
	if !hasPrecedence && (!isUrgent || !isInterrupted && (isTooSmall || rank < ledger.RankExcess && !p.isBacklogShortFor(s.now, rank))) {
		return nil
	}
	plan := p.findPreemptionPlan(s.now, task, s.now, rank, delayLevel)
	if plan == nil && isUrgent && (rank >= ledger.RankExcess || isInterrupted) && estimates.GetSizeClass(task.Spec.Power) > p.fleet.getLargeSizeClass() && p.computeRelocatablePower(s.now, task) > 0 {
		plan = p.findPreemptionPlan(s.now, task, s.now, rank, preemption.LevelRelocation)
	}
	if plan == nil && isUrgent && (hasPrecedence || isInterrupted) {
		plan = p.findPreemptionPlan(s.now, task, s.now, rank, preemption.LevelEviction)
	}
	return plan
}

// nominateBest proposes the best placement that the search has found.
func (s *search) nominateBest() nomination {
	profile, found := s.getDelayedProfile()
	if !found {
		return s.nominateWait(s.planner.estimateStart(s.now, lifecycle.ComputeExpiry(s.task), s.task, s.planner.getTenant(s.task.Tenant)))
	}
	return nomination{cell: s.best, profile: profile, cause: s.planner.findBlockingCause(s.now, s.task, s.best, isAsRequested(s.now, s.task, profile))}
}

// nominateIncoming proposes the plan's preemption, for the task that AddTask has added.
func (p *Planner) nominateIncoming(now int64, plan *preemption.Plan, task *ledgerpb.Task) nomination {
	victims := plan.ListRevisions()
	return nomination{cell: p.fleet.cells.Get(plan.Cell.Name), profile: plan.Incoming, victims: victims, cause: p.findIncomingCause(now, plan, task)}
}

// findIncomingCause returns what keeps the plan's incoming task from running as it has requested.
func (p *Planner) findIncomingCause(now int64, plan *preemption.Plan, task *ledgerpb.Task) lifecycle.Cause {
	start := max(now, task.Spec.EarliestStart)
	cause := plan.FindIncomingShortfall(task, start)
	if cause.Reason == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET && plan.Incoming[0].Start > max(start, now+lifecycle.StartLead) {
		// The task waits for a footprint, or for what its victims still hold.
		return p.findBlockingCause(now, task, p.fleet.cells.Get(plan.Cell.Name), false)
	}
	return cause
}

// nominateWait proposes that the search's task waits until start.
func (s *search) nominateWait(start estimate) nomination {
	if host := cmp.Or(s.best, s.firstHost); host != nil {
		return nomination{cause: s.planner.findBlockingCause(s.now, s.task, host, false), start: start}
	}
	return nomination{cause: cmp.Or(s.blockingCause, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL}), start: start}
}

// applyNomination gives task, a new record, the nominated reservation or estimate, and its
// decision. It returns the next revisions of the victims, which must commit in the same transaction.
func (p *Planner) applyNomination(now int64, task *ledgerpb.Task, nominee *nomination) []*ledgerpb.Task {
	if nominee.cell != nil {
		p.assignProfile(now, task, nominee.cell, nominee.profile)
	}
	if nominee.isBorrowed {
		convertToLease(now, task)
	}
	if nominee.storageCells != nil {
		task.StorageCells = nominee.storageCells
	}
	lifecycle.DecideTask(now, task, nominee.cause)
	setEstimatedWindow(now, task, nominee.start)
	p.estimateShorterPlan(now, task)
	return nominee.victims
}

// setEstimatedWindow states start, unless that is 0, in the uncommitted decision of task.
func setEstimatedWindow(now int64, task *ledgerpb.Task, start estimate) {
	switch decision := task.Decision; {
	case start == 0:
	case start.isSelected():
		decision.WindowStart = int64(start)
		decision.WindowEnd = decision.WindowStart + lifecycle.ComputeRemainingWork(now, task)/task.Spec.Power
	default:
		decision.WindowUnlikely = true
	}
}

// exchangeWindow gives task, a new record with an advance reservation, another that ends before latestEnd,
// if there is one. It returns the next revisions of the victims, and leaves task unchanged if it returns false.
func (p *Planner) exchangeWindow(now int64, task *ledgerpb.Task, latestEnd int64) ([]*ledgerpb.Task, bool) {
	nominee := p.nominateTask(now, task, p.getTenant(task.Tenant))
	if nominee.cell == nil || getEnd(nominee.profile) >= latestEnd {
		return nil, false
	}
	return p.applyNomination(now, task, &nominee), true
}
