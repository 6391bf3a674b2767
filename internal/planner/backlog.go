package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/pipelines"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
	"github.com/kobalt-orbital/umbra/internal/timeline"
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
	deadlineTimers, retries waiterList
	// optionalRetries replaces retries for the waiters with isRetryOptional. None runs before nextOptionalAt.
	optionalRetries waiterList
	nextOptionalAt  int64
	// behindSince is 0 while the ticks keep up; see recordTickEnd.
	behindSince int64
	// deadlineCounts counts the waiters with hasDeadlineCount by the second of their deadline.
	deadlineCounts map[int64]int64
	lazyTasks      lazilyIndexedTasks
}

// waiter holds what a fill compares. The ledger has the task's record.
type waiter struct {
	// The job draws between minPower and power, with heat in proportion, and must do work by end.
	minPower, minHeat, power, heat, work, end int64
	// A new instance needs at least these to be vacant on its cell.
	memoryBytes, storageBytes, devices int64
	// reservedCell is the cell of an advance reservation, or nil.
	reservedCell *cellEntry
	tier         tier
	// sizeClass is that of minPower, and selects its queue.
	sizeClass int8
	// isSelected tells whether the plan has a start for it.
	isSelected       bool
	isLarge          bool
	isStarted        bool
	isStage          bool
	hasDeadlineCount bool
	// isOverdue is set once its estimated start has passed. Power is then not what it waits for, so the plan no longer counts it against others.
	isOverdue bool
	// isAboveQuota holds in tierOverQuota for a task that alone exceeds its tenant's quota. No other task waits behind it.
	isAboveQuota bool
	// isRetryOptional holds for an ordinary task that any cell with free load can pull.
	isRetryOptional bool
	// isConstrained holds if its entries are in constrained pools.
	isConstrained bool
	// priority is the result of getQuotaPriority.
	priority int8
	minRun   int16
	// firstEntry is the storage of entries for a waiter in one pool.
	firstEntry [1]poolEntry
	entries    []poolEntry

	id    uint64
	owner *tenant
	// rank is its key in the queues. It adds request to the fleet's plan at position.
	rank                 int64
	request              fluid.Amount
	position             fluid.Position
	deadlineTimer, retry listEntry
	tenantEntry          poolEntry
	// moveConfirmedAt is when the delay of confirmMove ends.
	moveConfirmedAt int64
	// shareWaitEnd is when a critical task in tierOverQuota stops waiting for the quota of other shards.
	shareWaitEnd int64
	// promotedPriority is the index at which it counts in tenant.promotedCounts, or 0.
	promotedPriority umbrav1.Priority
}

func newBacklog() backlog {
	return backlog{waiters: map[uint64]*waiter{}, deadlineCounts: map[int64]int64{}}
}

func (b *backlog) getFirstRequiredTime() int64 {
	return min(b.deadlineTimers.first.getKey(), b.retries.first.getKey())
}

func (b *backlog) getNextWakeTime() int64 {
	return min(b.getFirstRequiredTime(), max(b.optionalRetries.first.getKey(), b.nextOptionalAt), b.lazyTasks.getNextWakeTime())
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
	return b.behindSince != 0 && now-b.behindSince > maxLateness
}

func needsWaiter(task *ledgerpb.Task) bool {
	return !ledger.IsStarted(task) || !ledger.IsAccepting(task.Decision.Outcome) || lifecycle.ComputeUncoveredWork(task) > 0 || ledger.NeedsReconciliation(task)
}

