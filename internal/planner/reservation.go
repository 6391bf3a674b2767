package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A task that cannot start reserves in advance at once while the backlog
// is short. In a long backlog that would let early requests with distant
// deadlines take the near future from urgent ones. A task then reserves only
// from its reservation lead, a share of its duration, before its expiry: at its first
// decision if that window is free, and otherwise when it has come.
// A larger lead reserves earlier, and so takes precedence. See journal/booking.md.
const (
	reservationLeadPercent = 10
	// largeLeadFactor lengthens the lead of a large task, for which a cell must drain.
	largeLeadFactor = 8
	// lowLeadPercent shortens the lead of batch tasks and of tenants beyond their share.
	lowLeadPercent = 60
	// minShortBacklog waiters are a short backlog in any fleet, and so is one for each cell.
	minShortBacklog = 16
)

const (
	// preemptionProbeCount bounds the cells on which one attempt tries to preempt,
	// except for a large task that is critical, has work to lose or relocates others.
	preemptionProbeCount = 8
	// An urgent task may postpone others if it is at most displacingSizeClasses
	// below a large one. A smaller one is not worth the new decisions.
	displacingSizeClasses = 2
	// A task displaces others only to gain more than its duration over minGainDivisor.
	minGainDivisor = 20
)

// reservationResult is the result of an attempt to reserve a profile for a task.
type reservationResult struct {
	isReserved bool
	// displaced holds the next revisions of the preempted tasks.
	displaced []*ledgerpb.Task
	// Without a reservation, blockingCause is why, and [start, end) is the estimated window, or zero.
	blockingCause lifecycle.Cause
	start, end    int64
}

// checkPolicy returns why the task may not get a reservation now, whatever is free.
func (p *Planner) checkPolicy(task *ledgerpb.Task, owner *tenant) (lifecycle.Cause, bool) {
	if p.state.Policy().AdmissionPaused && task.StartedAt == 0 {
		return lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED}, true
	}
	return p.checkQuota(task, owner)
}

func (p *Planner) getShortBacklog() int { return max(minShortBacklog, len(p.fleet.all.members)) }

func (p *Planner) isBacklogShort() bool { return len(p.backlog.waiters) < p.getShortBacklog() }

// mustNotReserveInAdvance reports whether a task beyond its tenant's share may only take load that is free now, because
// many tasks within their shares wait. A large task reserves regardless, since it would never find free load.
func (p *Planner) mustNotReserveInAdvance(task *ledgerpb.Task) bool {
	return task.StartedAt == 0 && !p.fleet.isLarge(task.Spec) && p.fleet.all.queues.counts[tierWithinShare] >= 2*p.getShortBacklog()
}

// computeReservationTime returns when a task of the class rank reserves, in a long backlog.
func (p *Planner) computeReservationTime(task *ledgerpb.Task, rank class) int64 {
	if rank == classCritical || task.StartedAt != 0 {
		return 0
	}
	lead := task.Spec.Duration * reservationLeadPercent / 100
	if p.fleet.isLarge(task.Spec) {
		lead *= largeLeadFactor
	}
	if rank < classStandard {
		lead = lead * lowLeadPercent / 100
	}
	return lifecycle.ComputeExpiry(task) - lifecycle.GetTargetLead(task) - lead - (p.computeStartMargin(task) - lifecycle.MinFinishMargin)
}

// reserveTask gives task, a new record that is pending and has no reservation,
// a reservation and a decision if it can and should. It changes no state.
func (p *Planner) reserveTask(now int64, task *ledgerpb.Task, owner *tenant) reservationResult {
	cause, isBlocked := p.checkPolicy(task, owner)
	if !isBlocked {
		return p.reserveForTarget(now, task, owner)
	}
	if cause.Reason != umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED {
		return reservationResult{blockingCause: cause}
	}
	quotaVictims := p.listQuotaVictims(now, task, owner)
	if quotaVictims == nil {
		return reservationResult{blockingCause: cause}
	}
	result := p.reserveForTarget(now, task, owner)
	if !result.isReserved {
		return reservationResult{blockingCause: cause}
	}
	result.displaced = mergeRevisions(quotaVictims, result.displaced)
	return result
}

