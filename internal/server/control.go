package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/server/balance"
	"github.com/kobalt-orbital/umbra/internal/server/quota"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// controlService continues in policy.go.
type controlService struct {
	serverpb.UnimplementedControlServiceServer
	*localReplicas
	startedAt   time.Time
	escrow      *quota.Escrow
	renewals    *renewalLog
	loadMonitor *balance.Monitor
}

func (s *controlService) GetStatus(_ context.Context, request *serverpb.GetStatusRequest) (*serverpb.GetStatusResponse, error) {
	current := s.loadView()
	response := &serverpb.GetStatusResponse{Loads: s.loadMonitor.ListLoads(), Generations: map[uint32]uint64{}, Server: &umbrav1.ServerStatus{
		DirectoryRevision:    current.Revision,
		CertificateExpiresAt: timestamppb.New(s.credentials.Certificate().NotAfter),
		StartedAt:            timestamppb.New(s.startedAt),
	}}
	for shardID, group := range s.listGroups() {
		groupStatus := group.Status()
		shardStatus := &umbrav1.ShardStatus{Shard: shardID, Term: groupStatus.Term, CommitIndex: groupStatus.CommitIndex}
		if groupStatus.Ready {
			shardStatus.Leader = s.name
		}
		for _, member := range groupStatus.Members {
			shardStatus.Replicas = append(shardStatus.Replicas, &umbrav1.ReplicaStatus{
				Server: member.Name, Learner: member.Learner, Standing: member.RecoveryState.String(),
				LastIndex: member.LastIndex, LastTerm: member.LastTerm, ClockTrusted: member.ClockTrusted, DiskHealthy: member.DiskHealthy,
				ClockStepSeconds: member.ClockStep.Seconds(),
			})
		}
		response.Shards, response.Generations[shardID] = append(response.Shards, shardStatus), groupStatus.Generation
	}
	if request.IncludeRenewals {
		response.Renewals = s.renewals.list()
	}
	return response, nil
}

func (s *controlService) ExchangeDirectory(_ context.Context, offer *serverpb.DirectoryOffer) (*serverpb.DirectoryOffer, error) {
	s.adoptDirectory(offer.Directory)
	current := s.loadView()
	if current.Revision <= offer.Revision {
		return &serverpb.DirectoryOffer{Revision: current.Revision}, nil
	}
	return &serverpb.DirectoryOffer{Revision: current.Revision, Directory: current.Directory.Directory}, nil
}

func (s *controlService) StageShard(_ context.Context, request *serverpb.StageShardRequest) (*serverpb.StageShardResponse, error) {
	path := joinStagingPath(directory.JoinShardPath(s.config.DataDirectory, request.Shard), request.Nonce)
	return &serverpb.StageShardResponse{}, shard.Bootstrap(s.config.FS, path, []string{s.name})
}

func (s *controlService) TransferLeadership(ctx context.Context, request *umbrav1.TransferLeadershipRequest) (*umbrav1.TransferLeadershipResponse, error) {
	group := s.listLedGroups()[request.Shard]
	if group == nil {
		return nil, convertConsensusError(request.Shard, consensus.ErrNotLeader)
	}
	if request.Server == s.name {
		return &umbrav1.TransferLeadershipResponse{Leader: s.name}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, membershipStepTimeout)
	defer cancel()
	err := group.TransferLeadership(ctx, request.Server)
	for err == nil && group.Leader() == "" {
		if !wait.Sleep(ctx, flushDelay) {
			err = ctx.Err()
		}
	}
	return &umbrav1.TransferLeadershipResponse{Leader: group.Leader()}, convertConsensusError(request.Shard, err)
}

func (s *controlService) CheckRestart(_ context.Context, request *umbrav1.CheckRestartRequest) (*serverpb.CheckRestartResponse, error) {
	response := &serverpb.CheckRestartResponse{}
	for shardID, group := range s.listLedGroups() {
		if _, isMember := findMember(group.Status(), request.Server); isMember {
			if err := group.CheckRestart(request.Server); err != nil {
				return nil, convertConsensusError(shardID, err)
			}
		}
		response.CheckedShards = append(response.CheckedShards, shardID)
	}
	return response, nil
}

func convertConsensusError(shardID uint32, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, consensus.ErrUnsafe), errors.Is(err, consensus.ErrInvalidMember):
		return status.Errorf(codes.FailedPrecondition, "shard %d: %v", shardID, err)
	default:
		return status.Errorf(codes.Unavailable, "shard %d: %v", shardID, err)
	}
}