func (p *Planner) newWaiter(task *ledgerpb.Task, owner *tenant) *waiter {
	spec, minLoad := task.Spec, getMinLoad(task.Spec)
	w := &waiter{
		id: task.Id, owner: owner, tier: tierUnqueued, rank: computeRank(task), request: computeRequest(task), memoryBytes: spec.MemoryBytes,
		minPower: minLoad.Power, minHeat: minLoad.Heat, power: spec.Power, heat: spec.Heat, work: computeWaitingWork(task), end: spec.Deadline,
		sizeClass: int8(estimates.GetSizeClass(minLoad.Power)), isSelected: isSelectedByDecision(task), minRun: int16(computeMinRun(spec)), isLarge: p.fleet.isLarge(spec),
		isStarted: ledger.IsStarted(task), isStage: isPipelineStage(task), devices: spec.Resources.GetThousandths(), priority: int8(getQuotaPriority(task)),
	}
	if task.Epoch == 0 { // No cell has its object yet.
		w.storageBytes = ledger.ComputeReservedBytes(spec)
	}
	if task.StartedAt == 0 {
		w.work += spec.Power * lifecycle.GetPaddingTime(task)
		w.end -= lifecycle.MinFinishMargin
	}
	if ledger.HasAdvanceReservation(task) {
		w.reservedCell, w.end = p.fleet.cells.Get(task.Cell), lifecycle.GetReservationEnd(task)
	}
	w.isRetryOptional = task.StartedAt == 0 && w.reservedCell == nil && !preemption.IsDisplaced(task) && spec.EarliestStart <= p.state.Time() &&
		spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL && !w.isLarge
	return w
}

func (p *Planner) addWaiter(task *ledgerpb.Task, owner *tenant) *waiter {
	w, now := p.newWaiter(task, owner), p.state.Time()
	p.backlog.waiters[task.Id] = w
	p.setDeadlineTimer(w, p.backlog.planDeadlineTimer(w, task))
	switch {
	case pipelines.IsAwaitingConsumers(task):
		w.isRetryOptional = false
		p.setRetry(w, pipelines.GetEarliestRelease(task))
		return w
	case lifecycle.IsHeld(task) || ledger.IsStarted(task) || getReadyTime(task) > now:
	case owner.quota.IsLimited():
		p.setTier(w, task, p.findTier(task, owner), w.isSelected)
	default:
		p.setTier(w, task, p.findShareTier(task, owner), w.isSelected)
	}
	if task.Revision == 1 {
		countOvertaking(w)
	}
	switch {
	case w.reservedCell != nil:
		p.scheduleWindowRetry(now, w, task)
	case mayAbortRebalancing(task):
		p.setRetry(w, max(now, min(w.deadlineTimer.getKey(), lifecycle.ComputeExpiry(task))-rebalancingAbortLead))
	case lifecycle.IsHeld(task) || task.Move != nil:
	case task.Revision == 1 && !mayAwaitQuotaSaves(w, task):
		p.scheduleRetry(now, w, task)
	default:
		p.setRetry(w, max(now, getRestartTime(task)))
	}
	return w
}

// scheduleWindowRetry sets the next retry of a waiter with an advance reservation.
func (p *Planner) scheduleWindowRetry(now int64, w *waiter, task *ledgerpb.Task) {
	retry := getNextReviewTime(now, task)
	if changeTime := max(task.Spec.EarliestStart, task.Restart.GetAvoidUntil()); now < changeTime && changeTime < w.deadlineTimer.getKey() {
		retry = min(retry, changeTime)
	}
	p.setRetry(w, retry)
}

// planDeadlineTimer returns when the waiter's advance reservation starts, or when it is rejected. A rejection is
// earlier by the time that it takes to reject the others with the same deadline, so that the margin holds for all.
func (b *backlog) planDeadlineTimer(w *waiter, task *ledgerpb.Task) int64 {
	expiry, deadline := lifecycle.ComputeExpiry(task), task.Spec.Deadline
	if ledger.IsStopping(task) {
		expiry = deadline - lifecycle.RejectionMargin
	}
	switch {
	case awaitsStopDecision(task.WorkTime+stopAnswerTimeout, task):
		return task.WorkTime + stopAnswerTimeout // A retry could wait behind all others.
	case w.reservedCell != nil:
		return task.Reservation[0].Start - lifecycle.StartLead
	case task.Move != nil && ledger.IsAccepting(task.Decision.Outcome):
		// A move ends in a new record, by a transfer or an abort.
		return Never
	case len(task.Reservation) == 0 && expiry > deadline-maxSpread && expiry != lifecycle.GetRejectionHold(task):
		expiry = min(expiry, deadline-lifecycle.RejectionMargin-b.deadlineCounts[deadline/1000]/rejectionsPerMillisecond)
		b.deadlineCounts[deadline/1000]++
		w.hasDeadlineCount = true
	}
	return expiry
}

