package quota

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// listClaimedDimensions returns the fields of quota that a critical task takes from other tasks.
func listClaimedDimensions(quota *ledgerpb.Quota) [2]*int64 {
	return [...]*int64{&quota.RunningPower, &quota.ReservedWork}
}

// grantCriticalClaims returns a copy of accounts that holds each claim that fits in total beside what cannot be reclaimed. It lowers
// the held amounts to total, first by the holders that yield first and then on the shards with a claim, and reports for each shard whether its tasks must yield.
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
	var claimants, others []int
	for shard := range accounts {
		account := &accounts[shard]
		account.claimSlack = maxAmount
		for _, claim := range account.criticalClaims {
			if exceedsTotal(claim, 0) || exceedsTotal(claim, 1) {
				continue
			}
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
	for _, isFirstPass := range []bool{true, false} {
		for _, shard := range slices.Concat(claimants, others) {
			firstYield := sumFirstYield(accounts[shard].holders)
			for index, limit := range limits {
				available := *listClaimedDimensions(accounts[shard].reclaimable)[index]
				if firstAmount := min(available, *listClaimedDimensions(firstYield)[index]); isFirstPass {
					available = firstAmount
				} else {
					available -= firstAmount
				}
				if excess := min(held[index]-*limit, available); *limit != 0 && excess > 0 {
					*listClaimedDimensions(accounts[shard].Held)[index] -= excess
					excesses[shard][index] += excess
					held[index], mustYield[shard] = held[index]-excess, true
				}
			}
		}
	}
	if len(claimants) == 1 && slices.ContainsFunc(others, func(shard int) bool { return mustYield[shard] }) {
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

// sumFirstYield returns the quota of the holders up to the last that yields first. A shard takes its victims in the order of holders.
func sumFirstYield(holders []*ledgerpb.QuotaUse) *ledgerpb.Quota {
	sum, isIncluded := &ledgerpb.Quota{}, false
	for _, holder := range slices.Backward(holders) {
		if isIncluded = isIncluded || holder.YieldsFirst; isIncluded {
			AddAmounts(sum, &ledgerpb.Quota{RunningPower: holder.Power, ReservedWork: holder.Work})
		}
	}
	return sum
}

// computeReclaimSlack returns the least slack that a claim of granted, a result of grantCriticalClaims, has at the next round.
func computeReclaimSlack(granted []Account) int64 {
	return slices.MinFunc(granted, func(a, b Account) int { return cmp.Compare(a.claimSlack, b.claimSlack) }).claimSlack - RoundInterval.Milliseconds()
}
