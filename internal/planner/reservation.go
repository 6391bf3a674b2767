package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A task that cannot start books a future reservation at once while the backlog
// is short. In a long backlog that would let early requests with distant
// deadlines take the near future from urgent ones. A task then stays on the
// waitlist until its booking lead, a share of its duration, before its expiry.
// A longer lead is a better claim. See journal/booking.md.
const (
	bookingLeadPercent = 20
	// largeLeadFactor lengthens the lead of a large task, for which a cell must drain.
	largeLeadFactor = 4
	// lowLeadPercent shortens the lead of batch tasks and of tenants beyond their share.
	lowLeadPercent = 60
	// minShortBacklog waiters are a short backlog in any fleet, and so is one for each cell.
	minShortBacklog = 16
)

const (
	// roomProbeCount bounds the cells on which one attempt tries to make room,
	// except for a large task that is critical or has work to lose.
	roomProbeCount = 8
	// An urgent task may postpone others if it is at most displacingSizeClasses
	// below a large one. A smaller one is not worth the new decisions.
	displacingSizeClasses = 3
	// A task displaces others only to gain more than its duration over minGainDivisor.
	minGainDivisor = 20
	// A stranded task waits moveDelayFactor times the wire time of its state before it moves.
	moveDelayFactor = 10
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
	return computeExpiry(task) - lead
}