func (p *Planner) removeWaiter(task *ledgerpb.Task) {
	w := p.backlog.waiters[task.Id]
	if w == nil {
		p.backlog.lazyTasks.count--
		return
	}
	if counts, second := p.backlog.deadlineCounts, task.Spec.Deadline/1000; w.hasDeadlineCount {
		counts[second]--
		if counts[second] == 0 {
			delete(counts, second)
		}
	}
	p.setTier(w, task, tierUnqueued, w.isSelected)
	p.tenants.endPromotion(w)
	w.retry.remove()
	w.deadlineTimer.remove()
	delete(p.backlog.waiters, task.Id)
}

func (p *Planner) setDeadlineTimer(w *waiter, time int64) {
	p.backlog.deadlineTimers.reschedule(&w.deadlineTimer, w, time)
}

func (p *Planner) setRetry(w *waiter, time int64) {
	p.tenants.endPromotion(w)
	list := &p.backlog.retries
	if w.isRetryOptional {
		list = &p.backlog.optionalRetries
	}
	list.reschedule(&w.retry, w, time)
}

// scheduleRetry sets the next search of a waiter whose last one failed. The delay
// grows with its age and halves toward its expiry, so a waiter of any
// lifetime searches a logarithmic number of times.
func (p *Planner) scheduleRetry(now int64, w *waiter, task *ledgerpb.Task) {
	age, expiry := now-task.Decision.DecidedAt, w.deadlineTimer.getKey()
	delay := firstRetryDelay + retryGrowthFactor*age
	reservationTime := p.computeReservationTime(task, w.tier)
	switch {
	case task.StartedAt != 0 && p.fleet.isLarge(task.Spec):
		delay = min(age, expiry-now) / interruptedRetryDivisor
	case w.isRetryOptional && (!w.isSelected || now < reservationTime):
	default:
		delay = min(delay, (expiry-now)/2)
	}
	retry := now + max(minRetryDelay, delay)
	if w.isRetryOptional {
		retry = -estimates.RoundDown(-retry, delay/rankPrecisionDivisor)
	}
	for _, changeTime := range [...]int64{task.Spec.EarliestStart, task.Restart.GetAvoidUntil(), pipelines.ComputeUrgentTime(task), replication.ComputeFetchTime(task)} {
		if changeTime > now {
			retry = min(retry, changeTime)
		}
	}
	if ledger.GetFencedInstance(task).GetWaitUntil() > now {
		retry = min(retry, now+fencedCellPollInterval)
	}
	if overdueTime := getOverdueTime(task); w.isInPlan() && overdueTime > now {
		retry = min(retry, overdueTime)
	}
	if dueTime := getDueTime(task); dueTime > now && p.costRate.isIdle() {
		retry = min(retry, dueTime)
	}
	if reservationTime > now {
		retry = min(retry, reservationTime)
	}
	if ratedAt := p.fleet.all.ratings.LastAddedAt + telemetry.RatingTimeout; ratedAt > now && !getMinRequirement(task.Spec).FitsIn(p.fleet.all.ratings.GetBest(ratedAt)) {
		retry = min(retry, ratedAt)
	}
	if retry >= expiry {
		retry = Never
	}
	p.setRetry(w, retry)
}

