package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// unavailableTenants retries for 30 s, as a client of an earlier server does while a shard is down.
type unavailableTenants struct{ umbrav1.TenantServiceClient }

func (unavailableTenants) GetTenant(ctx context.Context, _ *umbrav1.GetTenantRequest, _ ...grpc.CallOption) (*umbrav1.GetTenantResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	<-ctx.Done()
	return nil, status.Error(codes.Unavailable, "no leader")
}

func TestTenantCheckDoesNotWaitForADeadShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, startedAt := &connection{Client: &client.Client{Tenants: unavailableTenants{}}, config: &client.Config{}}, time.Now()

		require.NoError(t, cluster.requireTenant(t.Context(), "other"))

		if elapsed := time.Since(startedAt); elapsed > 5*time.Second {
			t.Errorf("the check took %v, expected at most 5s", elapsed)
		}
	})
}
