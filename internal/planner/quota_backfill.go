package planner

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxBackfillCount bounds the waiters that one pass over a queue skips, and the holders of a quota that it sorts.
const maxBackfillCount = 256

// quotaBackfill is one pass over a tenant's demoted waiters. Behind the first that exceeds
// the free quota, it admits smaller ones that end before that one could start.
type quotaBackfill struct {
	// first is the first task that was skipped.
	first *ledgerpb.Task
	// firstStart is when first can have its quota, or 0 if that is not computed yet.
	firstStart int64
	// lastMiss is the argument of the last skipWaiter. position is the last waiter that was skipped or ignored.
	lastMiss, position *waiter
	skipCount          int
	// After maxBackfillCount, the pass goes on from the smallest waiters: byPower, and then byWork.
	isBySize bool
	order    sizeOrder
}

// getNextWaiter returns the next waiter of owner that may fit, or nil.
func (b *quotaBackfill) getNextWaiter(owner *tenant) *waiter {
	switch {
	case owner.demoted == nil:
		return nil
	case b.isBySize:
		return b.getNextBySize(&owner.demoted.list)
	case b.position == nil:
		return owner.demoted.list.first.waiter
	}
	for entry := b.position.tenantEntry.next; entry != nil; entry = entry.next {
		if b.skipCount >= maxBackfillCount {
			b.beginOrder(byPower)
			return b.getNextBySize(&owner.demoted.list)
		}
		if w := entry.waiter; b.lastMiss == nil || w.power < b.lastMiss.power || w.work < b.lastMiss.work {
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

func (b *quotaBackfill) getNextBySize(list *waiterList) *waiter {
	if b.skipCount >= maxBackfillCount {
		if b.order == byWork {
			return nil
		}
		b.beginOrder(byWork)
	}
	b.position = list.findNextBySize(b.order, b.position)
	return b.position
}

// ignoreWaiter leaves w in its tier, without restricting the waiters behind it.
func (b *quotaBackfill) ignoreWaiter(w *waiter) {
	b.position = w
	b.skipCount++
}

// skipWaiter leaves w, the waiter of task, in its tier.
func (b *quotaBackfill) skipWaiter(w *waiter, task *ledgerpb.Task) {
	b.first = cmp.Or(b.first, task)
	b.lastMiss, b.position = w, w
	b.skipCount += maxBackfillCount / maxMissesPerQueue
}

// isAllowed reports whether the task, if it starts now, does not delay b.first.
func (b *quotaBackfill) isAllowed(now int64, task *ledgerpb.Task, owner *tenant) bool {
	if b.first == nil {
		return true
	}
	if b.firstStart == 0 {
		b.firstStart = b.estimateFirstStart(now, owner)
	}
	return now+ledger.GetInitialDuration(task) <= b.firstStart
}

// estimateFirstStart returns a time before which b.first cannot have its quota. It assumes that the tasks outside owner.quotaHolders end now.
func (b *quotaBackfill) estimateFirstStart(now int64, owner *tenant) int64 {
	if owner.quotaHolders == nil || owner.quotaHolders.Len() > maxBackfillCount {
		return now
	}
	holders := owner.quotaHolders.Items()
	slices.SortStableFunc(holders, func(a, b quotaHolder) int { return cmp.Compare(b.end, a.end) })
	free := owner.quota.GetFree(getQuotaPriority(b.first)).Plus(owner.quota.GetHeld())
	for _, holder := range holders {
		if free = free.Minus(holder.getAmount()); !ledger.GetQuotaDemand(b.first).FitsIn(free) {
			return holder.end
		}
	}
	return now
}
