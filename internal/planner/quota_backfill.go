package planner

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxBackfillCount bounds the waiters that one pass over a queue skips, and the holders of a quota that it sorts.
const maxBackfillCount = 256

// quotaBackfill is one pass over a tenant's waiters in tierOverQuota. Behind the first that exceeds
// the free quota, it admits smaller ones that end before that one could start.
type quotaBackfill struct {
	// firstForDevices is the first task that was skipped for the device quota, which holds back only tasks with devices. first is the first other one.
	first, firstForDevices skippedTask
	// lastMiss is the argument of the last skipWaiter. position is the last waiter that was skipped or ignored.
	lastMiss, position *waiter
	skipCount          int
	// After maxBackfillCount, the pass goes on from the smallest waiters: byPower, byWork, and then byDevices if any needs those.
	isBySize bool
	order    sizeOrder
}

// skippedTask is a task that a backfill must not delay.
type skippedTask struct {
	task *ledgerpb.Task
	// start is when task can have its quota, or 0 if that is not computed yet.
	start int64
}

// getNextWaiter returns the next waiter of owner that may fit, or nil.
func (b *quotaBackfill) getNextWaiter(owner *tenant) *waiter {
	switch {
	case owner.demoted == nil || owner.demoted.list.first == nil:
		return nil
	case b.isBySize:
		return b.getNextBySize(owner)
	case b.position == nil:
		return owner.demoted.list.first.waiter
	}
	for entry := b.position.tenantEntry.next; entry != nil; entry = entry.next {
		if b.skipCount >= maxBackfillCount {
			b.beginOrder(byPower)
			return b.getNextBySize(owner)
		}
		if w := entry.waiter; b.lastMiss == nil || w.power < b.lastMiss.power || w.work < b.lastMiss.work || w.devices < b.lastMiss.devices {
			return w
		}
		b.ignoreWaiter(entry.waiter)
	}
	return nil
}

func (b *quotaBackfill) beginOrder(order sizeOrder) {
	b.isBySize, b.order = true, order
	b.position, b.skipCount = nil, 0
}

func (b *quotaBackfill) getNextBySize(owner *tenant) *waiter {
	switch {
	case b.skipCount < maxBackfillCount:
	case b.order == byPower:
		b.beginOrder(byWork)
	case b.order == byWork && slices.Max(owner.overQuotaDeviceCounts[:]) > 0:
		b.beginOrder(byDevices)
	default:
		return nil
	}
	b.position = owner.demoted.list.findNextBySize(b.order, b.position)
	return b.position
}

// ignoreWaiter leaves w in its tier, without restricting the waiters behind it.
func (b *quotaBackfill) ignoreWaiter(w *waiter) {
	b.position = w
	b.skipCount++
}

// skipWaiter leaves w, the waiter of task, in its tier.
func (b *quotaBackfill) skipWaiter(w *waiter, task *ledgerpb.Task, lacksDevices bool) {
	first := &b.first
	if lacksDevices {
		first = &b.firstForDevices
	}
	first.task = cmp.Or(first.task, task)
	b.lastMiss, b.position = w, w
	b.skipCount += maxBackfillCount / maxMissesPerQueue
}

// isAllowed reports whether the task, if it starts now, delays no skipped task.
func (b *quotaBackfill) isAllowed(now int64, task *ledgerpb.Task, owner *tenant) bool {
	return !b.first.isDelayedBy(now, task, owner) && (task.Spec.Resources == nil || !b.firstForDevices.isDelayedBy(now, task, owner))
}

func (s *skippedTask) isDelayedBy(now int64, task *ledgerpb.Task, owner *tenant) bool {
	if s.task == nil {
		return false
	}
	if s.start == 0 {
		s.start = s.estimateStart(now, owner)
	}
	return now+ledger.GetInitialDuration(task) > s.start
}

// estimateStart returns a time before which s.task cannot have its quota. It assumes that the tasks outside owner.quotaHolders end now.
func (s *skippedTask) estimateStart(now int64, owner *tenant) int64 {
	if owner.quotaHolders == nil || owner.quotaHolders.Len() > maxBackfillCount {
		return now
	}
	holders := owner.quotaHolders.Items()
	slices.SortStableFunc(holders, func(a, b quotaHolder) int { return cmp.Compare(b.end, a.end) })
	free := owner.quota.GetFree(getQuotaPriority(s.task)).Plus(owner.quota.GetHeld())
	for _, holder := range holders {
		if free = free.Minus(holder.getAmount()); !owner.quota.GetDemand(s.task).FitsIn(free) {
			return holder.end
		}
	}
	return now
}
