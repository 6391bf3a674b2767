package server

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/quota"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// policyService treats the policy of shard 0 as the cluster's. The leader of
// shard 0 makes every change, and copies the policy to the other shards.
type policyService struct {
	umbrav1.UnimplementedPolicyServiceServer
	policyClient
}

func (s *policyService) GetPolicy(ctx context.Context, _ *umbrav1.GetPolicyRequest) (*umbrav1.GetPolicyResponse, error) {
	policy, err := s.shards.ReadPolicy(ctx, 0)
	return &umbrav1.GetPolicyResponse{Policy: convert.ToAPIPolicy(addPolicyDefaults(policy))}, err
}

func (s *policyService) UpdatePolicy(ctx context.Context, request *umbrav1.UpdatePolicyRequest) (*umbrav1.UpdatePolicyResponse, error) {
	if _, err := convert.MergePolicy(&ledgerpb.Policy{}, request.Policy); err != nil {
		return nil, err
	}
	audit := newOperatorAudit(ctx, "")
	audit.Target = protojson.MarshalOptions{}.Format(request.Policy)
	policy, err := s.requestPolicyChange(ctx, &serverpb.ChangePolicyRequest{Audit: audit, Policy: request.Policy})
	if err != nil {
		return nil, err
	}
	return &umbrav1.UpdatePolicyResponse{Policy: convert.ToAPIPolicy(addPolicyDefaults(policy))}, nil
}

// addPolicyDefaults returns policy with the value in force for each zero field that has a fixed default.
func addPolicyDefaults(policy *ledgerpb.Policy) *ledgerpb.Policy {
	resolved := &ledgerpb.Policy{
		TaskRetention: store.DefaultTaskRetention.Milliseconds(), ObjectRetention: replication.DefaultObjectRetention,
		CellTimeout: liveness.DefaultCellTimeout, PlatformTimeout: liveness.DefaultPlatformTimeout,
		CellResetMtbf: replication.DefaultCellResetMTBF, CellLossMtbf: replication.DefaultCellLossMTBF, PlatformLossMtbf: replication.DefaultPlatformLossMTBF,
		DefaultQuota: ledger.AddQuotaDefaults(nil, policy.DefaultQuota), HistoryLimit: store.DefaultHistoryLimit,
	}
	proto.Merge(resolved, policy)
	return resolved
}

// policyClient reads policies and quotas, and sends their changes to the leader of shard 0.
type policyClient struct {
	*directoryCache
	escrow     *quota.Escrow
	findLeader func(ctx context.Context, shard uint32) (string, error)
}

func (s policyClient) requestPolicyChange(ctx context.Context, request *serverpb.ChangePolicyRequest) (*ledgerpb.Policy, error) {
	return callPolicyLeader(ctx, s, func(ctx context.Context, control serverpb.ControlServiceClient) (*ledgerpb.Policy, error) {
		return control.ChangePolicy(ctx, request)
	})
}

func callPolicyLeader[Response any](ctx context.Context, s policyClient, call func(context.Context, serverpb.ControlServiceClient) (*Response, error)) (*Response, error) {
	leader, err := s.findLeader(ctx, 0)
	if err != nil {
		return nil, err
	}
	shardclient.RecordWrite(ctx, 0)
	return callServer(s.directoryCache, leader, func(control serverpb.ControlServiceClient) (*Response, error) {
		return shardclient.CallShard(ctx, 0, func(ctx context.Context) (*Response, error) { return call(ctx, control) })
	})
}

func (s *controlService) ChangePolicy(ctx context.Context, request *serverpb.ChangePolicyRequest) (policy *ledgerpb.Policy, err error) {
	err = s.escrow.RunChange(func() error {
		policy, err = s.applyPolicyChange(ctx, request)
		return err
	})
	return policy, err
}

// applyPolicyChange runs within quota.Escrow.RunChange.
func (s *controlService) applyPolicyChange(ctx context.Context, request *serverpb.ChangePolicyRequest) (*ledgerpb.Policy, error) {
	switch {
	case request.Quota != nil:
		return &ledgerpb.Policy{}, s.escrow.ChangeQuota(ctx, request.Audit, request.Quota.Tenant, func(*ledgerpb.Quota) (*ledgerpb.Quota, error) {
			return request.Quota, nil
		})
	case request.Policy != nil:
		policy, err := s.shards.UpdatePolicy(ctx, 0, request.Audit, func(stored *ledgerpb.Policy) (*ledgerpb.Policy, error) {
			return convert.MergePolicy(stored, request.Policy)
		})
		if err != nil {
			return nil, err
		}
		if request.Policy.DefaultQuota != nil {
			return policy, s.escrow.CopyDefaultQuota(ctx)
		}
		return policy, s.escrow.CopyPolicy(ctx, s.loadView().ShardCount)
	default:
		return &ledgerpb.Policy{}, s.escrow.PrepareLastShard(ctx)
	}
}

func (s *policyService) ListAuditEntries(ctx context.Context, request *umbrav1.ListAuditEntriesRequest) (*umbrav1.ListAuditEntriesResponse, error) {
	var checker convert.Checker
	since := max(0, checker.ConvertTimestamp("since", request.Since))
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	entries, nextPageToken, err := shardclient.MergePages(ctx, s.shards, current.ShardCount, &shardpb.Query{Kind: &shardpb.Query_Audit{Audit: since}}, request,
		func(shard uint32, page *shardpb.QueryResult) (entries []shardclient.Keyed[*umbrav1.AuditEntry]) {
			for _, entry := range page.Audit {
				entries = append(entries, shardclient.Keyed[*umbrav1.AuditEntry]{Key: fmt.Sprintf("%016x%04x%016x", entry.Time, shard, entry.Sequence), Item: &umbrav1.AuditEntry{
					Time: convert.ToTimestamp(entry.Time), Shard: shard, Sequence: entry.Sequence,
					Actor: entry.Record.GetActor(), Action: entry.Record.GetAction(), Target: entry.Record.GetTarget(),
				}})
			}
			return entries
		})
	response := &umbrav1.ListAuditEntriesResponse{NextPageToken: nextPageToken}
	for _, entry := range entries {
		response.Entries = append(response.Entries, entry.Item)
	}
	return response, err
}
