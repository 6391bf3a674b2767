package planner

import (
	"github.com/tidwall/btree"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// The delay between two searches for one waiter, in milliseconds, starts at
// firstRetryDelay and grows by retryGrowthFactor times the waiter's age.
const (
	minRetryDelay     = 500
	firstRetryDelay   = 2_000
	retryGrowthFactor = 3
	// A started large task retries about interruptedRetryDivisor times as often.
	interruptedRetryDivisor = 8
)

// Rejections are planned at rejectionsPerMillisecond, a fraction of what a shard
// sustains. One that is due maxSpread milliseconds before its deadline has time to spare.
const (
	rejectionsPerMillisecond = 20
	maxSpread                = 120_000
)

// backlog indexes the waiters: the tasks that need another transaction from the planner.
//
// Each waiter has one deadline timer, which every replica derives from its record: the
// start of its reservation, or the time at which it must be rejected. Deadline timers are served
// before all other work, and keep the promise that no deferral is overdue.
//
// A waiter is also in the queues of the pools that it may use, from which a cell
// with free load takes work, and it has a retry time at which it searches for a
// cell itself. Those two only improve the schedule.
type backlog struct {
	waiters                 map[uint64]*waiter
	deadlineTimers, retries *btree.BTreeG[queueItem]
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
	// deadlineTimer, retry and rank are the waiter's keys in the deadline timers, the retries and the queues.
	deadlineTimer, retry, rank int64
	// moveConfirmedAt is when the delay of confirmMove ends.
	moveConfirmedAt  int64
	tier             tier
	heatClass        int8
	hasDeadlineCount bool
	// isRetryOptional holds for an ordinary task that any cell with free load can pull.
	isRetryOptional bool
}

func newBacklog() backlog {
	return backlog{waiters: map[uint64]*waiter{}, deadlineTimers: newQueue(), retries: newQueue(), optionalRetries: newQueue(), deadlineCounts: map[int64]int64{}}
}

func (b *backlog) getFirstRequiredTime() int64 {
	wakeTime := int64(Never)
	for _, queue := range []*btree.BTreeG[queueItem]{b.deadlineTimers, b.retries} {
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

// recordTickEnd notes whether the tick at now has left a deadline timer or a required retry due.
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
	return !ledger.IsStarted(task) || lifecycle.ComputeUncoveredWork(task) > 0
}

func (p *Planner) addWaiter(task *ledgerpb.Task, owner *tenant) {
	spec := task.Spec
	w := &waiter{
		id: task.Id, owner: owner, minLoad: getMinLoad(spec), power: spec.Power, duration: spec.Duration, heatClass: getHeatClass(spec),
		deadlineTimer: lifecycle.ComputeExpiry(task), retry: Never, rank: computeRank(task), tier: tierUnqueued,
	}
	now := p.state.Time()
	w.isRetryOptional = task.StartedAt == 0 && !ledger.HasAdvanceReservation(task) && !lifecycle.HasLostReservation(task) && spec.EarliestStart <= now &&
		spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL && !p.fleet.isLarge(spec)
	p.backlog.waiters[task.Id] = w
	switch {
	case ledger.HasAdvanceReservation(task):
		w.deadlineTimer = task.Reservation[0].Start - lifecycle.StartLead
		if earliestStart := task.Spec.EarliestStart; now < earliestStart && earliestStart < w.deadlineTimer {
			p.setRetry(w, earliestStart)
		}
	case task.Move != nil && ledger.IsAccepting(task.Decision.Outcome):
		// The move ends in a new record, by a transfer or an abort.
		w.deadlineTimer = Never
	case lifecycle.IsHeld(task) || task.Move != nil:
	case task.Revision == 1:
		p.scheduleRetry(now, w, task)
	default:
		p.setRetry(w, max(now, task.Restart.GetNotBefore()))
	}
	p.backlog.spreadRejection(w, task)
	p.backlog.deadlineTimers.Set(w.newItem(w.deadlineTimer))
	switch {
	case lifecycle.IsHeld(task) || ledger.IsStarted(task) || getReadyTime(task) > now:
	case task.Decision.Reason == umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED:
		p.setTier(w, task, p.findTier(task, owner))
	default:
		p.setTier(w, task, tierWithinShare)
	}
}

// spreadRejection advances the deadline timer of a waiter by the time that it takes to
// reject the others with the same deadline, so that the margin holds for all.
func (b *backlog) spreadRejection(w *waiter, task *ledgerpb.Task) {
	if len(task.Reservation) == 0 && w.deadlineTimer > task.Spec.Deadline-maxSpread && w.deadlineTimer != Never {
		second := task.Spec.Deadline / 1000
		w.deadlineTimer = min(w.deadlineTimer, task.Spec.Deadline-lifecycle.RejectionMargin-b.deadlineCounts[second]/rejectionsPerMillisecond)
		b.deadlineCounts[second]++
		w.hasDeadlineCount = true
	}
}

func (p *Planner) removeWaiter(task *ledgerpb.Task) {
	w := p.backlog.waiters[task.Id]
	if counts, second := p.backlog.deadlineCounts, task.Spec.Deadline/1000; w.hasDeadlineCount {
		counts[second]--
		if counts[second] == 0 {
			delete(counts, second)
		}
	}
	p.setTier(w, task, tierUnqueued)
	p.setRetry(w, Never)
	p.backlog.deadlineTimers.Delete(w.newItem(w.deadlineTimer))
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
	w.retry = retry
	if retry != Never {
		queue.Set(w.newItem(retry))
	}
}

// scheduleRetry sets the next search of a waiter whose last one failed. The delay
// grows with its age and halves toward its expiry, so a waiter of any
// lifetime searches a logarithmic number of times.
func (p *Planner) scheduleRetry(now int64, w *waiter, task *ledgerpb.Task) {
	age := now - task.Decision.DecidedAt
	delay := min(firstRetryDelay+retryGrowthFactor*age, (w.deadlineTimer-now)/2)
	if task.StartedAt != 0 && p.fleet.isLarge(task.Spec) {
		delay = min(age, w.deadlineTimer-now) / interruptedRetryDivisor
	}
	retry := now + max(minRetryDelay, delay)
	for _, changeTime := range [...]int64{task.Spec.EarliestStart, task.Restart.GetAvoidUntil()} {
		if changeTime > now {
			retry = min(retry, changeTime)
		}
	}
	if reservationTime := p.computeReservationTime(task, p.classifyTask(task, w.owner)); reservationTime > now {
		retry = min(retry, reservationTime)
	}
	if ratedAt := p.fleet.all.ratings.lastAddedAt + ratingTimeout; ratedAt > now && !getMinRequirement(task.Spec).FitsIn(p.fleet.all.ratings.getBest(ratedAt)) {
		retry = min(retry, ratedAt)
	}
	if retry >= w.deadlineTimer {
		retry = Never
	}
	p.setRetry(w, retry)
}

// serveDeadlineTimers starts the reservations that are due, and rejects the waiters that have expired.
func (p *Planner) serveDeadlineTimers(now int64) {
	// A leader that lacks CPU time ticks rarely, and must still reject tasks before their deadlines.
	const latenessPerExtraTick, maxExtraTicks = 250, 8
	if first, found := p.backlog.deadlineTimers.Min(); found && first.key < now {
		p.committer.RaiseCostLimit(commit.TickCost * min((now-first.key)/latenessPerExtraTick, maxExtraTicks))
	}
	for p.committer.IsWithinCostLimit() {
		item, found := p.backlog.deadlineTimers.Min()
		if !found || item.key > now {
			return
		}
		w := item.waiter
		task := lifecycle.CopyTask(p.state.Task(w.id))
		switch {
		case ledger.HasAdvanceReservation(task) && p.shouldAwaitVacancy(now, task):
			p.setDeadlineTimer(w, now+vacancyPollInterval)
			continue
		case ledger.HasAdvanceReservation(task):
			p.startAdvanceReservation(now, task)
		case lifecycle.IsAwaitingApproval(task):
			lifecycle.RejectTask(now, task, lifecycle.GetCause(task).WithReason(umbrav1.ReasonCode_REASON_CODE_APPROVAL_EXPIRED))
		case ledger.IsAccepting(task.Decision.Outcome):
			p.setDeadlineTimer(w, now+minRetryDelay)
			p.retryWaiter(now, w)
			continue
		default:
			p.rejectExpired(now, task, lifecycle.GetCause(task))
		}
		if p.committer.CommitTasks(now, task) != nil {
			p.setDeadlineTimer(w, now+minRetryDelay)
		}
	}
}

func (p *Planner) setDeadlineTimer(w *waiter, deadlineTimer int64) {
	p.backlog.deadlineTimers.Delete(w.newItem(w.deadlineTimer))
	w.deadlineTimer = deadlineTimer
	p.backlog.deadlineTimers.Set(w.newItem(deadlineTimer))
}

// startAdvanceReservation starts task, a new record whose reservation is due, or returns it to the waitlist.
func (p *Planner) startAdvanceReservation(now int64, task *ledgerpb.Task) {
	cell := p.fleet.cells.Get(task.Cell)
	cause, isBlocked := p.checkPolicy(task, p.getTenant(task.Tenant))
	if !isBlocked {
		cause, isBlocked = p.checkHost(task, cell)
	}
	if !isBlocked {
		cause, isBlocked = p.checkVacancy(now, task)
	}
	// The shard may have had no leader when the reservation began.
	switch neededTime, availableTime := timeline.DivideUp(lifecycle.ComputeRemainingWork(now, task), task.Spec.Power), max(0, task.Spec.Deadline-now); {
	case isBlocked:
	case neededTime > availableTime:
		cause, isBlocked = lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE, umbrav1.Resource_RESOURCE_TIME, neededTime, availableTime), true
	case now >= lifecycle.GetReservationEnd(task):
		cause, isBlocked = lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_REBALANCED}, true
	}
	if isBlocked {
		p.revokeReservation(now, task, cause)
		return
	}
	cause = lifecycle.GetCause(task)
	if profile := lifecycle.AppendGrants(p.scratch.profile[:0], task.Reservation, now); isAsRequested(now, task, profile) {
		cause = p.findBlockingCause(now, task, cell, true).WithReason(umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET)
	}
	p.startInstance(now, task, cell)
	if !ledger.IsAccepting(task.Decision.Outcome) {
		lifecycle.DecideTask(now, task, cause)
	}
}

