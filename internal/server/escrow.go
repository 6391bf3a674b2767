package server

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// A tenant's quota is escrowed: each shard enforces a share by itself, and the
// shares sum to the total, which a setting of shard 0 holds. The leader of shard
// 0 moves unused share to the shards where tasks wait. It lowers shares first,
// reads again what each shard holds, and only then raises the others, so a
// failure between the steps leaves quota unused, never exceeded.
//
// The default quota is divided evenly, without a record. A tenant that an even
// share holds back gets an empty total, and so shares of its own, until it is idle.
const (
	quotaKeyPrefix = "quota/"
	policyInterval = time.Second
	// tenantsPerRound bounds the reads of one round of rebalancing.
	tenantsPerRound = 32
	// maxAmount is the value at which sums of quota amounts saturate.
	maxAmount = math.MaxInt64 / 2
)

// leastShare stands for a share of nothing, because 0 would select the default.
var leastShare = &ledgerpb.Quota{RunningPower: 1, ReservedWork: 1, CriticalPower: 1, LiveTasks: planner.NoTasks, StorageBytes: 1}

// account is a tenant's position on one shard. held and waiting use a Quota's fields as amounts.
type account struct {
	share         *ledgerpb.Quota
	held, waiting *ledgerpb.Quota
	usage         *storepb.Usage
	// sequence is the shard's at the read.
	sequence uint64
}

// listDimensions returns the fields of quota that are divided among shards.
func listDimensions(quota *ledgerpb.Quota) [5]*int64 {
	return [...]*int64{&quota.RunningPower, &quota.ReservedWork, &quota.CriticalPower, &quota.LiveTasks, &quota.StorageBytes}
}

func addAmounts(total, part *ledgerpb.Quota) {
	for index, dimension := range listDimensions(total) {
		*dimension = min(*dimension+min(*listDimensions(part)[index], maxAmount), maxAmount)
	}
}

// formatQuotaKey quotes tenant, so that the key is the prefix of no other key.
func formatQuotaKey(tenant string) string { return quotaKeyPrefix + strconv.Quote(tenant) }

// readTotalQuota returns the tenant's own cluster-wide quota. It is never nil.
func (s *Server) readTotalQuota(ctx context.Context, tenant string) (*ledgerpb.Quota, error) {
	setting, err := s.readSetting(ctx, formatQuotaKey(tenant))
	total := &ledgerpb.Quota{Tenant: tenant}
	return total, cmp.Or(err, proto.UnmarshalOptions{Merge: true}.Unmarshal(setting.Value, total))
}

func (s *Server) listTotalQuotas(ctx context.Context) ([]*ledgerpb.Quota, error) {
	settings, err := s.listSettings(ctx, quotaKeyPrefix)
	totals := make([]*ledgerpb.Quota, len(settings))
	for index, setting := range settings {
		totals[index] = &ledgerpb.Quota{}
		err = cmp.Or(err, proto.Unmarshal(setting.Value, totals[index]))
	}
	return totals, err
}

func (s *Server) readAccounts(ctx context.Context, tenant string, shardCount uint32) ([]account, error) {
	accounts := make([]account, shardCount)
	return accounts, forEachShard(shardCount, func(shard uint32) error {
		result, err := s.query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Account{Account: tenant}})
		if err != nil {
			return err
		}
		read := account{share: &ledgerpb.Quota{}, held: result.Held, waiting: result.Waiting, sequence: result.Sequence}
		if len(result.Quotas) > 0 {
			read.share = result.Quotas[0]
		}
		if len(result.Usage) > 0 {
			read.usage, read.held.StorageBytes = result.Usage[0], result.Usage[0].StorageBytes
		}
		accounts[shard] = read
		return nil
	})
}

// readEscrow reads the tenant's accounts, and then its own quota. In that order,
// a share that is derived from the quota replaces none that was derived from a later one.
func (s *Server) readEscrow(ctx context.Context, tenant string, shardCount uint32) (accounts []account, own *ledgerpb.Quota, err error) {
	if accounts, err = s.readAccounts(ctx, tenant, shardCount); err == nil {
		own, err = s.readTotalQuota(ctx, tenant)
	}
	return accounts, own, err
}

