package quota

import (
	"cmp"
	"iter"
	"math"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// use is a waiter or a holder of shard.
type use struct {
	*ledgerpb.QuotaUse
	shard  *allotment
	amount ledger.QuotaAmount
}

// sortUses returns the result of listUses for all reports, in the order of compare.
func (d *division) sortUses(listUses func(*ledgerpb.QuotaReport) []*ledgerpb.QuotaUse, compare func(a, b use) int) (uses []use) {
	for _, shard := range d.shards {
		for _, listed := range listUses(shard.report) {
			uses = append(uses, use{listed, shard, d.decodeAmount(listed.Amount)})
		}
	}
	slices.SortStableFunc(uses, compare)
	return uses
}

// serveWaiters serves the waiters of all shards as one queue, by the rules of a single shard. It reports whether tasks must yield.
func (d *division) serveWaiters() (hasClaim bool) {
	queue := d.sortUses((*ledgerpb.QuotaReport).GetWaiters, func(a, b use) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Rank, b.Rank))
	})
	var claimants []use
	// The first waiter that lacks devices holds back only those that need devices.
	var blocked, blockedForDevices blocker
	for _, waiter := range queue {
		if len(claimants) > 0 && waiter.Priority < claimants[0].Priority {
			break
		}
		hasFirstPriority, mayOvertake := blocked.compareWaiter(waiter)
		if waiter.amount[ledger.QuotaDevices] > 0 {
			hasEqualPriority, isShort := blockedForDevices.compareWaiter(waiter)
			hasFirstPriority, mayOvertake = hasFirstPriority && hasEqualPriority, mayOvertake && isShort
		}
		// After a claim, the spare quota includes what is not free yet.
		fits := len(claimants) == 0 && waiter.amount.FitsIn(d.spare)
		switch {
		case fits && (mayOvertake || waiter.HasPlacement && waiter.Priority == umbrav1.Priority_PRIORITY_CRITICAL):
			d.allotSpare(waiter.shard, waiter.amount)
			waiter.shard.hasGrant = true
		case !fits && waiter.HasPlacement && hasFirstPriority && d.selectVictims(waiter):
			d.allotSpare(waiter.shard, waiter.amount)
			waiter.shard.claimed, claimants = waiter.shard.claimed.Plus(waiter.amount), append(claimants, waiter)
		case waiter.Priority == OverrunPriority:
		case waiter.amount[ledger.QuotaDevices] > max(0, d.spare[ledger.QuotaDevices]) || waiter.amount[ledger.QuotaDevices] > 0 && blockedForDevices.QuotaUse != nil:
			if blockedForDevices.QuotaUse == nil {
				blockedForDevices = blocker{waiter, d.estimateWait(waiter)}
				blockedForDevices.amount = ledger.QuotaAmount{ledger.QuotaDevices: waiter.amount[ledger.QuotaDevices]}
			}
		case blocked.QuotaUse == nil:
			blocked = blocker{waiter, d.estimateWait(waiter)}
		}
	}
	if len(claimants) > 0 {
		d.reclaimQuota(claimants)
		return true
	}
	for _, first := range [...]blocker{blocked, blockedForDevices} {
		if first.QuotaUse != nil {
			d.collectQuota(first.use)
		}
	}
	return false
}

// blocker is the first waiter that does not fit, and its result of estimateWait. It is zero while there is none.
type blocker struct {
	use
	wait int64
}

// compareWaiter reports whether waiter, which follows b in the queue, has its priority, and may start before it.
func (b blocker) compareWaiter(waiter use) (hasEqualPriority, mayOvertake bool) {
	if b.QuotaUse == nil {
		return true, true
	}
	hasEqualPriority = waiter.Priority == b.Priority
	return hasEqualPriority, waiter.Duration <= b.wait && (hasEqualPriority || waiter.HasStarted)
}

// collectQuota gives waiter, which does not fit, the spare quota and then what the other shards free.
// They would otherwise reuse that, also for a task that does not wait yet, such as the next stage of a pipeline.
func (d *division) collectQuota(waiter use) {
	shortfall := waiter.amount.ExcessOver(d.spare).Min(waiter.amount)
	d.allotSpare(waiter.shard, waiter.amount.Minus(shortfall))
	for _, shard := range d.shards {
		if shard != waiter.shard && !shard.hasGrant {
			shard.withholdFreedQuota(shortfall, waiter.Priority)
		}
	}
}