// fencedCellPollInterval bounds the milliseconds from the report of the cell that a fenced task awaits to the task's restart.
const fencedCellPollInterval = 1_000

// restorePollInterval bounds the milliseconds from the end of a restore to the rejection of a task that had expired during it.
const restorePollInterval = 3_000

// serveDeadlineTimers starts the reservations that are due, and rejects the waiters that have expired.
func (p *Planner) serveDeadlineTimers(now int64) {
	// A leader that lacks CPU time ticks rarely, and must still reject tasks before their deadlines.
	const latenessPerExtraTick, maxExtraTicks = 250, 8
	if firstTime := p.backlog.deadlineTimers.first.getKey(); firstTime < now {
		p.committer.RaiseCostLimit(commit.TickCost * min((now-firstTime)/latenessPerExtraTick, maxExtraTicks))
	}
	for count := 0; p.backlog.deadlineTimers.first.getKey() <= now && p.committer.IsWithinCostLimit(); count++ {
		if count%ledger.PrefetchCount == 0 {
			p.prefetchDueWaiters(now)
		}
		w := p.backlog.deadlineTimers.first.waiter
		if w.reservedCell != nil && (p.replaceBlockedWindow(now, p.state.Task(w.id), p.isWindowBlocked) || p.postponeWindowForSave(now, w)) {
			continue
		}
		task := lifecycle.CopyTask(p.state.Task(w.id))
		if w.reservedCell != nil && p.revocableCount > 0 {
			p.releaseVictims(now, task)
		}
		switch {
		case ledger.HasAdvanceReservation(task) && p.replaceBlockedWindow(now, p.state.Task(w.id), p.isWindowStillOccupied):
			continue
		case ledger.HasAdvanceReservation(task) && p.shouldAwaitVacancy(now, task):
			p.setDeadlineTimer(w, now+vacancyPollInterval)
			continue
		case p.state.MayAdoptData(task) || p.replicas.AwaitsNotices(task) && !ledger.HasAdvanceReservation(task) && !ledger.IsAccepting(task.Decision.Outcome):
			p.committer.AddCost(1)
			p.setDeadlineTimer(w, now+restorePollInterval)
			continue
		case ledger.HasAdvanceReservation(task):
			p.startAdvanceReservation(now, task)
		case lifecycle.IsAwaitingApproval(task):
			lifecycle.RejectTask(now, task, lifecycle.GetCause(task).WithReason(umbrav1.ReasonCode_REASON_CODE_APPROVAL_EXPIRED))
		case awaitsStopDecision(w.deadlineTimer.getKey(), task):
			p.setDeadlineTimer(w, task.Spec.Deadline-lifecycle.RejectionMargin)
			p.decideUnansweredStop(now, w, p.state.Task(w.id))
			continue
		case ledger.IsStopping(task) && !lifecycle.IsConnected(p.state, task.Cell):
			p.rejectExpired(now, task, preemption.GetClaim(task).Report)
		case ledger.IsAccepting(task.Decision.Outcome):
			p.setDeadlineTimer(w, now+minRetryDelay)
			p.retryWaiter(now, w)
			continue
		default:
			if cause := p.findExpiryCause(now, task, w.owner); ledger.IsStopping(task) || !preemption.RequestSuspension(now, task, preemption.Claim{Cause: preemption.CauseExpiry, Report: cause}) {
				p.rejectExpired(now, task, cause)
			}
		}
		if p.committer.CommitTasks(now, task) != nil {
			p.setDeadlineTimer(w, now+minRetryDelay)
		}
	}
	p.indexDueTasks(now, tickWakeCount)
}

