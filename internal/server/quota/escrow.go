// Package quota divides the tenants' quotas among the shards, and copies the policy to them.
//
// A tenant's quota is escrowed: each shard enforces a share by itself, and the
// shares sum to the total, which a setting of shard 0 holds. The leader of shard
// 0 moves unused share to the shards where tasks wait. It lowers shares first,
// reads again what each shard holds, and only then raises the others, so a
// failure between the steps leaves quota unused, never exceeded. It also moves share that tasks hold for a critical task, and that of overrunning jobs for any.
//
// While shard 0 is down, the leader of the lowest available shard moves the shares of the others.
//
// The default quota is divided evenly, without a record. A tenant that an even
// share holds back gets an empty total, and so shares of its own, until it is idle.
package quota

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	quotaKeyPrefix = "quota/"
	// RoundInterval is the interval between calls of ReconcileShards.
	RoundInterval = time.Second
	// tenantsPerRound bounds the reads of one round of rebalancing.
	tenantsPerRound = 32
	// maxAmount is the value at which sums of quota amounts saturate.
	maxAmount = math.MaxInt64 / 2
)

// Escrow reads quotas on any server, and changes them and the policy on the leader of shard 0. See getCoordinatorID for the shares.
type Escrow struct {
	Shards shardclient.Client
	// LoadView returns the server's copy of the directory, and ReadDirectory brings it up to date.
	LoadView      func() *directory.View
	ReadDirectory func(context.Context) (settingRevision uint64, err error)
	// LeadsShard reports whether this server leads a shard.
	LeadsShard func(shard uint32) bool
	// IsAvailable reports whether the last probe of a shard succeeded.
	IsAvailable func(shard uint32) bool
	Logger      *slog.Logger

	// mutex orders the writes of policies and shares.
	mutex sync.Mutex
	// remaining holds the tenants that the rotation of ReconcileShards has yet to visit.
	remaining []string
	// mutex guards outage.budgets and fallbackID.
	outage outage
	// fallbackID is 0 until getCoordinatorID has chosen it.
	fallbackID uint64
}

// Account is a tenant's position on one shard. Held and waiting use a Quota's fields as amounts.
type Account struct {
	Share         *ledgerpb.Quota
	Held, waiting *ledgerpb.Quota
	Usage         *storepb.Usage
	// These are the fields of shardpb.QueryResult.
	reclaimable      *ledgerpb.Quota
	criticalClaims   []*ledgerpb.Quota
	waiters, holders []*ledgerpb.QuotaUse
	// hasGrant is set once Held includes a task that still waits.
	hasGrant bool
	// withheld is the part of Held that the shard may not reuse once its tasks free it, or nil.
	withheld *ledgerpb.Quota
	// saveTo is Command.save_to for a shard whose jobs will yield after those of other shards, or nil.
	saveTo *ledgerpb.Quota
	// These are the fields of Command.
	reclaimsOnlyOverruns, awaitsOtherShards bool
	// claimSlack is the least slack of the granted claims, in milliseconds.
	claimSlack int64
	// sequence is the shard's at the read.
	sequence uint64
}

// formatQuotaKey quotes tenant, so that the key is the prefix of no other key.
func formatQuotaKey(tenant string) string { return quotaKeyPrefix + strconv.Quote(tenant) }

// ReadTotalQuota returns the tenant's own cluster-wide quota. It is never nil.
func (e *Escrow) ReadTotalQuota(ctx context.Context, tenant string) (*ledgerpb.Quota, error) {
	setting, err := e.Shards.ReadSetting(ctx, 0, formatQuotaKey(tenant))
	total := &ledgerpb.Quota{Tenant: tenant}
	return total, cmp.Or(err, proto.UnmarshalOptions{Merge: true}.Unmarshal(setting.Value, total))
}

// ListTotalQuotas returns the quota of each tenant that has a total.
func (e *Escrow) ListTotalQuotas(ctx context.Context) ([]*ledgerpb.Quota, error) {
	settings, err := e.Shards.ListSettings(ctx, quotaKeyPrefix)
	totals := make([]*ledgerpb.Quota, len(settings))
	for index, setting := range settings {
		totals[index] = &ledgerpb.Quota{}
		err = cmp.Or(err, proto.Unmarshal(setting.Value, totals[index]))
	}
	return totals, err
}

