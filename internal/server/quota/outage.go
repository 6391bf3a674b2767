package quota

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// maxRoundGap is the pause between two rounds after which another leader may have moved shares.
	maxRoundGap = 5 * RoundInterval
	// failoverRoundCount is the number of rounds for which a claim waits for a missing shard.
	failoverRoundCount = 3
	// minPostponementSlack is the slack, in milliseconds, that a postponed claim must keep for the saves of its victims.
	minPostponementSlack = 2_000
)

// outage lets the available shards divide among themselves what they had when another shard went down.
type outage struct {
	availableShards []uint32
	lastRoundTime   time.Time
	// roundCount is the number of rounds that have begun with availableShards.
	roundCount int
	// budgets holds, by tenant, the first sum of the available shards' shares. A later sum lacks what is on its way between two.
	budgets map[string]*ledgerpb.Quota
}

func listShards(shardCount uint32) (shards []uint32) {
	for shard := range shardCount {
		shards = append(shards, shard)
	}
	return shards
}

// beginRound forgets the budgets unless the round continues the last one, with the same available shards.
func (o *outage) beginRound(availableShards []uint32) {
	if time.Since(o.lastRoundTime) > maxRoundGap || !slices.Equal(availableShards, o.availableShards) {
		o.availableShards, o.budgets, o.roundCount = availableShards, map[string]*ledgerpb.Quota{}, 0
	}
	o.roundCount++
}

// postponeYields changes the results of grantCriticalClaims so that the claims wait and no task yields, if
// the outage may be only a failover and the claims have the slack. The missing shards may have unused quota.
func (o *outage) postponeYields(granted []Account, mustYield []bool) {
	if o.roundCount > failoverRoundCount || computeReclaimSlack(granted) < minPostponementSlack || !slices.Contains(mustYield, true) {
		return
	}
	clear(mustYield)
	for index := range granted {
		granted[index].awaitsOtherShards, granted[index].saveTo = granted[index].hasGrant, nil
	}
}

// limitTotal returns the part of total that accounts, those of the available shards, may divide. It is nil if they may have no task.
func (o *outage) limitTotal(total *ledgerpb.Quota, accounts []Account, availableShards []uint32, bounds usageBounds) *ledgerpb.Quota {
	limited, budget := proto.CloneOf(total), cmp.Or(o.budgets[total.Tenant], &ledgerpb.Quota{})
	o.budgets[total.Tenant] = budget
	for index, limit := range listDimensions(limited) {
		if *limit == 0 {
			continue
		}
		amount, least := listDimensions(budget)[index], *listDimensions(leastShare)[index]
		if *amount == 0 {
			for _, account := range accounts {
				// A shard has no share of a limit that was set during the outage.
				if share := cmp.Or(getAllotment(account.Share, index), *limit/int64(len(bounds))); share != least {
					*amount = min(*amount+min(share, maxAmount), maxAmount)
				}
			}
		}
		if *limit = max(least, min(*limit, *amount), bounds.computeRemainder(index, *limit, availableShards)); *limit == 0 {
			return nil
		}
	}
	return limited
}
