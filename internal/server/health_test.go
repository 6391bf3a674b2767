package server

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestHealthWatchReportsTheLossAndReturnOfAQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, provision.Options{})
	config := *c.config
	config.Endpoints = []string{c.nodes["s0"].address}
	connection := require.Value(client.New(&config, client.Options{}))
	defer connection.Close()
	health := grpc_health_v1.NewHealthClient(connection)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	requireStatus := func(stream grpc_health_v1.Health_WatchClient, expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
		t.Helper()
		for require.Value(stream.Recv()).Status != expected {
		}
	}

	unknownRequest := &grpc_health_v1.HealthCheckRequest{Service: "umbra.v1.UnknownService"}
	requireCode(t, codes.NotFound, getError(health.Check(t.Context(), unknownRequest)))
	requireStatus(require.Value(health.Watch(ctx, unknownRequest)), grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN)

	stream := require.Value(health.Watch(ctx, &grpc_health_v1.HealthCheckRequest{Service: "umbra.v1.TaskService"}))
	requireStatus(stream, grpc_health_v1.HealthCheckResponse_SERVING)
	c.killServer("s1")
	c.killServer("s2")
	requireStatus(stream, grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	c.startServer("s1")
	c.startServer("s2")
	requireStatus(stream, grpc_health_v1.HealthCheckResponse_SERVING)
}

func TestReflectionListsOnlyPublicServices(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	stream := require.Value(grpc_reflection_v1.NewServerReflectionClient(c.tenant).ServerReflectionInfo(t.Context()))
	requireCode(t, codes.OK, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
	var names []string
	for _, service := range require.Value(stream.Recv()).GetListServicesResponse().GetService() {
		names = append(names, service.Name)
	}
	isInternal := func(name string) bool {
		return !strings.HasPrefix(name, "umbra.v1.") && !strings.HasPrefix(name, "grpc.")
	}
	if !slices.Contains(names, "umbra.v1.TaskService") || slices.ContainsFunc(names, isInternal) {
		t.Errorf("services = %v, expected umbra.v1.TaskService and no internal service", names)
	}
}