// ReadAccounts returns the tenant's account on each shard.
func (e *Escrow) ReadAccounts(ctx context.Context, tenant string, shardCount uint32) ([]Account, error) {
	return e.queryAccounts(ctx, &shardpb.Query{Kind: &shardpb.Query_Account{Account: tenant}}, listShards(shardCount))
}

func (e *Escrow) queryAccounts(ctx context.Context, query *shardpb.Query, shards []uint32) ([]Account, error) {
	accounts := make([]Account, len(shards))
	return accounts, shardclient.ForEachShard(uint32(len(shards)), func(index uint32) error {
		result, err := e.Shards.Query(ctx, shards[index], query)
		if err != nil {
			return err
		}
		read := Account{Share: &ledgerpb.Quota{}, Held: result.Held, waiting: result.Waiting, reclaimable: result.Reclaimable, criticalClaims: result.CriticalClaims,
			waiters: result.QuotaWaiters, holders: result.QuotaHolders, sequence: result.Sequence}
		if len(result.Quotas) > 0 {
			read.Share = result.Quotas[0]
		}
		if len(result.Usage) > 0 {
			read.Usage, read.Held.StorageBytes = result.Usage[0], result.Usage[0].StorageBytes
		}
		accounts[index] = read
		return nil
	})
}

// readEscrow reads the tenant's accounts, and then its own quota. In that order,
// a share that is derived from the quota replaces none that was derived from a later one.
func (e *Escrow) readEscrow(ctx context.Context, tenant string, shards []uint32) (accounts []Account, own *ledgerpb.Quota, err error) {
	accounts, err = e.queryAccounts(ctx, &shardpb.Query{Kind: &shardpb.Query_Account{Account: tenant}, IncludeQuotaUses: true}, shards)
	if err != nil {
		return nil, nil, err
	}
	if shards[0] != 0 {
		return accounts, findCopiedTotal(tenant, accounts), nil
	}
	own, err = e.ReadTotalQuota(ctx, tenant)
	return accounts, own, err
}

// rebalanceQuota runs both steps on shards, some or all of shardCount, for a tenant that has a total, and reports whether
// the even shares of the default would now do as well. The caller is within RunChange.
func (e *Escrow) rebalanceQuota(ctx context.Context, tenant string, shards []uint32, shardCount uint32) (isDefault bool, err error) {
	policy, err := e.Shards.ReadPolicy(ctx, shards[0])
	if err != nil {
		return false, err
	}
	coordinatorID := e.getCoordinatorID(shards)
	isDefault = true
	// yielding holds, by index, the accounts of the first step whose overrunning jobs have yielded.
	yielding := map[int]Account{}
	for _, isRaising := range []bool{false, true} {
		boundSettings, err := e.readBoundSettings(ctx, tenant, shards, shardCount)
		if err != nil {
			return false, err
		}
		bounds := decodeUsageBounds(boundSettings, shardCount)
		accounts, own, err := e.readEscrow(ctx, tenant, shards)
		if err != nil {
			return false, err
		}
		if shardCount == 1 {
			return false, e.setShare(ctx, 0, accounts[0], own)
		}
		if shards[0] != 0 {
			if isAmbiguous, err := e.hasDifferentCopies(ctx, own, policy, shards, accounts); isAmbiguous || err != nil {
				return false, err
			}
		}
		for index, earlier := range yielding {
			// A job that has lost its work is no longer overrunning, and would get the quota back by its priority.
			accounts[index].waiters, accounts[index].waiting, accounts[index].criticalClaims = earlier.waiters, earlier.waiting, earlier.criticalClaims
		}
		if hasOtherCoordinator(accounts, coordinatorID) {
			if err := e.takeOverShares(ctx, own, shards, accounts, boundSettings); err != nil {
				return false, err
			}
			return e.rebalanceQuota(ctx, tenant, shards, shardCount)
		}
		total := planner.AddQuotaDefaults(own, policy)
		isDefault = isDefault && proto.Equal(own, &ledgerpb.Quota{Tenant: tenant})
		stored := make([]*ledgerpb.Quota, len(shards))
		for shard := range accounts {
			stored[shard], accounts[shard].Share = accounts[shard].Share, addEvenShares(accounts[shard].Share, policy)
			isDefault = isDefault && stored[shard].Total != nil && isIdle(accounts[shard])
		}
		if len(shards) < int(shardCount) {
			if total, isDefault = e.outage.limitTotal(total, accounts, shards, bounds), false; total == nil {
				return false, nil
			}
		} else {
			delete(e.outage.budgets, tenant)
		}
		shares := computeShares(total, accounts, isRaising)
		bounds.recordShares(shards, accounts, shares)
		if err := e.storeUsageBounds(ctx, boundSettings, bounds); err != nil {
			return false, err
		}
		granted, mustYield := grantCriticalClaims(total, accounts)
		if len(shards) < int(shardCount) {
			e.outage.postponeYields(granted, mustYield)
		}
		for index, account := range accounts {
			if mustYield[index] && granted[index].reclaimsOnlyOverruns {
				yielding[index] = account
			}
		}
		if err := shardclient.ForEachShard(uint32(len(shards)), func(index uint32) error {
			// The shard must follow a change of the default weight, or of a default total, by itself.
			shares[index].Weight, shares[index].Total, shares[index].CoordinatorId = own.Weight, own, coordinatorID
			command := newShareCommand(accounts[index].sequence, shares[index])
			if hasClaim := !isRaising && addClaim(command, granted, mustYield, int(index)); !hasClaim && proto.Equal(shares[index], stored[index]) {
				return nil
			}
			_, err := e.Shards.Execute(ctx, shards[index], command)
			return err
		}); err != nil {
			return false, err
		}
	}
	return isDefault, nil
}

