package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	healthPollInterval = 250 * time.Millisecond
	probeInterval      = 250 * time.Millisecond
)

// checkReadiness fails unless this server's replicas have caught up and it
// reaches the leader of some shard. One shard without a quorum leaves the
// servers ready, since requests for the other shards still succeed.
func (s *Server) checkReadiness() error {
	if s.isDraining.Load() {
		return errors.New("the server is stopping")
	}
	reachesLeader := false
	for shard := range s.loadView().ShardCount {
		if !s.submissions.IsAvailable(shard) {
			continue
		}
		reachesLeader = true
		if replica := s.router.Replica(shard); replica != nil {
			if recoveryState := replica.Group().Status().RecoveryState; recoveryState != consensus.RecoveryActive {
				return fmt.Errorf("the replica of shard %d is %s", shard, recoveryState)
			}
		}
	}
	if !reachesLeader {
		return errors.New("no shard has a leader that this server reaches")
	}
	return nil
}

// healthService is the standard gRPC health check. It reports readiness.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	services       reflection.ServiceInfoProvider
	checkReadiness func() error
}

func (s *healthService) Check(_ context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	servingStatus := s.getServingStatus(request.Service)
	if servingStatus == grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "service %.100q does not exist", request.Service)
	}
	return &grpc_health_v1.HealthCheckResponse{Status: servingStatus}, nil
}

// Watch sends the present status, and then each change.
func (s *healthService) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	var lastResponse *grpc_health_v1.HealthCheckResponse
	for {
		if servingStatus := s.getServingStatus(request.Service); lastResponse == nil || servingStatus != lastResponse.Status {
			lastResponse = &grpc_health_v1.HealthCheckResponse{Status: servingStatus}
			if err := stream.Send(lastResponse); err != nil {
				return err
			}
		}
		if !wait.Sleep(stream.Context(), healthPollInterval) {
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}

func (s *healthService) getServingStatus(service string) grpc_health_v1.HealthCheckResponse_ServingStatus {
	if service != "" {
		if _, isKnown := s.services.GetServiceInfo()[service]; !isKnown {
			return grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
		}
	}
	if s.checkReadiness() != nil {
		return grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return grpc_health_v1.HealthCheckResponse_SERVING
}

// probeShards reads each shard's clock and state. A shard that does not answer delays no other.
func (s *Server) probeShards(ctx context.Context) {
	for shard := range s.loadView().ShardCount {
		if !s.isProbing[shard].CompareAndSwap(false, true) {
			continue
		}
		s.loops.Go(func() {
			defer s.isProbing[shard].Store(false)
			ctx, cancel := context.WithTimeout(ctx, peerTimeout)
			defer cancel()
			result, err := s.shards.Query(ctx, shard, &shardpb.Query{})
			if err == nil {
				s.recordLedgerTime(result.Time)
			}
			s.submissions.RecordProbe(shard, result)
		})
	}
}
