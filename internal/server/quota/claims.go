package quota

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// listClaimedDimensions returns the fields of quota that a critical task takes from other tasks.
func listClaimedDimensions(quota *ledgerpb.Quota) [2]*int64 {
	return [...]*int64{&quota.RunningPower, &quota.ReservedWork}
}

// grantCriticalClaims returns a copy of accounts that holds each claim that fits in total beside what cannot be reclaimed. It lowers
// the held amounts to total, by the order of the holders and then first on the shards with a claim, and reports for each shard whether its tasks must yield.
// Without a critical claim, it grants that of findOverrunClaim.
func grantCriticalClaims(total *ledgerpb.Quota, accounts []Account) (_ []Account, mustYield []bool) {
	originals := accounts
	accounts = slices.Clone(accounts)
	limits, mustYield := listClaimedDimensions(total), make([]bool, len(accounts))
	var held, reclaimable [2]int64
	for shard := range accounts {
		account := &accounts[shard]
		// A leader of an earlier release reports nothing as reclaimable.
		account.Held, account.waiting, account.reclaimable = proto.CloneOf(account.Held), proto.CloneOf(account.waiting), cmp.Or(account.reclaimable, &ledgerpb.Quota{})
		for index := range limits {
			held[index] = min(held[index]+min(*listClaimedDimensions(account.Held)[index], maxAmount), maxAmount)
			reclaimable[index] = min(reclaimable[index]+min(*listClaimedDimensions(account.reclaimable)[index], maxAmount), maxAmount)
		}
	}
	exceedsTotal := func(claim *ledgerpb.Quota, index int) bool {
		return *limits[index] != 0 && *listClaimedDimensions(claim)[index] > *limits[index]-(held[index]-reclaimable[index])
	}
	grantClaim := func(account *Account, claim *ledgerpb.Quota) {
		account.hasGrant = true
		isClaim := func(use *ledgerpb.QuotaUse) bool {
			return use.Priority != 0 && use.Power == claim.RunningPower && use.Work == claim.ReservedWork
		}
		if index := slices.IndexFunc(account.waiters, isClaim); index >= 0 {
			account.claimSlack = min(account.claimSlack, account.waiters[index].Slack)
			account.waiters = slices.Delete(slices.Clone(account.waiters), index, index+1)
		}
		AddAmounts(account.Held, claim)
		for index, amount := range listClaimedDimensions(claim) {
			waiting := listClaimedDimensions(account.waiting)[index]
			held[index], *waiting = min(held[index]+*amount, maxAmount), max(0, *waiting-*amount)
		}
	}
	for shard := range accounts {
		accounts[shard].claimSlack = maxAmount
		for _, claim := range accounts[shard].criticalClaims {
			if !exceedsTotal(claim, 0) && !exceedsTotal(claim, 1) {
				grantClaim(&accounts[shard], claim)
			}
		}
	}
	if !slices.ContainsFunc(accounts, func(account Account) bool { return account.hasGrant }) {
		if waiter := findOverrunClaim(total, accounts); waiter != nil {
			grantClaim(&accounts[waiter.shard], &ledgerpb.Quota{RunningPower: waiter.Power, ReservedWork: waiter.Work})
			for shard := range accounts {
				accounts[shard].reclaimsOnlyOverruns = true
			}
		}
	}
	var claimants, others []int
	for shard, account := range accounts {
		if account.hasGrant {
			claimants = append(claimants, shard)
		} else {
			others = append(others, shard)
		}
	}
	// Without a claim, a total that was lowered revokes nothing.
	if len(claimants) == 0 {
		return accounts, mustYield
	}
	excesses := make([][2]int64, len(accounts))
	for _, holder := range sortHolders(accounts, slices.Concat(claimants, others)) {
		for index, available := range [...]int64{holder.Power, holder.Work} {
			shard := holder.shard
			available = min(available, *listClaimedDimensions(accounts[shard].reclaimable)[index]-excesses[shard][index])
			if excess := min(held[index]-*limits[index], available); *limits[index] != 0 && excess > 0 {
				*listClaimedDimensions(accounts[shard].Held)[index] -= excess
				excesses[shard][index] += excess
				held[index], mustYield[shard] = held[index]-excess, true
			}
		}
	}
	for _, claimant := range claimants {
		accounts[claimant].awaitsOtherShards = slices.Contains(mustYield[:claimant], true) || slices.Contains(mustYield[claimant+1:], true)
	}
	if len(claimants) == 1 && accounts[claimants[0]].awaitsOtherShards {
		// Tasks yield whole, so the other shards may free enough to spare those of this one.
		claimant := claimants[0]
		mustYield[claimant] = false
		remaining := excesses[claimant]
		for _, shard := range others {
			surplus := computeYieldSurplus(accounts[shard].holders, excesses[shard])
			remaining = [2]int64{max(0, remaining[0]-surplus[0]), max(0, remaining[1]-surplus[1])}
		}
		if used := originals[claimant].Held; remaining != [2]int64{} {
			accounts[claimant].saveTo = &ledgerpb.Quota{RunningPower: used.RunningPower - remaining[0], ReservedWork: used.ReservedWork - remaining[1]}
		}
	}
	return accounts, mustYield
}

