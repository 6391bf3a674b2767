package quota

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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
				policy.ShardCount, policy.ShardIndex = uint32(count), &shards[index]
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

// ReadOwnQuota returns the tenant's limits and weight without the defaults.
func (e *Escrow) ReadOwnQuota(ctx context.Context, tenant string) (*ledgerpb.Quota, error) {
	accounts, err := e.ReadAccounts(ctx, tenant, 1)
	return ledger.GetOwnQuota(accounts[0].GetQuotaReport().GetRecord()), err
}

// ChangeQuota replaces the tenant's limits with the result of edit, on every shard. The caller is within RunChange.
func (e *Escrow) ChangeQuota(ctx context.Context, audit *ledgerpb.AuditRecord, tenant string, edit func(*ledgerpb.Quota) (*ledgerpb.Quota, error)) error {
	shards := slices.DeleteFunc(listShards(e.LoadView().ShardCount), func(shard uint32) bool { return shard != 0 && !e.IsAvailable(shard) })
	accounts, err := e.queryShards(ctx, shards, &shardpb.Query{Kind: &shardpb.Query_Account{Account: tenant}})
	if err != nil {
		return err
	}
	// After a restore of shard 0, another shard may have later limits.
	latest := slices.MaxFunc(accounts, func(a, b *shardpb.QueryResult) int {
		return cmp.Compare(a.QuotaReport.Record.Version, b.QuotaReport.Record.Version)
	}).QuotaReport.Record
	own, err := edit(ledger.GetOwnQuota(latest))
	if err != nil {
		return err
	}
	own.Version = latest.Version
	_, err = e.Shards.Execute(ctx, 0, &ledgerpb.Command{Audit: audit, ReadSequence: &accounts[0].Sequence, Kind: &ledgerpb.Command_SetQuota{SetQuota: own}})
	shardCount := e.LoadView().ShardCount
	if err != nil || shardCount == 1 {
		return err
	}
	// Before the first round of a new cluster, no shard knows its index.
	if err := e.CopyPolicy(ctx, shardCount); err != nil {
		return err
	}
	return e.balanceShares(ctx, listShards(shardCount), tenant)
}

// CopyDefaultQuota is CopyPolicy after a change of the default quota. The caller is within RunChange.
func (e *Escrow) CopyDefaultQuota(ctx context.Context) error {
	return e.divideQuotas(ctx, e.LoadView().ShardCount)
}

// PrepareLastShard gives a new shard, which may not be ready yet, the policy and its shares. The caller is within RunChange.
func (e *Escrow) PrepareLastShard(ctx context.Context) error {
	if _, err := e.ReadDirectory(ctx); err != nil {
		return err
	}
	return e.divideQuotas(ctx, uint32(len(e.LoadView().Shards)))
}

// divideQuotas copies a policy that changes the even shares, and moves quota to each shard that then holds more than its share.
// It leaves to ReconcileShards the tenants that it does not reach in time.
func (e *Escrow) divideQuotas(ctx context.Context, shardCount uint32) error {
	deadline, shards := time.Now().Add(stepTimeout), listShards(shardCount)
	if err := e.copyPolicyTo(ctx, shards); err != nil || shardCount == 1 {
		return err
	}
	scan, err := e.scanRecords(ctx, shards)
	isQueued := map[string]bool{}
	for queue := scan.unsettledTenants; err == nil; {
		limited, listErr := e.listLimitedTenants(ctx, shards)
		limited = slices.DeleteFunc(limited, func(tenant string) bool { return isQueued[tenant] })
		for _, tenant := range limited {
			isQueued[tenant] = true
		}
		queue = append(limited, queue...)
		count := min(len(queue), unsettledPerRound)
		err, queue = cmp.Or(listErr, e.balanceTenants(ctx, shards, queue[:count])), queue[count:]
		if count == 0 || time.Now().After(deadline) {
			break
		}
	}
	return err
}
