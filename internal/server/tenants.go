package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const joulesPerWattHour = 3600

type tenantService struct {
	umbrav1.UnimplementedTenantServiceServer
	policyClient
	isShardAvailable func(shard uint32) bool
}

func (s *tenantService) SetQuota(ctx context.Context, request *umbrav1.SetQuotaRequest) (*umbrav1.SetQuotaResponse, error) {
	var checker convert.Checker
	checker.CheckIdentifier("tenant", request.Tenant)
	total := checker.ConvertQuota("quota", request.Tenant, request.Quota)
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	audit := newOperatorAudit(ctx, strconv.Quote(request.Tenant))
	audit.Target += " " + protojson.MarshalOptions{}.Format(convert.ToAPIQuota(total))
	_, err := s.requestPolicyChange(ctx, &serverpb.ChangePolicyRequest{Audit: audit, Quota: total})
	return &umbrav1.SetQuotaResponse{}, err
}

func (s *tenantService) GetTenant(ctx context.Context, request *umbrav1.GetTenantRequest) (*umbrav1.GetTenantResponse, error) {
	tenant, err := getCaller(ctx).resolveTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	if request.ExistenceOnly {
		if s.hasPartialOutage() {
			return &umbrav1.GetTenantResponse{Tenant: tenant}, nil
		}
		isUnknown, err := s.isTenantUnknown(ctx, tenant)
		return &umbrav1.GetTenantResponse{Tenant: tenant, Unknown: isUnknown}, err
	}
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	accounts, err := s.escrow.ReadAccounts(ctx, tenant, current.ShardCount)
	if err != nil {
		return nil, err
	}
	total := ledger.AddQuotaDefaults(accounts[0].QuotaReport.Record, accounts[0].QuotaReport.DefaultQuota)
	held, usage := ledger.QuotaAmount{}, &umbrav1.Usage{Tenant: tenant}
	for _, account := range accounts {
		held = held.Plus(ledger.DecodeQuotaAmount(account.QuotaReport.Held))
		for _, row := range account.Usage {
			addUsage(usage, row)
		}
	}
	isUnknown, err := s.isTenantUnknown(ctx, tenant)
	if err != nil {
		return nil, err
	}
	limit, load := convert.ToAPIQuota(total), convert.ToAPIQuota(held.ToQuota())
	return &umbrav1.GetTenantResponse{
		Tenant: tenant, Quota: limit, Usage: usage, Unknown: isUnknown,
		Load: &umbrav1.Load{
			RunningPowerWatts: &load.RunningPowerWatts, ReservedEnergyWattHours: &load.ReservedEnergyWattHours,
			CriticalPowerWatts: &load.CriticalPowerWatts, LiveTasks: &load.LiveTasks, StorageBytes: &load.StorageBytes, Devices: &load.Devices,
		},
		Remaining: &umbrav1.Load{
			RunningPowerWatts:       computeRemaining(limit.RunningPowerWatts, load.RunningPowerWatts),
			ReservedEnergyWattHours: computeRemaining(limit.ReservedEnergyWattHours, load.ReservedEnergyWattHours),
			CriticalPowerWatts:      computeRemaining(limit.CriticalPowerWatts, load.CriticalPowerWatts),
			LiveTasks:               computeRemaining(limit.LiveTasks, load.LiveTasks),
			StorageBytes:            computeRemaining(limit.StorageBytes, load.StorageBytes),
			Devices:                 computeRemaining(limit.Devices, load.Devices),
		},
	}, nil
}

// hasPartialOutage reports whether the last probes of some shards have failed, but not of all, as they do on a server that is only slow.
func (s *tenantService) hasPartialOutage() bool {
	first := s.isShardAvailable(0)
	for shard := range s.loadView().ShardCount {
		if s.isShardAvailable(shard) != first {
			return true
		}
	}
	return false
}

// errTenantMayExist ends the reads of isTenantUnknown.
var errTenantMayExist = errors.New("the tenant may exist")

// isTenantUnknown reports whether no token, quota, task or stored data names tenant. It returns false at the first that does.
func (s *tenantService) isTenantUnknown(ctx context.Context, tenant string) (bool, error) {
	if getCaller(ctx).role == roleTenant {
		return false, nil
	}
	reads, ctx := errgroup.WithContext(ctx)
	startRead := func(findsTenant func() (bool, error)) {
		reads.Go(func() error {
			isFound, err := findsTenant()
			if err == nil && isFound {
				return errTenantMayExist
			}
			return err
		})
	}
	startRead(func() (bool, error) { return s.hasToken(ctx, tenant) })
	startRead(func() (bool, error) {
		own, err := s.escrow.ReadOwnQuota(ctx, tenant)
		return !proto.Equal(own, &ledgerpb.Quota{Tenant: tenant, Version: own.Version}), err
	})
	for shard := range s.loadView().ShardCount {
		startRead(func() (bool, error) {
			account, err := s.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Account{Account: tenant}})
			usage := &umbrav1.Usage{}
			for _, row := range account.GetUsage() {
				addUsage(usage, row)
			}
			return !ledger.DecodeQuotaAmount(account.GetQuotaReport().GetHeld()).IsZero() || !proto.Equal(usage, &umbrav1.Usage{}), err
		})
	}
	if err := reads.Wait(); !errors.Is(err, errTenantMayExist) {
		return err == nil, err
	}
	return false, nil
}

