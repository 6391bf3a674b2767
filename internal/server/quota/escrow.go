// Package quota carries the tenants' quotas and the policy between the shards.
//
// Package planner/quota makes every decision; this one reads the reports and sends the commands. Any number of servers
// may do that at once. To save work, only the leader of the lowest available shard runs the periodic rounds.
package quota

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	// RoundInterval is the interval between calls of ReconcileShards.
	RoundInterval = quota.RoundInterval * time.Millisecond
	// stepTimeout lets a round or an operator's change go on after a step in which a shard has not answered.
	stepTimeout = shardclient.QuorumTimeout / 2
	// maxConcurrentTenants bounds the tenants whose shares move at once.
	maxConcurrentTenants = 8
	// A round visits up to unsettledPerRound tenants of the last scan. The next scan waits a round for each scannedPerRound tenants.
	unsettledPerRound = 32
	scannedPerRound   = 256
)

// Escrow moves quota between shards, and changes quotas and the policy on the leader of shard 0.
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

	// mutex orders the writes of policies and limits.
	mutex sync.Mutex
	// scan belongs to ReconcileShards.
	scan recordScan
}

// recordScan is the result of a comparison of the shards' quota records. It finds what no shard can
// see by itself: a missed change of a limit, an undelivered gift, or a gift that a restore has lost.
type recordScan struct {
	shards []uint32
	// unsettledTenants have yet to be visited.
	unsettledTenants []string
	// remainingRounds is the least number of rounds before the next scan.
	remainingRounds int
}

func listShards(shardCount uint32) (shards []uint32) {
	for shard := range shardCount {
		shards = append(shards, shard)
	}
	return shards
}

// queryShards returns the result of query on each of shards.
func (e *Escrow) queryShards(ctx context.Context, shards []uint32, query *shardpb.Query) ([]*shardpb.QueryResult, error) {
	results := make([]*shardpb.QueryResult, len(shards))
	return results, shardclient.ForEachShard(uint32(len(shards)), func(index uint32) (err error) {
		results[index], err = e.Shards.Query(ctx, shards[index], query)
		return err
	})
}

// ReadAccounts returns the tenant's usage and quota report on each shard below shardCount.
func (e *Escrow) ReadAccounts(ctx context.Context, tenant string, shardCount uint32) ([]*shardpb.QueryResult, error) {
	return e.queryShards(ctx, listShards(shardCount), &shardpb.Query{Kind: &shardpb.Query_Account{Account: tenant}})
}

// ReconcileShards runs one round. It finishes any change that a failure interrupted, and moves shares to where they are needed.
func (e *Escrow) ReconcileShards(ctx context.Context) {
	shardCount := e.LoadView().ShardCount
	shards := slices.DeleteFunc(listShards(shardCount), func(shard uint32) bool { return !e.IsAvailable(shard) })
	if shardCount <= 1 || len(shards) == 0 || !e.LeadsShard(shards[0]) {
		e.scan = recordScan{}
		return
	}
	if err := e.runRound(ctx, shards); err != nil {
		e.Logger.Debug("policy and quotas not reconciled", "error", err)
	}
}

func (e *Escrow) runRound(ctx context.Context, shards []uint32) error {
	if shards[0] == 0 {
		if err := e.RunChange(func() error {
			ctx, cancel := context.WithTimeout(ctx, stepTimeout)
			defer cancel()
			return e.copyPolicyTo(ctx, shards)
		}); err != nil {
			return err
		}
	}
	tenants, err := e.listLimitedTenants(ctx, shards)
	if err != nil {
		return err
	}
	scan := &e.scan
	if scan.remainingRounds--; !slices.Equal(scan.shards, shards) || len(scan.unsettledTenants) == 0 && scan.remainingRounds < 0 {
		if *scan, err = e.scanRecords(ctx, shards); err != nil {
			return err
		}
	}
	count := min(len(scan.unsettledTenants), unsettledPerRound)
	tenants, scan.unsettledTenants = append(tenants, scan.unsettledTenants[:count]...), scan.unsettledTenants[count:]
	return e.balanceTenants(ctx, shards, tenants)
}

// listLimitedTenants returns the next tenants that the share of one of shards holds back.
func (e *Escrow) listLimitedTenants(ctx context.Context, shards []uint32) (tenants []string, _ error) {
	results, err := e.queryShards(ctx, shards, &shardpb.Query{Kind: &shardpb.Query_QuotaLimitedTenants{QuotaLimitedTenants: true}})
	for _, result := range results {
		tenants = append(tenants, result.GetQuotaLimitedTenants()...)
	}
	return tenants, err
}

func (e *Escrow) scanRecords(ctx context.Context, shards []uint32) (recordScan, error) {
	policies, records := make([]*ledgerpb.Policy, len(shards)), make([]map[string]*ledgerpb.Quota, len(shards))
	if err := shardclient.ForEachShard(uint32(len(shards)), func(index uint32) (err error) {
		if policies[index], err = e.Shards.ReadPolicy(ctx, shards[index]); err != nil {
			return err
		}
		records[index] = map[string]*ledgerpb.Quota{}
		return e.Shards.QueryEveryPage(ctx, shards[index], &shardpb.Query{Kind: &shardpb.Query_Quotas{}}, func(page *shardpb.QueryResult) {
			for _, record := range page.Quotas {
				records[index][record.Tenant] = record
			}
		})
	}); err != nil {
		return recordScan{}, err
	}
	allRecords := map[string]*ledgerpb.Quota{}
	for _, shardRecords := range records {
		maps.Copy(allRecords, shardRecords)
	}
	unsettled := slices.DeleteFunc(slices.Sorted(maps.Keys(allRecords)), func(tenant string) bool {
		reports := make([]*ledgerpb.QuotaReport, len(shards))
		for index, policy := range policies {
			reports[index] = quota.NewIdleReport(tenant, records[index][tenant], policy)
		}
		steps, _ := quota.PlanSteps(reports)
		return len(steps) == 0
	})
	return recordScan{shards, unsettled, len(allRecords) / scannedPerRound}, nil
}

// balanceTenants calls balanceShares for each of tenants, which may have duplicates, until one fails.
func (e *Escrow) balanceTenants(ctx context.Context, shards []uint32, tenants []string) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(maxConcurrentTenants)
	for _, tenant := range slices.Compact(slices.Sorted(slices.Values(tenants))) {
		visits.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, stepTimeout)
			defer cancel()
			return e.balanceShares(ctx, shards, tenant)
		})
	}
	return visits.Wait()
}

// balanceShares synchronizes the tenant's records on shards, balances its shares once, and delivers the gifts.
func (e *Escrow) balanceShares(ctx context.Context, shards []uint32, tenant string) error {
	for isBalanced := false; ; {
		query := &shardpb.Query{Kind: &shardpb.Query_QuotaReport{QuotaReport: tenant}}
		results, err := e.queryShards(ctx, shards, query)
		if err != nil {
			return err
		}
		reports := make([]*ledgerpb.QuotaReport, len(results))
		for index, result := range results {
			reports[index] = result.QuotaReport
		}
		steps, isSynchronized := quota.PlanSteps(reports)
		if len(steps) == 0 || isSynchronized && isBalanced {
			return nil
		}
		err = shardclient.ForEachShard(uint32(len(steps)), func(index uint32) error {
			_, err := e.Shards.Execute(ctx, steps[index].Shard, steps[index].Command)
			return err
		})
		// After a conflict, another server has changed a record since its report.
		if isBalanced || err != nil && status.Code(err) != codes.Aborted {
			return err
		}
		isBalanced = isSynchronized && err == nil
	}
}
