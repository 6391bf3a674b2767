package quota

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxRoundGap is the pause between two rounds after which another leader may have moved shares.
const maxRoundGap = 5 * RoundInterval

// outage lets the available shards divide among themselves what they had when another shard went down.
type outage struct {
	availableShards []uint32
	lastRoundTime   time.Time
	// budgets holds, by tenant, the first sum of the available shards' shares. A later sum lacks what is on its way between two.
	budgets map[string]*ledgerpb.Quota
	// usageBounds holds, by tenant and shard, the most that the shard can use after this leader's last change of its share.
	usageBounds map[string]map[uint32]*ledgerpb.Quota
}

func listShards(shardCount uint32) (shards []uint32) {
	for shard := range shardCount {
		shards = append(shards, shard)
	}
	return shards
}

// beginRound forgets everything unless the round continues the last one, and the budgets if the available shards have changed.
func (o *outage) beginRound(availableShards []uint32) {
	if o.availableShards == nil || time.Since(o.lastRoundTime) > maxRoundGap {
		o.availableShards, o.usageBounds = nil, map[string]map[uint32]*ledgerpb.Quota{}
	}
	if !slices.Equal(availableShards, o.availableShards) {
		o.availableShards, o.budgets = availableShards, map[string]*ledgerpb.Quota{}
	}
}

// recordUsageBounds observes that shards, which have accounts, are about to get shares. A write may fail, so the present share counts too.
func (o *outage) recordUsageBounds(shards []uint32, accounts []Account, shares []*ledgerpb.Quota) {
	if o.usageBounds == nil {
		return
	}
	tenant := shares[0].Tenant
	if o.usageBounds[tenant] == nil {
		o.usageBounds[tenant] = map[uint32]*ledgerpb.Quota{}
	}
	for position, account := range accounts {
		bound := &ledgerpb.Quota{}
		for index, amount := range listDimensions(bound) {
			*amount = max(*listDimensions(account.Held)[index], cmp.Or(*listDimensions(account.Share)[index], maxAmount), cmp.Or(*listDimensions(shares[position])[index], maxAmount))
		}
		o.usageBounds[tenant][shards[position]] = bound
	}
}

// computeRemainder returns the part of limit, the tenant's total in one dimension, that no shard outside availableShards can use. It is 0 if that is unknown.
func (o *outage) computeRemainder(tenant string, dimension int, limit int64, availableShards []uint32, shardCount uint32) int64 {
	for shard := range shardCount {
		switch bound := o.usageBounds[tenant][shard]; {
		case slices.Contains(availableShards, shard):
		case bound == nil:
			return 0
		default:
			limit = max(0, limit-*listDimensions(bound)[dimension])
		}
	}
	return limit
}

// limitTotal returns the part of total that accounts, those of the available shards, may divide. It is nil if they may have no task.
func (o *outage) limitTotal(total *ledgerpb.Quota, accounts []Account, availableShards []uint32, shardCount uint32) *ledgerpb.Quota {
	limited, budget := proto.CloneOf(total), cmp.Or(o.budgets[total.Tenant], &ledgerpb.Quota{})
	o.budgets[total.Tenant] = budget
	for index, limit := range listDimensions(limited) {
		if *limit == 0 {
			continue
		}
		amount := listDimensions(budget)[index]
		if *amount == 0 {
			for _, account := range accounts {
				// A shard has no share of a limit that was set during the outage.
				share := cmp.Or(*listDimensions(account.Share)[index], *limit/int64(shardCount))
				*amount = min(*amount+min(max(0, share), maxAmount), maxAmount)
			}
		}
		if *limit = max(min(*limit, *amount), o.computeRemainder(total.Tenant, index, *limit, availableShards, shardCount)); *limit == 0 {
			return nil
		}
	}
	return limited
}