// divideAmount splits total among shards. Each keeps what it holds; waiting
// amounts are then granted whole, smallest first, so that a quota too small for
// everything still runs something; and the rest is spread evenly.
func divideAmount(total int64, held, waiting []int64) []int64 {
	shares, spare := make([]int64, len(held)), total
	order := make([]int, len(held))
	for shard := range held {
		shares[shard] = min(held[shard], spare)
		spare -= shares[shard]
		order[shard] = shard
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(waiting[a], waiting[b]) })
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
// by what no shard holds or may yet take under its present share.
func computeShares(total *ledgerpb.Quota, accounts []account, isRaising bool) []*ledgerpb.Quota {
	shares := make([]*ledgerpb.Quota, len(accounts))
	for shard := range shares {
		shares[shard] = &ledgerpb.Quota{Tenant: total.Tenant, Weight: total.Weight, Total: total}
	}
	for index, limit := range listDimensions(total) {
		if *limit == 0 {
			continue
		}
		var present, held, waiting []int64
		for _, account := range accounts {
			present, held = append(present, *listDimensions(account.share)[index]), append(held, *listDimensions(account.held)[index])
			waiting = append(waiting, *listDimensions(account.waiting)[index])
		}
		unclaimed := *limit
		for shard := range accounts {
			unclaimed = max(0, unclaimed-max(present[shard], held[shard]))
		}
		for shard, target := range divideAmount(*limit, held, waiting) {
			share := min(target, cmp.Or(present[shard], target))
			if isRaising {
				claimed := max(present[shard], held[shard])
				raise := min(max(0, target-claimed), unclaimed)
				share, unclaimed = max(present[shard], min(target, claimed)+raise), unclaimed-raise
			}
			*listDimensions(shares[shard])[index] = cmp.Or(share, *listDimensions(leastShare)[index])
		}
	}
	return shares
}

// rebalanceQuota runs both steps for a tenant that has a total, and reports whether
// the even shares of the default would now do as well. The caller holds policyMutex.
func (s *Server) rebalanceQuota(ctx context.Context, tenant string, shardCount uint32) (isDefault bool, err error) {
	policy, err := s.readPolicy(ctx, 0)
	if err != nil {
		return false, err
	}
	isDefault = true
	for _, isRaising := range []bool{false, true} {
		accounts, own, err := s.readEscrow(ctx, tenant, shardCount)
		if err != nil {
			return false, err
		}
		if shardCount == 1 {
			return false, s.setShare(ctx, 0, accounts[0], own)
		}
		total := planner.AddQuotaDefaults(own, policy)
		isDefault = isDefault && proto.Equal(own, &ledgerpb.Quota{Tenant: tenant})
		stored := make([]*ledgerpb.Quota, shardCount)
		for shard := range accounts {
			stored[shard], accounts[shard].share = accounts[shard].share, addEvenShares(accounts[shard].share, policy)
			isDefault = isDefault && stored[shard].Total != nil && isIdle(accounts[shard])
		}
		shares := computeShares(total, accounts, isRaising)
		if err := forEachShard(shardCount, func(shard uint32) error {
			// The shard must follow a change of the default weight, or of a default total, by itself.
			if shares[shard].Weight, shares[shard].Total = own.Weight, own; proto.Equal(shares[shard], stored[shard]) {
				return nil
			}
			return s.setShare(ctx, shard, accounts[shard], shares[shard])
		}); err != nil {
			return false, err
		}
	}
	return isDefault, nil
}

// setShare fails with codes.Aborted if the share has changed since the read of position.
func (s *Server) setShare(ctx context.Context, shard uint32, position account, share *ledgerpb.Quota) error {
	_, err := s.execute(ctx, shard, newShareCommand(position.sequence, share))
	return err
}

func newShareCommand(readSequence uint64, share *ledgerpb.Quota) *ledgerpb.Command {
	return &ledgerpb.Command{ReadSequence: &readSequence, Kind: &ledgerpb.Command_SetQuota{SetQuota: share}}
}

// addEvenShares returns the limits that a shard enforces when it has share.
func addEvenShares(share *ledgerpb.Quota, policy *ledgerpb.Policy) *ledgerpb.Quota {
	enforced, defaults := proto.CloneOf(share), listDimensions(planner.AddQuotaDefaults(nil, policy))
	for index, dimension := range listDimensions(enforced) {
		*dimension = cmp.Or(*dimension, planner.ComputeEvenShare(*defaults[index], policy))
	}
	return enforced
}

func isIdle(position account) bool {
	return proto.Size(position.held)+proto.Size(position.waiting) == 0
}

// releaseShares returns a tenant whose shares are even to the default. The caller holds policyMutex.
func (s *Server) releaseShares(ctx context.Context, tenant string, shardCount uint32) error {
	accounts, own, err := s.readEscrow(ctx, tenant, shardCount)
	empty := &ledgerpb.Quota{Tenant: tenant}
	if err != nil || !proto.Equal(own, empty) {
		return err
	}
	if err := forEachShard(shardCount, func(shard uint32) error { return s.setShare(ctx, shard, accounts[shard], empty) }); err != nil {
		return err
	}
	return s.updateSetting(ctx, nil, formatQuotaKey(tenant), func(value []byte) ([]byte, error) {
		if err := proto.Unmarshal(value, own); err != nil || !proto.Equal(own, empty) {
			return value, err
		}
		return nil, nil
	})
}

