package server

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/provision"
)

func TestTenantAtItsCallLimitLeavesOtherTenantsServed(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	limiter := &c.nodes["s0"].server.tenantLimiter
	flooding, other := c.newCaller("tenant"), c.tenant
	for range maxTenantCalls {
		requireCode(t, codes.OK, limiter.beginCall("holder"))
	}
	for _, method := range []string{umbrav1.TaskService_ListTasks_FullMethodName, umbrav1.TaskService_WatchTasks_FullMethodName} {
		requireCode(t, codes.ResourceExhausted, flooding.callGRPC(ctx, method).Err())
	}
	requireValue(other.Submit(ctx, "served", newTestSpec(10)))
	limiter.endCall("holder")
	requireCode(t, codes.OK, flooding.callGRPC(ctx, umbrav1.TaskService_ListTasks_FullMethodName).Err())
}

func TestScanWaitsOnlyForScansOfItsOwnTenant(t *testing.T) {
	var limiter tenantLimiter
	requireCode(t, codes.OK, errors.Join(limiter.beginCall("busy"), limiter.beginCall("other")))
	var endScan func()
	for range maxTenantScans {
		endScan = requireValue(limiter.beginScan(t.Context(), "busy"))
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	requireCode(t, codes.Canceled, getError(limiter.beginScan(cancelled, "busy")))
	requireValue(limiter.beginScan(t.Context(), "other"))
	endScan()
	requireValue(limiter.beginScan(t.Context(), "busy"))
}