// reserveLoad is reserveTask for a task that policy and quota allow.
func (p *Planner) reserveLoad(now int64, task *ledgerpb.Task, owner *tenant) reservationResult {
	search := p.newSearch(now, task)
	latestStart, preferredCells := search.demand.LatestStart, p.listPreferredCells(task)
	search.demand.LatestStart = search.demand.Start
	search.searchCells(preferredCells)
	if search.best != nil {
		return search.reserveBest()
	}
	if plan := p.reclaimOverruns(now, task, search.demand.Start); plan != nil {
		return reservationResult{isReserved: true, displaced: plan.admitIncoming(task)}
	}
	rank := p.classifyTask(task, owner)
	reservationTime := p.computeReservationTime(task, rank)
	hasPrecedence := rank == classCritical || p.isBelowFairShare(owner)
	isBacklogShort := p.isBacklogShort()
	shouldWait := now < reservationTime && !hasPrecedence && (!isBacklogShort || rank < classStandard)
	if shouldWait && !isBacklogShort {
		search.demand.LatestStart = latestStart
		if task.Decision == nil && rank != classOverShare && search.searchFrom(reservationTime) {
			return search.reserveBest()
		}
		estimate := search.describeResult()
		estimate.start, estimate.end = reservationTime, reservationTime+lifecycle.ComputeRemainingWork(now, task)/task.Spec.Power
		return estimate
	}
	if rank == classOverShare && p.mustNotReserveInAdvance(task) {
		return search.describeResult()
	}
	search.demand.LatestStart = latestStart
	search.searchCells(preferredCells)
	if shouldWait {
		return search.describeResult()
	}
	if plan := p.considerDisplacement(&search, rank, hasPrecedence, now >= reservationTime); plan != nil {
		return reservationResult{isReserved: true, displaced: plan.admitIncoming(task)}
	}
	if search.best == nil {
		return search.describeResult()
	}
	return search.reserveBest()
}

// considerDisplacement returns a plan that serves the task better than the
// search's result, if the task is entitled to one. A task with precedence
// postpones others to start sooner. Any other does so only if it is urgent,
// is interrupted or not small, and nothing else fits. One that needs most of a cell may then also relocate.
func (p *Planner) considerDisplacement(s *search, rank class, hasPrecedence, isUrgent bool) *cellPlan {
	task := s.task
	if s.best != nil {
		minGain := task.Spec.Duration / minGainDivisor
		if !hasPrecedence || s.getProfile()[0].Start <= s.demand.Start+minGain {
			return nil
		}
		if plan := p.findPreemptionPlan(s.now, task, s.now, rank, preemptByDelay); plan != nil && getEnd(plan.incoming)+minGain < s.bestCost {
			return plan
		}
		return nil
	}
	if plan := p.reclaimOverruns(s.now, task, Never); plan != nil {
		return plan
	}
	isInterrupted := task.StartedAt != 0
	if !hasPrecedence && (!isUrgent || !isInterrupted && getSizeClass(task.Spec.Power) < p.fleet.getLargeSizeClass()-displacingSizeClasses) {
		return nil
	}
	plan := p.findPreemptionPlan(s.now, task, s.now, rank, preemptByDelay)
	if plan == nil && isUrgent && getSizeClass(task.Spec.Power) > p.fleet.getLargeSizeClass() && p.computeRelocatablePower(s.now, task) > 0 {
		plan = p.findPreemptionPlan(s.now, task, s.now, rank, preemptByRelocation)
	}
	if plan == nil && isUrgent && (hasPrecedence || isInterrupted) {
		plan = p.findPreemptionPlan(s.now, task, s.now, rank, preemptByEviction)
	}
	return plan
}

// reserveBest gives the search's task the best placement, and a decision.
func (s *search) reserveBest() reservationResult {
	p, profile := s.planner, s.getProfile()
	cause := p.findBlockingCause(s.now, s.task, s.best, isAsRequested(s.now, s.task, profile))
	p.assignProfile(s.now, s.task, s.best, profile)
	lifecycle.DecideTask(s.now, s.task, cause)
	return reservationResult{isReserved: true}
}

// describeResult returns the result for a task that stays without a reservation after the search.
func (s *search) describeResult() reservationResult {
	switch {
	case s.best != nil:
		profile := s.getProfile()
		return reservationResult{blockingCause: s.planner.findBlockingCause(s.now, s.task, s.best, false), start: profile[0].Start, end: getEnd(profile)}
	case s.firstHost != nil:
		return reservationResult{blockingCause: s.planner.findBlockingCause(s.now, s.task, s.firstHost, false)}
	case s.blockingCause.Reason != umbrav1.ReasonCode_REASON_CODE_UNSPECIFIED:
		return reservationResult{blockingCause: s.blockingCause}
	}
	return reservationResult{blockingCause: lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL}}
}
