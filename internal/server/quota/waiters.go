package quota

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// shardUse is a waiter or a holder, with the index of its account.
type shardUse struct {
	*ledgerpb.QuotaUse
	shard int
}

// spareQuota is what remains of a total in the claimed dimensions, and maxAmount in one without a limit.
type spareQuota [2]int64

func (s spareQuota) fitsUse(use *ledgerpb.QuotaUse) bool {
	return use.Power <= s[0] && use.Work <= s[1]
}

// computeSpareQuota returns what the held amounts of accounts leave of total.
func computeSpareQuota(total *ledgerpb.Quota, accounts []Account) spareQuota {
	spare := spareQuota{cmp.Or(total.RunningPower, maxAmount), cmp.Or(total.ReservedWork, maxAmount)}
	for _, account := range accounts {
		spare = spareQuota{max(-maxAmount, spare[0]-min(account.Held.RunningPower, maxAmount)), max(-maxAmount, spare[1]-min(account.Held.ReservedWork, maxAmount))}
	}
	return spare
}

// sortWaiters returns the listed waiters of accounts as one queue.
func sortWaiters(accounts []Account) (queue []shardUse) {
	for shard, account := range accounts {
		for _, waiter := range account.waiters {
			queue = append(queue, shardUse{waiter, shard})
		}
	}
	slices.SortStableFunc(queue, func(a, b shardUse) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Rank, b.Rank))
	})
	return queue
}

// grantWaiters serves the listed waiters of all shards as one queue, by the rules of a single shard. It adds those that
// may start to the held amounts of accounts, a result of grantCriticalClaims, and leaves only the first that does not fit as waiting.
func grantWaiters(total *ledgerpb.Quota, accounts []Account) {
	queue, spare := sortWaiters(accounts), computeSpareQuota(total, accounts)
	for _, waiter := range queue {
		accounts[waiter.shard].waiting.RunningPower, accounts[waiter.shard].waiting.ReservedWork = 0, 0
	}
	var first *shardUse
	var firstWait int64
	for _, waiter := range queue {
		account := &accounts[waiter.shard]
		mayOvertake := first == nil || waiter.Duration <= firstWait && (waiter.Priority == first.Priority || waiter.HasStarted)
		if spare.fitsUse(waiter.QuotaUse) && mayOvertake {
			spare, account.hasGrant = spareQuota{spare[0] - waiter.Power, spare[1] - waiter.Work}, true
			AddAmounts(account.Held, &ledgerpb.Quota{RunningPower: waiter.Power, ReservedWork: waiter.Work})
		} else if first == nil && (waiter.Priority != 0 || !waiter.HasStarted) {
			// A started waiter without a priority is an overrunning job, for which no quota is withheld.
			first, firstWait = &waiter, estimateWait(accounts, spare, waiter.QuotaUse)
			account.waiting.RunningPower, account.waiting.ReservedWork = waiter.Power, waiter.Work
		}
	}
	if first == nil {
		return
	}
	// Any other shard would reuse what its tasks free, also for one that does not wait yet, such as the next stage
	// of a pipeline. A share below the held amount stops that, and revokes nothing.
	shortfall := &ledgerpb.Quota{RunningPower: max(0, first.Power-max(0, spare[0])), ReservedWork: max(0, first.Work-max(0, spare[1]))}
	for shard := range accounts {
		if shard != first.shard && !accounts[shard].hasGrant {
			accounts[shard].withheld = shortfall
		}
	}
}

// estimateWait returns in how many milliseconds the listed holders have freed enough for waiter. It assumes that the others end now.
func estimateWait(accounts []Account, spare spareQuota, waiter *ledgerpb.QuotaUse) (wait int64) {
	var holders []*ledgerpb.QuotaUse
	for _, account := range accounts {
		holders = append(holders, account.holders...)
		spare = spareQuota{spare[0] + account.Held.RunningPower, spare[1] + account.Held.ReservedWork}
	}
	slices.SortStableFunc(holders, func(a, b *ledgerpb.QuotaUse) int { return cmp.Compare(b.Duration, a.Duration) })
	for _, holder := range holders {
		if spare = (spareQuota{spare[0] - holder.Power, spare[1] - holder.Work}); !spare.fitsUse(waiter) {
			return holder.Duration
		}
	}
	return 0
}
