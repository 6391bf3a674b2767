package quota

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Before a shard's share changes, shard 0 stores the most that the shard can then use. So any leader
// of shard 0 knows what a shard that is down leaves to the others. An earlier release would raise a share without its bound.

const usageBoundKeyPrefix = "quota-bound/"

// usageBounds holds one tenant's bounds by shard. A bound is nil if it is unknown.
type usageBounds []*ledgerpb.Quota

// readBoundSettings returns the settings of the tenant's bounds by shard, or nil if the cluster stores none or shards lacks shard 0.
func (e *Escrow) readBoundSettings(ctx context.Context, tenant string, shards []uint32, shardCount uint32) ([]*ledgerpb.Setting, error) {
	// No share moves while one of two shards is down.
	if shardCount <= 2 || shards[0] != 0 {
		return nil, nil
	}
	prefix := usageBoundKeyPrefix + strconv.Quote(tenant) + "/"
	stored, err := e.Shards.ListSettings(ctx, prefix)
	settings := make([]*ledgerpb.Setting, shardCount)
	for shard := range settings {
		settings[shard] = &ledgerpb.Setting{Key: prefix + strconv.Itoa(shard)}
		if index := slices.IndexFunc(stored, func(setting *ledgerpb.Setting) bool { return setting.Key == settings[shard].Key }); index >= 0 {
			settings[shard] = stored[index]
		}
	}
	return settings, err
}

func decodeUsageBounds(settings []*ledgerpb.Setting, shardCount uint32) usageBounds {
	bounds := make(usageBounds, shardCount)
	for shard, setting := range settings {
		if bound := (&ledgerpb.Quota{}); len(setting.Value) > 0 && proto.Unmarshal(setting.Value, bound) == nil {
			bounds[shard] = bound
		}
	}
	return bounds
}

// storeUsageBounds writes those of bounds that differ from settings. It fails with codes.Aborted if one has changed since their read.
func (e *Escrow) storeUsageBounds(ctx context.Context, settings []*ledgerpb.Setting, bounds usageBounds) error {
	var changed []*ledgerpb.Setting
	for shard, setting := range settings {
		value, err := proto.Marshal(bounds[shard])
		if err != nil {
			return err
		}
		if !slices.Equal(value, setting.Value) {
			changed = append(changed, &ledgerpb.Setting{Key: setting.Key, Value: value, Revision: setting.Revision})
		}
	}
	if len(changed) == 0 {
		return nil
	}
	_, err := e.Shards.PutSettings(ctx, 0, nil, changed...)
	return err
}

// recordShares observes that shards, which have accounts, are about to get shares. A write may fail, so the present share counts too.
func (b usageBounds) recordShares(shards []uint32, accounts []Account, shares []*ledgerpb.Quota) {
	for position, account := range accounts {
		bound := &ledgerpb.Quota{Tenant: shares[position].Tenant}
		for index, amount := range listDimensions(bound) {
			*amount = max(cmp.Or(getAllotment(account.Share, index), maxAmount), cmp.Or(getAllotment(shares[position], index), maxAmount), *listDimensions(account.Held)[index])
		}
		b[shards[position]] = bound
	}
}

// computeRemainder returns the part of limit, the tenant's total in one dimension, that no shard outside availableShards can use. It is 0 if that is unknown.
func (b usageBounds) computeRemainder(dimension int, limit int64, availableShards []uint32) int64 {
	for shard, bound := range b {
		switch {
		case slices.Contains(availableShards, uint32(shard)):
		case bound == nil:
			return 0
		default:
			limit = max(0, limit-*listDimensions(bound)[dimension])
		}
	}
	return limit
}
