package server

import (
	"context"
	"errors"
	"strconv"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/devcluster/clustertest"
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

func TestTenantAtItsHistoryLimitGetsNoNewTask(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	rejectedSpec, submissionCount := newTestSpec(10, "unknown"), 0
	requireValue(c.tenant.Submit(ctx, "live", newTestSpec(10)))
	setLimitAndWait := func(limitBytes int64, expected codes.Code) {
		requireValue(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{HistoryLimitBytes: &limitBytes}}))
		clustertest.WaitUntil(t, "a new submission gets "+expected.String(), func() bool {
			submissionCount++
			return status.Code(getError(c.tenant.Submit(ctx, strconv.Itoa(submissionCount), rejectedSpec))) == expected
		})
	}

	setLimitAndWait(500, codes.FailedPrecondition)

	requireValue(c.tenant.Submit(ctx, "1", rejectedSpec))
	requireValue(c.tenant.Submit(ctx, "live", newTestSpec(10)))
	requireValue(c.operator.Tasks.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{Tenant: "other", RequestId: "1", Spec: rejectedSpec}))
	setLimitAndWait(0, codes.OK)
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
