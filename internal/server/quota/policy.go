package quota

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// RunChange calls change under the mutex until it meets no conflict. It fails unless this server leads shard 0.
func (e *Escrow) RunChange(change func() error) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.LeadsShard(0) {
		return status.Errorf(codes.Unavailable, "the server does not lead shard 0")
	}
	for {
		// A conflict comes from a deposed leader's write, or from a write that a failover repeated.
		if err := change(); status.Code(err) != codes.Aborted {
			return err
		}
	}
}

// CopyPolicy gives the policy of shard 0 to each shard below shardCount. It reads
// each copy before the original, so no copy moves backward. The caller is within RunChange.
func (e *Escrow) CopyPolicy(ctx context.Context, shardCount uint32) error {
	return e.copyPolicyTo(ctx, listShards(shardCount))
}

func (e *Escrow) copyPolicyTo(ctx context.Context, shards []uint32) error {
	return shardclient.ForEachShard(uint32(len(shards)), func(index uint32) error {
		_, err := e.Shards.UpdatePolicy(ctx, shards[index], nil, func(stored *ledgerpb.Policy) (*ledgerpb.Policy, error) {
			original, err := e.Shards.Query(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Policy{Policy: true}})
			policy := proto.CloneOf(cmp.Or(original.GetPolicy(), &ledgerpb.Policy{}))
			if original.GetReconciling() {
				keepLongerRetentions(policy, stored)
			}
			if count := len(e.LoadView().Shards); count > 1 {
				policy.ShardCount = uint32(count)
			}
			return policy, err
		})
		return err
	})
}

// keepLongerRetentions raises each retention of policy to that of stored. A recovered shard 0 may have lost the change that set it.
func keepLongerRetentions(policy, stored *ledgerpb.Policy) {
	if ledger.GetTaskRetention(stored) > ledger.GetTaskRetention(policy) {
		policy.TaskRetention = stored.TaskRetention
	}
	if cmp.Or(stored.ObjectRetention, ledger.DefaultObjectRetention) > cmp.Or(policy.ObjectRetention, ledger.DefaultObjectRetention) {
		policy.ObjectRetention = stored.ObjectRetention
	}
}

// ChangeDefaultQuota replaces the default quota with the result of edit, on every shard. The caller is within RunChange.
func (e *Escrow) ChangeDefaultQuota(ctx context.Context, audit *ledgerpb.AuditRecord, edit func(*ledgerpb.Quota) (*ledgerpb.Quota, error)) error {
	_, err := e.Shards.UpdatePolicy(ctx, 0, audit, func(stored *ledgerpb.Policy) (policy *ledgerpb.Policy, err error) {
		policy = proto.CloneOf(stored)
		policy.DefaultQuota, err = edit(stored.DefaultQuota)
		return policy, err
	})
	if err != nil {
		return err
	}
	return e.CopyDefaultQuota(ctx)
}

// CopyDefaultQuota is CopyPolicy after a change of the default quota. It also rebalances one round of the
// tenants that exceed an even share, and leaves the others to ReconcileShards. The caller is within RunChange.
func (e *Escrow) CopyDefaultQuota(ctx context.Context) error {
	shardCount := e.LoadView().ShardCount
	if err := e.CopyPolicy(ctx, shardCount); err != nil || shardCount == 1 {
		return err
	}
	tenants, err := e.selectTenants(ctx, listShards(shardCount))
	for index := 0; err == nil && index < len(tenants); index++ {
		err = e.visitTenant(ctx, tenants[index], listShards(shardCount), shardCount)
	}
	return err
}

// PrepareLastShard gives a new shard the policy, and the least share of each
// quota. Once the shard is ready, it raises those shares instead. The caller is within RunChange.
func (e *Escrow) PrepareLastShard(ctx context.Context) error {
	if _, err := e.ReadDirectory(ctx); err != nil {
		return err
	}
	current := e.LoadView()
	if int(current.ShardCount) == len(current.Shards) {
		return e.rebalanceEveryQuota(ctx, current.ShardCount)
	}
	read, readErr := e.Shards.Query(ctx, current.ShardCount, &shardpb.Query{})
	totals, err := e.ListTotalQuotas(ctx)
	policy, policyErr := e.Shards.ReadPolicy(ctx, 0)
	if err := cmp.Or(readErr, err, policyErr, e.CopyPolicy(ctx, current.ShardCount+1)); err != nil {
		return err
	}
	var commands []*ledgerpb.Command
	for _, total := range totals {
		share := planner.AddQuotaDefaults(total, policy)
		share.Weight, share.Total = total.Weight, total
		for index, dimension := range listDimensions(share) {
			*dimension = min(*dimension, *listDimensions(leastShare)[index])
		}
		commands = append(commands, newShareCommand(read.Sequence, share))
	}
	return e.Shards.ExecuteAll(ctx, current.ShardCount, commands)
}

// rebalanceEveryQuota leaves to ReconcileShards the tenants that it does not reach in time. The caller is within RunChange.
func (e *Escrow) rebalanceEveryQuota(ctx context.Context, shardCount uint32) error {
	deadline := time.Now().Add(shardclient.QuorumTimeout / 2)
	totals, err := e.ListTotalQuotas(ctx)
	for index := 0; err == nil && index < len(totals) && time.Now().Before(deadline); index++ {
		_, err = e.rebalanceQuota(ctx, totals[index].Tenant, listShards(shardCount), shardCount)
	}
	return err
}