// prefetchDueWaiters loads what serving the first deadline timers reads, if many are due, so that their cache misses overlap.
func (p *Planner) prefetchDueWaiters(now int64) {
	ids, waiters := make([]uint64, 0, ledger.PrefetchCount), make([]*waiter, 0, ledger.PrefetchCount)
	for entry := p.backlog.deadlineTimers.first; entry.getKey() <= now && len(ids) < cap(ids); entry = entry.next {
		ids, waiters = append(ids, entry.waiter.id), append(waiters, entry.waiter)
	}
	if len(ids) < cap(ids) {
		return
	}
	keys := &p.scratch.prefetchKeys
	keys.Reset()
	p.state.PrefetchTasks(ids, keys)
	p.state.PrefetchIndexes(keys)
	for _, w := range waiters {
		prefetch.Struct(p.backlog.waiters[w.id])
	}
	for _, w := range waiters {
		for _, neighbor := range [...]*listEntry{w.firstEntry[0].previous, w.firstEntry[0].next, w.retry.previous, w.retry.next, w.tenantEntry.previous, w.tenantEntry.next} {
			if neighbor != nil {
				prefetch.Struct(neighbor)
			}
		}
	}
}

// checkStart returns why the task's advance reservation may not start, whatever is vacant.
func (p *Planner) checkStart(task *ledgerpb.Task) (lifecycle.Cause, bool) {
	if cause, isBlocked := p.checkPolicy(task, p.getTenant(task.Tenant)); isBlocked {
		return cause, true
	}
	cell := p.fleet.cells.Get(task.Cell)
	return p.checkHostInService(task, cell, cell.isSchedulable || lifecycle.KeepsWindow(cell.Record, task) && lifecycle.IsConnected(p.state, task.Cell))
}

// checkStartTime returns why it is too late to start the task's advance reservation, which budget contains. The shard may have had no leader when that began.
func (p *Planner) checkStartTime(now int64, task *ledgerpb.Task, budget *timeline.Timeline) (lifecycle.Cause, bool) {
	neededTime, availableTime := timeline.DivideUp(lifecycle.ComputeRemainingWork(now, task), task.Spec.Power), max(0, task.Spec.Deadline-now)
	if neededTime > availableTime {
		return lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE, umbrav1.Resource_RESOURCE_TIME, neededTime, availableTime), true
	}
	end, footprint := lifecycle.GetReservationEnd(task), ledger.GetInstanceFootprint(task.Spec)
	if now >= end {
		return lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_REBALANCED}, true
	}
	if ledger.SumWork(task.Reservation, now, Never) >= lifecycle.ComputeRemainingWork(now, task)+task.Spec.Power*p.replicas.EstimateStagingTime(task, p.state.Cell(task.Cell)) {
		return lifecycle.Cause{}, false
	}
	// A job that starts too late to finish in its window holds its memory beyond it.
	shortfall, _ := budget.FindShortfall(timeline.Grant{Start: end, End: Never, Load: footprint})
	if !shortfall.IsFound() {
		// The ledger admits the longer occupation afresh, and another instance may have extended into the window.
		shortfall, _ = budget.FindConflict(timeline.Grant{Start: max(now, task.Reservation[0].Start), End: end, Load: footprint})
	}
	return lifecycle.ToCause(shortfall)
}

// checkDueWindow returns why the task's advance reservation cannot start at now.
func (p *Planner) checkDueWindow(now int64, task *ledgerpb.Task) (lifecycle.Cause, bool) {
	if cause, isBlocked := p.checkStart(task); isBlocked {
		return cause, true
	}
	if cause, isBlocked := p.checkVacancy(now, task); isBlocked {
		return cause, true
	}
	return p.checkStartTime(now, task, &p.state.Cell(task.Cell).Timeline)
}

// startAdvanceReservation starts task, a new record whose reservation is due, or returns it to the waitlist.
func (p *Planner) startAdvanceReservation(now int64, task *ledgerpb.Task) {
	cell := p.fleet.cells.Get(task.Cell)
	cause, isBlocked := p.checkDueWindow(now, task)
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
	retryFirst := func(list *waiterList) bool {
		if list.first.getKey() > now || !p.committer.IsWithinCostLimit() {
			return false
		}
		p.retryWaiter(now, list.first.waiter)
		return true
	}
	for retryFirst(&p.backlog.retries) {
	}
	for cost := p.committer.GetCost(); now >= p.backlog.nextOptionalAt && retryFirst(&p.backlog.optionalRetries); {
		if p.costRate.perMillisecond > busyCostRate {
			p.backlog.nextOptionalAt = now + (p.committer.GetCost()-cost)/busyRetryCostRate
		}
	}
}