// estimateWait returns in how many milliseconds the listed holders have freed enough for waiter. It assumes that the others end now.
func (d *division) estimateWait(waiter use) int64 {
	free := d.spare
	for _, shard := range d.shards {
		free = free.Plus(shard.need)
	}
	for _, holder := range d.sortUses((*ledgerpb.QuotaReport).GetHolders, func(a, b use) int { return cmp.Compare(b.Duration, a.Duration) }) {
		if free = free.Minus(holder.amount); !waiter.amount.FitsIn(free) {
			return holder.Duration
		}
	}
	return 0
}

// selectVictims adds the quota of holders to the spare quota until claimant fits. If that is impossible, it returns false and changes nothing.
func (d *division) selectVictims(claimant use) bool {
	victims, fits := SelectVictims(ComputeExcess(claimant.amount, d.spare), d.listCandidates(claimant), math.MaxInt)
	if !fits {
		return false
	}
	for _, victim := range victims {
		victim.shard.victims = append(victim.shard.victims, victim.QuotaUse)
		d.allotSpare(victim.shard, ledger.QuotaAmount{}.Minus(victim.amount))
	}
	return true
}

// listCandidates yields the holders from which claimant may take quota and that do not yield yet, the best victim first.
func (d *division) listCandidates(claimant use) iter.Seq2[use, ledger.QuotaAmount] {
	isRemote := func(holder use) bool { return holder.shard != claimant.shard }
	holders := d.sortUses((*ledgerpb.QuotaReport).GetHolders, func(a, b use) int {
		return cmp.Or(cmp.Compare(computeYieldOrder(a.QuotaUse), computeYieldOrder(b.QuotaUse)), lifecycle.CompareBools(isRemote(a), isRemote(b)))
	})
	return func(yield func(use, ledger.QuotaAmount) bool) {
		for _, holder := range holders {
			if holder.Priority <= GetMaxVictimPriority(claimant.Priority) && !slices.Contains(holder.shard.victims, holder.QuotaUse) && !yield(holder, holder.amount) {
				return
			}
		}
	}
}

// computeYieldOrder is lowest for a holder that already yields, so that each round chooses
// the same victims. Then comes the lower priority, and within one a task that loses no work.
func computeYieldOrder(holder *ledgerpb.QuotaUse) int {
	switch {
	case holder.IsReleasing:
		return -1
	case holder.MustStop:
		return 2*int(holder.Priority) + 1
	}
	return 2 * int(holder.Priority)
}

// GetMaxVictimPriority returns the highest priority from which a task of priority takes its tenant's quota.
func GetMaxVictimPriority(priority umbrav1.Priority) umbrav1.Priority {
	if priority == umbrav1.Priority_PRIORITY_CRITICAL {
		return umbrav1.Priority_PRIORITY_STANDARD
	}
	return OverrunPriority
}

// reclaimQuota has the selected victims yield, and keeps their quota for claimants, which have one priority.
func (d *division) reclaimQuota(claimants []use) {
	priority, slack := claimants[0].Priority, claimants[0].Slack
	// A shard that is only in a failover may have unused quota.
	isPostponed := d.lacksShard
	var claimed ledger.QuotaAmount
	for _, claimant := range claimants {
		claimed, slack, isPostponed = claimed.Plus(claimant.amount), min(slack, claimant.Slack), isPostponed && claimant.CanAwaitFailover
	}
	for _, shard := range d.shards {
		retained, maxPriority := shard.need.Minus(shard.claimed), priority
		if !shard.claimed.IsZero() {
			shard.command.HasClaim, maxPriority = true, priority-1
		}
		shard.addCeiling(retained, claimed, maxPriority)
		if len(shard.victims) > 0 && !isPostponed {
			limit := d.decodeAmount(shard.report.Held)
			for _, victim := range shard.victims {
				limit = limit.Minus(d.decodeAmount(victim.Amount))
			}
			shard.command.Reclaim = &ledgerpb.QuotaReclaim{
				Limit: encodeLimit(limit, claimed), MaxPriority: GetMaxVictimPriority(priority), Slack: slack - RoundInterval,
			}
		}
	}
}
