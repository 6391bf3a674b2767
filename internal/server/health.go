package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/dashboard"
)

const healthPollInterval = 250 * time.Millisecond

// registerPages serves what is not an RPC.
func (s *Server) registerPages() {
	s.gateway.Handle("GET /healthz", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") }))
	s.gateway.Handle("GET /readyz", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if err := s.checkReadiness(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}))
	s.gateway.Handle("GET /{$}", http.RedirectHandler(dashboard.Prefix, http.StatusFound))
	s.gateway.Handle("GET "+dashboard.Prefix, dashboard.NewPageHandler())
	s.gateway.Handle("GET "+dashboard.FleetPath, s.requireRoles(roleOperator, dashboard.NewFleetHandler(s.listCellsByShard)))
	s.gateway.Handle("GET /metrics", s.requireRoles(roleMonitor|roleOperator, promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{})))
	s.gateway.Handle("GET /debug/pprof/", s.requireRoles(roleOperator, http.HandlerFunc(pprof.Index)))
	s.gateway.Handle("GET /debug/pprof/profile", s.requireRoles(roleOperator, http.HandlerFunc(pprof.Profile)))
	s.gateway.Handle("GET /debug/pprof/trace", s.requireRoles(roleOperator, http.HandlerFunc(pprof.Trace)))
}

func (s *Server) requireRoles(allowed roleSet, page http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		claims, err := s.verifyBearer(request.Header.Get("Authorization"))
		if err == nil {
			err = s.checkValidity(&caller{claims: claims})
		}
		switch {
		case err != nil:
			writer.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(writer, status.Convert(err).Message(), http.StatusUnauthorized)
		case tokenRoles[claims.Role]&allowed == 0:
			http.Error(writer, fmt.Sprintf("the role %s may not read this page", claims.Role), http.StatusForbidden)
		default:
			page.ServeHTTP(writer, request)
		}
	})
}

// checkReadiness fails unless this server's replicas have caught up and it
// reaches the leader of some shard. One shard without a quorum leaves the
// servers ready, since requests for the other shards still succeed.
func (s *Server) checkReadiness() error {
	if s.isDraining.Load() {
		return errors.New("the server is stopping")
	}
	reachesLeader := false
	for shard := range s.loadView().shardCount {
		if !s.shardHealth[shard].isAvailable.Load() {
			continue
		}
		reachesLeader = true
		if replica := s.router.Replica(shard); replica != nil {
			if standing := replica.Group().Status().Standing; standing != consensus.StandingActive {
				return fmt.Errorf("the replica of shard %d is %s", shard, standing)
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
	*Server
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
		if !sleep(stream.Context(), healthPollInterval) {
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}

func (s *healthService) getServingStatus(service string) grpc_health_v1.HealthCheckResponse_ServingStatus {
	if service != "" {
		if _, isKnown := s.gateway.GetServiceInfo()[service]; !isKnown {
			return grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
		}
	}
	if s.checkReadiness() != nil {
		return grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return grpc_health_v1.HealthCheckResponse_SERVING
}
