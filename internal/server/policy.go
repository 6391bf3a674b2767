package server

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// policyService treats the policy of shard 0 as the cluster's. The leader of
// shard 0 makes every change, and copies the policy to the other shards.
type policyService struct {
	umbrav1.UnimplementedPolicyServiceServer
	*Server
}

func (s *policyService) GetPolicy(ctx context.Context, _ *umbrav1.GetPolicyRequest) (*umbrav1.GetPolicyResponse, error) {
	policy, err := s.readPolicy(ctx, 0)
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
		TaskRetention: store.DefaultTaskRetention.Milliseconds(), ObjectRetention: planner.DefaultObjectRetention,
		CellTimeout: planner.DefaultCellTimeout, PlatformTimeout: planner.DefaultPlatformTimeout,
		DefaultQuota: planner.AddQuotaDefaults(nil, policy), HistoryLimit: store.DefaultHistoryLimit,
	}
	proto.Merge(resolved, policy)
	return resolved
}

var policyQuery = &shardpb.Query{Kind: &shardpb.Query_Policy{Policy: true}}

// readPolicy never returns a nil policy.
func (s *Server) readPolicy(ctx context.Context, shard uint32) (*ledgerpb.Policy, error) {
	result, err := s.query(ctx, shard, policyQuery)
	return cmp.Or(result.GetPolicy(), &ledgerpb.Policy{}), err
}

func (s *Server) requestPolicyChange(ctx context.Context, request *serverpb.ChangePolicyRequest) (*ledgerpb.Policy, error) {
	return callPolicyLeader(ctx, s, func(ctx context.Context, control serverpb.ControlServiceClient) (*ledgerpb.Policy, error) {
		return control.ChangePolicy(ctx, request)
	})
}

func callPolicyLeader[Response any](ctx context.Context, s *Server, call func(context.Context, serverpb.ControlServiceClient) (*Response, error)) (*Response, error) {
	leader, err := s.findLeader(ctx, 0)
	if err != nil {
		return nil, err
	}
	return callServer(s, leader, func(control serverpb.ControlServiceClient) (*Response, error) {
		return callShard(ctx, 0, func(ctx context.Context) (*Response, error) { return call(ctx, control) })
	})
}

func (s *controlService) ChangePolicy(ctx context.Context, request *serverpb.ChangePolicyRequest) (policy *ledgerpb.Policy, err error) {
	err = s.runPolicyChange(func() error {
		policy, err = s.applyPolicyChange(ctx, request)
		return err
	})
	return policy, err
}

// runPolicyChange calls change under policyMutex until it meets no conflict. It fails unless this server leads shard 0.
func (s *Server) runPolicyChange(change func() error) error {
	s.policyMutex.Lock()
	defer s.policyMutex.Unlock()
	if s.listLedGroups()[0] == nil {
		return status.Errorf(codes.Unavailable, "server %s does not lead shard 0", s.name)
	}
	for {
		// A conflict comes from a deposed leader's write, or from a write that a failover repeated.
		if err := change(); status.Code(err) != codes.Aborted {
			return err
		}
	}
}

// applyPolicyChange requires policyMutex.
func (s *Server) applyPolicyChange(ctx context.Context, request *serverpb.ChangePolicyRequest) (*ledgerpb.Policy, error) {
	switch {
	case request.Quota != nil:
		return &ledgerpb.Policy{}, s.changeQuota(ctx, request.Audit, request.Quota.Tenant, func(*ledgerpb.Quota) (*ledgerpb.Quota, error) {
			return request.Quota, nil
		})
	case request.Policy != nil:
		policy, err := s.updatePolicy(ctx, 0, request.Audit, func(stored *ledgerpb.Policy) (*ledgerpb.Policy, error) {
			return convert.MergePolicy(stored, request.Policy)
		})
		if err != nil {
			return nil, err
		}
		return policy, s.copyPolicy(ctx, s.loadView().shardCount)
	default:
		return &ledgerpb.Policy{}, s.prepareLastShard(ctx)
	}
}

// updatePolicy replaces the policy of shard with the result of edit, which it
// returns. It fails with codes.Aborted if the policy changes in between.
func (s *Server) updatePolicy(ctx context.Context, shard uint32, audit *ledgerpb.AuditRecord, edit func(*ledgerpb.Policy) (*ledgerpb.Policy, error)) (*ledgerpb.Policy, error) {
	read, err := s.query(ctx, shard, policyQuery)
	if err != nil {
		return nil, err
	}
	stored := cmp.Or(read.Policy, &ledgerpb.Policy{})
	policy, err := edit(stored)
	if err == nil && (audit != nil || !proto.Equal(policy, stored)) {
		_, err = s.execute(ctx, shard, &ledgerpb.Command{Audit: audit, ReadSequence: &read.Sequence, Kind: &ledgerpb.Command_SetPolicy{SetPolicy: policy}})
	}
	return policy, err
}

// copyPolicy gives the policy of shard 0 to each shard below shardCount. It reads
// each copy before the original, so no copy moves backward. The caller holds policyMutex.
func (s *Server) copyPolicy(ctx context.Context, shardCount uint32) error {
	return forEachShard(shardCount, func(shard uint32) error {
		_, err := s.updatePolicy(ctx, shard, nil, func(*ledgerpb.Policy) (*ledgerpb.Policy, error) {
			original, err := s.readPolicy(ctx, 0)
			policy := proto.CloneOf(original)
			if count := len(s.loadView().Shards); count > 1 {
				policy.ShardCount = uint32(count)
			}
			return policy, err
		})
		return err
	})
}

func (s *policyService) ListAuditEntries(ctx context.Context, request *umbrav1.ListAuditEntriesRequest) (*umbrav1.ListAuditEntriesResponse, error) {
	var checker convert.Checker
	since := max(0, checker.ConvertTimestamp("since", request.Since))
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	entries, nextPageToken, err := mergePages(ctx, s.Server, &shardpb.Query{Kind: &shardpb.Query_Audit{Audit: since}}, request,
		func(shard uint32, page *shardpb.QueryResult) (entries []keyed[*umbrav1.AuditEntry]) {
			for _, entry := range page.Audit {
				entries = append(entries, keyed[*umbrav1.AuditEntry]{fmt.Sprintf("%016x%04x%016x", entry.Time, shard, entry.Sequence), &umbrav1.AuditEntry{
					Time: convert.ToTimestamp(entry.Time), Shard: shard, Sequence: entry.Sequence,
					Actor: entry.Record.GetActor(), Action: entry.Record.GetAction(), Target: entry.Record.GetTarget(),
				}})
			}
			return entries
		})
	response := &umbrav1.ListAuditEntriesResponse{NextPageToken: nextPageToken}
	for _, entry := range entries {
		response.Entries = append(response.Entries, entry.item)
	}
	return response, err
}