// getOverdueTime returns when the estimated start in the task's decision has proved wrong.
func getOverdueTime(task *ledgerpb.Task) int64 {
	return task.Decision.WindowStart + getWindowTolerance(task.Decision)
}

func (p *Planner) retryWaiter(now int64, w *waiter) {
	old := p.state.Task(w.id)
	p.committer.AddCost(1)
	switch {
	case w.reservedCell != nil && p.replaceBlockedWindow(now, old, p.isWindowBlocked):
	case w.reservedCell != nil && now < old.Spec.EarliestStart:
		p.scheduleWindowRetry(now, w, old)
	case w.reservedCell != nil:
		// Its earliest start has come, or its avoidance of a cell has ended, so free load may now pull it forward.
		if cell := p.fleet.cells.Get(old.Restart.GetCell()); cell != nil {
			p.fleet.markChanged(cell)
		}
		p.scheduleWindowRetry(now, w, old)
		p.setTier(w, old, p.findShareTier(old, w.owner), true)
	case ledger.IsStopping(old):
		p.retryStoppedTask(now, w, old)
	case mayAbortRebalancing(old):
		p.setRetry(w, now+minRetryDelay)
		p.abortLateRebalancing(now, old)
	case ledger.IsStarted(old):
		p.scheduleRetry(now, w, old)
		p.retryStartedTask(now, old)
		// If that has changed nothing, the next cell with enough free load pulls the task.
		if p.backlog.waiters[w.id] == w && old.Move == nil && !ledger.IsOverrunning(old) {
			p.setTier(w, old, p.findTier(old, w.owner), true)
		}
	case pipelines.IsAwaitingConsumers(old):
		p.endPipelineWait(now, w, old)
	default:
		p.retryPendingTask(now, w, old)
	}
}

func (p *Planner) retryPendingTask(now int64, w *waiter, old *ledgerpb.Task) {
	mayReject := old.StartedAt == 0 && !p.state.MayAdoptData(old)
	if mayReject && isAboveRating(old.Spec, p.fleet.getBestRating(now, old.Spec)) {
		task := lifecycle.CopyTask(old)
		p.rejectOversized(now, task)
		p.commitRetry(now, w, old, task)
		return
	}
	if cause, isExceeded := p.checkQuotaSize(old); isExceeded && mayReject {
		task := lifecycle.CopyTask(old)
		lifecycle.RejectTask(now, task, cause)
		p.commitRetry(now, w, old, task)
		return
	}
	nominee := p.nominateTask(now, old, w.owner)
	if nominee.cell != nil {
		task := lifecycle.CopyTask(old)
		p.commitRetry(now, w, old, append(p.applyNomination(now, task, &nominee), task)...)
		return
	}
	if w.isInPlan() && now >= getOverdueTime(old) {
		p.fleet.removeFromPlans(w)
		w.isOverdue = true
	}
	if old.Spec.EarliestStart <= now {
		p.setTier(w, old, p.findWaiterTier(old, w.owner, w), nominee.start.isSelected())
	}
	p.scheduleRetry(now, w, old)
	p.awaitQuotaYield(now, old, nominee.quotaWait)
}

// commitRetry commits tasks, which replace the waiter of old.
func (p *Planner) commitRetry(now int64, w *waiter, old *ledgerpb.Task, tasks ...*ledgerpb.Task) {
	if p.committer.CommitTasks(now, tasks...) != nil {
		p.scheduleRetry(now, w, old)
	}
}
