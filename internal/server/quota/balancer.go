package quota

import (
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// ReconcileShards finishes any change that a failure interrupted, and rebalances some quotas.
func (e *Escrow) ReconcileShards(ctx context.Context) {
	if e.LoadView().ShardCount == 1 || !e.IsLeader() {
		return
	}
	err := e.runLocked(ctx, func(ctx context.Context) error { return e.CopyPolicy(ctx, e.LoadView().ShardCount) })
	var tenants []string
	if err == nil {
		tenants, err = e.selectTenants(ctx)
	}
	for index := 0; err == nil && index < len(tenants); index++ {
		err = e.runLocked(ctx, func(ctx context.Context) error { return e.visitTenant(ctx, tenants[index]) })
	}
	if err != nil {
		e.Logger.Debug("policy and quotas not reconciled", "error", err)
	}
}

// selectTenants returns some of the tenants that a share holds back, and the next of those that have a total.
func (e *Escrow) selectTenants(ctx context.Context) ([]string, error) {
	limited := make([][]string, e.LoadView().ShardCount)
	err := shardclient.ForEachShard(uint32(len(limited)), func(shard uint32) error {
		result, err := e.Shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_ShortTenants{ShortTenants: true}})
		limited[shard] = result.GetShortTenants()
		return err
	})
	if err == nil && len(e.remaining) == 0 {
		e.remaining, err = e.ListTotalQuotas(ctx)
	}
	tenants := slices.Compact(slices.Sorted(slices.Values(slices.Concat(limited...))))
	rand.Shuffle(len(tenants), func(a, b int) { tenants[a], tenants[b] = tenants[b], tenants[a] })
	tenants = tenants[:min(len(tenants), tenantsPerRound)]
	for count := 0; count < tenantsPerRound && len(e.remaining) > 0; count++ {
		tenants, e.remaining = append(tenants, e.remaining[0].Tenant), e.remaining[1:]
	}
	return tenants, err
}

func (e *Escrow) visitTenant(ctx context.Context, tenant string) error {
	// The total comes first, so that every share has one and stays in the rotation.
	if err := e.Shards.UpdateSetting(ctx, 0, nil, formatQuotaKey(tenant), func(value []byte) ([]byte, error) {
		if len(value) == 0 {
			return proto.Marshal(&ledgerpb.Quota{Tenant: tenant})
		}
		return value, nil
	}); err != nil {
		return err
	}
	shardCount := e.LoadView().ShardCount
	isDefault, err := e.rebalanceQuota(ctx, tenant, shardCount)
	if err != nil || !isDefault {
		return err
	}
	return e.releaseShares(ctx, tenant, shardCount)
}

// runLocked holds the mutex briefly enough that an operator's change still fits in shardclient.QuorumTimeout.
func (e *Escrow) runLocked(ctx context.Context, step func(context.Context) error) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, shardclient.QuorumTimeout/2)
	defer cancel()
	return step(ctx)
}