func (s *tenantService) hasToken(ctx context.Context, tenant string) (bool, error) {
	tokens := &tokenService{directoryCache: s.directoryCache}
	for request := (&umbrav1.ListTokensRequest{Tenant: tenant}); ; {
		page, err := tokens.ListTokens(ctx, request)
		if err != nil || len(page.Tokens) > 0 || page.NextPageToken == "" {
			return len(page.GetTokens()) > 0, err
		}
		request.PageToken = page.NextPageToken
	}
}

// computeRemaining returns nil if no limit is set.
func computeRemaining[T int64 | float64](limit, load T) *T {
	if limit == 0 {
		return nil
	}
	return new(max(0, limit-load))
}

func (s *tenantService) ListUsage(ctx context.Context, request *umbrav1.ListUsageRequest) (*umbrav1.ListUsageResponse, error) {
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	parts, nextPageToken, err := shardclient.MergePages(ctx, s.shards, current.ShardCount, &shardpb.Query{Kind: &shardpb.Query_Usage{}}, request,
		func(_ uint32, page *shardpb.QueryResult) (parts []shardclient.Keyed[*storepb.Usage]) {
			for _, usage := range page.Usage {
				parts = append(parts, shardclient.Keyed[*storepb.Usage]{Key: usage.Tenant, Item: usage})
			}
			return parts
		})
	response := &umbrav1.ListUsageResponse{NextPageToken: nextPageToken}
	for index, part := range parts {
		if index == 0 || part.Key != parts[index-1].Key {
			response.Usage = append(response.Usage, &umbrav1.Usage{Tenant: part.Key})
		}
		addUsage(response.Usage[len(response.Usage)-1], part.Item)
	}
	return response, err
}

// addUsage adds one shard's part, which may be nil, to total.
func addUsage(total *umbrav1.Usage, part *storepb.Usage) {
	total.SucceededTasks += part.GetSucceededTasks()
	total.FailedTasks += part.GetFailedTasks()
	total.CancelledTasks += part.GetCancelledTasks()
	total.RejectedTasks += part.GetRejectedTasks()
	total.EnergyWattHours += part.GetEnergyJoules() / joulesPerWattHour
	total.MeasuredEnergyWattHours += part.GetMeasuredEnergyJoules() / joulesPerWattHour
	total.TransferredBytes += part.GetTransferredBytes()
	total.CpuSeconds += float64(part.GetCpuTime()) / 1000
	total.DeviceSeconds += part.GetDeviceSeconds()
	total.PeakMemoryBytes = max(total.PeakMemoryBytes, part.GetPeakMemoryBytes())
	total.StorageBytes += part.GetStorageBytes()
}

func (s *tenantService) UpdateQuota(ctx context.Context, request *umbrav1.UpdateQuotaRequest) (*umbrav1.UpdateQuotaResponse, error) {
	var checker convert.Checker
	target := "default"
	if !request.GetDefaultQuota() {
		checker.CheckIdentifier("tenant", request.GetTenant())
		target = strconv.Quote(request.GetTenant())
	}
	named, err := convert.MergeQuota(nil, request)
	if err := cmp.Or(checker.Err(), err); err != nil {
		return nil, err
	}
	audit := newOperatorAudit(ctx, target)
	audit.Target += fmt.Sprintf(" %v %s", request.UpdateMask.Paths, protojson.MarshalOptions{}.Format(convert.ToAPIQuota(named)))
	return callPolicyLeader(ctx, s.policyClient, func(ctx context.Context, control serverpb.ControlServiceClient) (*umbrav1.UpdateQuotaResponse, error) {
		return control.UpdateQuota(ctx, &serverpb.UpdateQuotaRequest{Audit: audit, Update: request})
	})
}

func (s *controlService) UpdateQuota(ctx context.Context, request *serverpb.UpdateQuotaRequest) (*umbrav1.UpdateQuotaResponse, error) {
	mergeUpdate := func(stored *ledgerpb.Quota) (*ledgerpb.Quota, error) {
		return convert.MergeQuota(stored, request.Update)
	}
	return &umbrav1.UpdateQuotaResponse{}, s.escrow.RunChange(func() error {
		if request.Update.GetDefaultQuota() {
			return s.escrow.ChangeDefaultQuota(ctx, request.Audit, mergeUpdate)
		}
		return s.escrow.ChangeQuota(ctx, request.Audit, request.Update.GetTenant(), mergeUpdate)
	})
}
