package planner

import (
	"github.com/tidwall/btree"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// The delay between two searches for one waiter, in milliseconds, starts at
// firstRetryDelay and grows by retryGrowthFactor times the waiter's age.
const (
	minRetryDelay     = 500
	firstRetryDelay   = 2_000
	retryGrowthFactor = 3
	// An interrupted large task has much to lose, and searches about rescueRetryDivisor times as often.
	rescueRetryDivisor = 8
)

// Rejections are planned at rejectionsPerMillisecond, a fraction of what a shard
// sustains. One that is due maxSpread milliseconds before its deadline has time to spare.
const (
	rejectionsPerMillisecond = 20
	maxSpread                = 120_000
)

// backlog indexes the waiters: the tasks that need another transaction from the planner.
//
// Each waiter has one alarm, which every replica derives from its record: the
// start of its reservation, or the time at which it must be rejected. Alarms are served
// before all other work, and keep the promise that no deferral is overdue.
//
// A waiter is also in the queues of the pools that it may use, from which a cell
// with free load takes work, and it has a retry time at which it searches for a
// cell itself. Those two only improve the schedule.
type backlog struct {
	waiters         map[uint64]*waiter
	alarms, retries *btree.BTreeG[queueItem]
	// optionalRetries replaces retries for the waiters with isRetryOptional. None runs before nextOptionalAt.
	optionalRetries *btree.BTreeG[queueItem]
	nextOptionalAt  int64
	// behindSince is 0 while the ticks keep up; see recordTickEnd.
	behindSince int64
	// deadlineCounts counts the waiters with hasDeadlineCount by the second of their deadline.
	deadlineCounts map[int64]int64
}

// waiter holds what a scan of the queues compares. The ledger has the task's record.
type waiter struct {
	id              uint64
	owner           *tenant
	minLoad         timeline.Load
	power, duration int64
	// alarm, retry and rank are the waiter's keys in the alarms, the retries and the queues.
	alarm, retry, rank int64
	// moveConfirmedAt is when the delay of confirmMove ends.
	moveConfirmedAt  int64
	tier             tier
	heatClass        int8
	hasDeadlineCount bool
	// isRetryOptional holds for an ordinary task that any cell with free load can pull.
	isRetryOptional bool
}

func newBacklog() backlog {
	return backlog{waiters: map[uint64]*waiter{}, alarms: newQueue(), retries: newQueue(), optionalRetries: newQueue(), deadlineCounts: map[int64]int64{}}
}

func (b *backlog) getFirstRequiredTime() int64 {
	wakeTime := int64(Never)
	for _, queue := range []*btree.BTreeG[queueItem]{b.alarms, b.retries} {
		if item, found := queue.Min(); found {
			wakeTime = min(wakeTime, item.key)
		}
	}
	return wakeTime
}

func (b *backlog) getNextWakeTime() int64 {
	wakeTime := b.getFirstRequiredTime()
	if item, found := b.optionalRetries.Min(); found {
		wakeTime = min(wakeTime, max(item.key, b.nextOptionalAt))
	}
	return wakeTime
}

// recordTickEnd notes whether the tick at now has left an alarm or a required retry due.
func (b *backlog) recordTickEnd(now int64) {
	if b.getFirstRequiredTime() > now {
		b.behindSince = 0
	} else if b.behindSince == 0 {
		b.behindSince = now
	}
}

// isLate reports whether every tick of the last maxLateness milliseconds has left such work.
func (b *backlog) isLate(now int64) bool {
	const maxLateness = 1_000
	return b.behindSince != 0 && now-b.behindSince > maxLateness
}

func needsWaiter(task *ledgerpb.Task) bool {
	return !ledger.IsStarted(task) || computeUncoveredWork(task) > 0
}

// isBooked reports whether the task has a reservation and no instance yet.
func isBooked(task *ledgerpb.Task) bool { return ledger.HasAdvanceReservation(task) }

// computeExpiry returns when a task without a covering reservation is rejected.
func computeExpiry(task *ledgerpb.Task) int64 {
	return max(getReservationEnd(task), min(computeLatestStart(task), task.Spec.Deadline-RejectionMargin))
}

func (p *Planner) addWaiter(task *ledgerpb.Task, owner *tenant) {
	spec := task.Spec
	w := &waiter{
		id: task.Id, owner: owner, minLoad: getMinLoad(spec), power: spec.Power, duration: spec.Duration, heatClass: getHeatClass(spec),
		alarm: computeExpiry(task), retry: Never, rank: computeRank(task), tier: tierUnqueued,
	}
	now := p.state.Time()
	w.isRetryOptional = task.StartedAt == 0 && !isBooked(task) && !hasLostReservation(task) && spec.EarliestStart <= now &&
		spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL && !p.fleet.isLarge(spec)
	p.backlog.waiters[task.Id] = w
	switch {
	case isBooked(task):
		w.alarm = task.Reservation[0].Start - startLead
		if earliestStart := task.Spec.EarliestStart; now < earliestStart && earliestStart < w.alarm {
			p.setRetry(w, earliestStart)
		}
	case task.Move != nil && ledger.IsAccepting(task.Decision.Outcome):
		// The move ends in a new record, by a transfer or an abort.
		w.alarm = Never
	case isAwaitingApproval(task) || task.Move != nil:
	case task.Revision == 1:
		p.scheduleRetry(now, w, task)
	default:
		p.setRetry(w, max(now, task.Restart.GetNotBefore()))
	}
	p.backlog.spreadRejection(w, task)
	p.backlog.alarms.Set(w.newItem(w.alarm))
	switch {
	case isAwaitingApproval(task) || ledger.IsStarted(task) || getReadyTime(task) > now:
	case task.Decision.Reason == umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED:
		p.setTier(w, task, p.findTier(task, owner))
	default:
		p.setTier(w, task, tierWithinShare)
	}
}

// spreadRejection advances the alarm of a waiter by the time that it takes to
// reject the others with the same deadline, so that the margin holds for all.
func (b *backlog) spreadRejection(w *waiter, task *ledgerpb.Task) {
	if len(task.Reservation) == 0 && w.alarm > task.Spec.Deadline-maxSpread && w.alarm != Never {
		second := task.Spec.Deadline / 1000
		w.alarm = min(w.alarm, task.Spec.Deadline-RejectionMargin-b.deadlineCounts[second]/rejectionsPerMillisecond)
		b.deadlineCounts[second]++
		w.hasDeadlineCount = true
	}
}

func (p *Planner) removeWaiter(task *ledgerpb.Task) {
	w := p.backlog.waiters[task.Id]
	if counts, second := p.backlog.deadlineCounts, task.Spec.Deadline/1000; w.hasDeadlineCount {
		if counts[second]--; counts[second] == 0 {
			delete(counts, second)
		}
	}
	p.setTier(w, task, tierUnqueued)
	p.setRetry(w, Never)
	p.backlog.alarms.Delete(w.newItem(w.alarm))
	delete(p.backlog.waiters, task.Id)
}

func (p *Planner) setRetry(w *waiter, retry int64) {
	queue := p.backlog.retries
	if w.isRetryOptional {
		queue = p.backlog.optionalRetries
	}
	if w.retry != Never {
		queue.Delete(w.newItem(w.retry))
	}
	if w.retry = retry; retry != Never {
		queue.Set(w.newItem(retry))
	}
}

// scheduleRetry sets the next search of a waiter whose last one failed. The delay
// grows with its age and halves toward its expiry, so a waiter of any
// lifetime searches a logarithmic number of times.
func (p *Planner) scheduleRetry(now int64, w *waiter, task *ledgerpb.Task) {
	age := now - task.Decision.DecidedAt
	delay := min(firstRetryDelay+retryGrowthFactor*age, (w.alarm-now)/2)
	if task.StartedAt != 0 && p.fleet.isLarge(task.Spec) {
		delay = min(age, w.alarm-now) / rescueRetryDivisor
	}
	retry := now + max(minRetryDelay, delay)
	for _, changeTime := range [...]int64{task.Spec.EarliestStart, task.Restart.GetAvoidUntil()} {
		if changeTime > now {
			retry = min(retry, changeTime)
		}
	}
	if bookingTime := p.computeBookingTime(task, p.classify(task, w.owner)); bookingTime > now {
		retry = min(retry, bookingTime)
	}
	if ratedAt := p.fleet.all.ratings.lastAddedAt + ratingTimeout; ratedAt > now && !getMinRequirement(task.Spec).FitsIn(p.fleet.all.ratings.getBest(ratedAt)) {
		retry = min(retry, ratedAt)
	}
	if retry >= w.alarm {
		retry = Never
	}
	p.setRetry(w, retry)
}

// serveAlarms starts the reservations that are due, and rejects the waiters that have expired.
func (p *Planner) serveAlarms(now int64) {
	// A leader that lacks CPU time ticks rarely, and must still reject tasks before their deadlines.
	const latenessPerExtraTick, maxExtraTicks = 250, 8
	if first, found := p.backlog.alarms.Min(); found && first.key < now {
		p.effortLimit += tickEffort * min((now-first.key)/latenessPerExtraTick, maxExtraTicks)
	}
	for p.hasEffortLeft() {
		item, found := p.backlog.alarms.Min()
		if !found || item.key > now {
			return
		}
		w := item.waiter
		task := copyTask(p.state.Task(w.id))
		switch {
		case isBooked(task) && p.shouldAwaitVacancy(now, task):
			p.setAlarm(w, now+vacancyPollInterval)
			continue
		case isBooked(task):
			p.startBookedTask(now, task)
		case isAwaitingApproval(task):
			rejectTask(now, task, getCause(task).withReason(umbrav1.ReasonCode_REASON_CODE_APPROVAL_EXPIRED))
		case ledger.IsAccepting(task.Decision.Outcome):
			p.setAlarm(w, now+minRetryDelay)
			p.retryWaiter(now, w)
			continue
		default:
			p.rejectExpired(now, task, getCause(task))
		}
		if p.commit(p.newTransaction(now, task)) != nil {
			p.setAlarm(w, now+minRetryDelay)
		}
	}
}

func (p *Planner) setAlarm(w *waiter, alarm int64) {
	p.backlog.alarms.Delete(w.newItem(w.alarm))
	w.alarm = alarm
	p.backlog.alarms.Set(w.newItem(alarm))
}

// startBookedTask starts task, a new record whose reservation is due, or returns it to the waitlist.
func (p *Planner) startBookedTask(now int64, task *ledgerpb.Task) {
	cell := p.fleet.cells.Get(task.Cell)
	why, isBlocked := p.checkPolicy(task, p.getTenant(task.Tenant))
	if !isBlocked {
		why, isBlocked = p.checkHost(task, cell)
	}
	if !isBlocked {
		why, isBlocked = p.checkVacancy(now, task)
	}
	// The shard may have had no leader when the reservation began.
	switch neededTime, availableTime := timeline.DivideUp(computeRemainingWork(now, task), task.Spec.Power), max(0, task.Spec.Deadline-now); {
	case isBlocked:
	case neededTime > availableTime:
		why, isBlocked = cause{umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE, umbrav1.Resource_RESOURCE_TIME, neededTime, availableTime}, true
	case now >= getReservationEnd(task):
		why, isBlocked = cause{reason: umbrav1.ReasonCode_REASON_CODE_REBALANCED}, true
	}
	if isBlocked {
		p.revokeReservation(now, task, why)
		return
	}
	why = getCause(task)
	if profile := appendGrants(p.scratch.profile[:0], task.Reservation, now); isAsRequested(now, task, profile) {
		why = p.findObstacle(now, task, cell, true).withReason(umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET)
	}
	if p.startInstance(now, task, cell); !ledger.IsAccepting(task.Decision.Outcome) {
		decideWithCause(now, task, why)
	}
}

// revokeReservation returns task, a new record of a booked task, to the waitlist, or rejects it if that is too late.
func (p *Planner) revokeReservation(now int64, task *ledgerpb.Task, why cause) {
	task.Cell, task.Reservation = "", nil
	if now >= computeExpiry(task) {
		p.rejectExpired(now, task, why)
	} else {
		decideWithCause(now, task, why)
	}
}

// retryWaiters searches again for the waiters whose retry time has come.
func (p *Planner) retryWaiters(now int64) {
	retryFirst := func(queue *btree.BTreeG[queueItem]) bool {
		item, found := queue.Min()
		if !found || item.key > now || !p.hasEffortLeft() {
			return false
		}
		p.retryWaiter(now, item.waiter)
		return true
	}
	for retryFirst(p.backlog.retries) {
	}
	for effort := p.getEffort(); now >= p.backlog.nextOptionalAt && retryFirst(p.backlog.optionalRetries); {
		if p.effortRate.perMillisecond > busyEffortRate {
			p.backlog.nextOptionalAt = now + (p.getEffort()-effort)/busyRetryEffortRate
		}
	}
}

func (p *Planner) retryWaiter(now int64, w *waiter) {
	old := p.state.Task(w.id)
	if p.effort++; isBooked(old) {
		// Its earliest start has come, so free load may now pull it forward.
		p.setRetry(w, Never)
		p.setTier(w, old, tierWithinShare)
		return
	}
	p.scheduleRetry(now, w, old)
	if ledger.IsStarted(old) {
		// If that changes nothing, the next cell with enough free load pulls the task.
		if p.retryStartedTask(now, old); p.backlog.waiters[w.id] == w && old.Move == nil && !ledger.IsOverrunning(old) {
			p.setTier(w, old, p.findTier(old, w.owner))
		}
		return
	}
	task := copyTask(old)
	if task.StartedAt == 0 && p.rejectOversized(now, task) {
		_ = p.commit(p.newTransaction(now, task))
	} else if outlook := p.reserveTask(now, task, w.owner); outlook.isReserved {
		_ = p.commit(p.newTransaction(now, append(outlook.displaced, task)...))
	} else if task.Spec.EarliestStart <= now {
		p.setTier(w, old, p.findTier(old, w.owner))
	}
}