// setShare fails with codes.Aborted if the share has changed since the read of position.
func (e *Escrow) setShare(ctx context.Context, shard uint32, position Account, share *ledgerpb.Quota) error {
	_, err := e.Shards.Execute(ctx, shard, newShareCommand(position.sequence, share))
	return err
}

func newShareCommand(readSequence uint64, share *ledgerpb.Quota) *ledgerpb.Command {
	return &ledgerpb.Command{ReadSequence: &readSequence, Kind: &ledgerpb.Command_SetQuota{SetQuota: share}}
}

func isIdle(position Account) bool {
	return proto.Size(position.Held)+proto.Size(position.waiting) == 0
}

// releaseShares returns a tenant whose shares are even to the default. The caller is within RunChange.
func (e *Escrow) releaseShares(ctx context.Context, tenant string, shardCount uint32) error {
	boundSettings, err := e.readBoundSettings(ctx, tenant, listShards(shardCount), shardCount)
	if err != nil {
		return err
	}
	accounts, own, err := e.readEscrow(ctx, tenant, listShards(shardCount))
	empty := &ledgerpb.Quota{Tenant: tenant}
	if err != nil || !proto.Equal(own, empty) || hasOtherCoordinator(accounts, 0) {
		return err
	}
	if err := e.storeUsageBounds(ctx, boundSettings, make(usageBounds, shardCount)); err != nil {
		return err
	}
	if err := shardclient.ForEachShard(shardCount, func(shard uint32) error { return e.setShare(ctx, shard, accounts[shard], empty) }); err != nil {
		return err
	}
	return e.Shards.UpdateSetting(ctx, 0, nil, formatQuotaKey(tenant), func(value []byte) ([]byte, error) {
		if err := proto.Unmarshal(value, own); err != nil || !proto.Equal(own, empty) {
			return value, err
		}
		return nil, nil
	})
}

// ChangeQuota replaces the tenant's total with the result of edit, and divides it. The caller is within RunChange.
func (e *Escrow) ChangeQuota(ctx context.Context, audit *ledgerpb.AuditRecord, tenant string, edit func(*ledgerpb.Quota) (*ledgerpb.Quota, error)) error {
	err := e.Shards.UpdateSetting(ctx, 0, audit, formatQuotaKey(tenant), func(value []byte) ([]byte, error) {
		stored := &ledgerpb.Quota{Tenant: tenant}
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(value, stored); err != nil {
			return nil, err
		}
		total, err := edit(stored)
		if err != nil {
			return nil, err
		}
		return proto.Marshal(total)
	})
	if err != nil {
		return err
	}
	shardCount := e.LoadView().ShardCount
	_, err = e.rebalanceQuota(ctx, tenant, listShards(shardCount), shardCount)
	return err
}

