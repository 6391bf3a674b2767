package quota

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
)

// leastShare stands for a share of nothing, because 0 would select the default.
var leastShare = &ledgerpb.Quota{RunningPower: 1, ReservedWork: 1, CriticalPower: 1, LiveTasks: planner.NoTasks, StorageBytes: 1}

// listDimensions returns the fields of quota that are divided among shards.
func listDimensions(quota *ledgerpb.Quota) [5]*int64 {
	return [...]*int64{&quota.RunningPower, &quota.ReservedWork, &quota.CriticalPower, &quota.LiveTasks, &quota.StorageBytes}
}

// getAllotment returns one dimension of share together with its withheld part. No other shard gets any of that before a write to share has lowered it.
func getAllotment(share *ledgerpb.Quota, dimension int) int64 {
	return *listDimensions(share)[dimension] + *listDimensions(cmp.Or(share.Withheld, &ledgerpb.Quota{}))[dimension]
}

// AddAmounts adds each divided field of part to total, saturating at maxAmount.
func AddAmounts(total, part *ledgerpb.Quota) {
	for index, dimension := range listDimensions(total) {
		*dimension = min(*dimension+min(*listDimensions(part)[index], maxAmount), maxAmount)
	}
}

// divideAmount splits total among shards. Each keeps what it holds; waiting
// amounts are then granted whole, in ascending order of sizes, so that a quota too small for
// everything still runs something; and the rest is spread evenly.
func divideAmount(total int64, held, waiting, sizes []int64) []int64 {
	shares, spare := make([]int64, len(held)), total
	order := make([]int, len(held))
	for shard := range held {
		shares[shard] = min(held[shard], spare)
		spare -= shares[shard]
		order[shard] = shard
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(sizes[a], sizes[b]) })
	for _, shard := range order {
		granted := min(waiting[shard], spare)
		shares[shard], spare = shares[shard]+granted, spare-granted
	}
	for position, shard := range order {
		granted := spare / int64(len(order)-position)
		shares[shard], spare = shares[shard]+granted, spare-granted
	}
	return shares
}

// computeShares returns each shard's share of total. With isRaising false, no
// share exceeds the present one. With it true, none falls, and they rise only
// by what no shard holds or may yet take under its present allotment.
func computeShares(total *ledgerpb.Quota, accounts []Account, isRaising bool) []*ledgerpb.Quota {
	shares := make([]*ledgerpb.Quota, len(accounts))
	for shard := range shares {
		shares[shard] = &ledgerpb.Quota{Tenant: total.Tenant, Weight: total.Weight, Total: total}
	}
	granted, _ := grantCriticalClaims(total, accounts)
	grantWaiters(total, granted)
	for index, limit := range listDimensions(total) {
		if *limit == 0 {
			continue
		}
		var present, allotted, held, kept, waiting, sizes []int64
		for shard, account := range accounts {
			present, held = append(present, *listDimensions(account.Share)[index]), append(held, *listDimensions(account.Held)[index])
			allotted = append(allotted, getAllotment(account.Share, index))
			kept, waiting = append(kept, *listDimensions(granted[shard].Held)[index]), append(waiting, *listDimensions(granted[shard].waiting)[index])
			// A task needs power and energy at once, so both go to the shards in one order.
			sizes = append(sizes, granted[shard].waiting.RunningPower)
		}
		if limit != &total.ReservedWork {
			sizes = waiting
		}
		unclaimed := *limit
		for shard := range accounts {
			if isRaising && allotted[shard] == *listDimensions(leastShare)[index] {
				// Otherwise another shard would get less than its target, and so too little for its task.
				present[shard], allotted[shard] = 0, 0
			}
			unclaimed = max(0, unclaimed-max(allotted[shard], held[shard]))
		}
		for shard, target := range divideAmount(*limit, kept, waiting, sizes) {
			allotment := allotted[shard]
			if !isRaising {
				allotment = min(allotment, target)
			}
			if withheld := granted[shard].withheld; withheld != nil {
				target = max(0, target-*listDimensions(withheld)[index])
			}
			share := min(target, cmp.Or(present[shard], target))
			if isRaising {
				claimed := max(allotted[shard], held[shard])
				raise := min(max(0, target-claimed), unclaimed)
				share, unclaimed = max(present[shard], min(target, claimed)+raise), unclaimed-raise
			}
			share = cmp.Or(share, *listDimensions(leastShare)[index])
			*listDimensions(shares[shard])[index] = share
			if allotment > max(0, share) {
				shares[shard].Withheld = cmp.Or(shares[shard].Withheld, &ledgerpb.Quota{})
				*listDimensions(shares[shard].Withheld)[index] = allotment - share
			}
		}
	}
	return shares
}

// addEvenShares returns the limits that a shard enforces when it has share.
func addEvenShares(share *ledgerpb.Quota, policy *ledgerpb.Policy) *ledgerpb.Quota {
	enforced, defaults := proto.CloneOf(share), listDimensions(planner.AddQuotaDefaults(nil, policy))
	for index, dimension := range listDimensions(enforced) {
		*dimension = cmp.Or(*dimension, planner.ComputeEvenShare(*defaults[index], policy))
	}
	return enforced
}