// revokeReservation returns task, a new record of a task with an advance reservation, to the waitlist, or rejects it if that is too late.
func (p *Planner) revokeReservation(now int64, task *ledgerpb.Task, cause lifecycle.Cause) {
	task.Cell, task.Reservation = "", nil
	if now >= lifecycle.ComputeExpiry(task) {
		p.rejectExpired(now, task, cause)
	} else {
		lifecycle.DecideTask(now, task, cause)
	}
}

// retryWaiters searches again for the waiters whose retry time has come.
func (p *Planner) retryWaiters(now int64) {
	retryFirst := func(queue *btree.BTreeG[queueItem]) bool {
		item, found := queue.Min()
		if !found || item.key > now || !p.committer.IsWithinCostLimit() {
			return false
		}
		p.retryWaiter(now, item.waiter)
		return true
	}
	for retryFirst(p.backlog.retries) {
	}
	for cost := p.committer.GetCost(); now >= p.backlog.nextOptionalAt && retryFirst(p.backlog.optionalRetries); {
		if p.costRate.perMillisecond > busyCostRate {
			p.backlog.nextOptionalAt = now + (p.committer.GetCost()-cost)/busyRetryCostRate
		}
	}
}

func (p *Planner) retryWaiter(now int64, w *waiter) {
	old := p.state.Task(w.id)
	p.committer.AddCost(1)
	if ledger.HasAdvanceReservation(old) {
		// Its earliest start has come, so free load may now pull it forward.
		p.setRetry(w, Never)
		p.setTier(w, old, tierWithinShare)
		return
	}
	p.scheduleRetry(now, w, old)
	if ledger.IsStarted(old) {
		// If that changes nothing, the next cell with enough free load pulls the task.
		p.retryStartedTask(now, old)
		if p.backlog.waiters[w.id] == w && old.Move == nil && !ledger.IsOverrunning(old) {
			p.setTier(w, old, p.findTier(old, w.owner))
		}
		return
	}
	task := lifecycle.CopyTask(old)
	if task.StartedAt == 0 && p.rejectOversized(now, task) {
		_ = p.committer.CommitTasks(now, task)
	} else if result := p.reserveTask(now, task, w.owner); result.isReserved {
		_ = p.committer.CommitTasks(now, append(result.displaced, task)...)
	} else if task.Spec.EarliestStart <= now {
		p.setTier(w, old, p.findTier(old, w.owner))
	}
}