// ReconcileShards finishes any change that a failure interrupted, and rebalances some quotas.
func (e *Escrow) ReconcileShards(ctx context.Context) {
	shardCount := e.LoadView().ShardCount
	shards := slices.DeleteFunc(listShards(shardCount), func(shard uint32) bool { return !e.IsAvailable(shard) })
	if shardCount <= 1 || len(shards) == 0 || !e.LeadsShard(shards[0]) {
		e.outage.availableShards = nil
		return
	}
	defer func() { e.outage.lastRoundTime = time.Now() }()
	err := e.runLocked(ctx, func(ctx context.Context) error {
		e.outage.beginRound(shards)
		if shards[0] != 0 {
			return nil
		}
		return e.copyPolicyTo(ctx, shards)
	})
	var tenants []string
	if err == nil {
		tenants, err = e.selectTenants(ctx, shards)
	}
	for index := 0; err == nil && index < len(tenants); index++ {
		err = e.runLocked(ctx, func(ctx context.Context) error { return e.visitTenant(ctx, tenants[index], shards, shardCount) })
	}
	if err != nil {
		e.Logger.Debug("policy and quotas not reconciled", "error", err)
	}
}

// selectTenants returns some of the tenants that a share holds back, and the next of those that have a total.
func (e *Escrow) selectTenants(ctx context.Context, shards []uint32) ([]string, error) {
	limited := make([][]string, len(shards))
	err := shardclient.ForEachShard(uint32(len(limited)), func(index uint32) error {
		result, err := e.Shards.Query(ctx, shards[index], &shardpb.Query{Kind: &shardpb.Query_QuotaLimitedTenants{QuotaLimitedTenants: true}})
		limited[index] = result.GetQuotaLimitedTenants()
		return err
	})
	if err == nil && len(e.remaining) == 0 {
		e.remaining, err = e.listEscrowedTenants(ctx, shards)
	}
	tenants := slices.Compact(slices.Sorted(slices.Values(slices.Concat(limited...))))
	rand.Shuffle(len(tenants), func(a, b int) { tenants[a], tenants[b] = tenants[b], tenants[a] })
	tenants = tenants[:min(len(tenants), tenantsPerRound)]
	for count := 0; count < tenantsPerRound && len(e.remaining) > 0; count++ {
		tenants, e.remaining = append(tenants, e.remaining[0]), e.remaining[1:]
	}
	return tenants, err
}

// listEscrowedTenants returns the tenants that have a total on one of shards. Shard 0 lacks those that got shares while it was down.
func (e *Escrow) listEscrowedTenants(ctx context.Context, shards []uint32) ([]string, error) {
	tenants := make([][]string, len(shards))
	err := shardclient.ForEachShard(uint32(len(shards)), func(index uint32) error {
		if shards[index] == 0 {
			totals, err := e.ListTotalQuotas(ctx)
			for _, total := range totals {
				tenants[index] = append(tenants[index], total.Tenant)
			}
			return err
		}
		return e.Shards.QueryEveryPage(ctx, shards[index], &shardpb.Query{Kind: &shardpb.Query_Quotas{}}, func(page *shardpb.QueryResult) {
			for _, share := range page.Quotas {
				if share.Total != nil {
					tenants[index] = append(tenants[index], share.Tenant)
				}
			}
		})
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(tenants...)))), err
}

func (e *Escrow) visitTenant(ctx context.Context, tenant string, shards []uint32, shardCount uint32) error {
	// The total comes first, so that every share has one and stays in the rotation.
	if shards[0] == 0 {
		if err := e.Shards.UpdateSetting(ctx, 0, nil, formatQuotaKey(tenant), func(value []byte) ([]byte, error) {
			if len(value) == 0 {
				return proto.Marshal(&ledgerpb.Quota{Tenant: tenant})
			}
			return value, nil
		}); err != nil {
			return err
		}
	}
	isDefault, err := e.rebalanceQuota(ctx, tenant, shards, shardCount)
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