// reserveTask gives task, a new record that is pending and has no reservation,
// a reservation and a decision if it can and should. It changes no state.
func (p *Planner) reserveTask(now int64, task *ledgerpb.Task, owner *tenant) outlook {
	if why, isBlocked := p.checkPolicy(task, owner); isBlocked {
		return outlook{obstacle: why}
	}
	search := p.newSearch(now, task)
	latestStart, preferredCells := search.demand.LatestStart, p.listPreferredCells(task)
	search.demand.LatestStart = search.demand.Start
	if search.run(preferredCells); search.best != nil {
		return search.reserveBest()
	}
	rank := p.classify(task, owner)
	bookingTime := p.computeBookingTime(task, rank)
	hasPrecedence := rank == classCritical || p.isCrowdedOut(owner)
	isBacklogShort := len(p.backlog.waiters) < max(minShortBacklog, len(p.fleet.all.members))
	shouldWait := now < bookingTime && !hasPrecedence && (!isBacklogShort || rank < classStandard)
	if shouldWait && !isBacklogShort {
		estimate := search.describeOutlook()
		estimate.start, estimate.end = bookingTime, bookingTime+computeRemainingWork(now, task)/task.Spec.Power
		return estimate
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
// is interrupted or not small, and nothing else fits.
func (p *Planner) considerDisplacement(s *search, rank class, hasPrecedence, isUrgent bool) *cellPlan {
	task := s.task
	if s.best != nil {
		minGain := task.Spec.Duration / minGainDivisor
		if !hasPrecedence || s.getProfile()[0].Start <= s.demand.Start+minGain {
			return nil
		}
		if plan := p.findRoom(s.now, task, rank, forcePostpone); plan != nil && getEnd(plan.incoming)+minGain < s.bestCost {
			return plan
		}
		return nil
	}
	isInterrupted := task.StartedAt != 0
	if !hasPrecedence && (!isUrgent || !isInterrupted && getSizeClass(task.Spec.Power) < p.fleet.getLargeSizeClass()-displacingSizeClasses) {
		return nil
	}
	plan := p.findRoom(s.now, task, rank, forcePostpone)
	if plan == nil && isUrgent && (hasPrecedence || isInterrupted) {
		plan = p.findRoom(s.now, task, rank, forceEvict)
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

// findRoom returns a draft that makes room for the task on another cell than
// its own, or nil. It takes the first draft that costs no task its profile, and
// otherwise the cheapest.
func (p *Planner) findRoom(now int64, task *ledgerpb.Task, rank class, limit force) *cellPlan {
	var best *cellPlan
	remainingAttempts := roomProbeCount
	if p.fleet.isLarge(task.Spec) && (rank == classCritical || task.StartedAt != 0) {
		remainingAttempts = probeCount
	}
	minLoad, start := getMinLoad(task.Spec), max(now, task.Spec.EarliestStart)
	p.fleet.sampleCells(now, task, probeCount, false, func(cell *cellEntry) bool {
		if cell.name == task.Cell || !minLoad.FitsIn(cell.Timeline.At(start).Limit.Minus(cell.cut.getHeadroom(now))) {
			return false
		}
		if _, isBlocked := p.checkHost(task, cell); isBlocked {
			return false
		}
		if plan := p.newCellPlan(now, cell); plan.makeRoom(task, rank, limit) && (best == nil || plan.isBetterThan(best)) {
			best = plan
		}
		remainingAttempts--
		return remainingAttempts == 0 ||
			best != nil && best.droppedWork == 0 && (best.incoming[0].Start == start || rank != classCritical)
	})
	return best
}

// continueTask gives task, a new record of a started task that its reservation
// no longer covers, a covering profile on its own cell if it can. It returns
// the next revisions of the tasks that make room.
func (p *Planner) continueTask(now int64, task *ledgerpb.Task, limit force) ([]*ledgerpb.Task, bool) {
	cell, owner := p.fleet.cells[task.Cell], p.getTenant(task.Tenant)
	if _, isBlocked := p.checkQuota(task, owner); isBlocked {
		return nil, false
	}
	var displaced []*ledgerpb.Task
	demand := p.newCellDemand(now, task, cell)
	profile, found := p.fitProfile(now, task, cell, &demand)
	if !found {
		plan := p.newCellPlan(now, cell)
		if !plan.makeRoom(task, p.classify(task, owner), limit) {
			return nil, false
		}
		profile, displaced = plan.incoming, plan.listRevisions(umbrav1.ReasonCode_REASON_CODE_PREEMPTED)
	}
	replaceProfile(now, task, profile)
	p.decide(now, task, umbrav1.ReasonCode_REASON_CODE_RESERVATION_EXTENDED)
	return displaced, true
}

// moveTask starts to move a started task to a cell where it can finish, making
// room there if necessary. It reports whether the move has begun.
func (p *Planner) moveTask(now int64, task *ledgerpb.Task) bool {
	owner := p.getTenant(task.Tenant)
	if _, isBlocked := p.checkQuota(task, owner); isBlocked || now < p.custodian.moveRetryTimes[task.Id] {
		return false
	}
	transferTime, isWorthwhile := p.assessTransfer(now, task)
	if !isWorthwhile {
		return false
	}
	target, found := p.findPlacement(now, task, computeRemainingWork(now, task), now+transferTime, p.listPreferredCells(task),
		func(cell *ledger.Cell) bool { return cell.Record.Name == task.Cell })
	for limit := forcePostpone; !found && limit <= forceEvict; limit++ {
		if plan := p.findRoom(now, task, p.classify(task, owner), limit); plan != nil {
			target = placement{plan.cell.Cell, toSegments(plan.incoming)}
			displaced := plan.listRevisions(umbrav1.ReasonCode_REASON_CODE_PREEMPTED)
			found = len(displaced) == 0 || p.commit(p.newTransaction(now, displaced...)) == nil
		}
	}
	return found && p.custodian.startMove(now, task, target, umbrav1.ReasonCode_REASON_CODE_REBALANCED)
}

// assessTransfer returns when the state of a started task would have reached
// another cell, and whether to send it now. A cut may end, so the task first
// waits in proportion to the cost of the move, as far as its slack allows.
func (p *Planner) assessTransfer(now int64, task *ledgerpb.Task) (transferTime int64, isWorthwhile bool) {
	if !ledger.NeedsObject(task.Spec) {
		return 0, true
	}
	custodian := p.custodian
	platform, byteCount := custodian.findPlatformOf(task.Cell), custodian.estimateMoveBytes(task)
	queued, deferredAt := custodian.measurePipeline(now, platform), task.Decision.DecidedAt
	delay := min(moveDelayFactor*custodian.estimateTransferTime(task.Cell, byteCount), (computeLatestStart(task)-deferredAt)/4)
	return custodian.estimateTransferTime(task.Cell, queued.byteCount+byteCount),
		now+minRetryDelay > deferredAt+delay && !queued.isFull(platform.getBackplaneRate())
}