// changeQuota replaces the tenant's total with the result of edit, and divides it. The caller holds policyMutex.
func (s *Server) changeQuota(ctx context.Context, audit *ledgerpb.AuditRecord, tenant string, edit func(*ledgerpb.Quota) (*ledgerpb.Quota, error)) error {
	err := s.updateSetting(ctx, audit, formatQuotaKey(tenant), func(value []byte) ([]byte, error) {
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
	_, err = s.rebalanceQuota(ctx, tenant, s.loadView().shardCount)
	return err
}

// prepareLastShard gives a new shard the policy, and the least share of each
// quota, which rebalancing then raises. The caller holds policyMutex.
func (s *Server) prepareLastShard(ctx context.Context) error {
	if _, err := s.readDirectory(ctx); err != nil {
		return err
	}
	current := s.loadView()
	if int(current.shardCount) == len(current.Shards) {
		return nil
	}
	read, readErr := s.query(ctx, current.shardCount, &shardpb.Query{})
	totals, err := s.listTotalQuotas(ctx)
	policy, policyErr := s.readPolicy(ctx, 0)
	if err := cmp.Or(readErr, err, policyErr, s.copyPolicy(ctx, current.shardCount+1)); err != nil {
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
	return s.executeAll(ctx, current.shardCount, commands)
}

// escrowBalancer visits the tenants that have a total, in turn.
type escrowBalancer struct {
	*Server
	remaining []*ledgerpb.Quota
}

// reconcileShards finishes any change that a failure interrupted, and rebalances some quotas.
func (b *escrowBalancer) reconcileShards(ctx context.Context) {
	if b.loadView().shardCount == 1 || b.listLedGroups()[0] == nil {
		return
	}
	err := b.runLocked(ctx, func(ctx context.Context) error { return b.copyPolicy(ctx, b.loadView().shardCount) })
	var tenants []string
	if err == nil {
		tenants, err = b.selectTenants(ctx)
	}
	for index := 0; err == nil && index < len(tenants); index++ {
		err = b.runLocked(ctx, func(ctx context.Context) error { return b.visitTenant(ctx, tenants[index]) })
	}
	if err != nil {
		b.logger.Debug("policy and quotas not reconciled", "error", err)
	}
}

// selectTenants returns some of the tenants that a share holds back, and the next of those that have a total.
func (b *escrowBalancer) selectTenants(ctx context.Context) ([]string, error) {
	short := make([][]string, b.loadView().shardCount)
	err := forEachShard(uint32(len(short)), func(shard uint32) error {
		result, err := b.query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_ShortTenants{ShortTenants: true}})
		short[shard] = result.GetShortTenants()
		return err
	})
	if err == nil && len(b.remaining) == 0 {
		b.remaining, err = b.listTotalQuotas(ctx)
	}
	tenants := slices.Compact(slices.Sorted(slices.Values(slices.Concat(short...))))
	rand.Shuffle(len(tenants), func(a, b int) { tenants[a], tenants[b] = tenants[b], tenants[a] })
	tenants = tenants[:min(len(tenants), tenantsPerRound)]
	for count := 0; count < tenantsPerRound && len(b.remaining) > 0; count++ {
		tenants, b.remaining = append(tenants, b.remaining[0].Tenant), b.remaining[1:]
	}
	return tenants, err
}

func (b *escrowBalancer) visitTenant(ctx context.Context, tenant string) error {
	// The total comes first, so that every share has one and stays in the rotation.
	if err := b.updateSetting(ctx, nil, formatQuotaKey(tenant), func(value []byte) ([]byte, error) {
		if len(value) == 0 {
			return proto.Marshal(&ledgerpb.Quota{Tenant: tenant})
		}
		return value, nil
	}); err != nil {
		return err
	}
	shardCount := b.loadView().shardCount
	isDefault, err := b.rebalanceQuota(ctx, tenant, shardCount)
	if err != nil || !isDefault {
		return err
	}
	return b.releaseShares(ctx, tenant, shardCount)
}

// runLocked holds policyMutex briefly enough that an operator's change still fits in quorumTimeout.
func (b *escrowBalancer) runLocked(ctx context.Context, step func(context.Context) error) error {
	b.policyMutex.Lock()
	defer b.policyMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout/2)
	defer cancel()
	return step(ctx)
}
