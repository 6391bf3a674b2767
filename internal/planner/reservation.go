package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A task that cannot start books a future reservation at once while the backlog
// is short. In a long backlog that would let early requests with distant
// deadlines take the near future from urgent ones. A task then books only
// from its booking lead, a share of its duration, before its expiry: at its first
// decision if that window is free, and otherwise when it has come.
// A longer lead is a better claim. See journal/booking.md.
const (
	bookingLeadPercent = 10
	// largeLeadFactor lengthens the lead of a large task, for which a cell must drain.
	largeLeadFactor = 8
	// lowLeadPercent shortens the lead of batch tasks and of tenants beyond their share.
	lowLeadPercent = 60
	// minShortBacklog waiters are a short backlog in any fleet, and so is one for each cell.
	minShortBacklog = 16
)

const (
	// roomProbeCount bounds the cells on which one attempt tries to make room,
	// except for a large task that is critical, has work to lose or relocates others.
	roomProbeCount = 8
	// An urgent task may postpone others if it is at most displacingSizeClasses
	// below a large one. A smaller one is not worth the new decisions.
	displacingSizeClasses = 2
	// A task displaces others only to gain more than its duration over minGainDivisor.
	minGainDivisor = 20
)

// outlook is the result of an attempt to reserve a profile for a task.
type outlook struct {
	isReserved bool
	// displaced holds the next revisions of the tasks that made room.
	displaced []*ledgerpb.Task
	// Without a reservation, obstacle is why, and [start, end) is the estimated window, or zero.
	obstacle   cause
	start, end int64
}

// checkPolicy returns why the task may not get a reservation now, whatever is free.
func (p *Planner) checkPolicy(task *ledgerpb.Task, owner *tenant) (cause, bool) {
	if p.state.Policy().AdmissionPaused && task.StartedAt == 0 {
		return cause{reason: umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED}, true
	}
	return p.checkQuota(task, owner)
}

func (p *Planner) getShortBacklog() int { return max(minShortBacklog, len(p.fleet.all.members)) }

func (p *Planner) isBacklogShort() bool { return len(p.backlog.waiters) < p.getShortBacklog() }

// mustYieldBooking reports whether a task beyond its tenant's share may only take load that is free now, because
// many tasks within their shares wait. A large task books regardless, since it would never find free load.
func (p *Planner) mustYieldBooking(task *ledgerpb.Task) bool {
	return task.StartedAt == 0 && !p.fleet.isLarge(task.Spec) && p.fleet.all.queues.counts[tierWithinShare] >= 2*p.getShortBacklog()
}

// computeBookingTime returns when a task of the class rank books, in a long backlog.
func (p *Planner) computeBookingTime(task *ledgerpb.Task, rank class) int64 {
	if rank == classCritical || task.StartedAt != 0 {
		return 0
	}
	lead := task.Spec.Duration * bookingLeadPercent / 100
	if p.fleet.isLarge(task.Spec) {
		lead *= largeLeadFactor
	}
	if rank < classStandard {
		lead = lead * lowLeadPercent / 100
	}
	return computeExpiry(task) - lead - (p.computeStartMargin(task) - minFinishMargin)
}

// reserveTask gives task, a new record that is pending and has no reservation,
// a reservation and a decision if it can and should. It changes no state.
func (p *Planner) reserveTask(now int64, task *ledgerpb.Task, owner *tenant) outlook {
	why, isBlocked := p.checkPolicy(task, owner)
	if !isBlocked {
		return p.reserveLoad(now, task, owner)
	}
	if why.reason != umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED {
		return outlook{obstacle: why}
	}
	quotaVictims := p.listQuotaVictims(now, task, owner)
	if quotaVictims == nil {
		return outlook{obstacle: why}
	}
	result := p.reserveLoad(now, task, owner)
	if !result.isReserved {
		return outlook{obstacle: why}
	}
	result.displaced = mergeRevisions(quotaVictims, result.displaced)
	return result
}

// reserveLoad is reserveTask for a task that policy and quota allow.
func (p *Planner) reserveLoad(now int64, task *ledgerpb.Task, owner *tenant) outlook {
	search := p.newSearch(now, task)
	latestStart, preferredCells := search.demand.LatestStart, p.listPreferredCells(task)
	search.demand.LatestStart = search.demand.Start
	if search.run(preferredCells); search.best != nil {
		return search.reserveBest()
	}
	if plan := p.reclaimOverruns(now, task, search.demand.Start); plan != nil {
		return outlook{isReserved: true, displaced: plan.admit(task)}
	}
	rank := p.classify(task, owner)
	bookingTime := p.computeBookingTime(task, rank)
	hasPrecedence := rank == classCritical || p.isCrowdedOut(owner)
	isBacklogShort := p.isBacklogShort()
	shouldWait := now < bookingTime && !hasPrecedence && (!isBacklogShort || rank < classStandard)
	if shouldWait && !isBacklogShort {
		if search.demand.LatestStart = latestStart; task.Decision == nil && rank != classOverShare && search.runFrom(bookingTime) {
			return search.reserveBest()
		}
		estimate := search.describeOutlook()
		estimate.start, estimate.end = bookingTime, bookingTime+computeRemainingWork(now, task)/task.Spec.Power
		return estimate
	}
	if rank == classOverShare && p.mustYieldBooking(task) {
		return search.describeOutlook()
	}
	search.demand.LatestStart = latestStart
	if search.run(preferredCells); shouldWait {
		return search.describeOutlook()
	}
	if plan := p.considerDisplacement(&search, rank, hasPrecedence, now >= bookingTime); plan != nil {
		return outlook{isReserved: true, displaced: plan.admit(task)}
	}
	if search.best == nil {
		return search.describeOutlook()
	}
	return search.reserveBest()
}

// considerDisplacement returns a draft that serves the task better than the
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
		if plan := p.findRoom(s.now, task, s.now, rank, forcePostpone); plan != nil && getEnd(plan.incoming)+minGain < s.bestCost {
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
	plan := p.findRoom(s.now, task, s.now, rank, forcePostpone)
	if plan == nil && isUrgent && getSizeClass(task.Spec.Power) > p.fleet.getLargeSizeClass() && p.computeRelocatablePower(s.now, task) > 0 {
		plan = p.findRoom(s.now, task, s.now, rank, forceRelocate)
	}
	if plan == nil && isUrgent && (hasPrecedence || isInterrupted) {
		plan = p.findRoom(s.now, task, s.now, rank, forceEvict)
	}
	return plan
}

// reserveBest gives the search's task the best placement, and a decision.
func (s *search) reserveBest() outlook {
	p, profile := s.planner, s.getProfile()
	why := p.findObstacle(s.now, s.task, s.best, isAsRequested(s.now, s.task, profile))
	p.assignProfile(s.now, s.task, s.best, profile)
	decideWithCause(s.now, s.task, why)
	return outlook{isReserved: true}
}

// describeOutlook returns the outlook of a task that stays without a reservation after the search.
func (s *search) describeOutlook() outlook {
	switch {
	case s.best != nil:
		profile := s.getProfile()
		return outlook{obstacle: s.planner.findObstacle(s.now, s.task, s.best, false), start: profile[0].Start, end: getEnd(profile)}
	case s.firstHost != nil:
		return outlook{obstacle: s.planner.findObstacle(s.now, s.task, s.firstHost, false)}
	case s.obstacle.reason != umbrav1.ReasonCode_REASON_CODE_UNSPECIFIED:
		return outlook{obstacle: s.obstacle}
	}
	return outlook{obstacle: cause{reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL}}
}
