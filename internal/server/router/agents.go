package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// electionWait is how long a session waits for an election to end before it is redirected.
const electionWait = 300 * time.Millisecond

type agentService struct {
	agentpb.UnimplementedAgentServiceServer
	router *Router
}

// PreviousShard is the shard of a platform as one of its agents knows it.
type PreviousShard struct {
	ID uint32
	// RegisteredAt is SessionRequest.RegisteredAt.
	RegisteredAt int64
	// Ledger is Registration.Ledger, or nil.
	Ledger *ledgerpb.LedgerIdentity
}

// RegisterAgentService registers agentpb.AgentService. The caller restricts it to agents.
func (r *Router) RegisterAgentService(registrar grpc.ServiceRegistrar) {
	agentpb.RegisterAgentServiceServer(registrar, &agentService{router: r})
}

func (s *agentService) LocatePlatforms(ctx context.Context, request *agentpb.LocatePlatformsRequest) (*agentpb.LocatePlatformsResponse, error) {
	response := &agentpb.LocatePlatformsResponse{}
	for _, platform := range request.Platforms {
		var previousShard *PreviousShard
		if shardID, isKnown := request.PreviousShards[platform]; isKnown {
			previousShard = &PreviousShard{ID: shardID, RegisteredAt: request.RegistrationTimes[platform]}
		}
		shardID, err := s.router.config.AuthorizeAgent(ctx, "", platform, previousShard)
		if err != nil {
			return nil, err
		}
		response.Shards = append(response.Shards, shardID)
	}
	return response, nil
}

func (s *agentService) ResolveCell(ctx context.Context, request *agentpb.ResolveCellRequest) (*agentpb.ResolveCellResponse, error) {
	if err := s.checkShard(request.Shard); err != nil {
		return nil, err
	}
	result, err := s.router.Query(ctx, request.Shard, &shardpb.Query{Kind: &shardpb.Query_CellRecord{CellRecord: request.Cell}})
	if err != nil {
		return nil, err
	}
	if len(result.Cells) == 0 || result.Cells[0].Record.Agent == nil {
		return nil, status.Errorf(codes.NotFound, "cell=%q has not registered with shard %d", request.Cell, request.Shard)
	}
	return &agentpb.ResolveCellResponse{Address: result.Cells[0].Record.Agent.Address}, nil
}

func (s *agentService) checkShard(shardID uint32) error {
	if len(s.router.config.ListReplicas(shardID)) == 0 {
		return status.Errorf(codes.Unavailable, "shard %d is unknown to this server", shardID)
	}
	return nil
}

func (s *agentService) OpenSession(stream agentpb.AgentService_OpenSessionServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	shardID, registeredAt := first.Shard, first.RegisteredAt
	if err := s.checkShard(shardID); err != nil {
		return err
	}
	replica := s.router.Replica(shardID)
	if replica != nil {
		s.waitForElection(stream.Context(), replica)
	}
	if target := s.findRelayTarget(stream.Context(), first); target != "" {
		return s.relaySession(stream, first, target)
	}
	if replica != nil {
		schedules := &scheduleStream{SessionStream: &renewalStream{SessionStream: stream, router: s.router}, openTask: s.router.config.OpenScheduledTask}
		owned := &ownedStream{SessionStream: schedules, shardID: shardID, isOwnedElsewhere: s.router.config.IsOwnedElsewhere}
		if registeredAt == 0 {
			owned.inspectInventory = s.router.config.InspectInventory
		}
		err := replica.ServeSession(owned, first, func(registration *ledgerpb.Registration) error {
			err := s.authorizeRegistration(stream.Context(), &PreviousShard{ID: shardID, RegisteredAt: registeredAt, Ledger: registration.Ledger}, registration)
			if err == nil {
				owned.addPlatform(registration.Platform)
			}
			return err
		})
		if errors.Is(err, io.EOF) {
			return nil
		} else if !errors.Is(err, shard.ErrNotLeader) {
			return err
		}
	}
	return stream.Send(&agentpb.SessionResponse{Redirect: &agentpb.Redirect{Address: s.findRedirectAddress(stream.Context(), shardID)}})
}

// waitForElection returns when the replica is the ready leader or knows another.
func (s *agentService) waitForElection(ctx context.Context, replica *shard.Replica) {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	for view := replica.LeaderView(); view.Term == 0 && (view.Leader == "" || view.Leader == s.router.config.Name); view = replica.LeaderView() {
		if !sleepUntil(ctx, electionWait, view.Changed) {
			return
		}
	}
}

func (s *agentService) authorizeRegistration(ctx context.Context, sessionShard *PreviousShard, registration *ledgerpb.Registration) error {
	if registration.Cell == "" || registration.Platform == "" || registration.Agent == nil {
		return errors.New("a registration requires cell, platform and agent")
	}
	owner, err := s.router.config.AuthorizeAgent(ctx, registration.Cell, registration.Platform, sessionShard)
	if errors.Is(err, shard.ErrPlatformMoved) {
		return err
	} else if err != nil {
		return errors.New(status.Convert(err).Message())
	}
	if owner != sessionShard.ID {
		return fmt.Errorf("platform=%q belongs to shard %d, not %d; restart the agent to join that shard", registration.Platform, owner, sessionShard.ID)
	}
	if registration.Ledger.GetShard() != owner {
		registration.Ledger = nil // AuthorizeAgent has found that the other shard has released the platform.
	}
	return nil
}

// findRedirectAddress returns the address of findRedirectTarget, or "".
func (s *agentService) findRedirectAddress(ctx context.Context, shardID uint32) string {
	if target := s.findRedirectTarget(ctx, shardID); target != "" {
		return s.router.config.FindAddress(target)
	}
	return ""
}

// findRedirectTarget returns the name of the leader, or "". A server that is no replica, and knows no leader, names a replica.
func (s *agentService) findRedirectTarget(ctx context.Context, shardID uint32) string {
	config := s.router.config
	var target string
	if replica := s.router.Replica(shardID); replica != nil {
		target = replica.LeaderView().Leader
	}
	// A replica that has left its group hears of no leader, and a server without one may remember a former leader.
	if replicas := config.ListReplicas(shardID); len(replicas) > 0 && (s.router.Replica(shardID) == nil || !slices.Contains(replicas, config.Name)) {
		_, _ = s.router.Query(ctx, shardID, &shardpb.Query{}) // Its success or failure updates the route.
		target = cmp.Or(s.router.FindLeader(shardID), replicas[rand.IntN(len(replicas))])
	}
	return target
}