// computeYieldSurplus returns the power and the work beyond excess that holders free when they yield in order.
func computeYieldSurplus(holders []*ledgerpb.QuotaUse, excess [2]int64) [2]int64 {
	for _, holder := range holders {
		if excess[0] <= 0 && excess[1] <= 0 {
			break
		}
		excess = [2]int64{excess[0] - holder.Power, excess[1] - holder.Work}
	}
	return [2]int64{max(0, -excess[0]), max(0, -excess[1])}
}

// sortHolders returns the holders of accounts in the order in which they yield, which among equals is that of shards.
// Last come entries without a limit for what each shard has not listed, or has listed without an order.
func sortHolders(accounts []Account, shards []int) (holders []shardUse) {
	for _, shard := range shards {
		for _, holder := range accounts[shard].holders {
			if holder.YieldOrder > 0 {
				holders = append(holders, shardUse{holder, shard})
			}
		}
		holders = append(holders, shardUse{&ledgerpb.QuotaUse{Power: maxAmount, Work: maxAmount, YieldOrder: math.MaxInt32}, shard})
	}
	slices.SortStableFunc(holders, func(a, b shardUse) int { return cmp.Compare(a.YieldOrder, b.YieldOrder) })
	return holders
}

// findOverrunClaim returns the first waiter of the highest priority that has a placement, and fits in total only without
// overrunning jobs. It is nil if there is none, or if the first waiter fits beside them.
func findOverrunClaim(total *ledgerpb.Quota, accounts []Account) *shardUse {
	queue, spare := sortWaiters(accounts), computeSpareQuota(total, accounts)
	if len(queue) == 0 || spare.fitsUse(queue[0].QuotaUse) {
		return nil
	}
	available := spare
	for _, account := range accounts {
		for _, holder := range account.holders {
			if holder.IsOverrunning {
				available = spareQuota{min(available[0]+holder.Power, maxAmount), min(available[1]+holder.Work, maxAmount)}
			}
		}
	}
	for _, waiter := range queue {
		if waiter.Priority == queue[0].Priority && waiter.HasPlacement && !spare.fitsUse(waiter.QuotaUse) && available.fitsUse(waiter.QuotaUse) {
			return &waiter
		}
	}
	return nil
}

// computeReclaimSlack returns the least slack that a claim of granted, a result of grantCriticalClaims, has at the next round.
func computeReclaimSlack(granted []Account) int64 {
	return slices.MinFunc(granted, func(a, b Account) int { return cmp.Compare(a.claimSlack, b.claimSlack) }).claimSlack - RoundInterval.Milliseconds()
}

// addClaim adds to command what the results of grantCriticalClaims ask of shard, and reports whether that is anything.
func addClaim(command *ledgerpb.Command, granted []Account, mustYield []bool, shard int) bool {
	account := granted[shard]
	if !mustYield[shard] && !account.awaitsOtherShards {
		return false
	}
	if mustYield[shard] {
		command.ReclaimTo = account.Held
	}
	command.SaveTo, command.ReclaimSlack = account.saveTo, computeReclaimSlack(granted)
	command.ReclaimsOnlyOverruns, command.AwaitsOtherShards = account.reclaimsOnlyOverruns, account.awaitsOtherShards
	return true
}
