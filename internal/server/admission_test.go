package server

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/server/gateway"
)

func TestTenantAtItsCallLimitLeavesOtherTenantsServed(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	flooding, other := c.newCaller("tenant"), c.tenant
	streamCtx, endStreams := context.WithCancel(ctx)
	const streamCount = gateway.MaxShareBytes/gateway.CallOverheadBytes + 1
	streamErrors := make(chan error, streamCount)
	for range streamCount {
		stream := require.Value(umbrav1.NewTaskServiceClient(flooding.connection).SubmitTasks(streamCtx, client.NewTokenOption(flooding.token)))
		go func() { streamErrors <- getError(stream.Recv()) }()
	}
	// Until one stream is refused, another call could displace a stream and leave the tenant below its limit.
	require.WaitUntil(t, "a stream has ended", func() bool { return len(streamErrors) > 0 })
	requireCode(t, codes.ResourceExhausted, <-streamErrors)
	for _, method := range []string{umbrav1.TaskService_ListTasks_FullMethodName, umbrav1.TaskService_WatchTasks_FullMethodName} {
		require.WaitUntil(t, method+" is refused", func() bool { return flooding.callGRPC(ctx, method).Code() == codes.ResourceExhausted })
	}
	require.Value(other.Submit(ctx, "served", newTestSpec(10)))
	endStreams()
	require.WaitUntil(t, "the tenant is served again", func() bool { return flooding.callGRPC(ctx, umbrav1.TaskService_ListTasks_FullMethodName).Err() == nil })
}

// addPadding appends an unknown field of byteCount bytes to message.
func addPadding[M proto.Message](message M, byteCount int) M {
	message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, byteCount)))
	return message
}

func TestTenantAtItsReceiveBudgetLeavesOtherTenantsServed(t *testing.T) {
	t.Parallel()
	const requestBytes = 15 << 20
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	flooding := c.newCaller("tenant")
	tasks, token := umbrav1.NewTaskServiceClient(flooding.connection), client.NewTokenOption(flooding.token)
	sendLargeRequest := func(token string) error {
		return getError(tasks.GetRoutes(ctx, addPadding(&umbrav1.GetRoutesRequest{}, requestBytes), client.NewTokenOption(token)))
	}
	streamCtx, endStreams := context.WithCancel(ctx)
	submissions := require.Value(tasks.SubmitTasks(streamCtx, token))
	for index := range gateway.MaxShareBytes/requestBytes + 1 {
		batch := &umbrav1.SubmitTasksRequest{Requests: []*umbrav1.SubmitTaskRequest{{RequestId: strconv.Itoa(index), Spec: newTestSpec(10)}}}
		requireCode(t, codes.OK, submissions.Send(addPadding(batch, requestBytes)))
		require.Value(submissions.Recv())
	}
	// The stream has freed each message in turn, but a watch holds its request.
	for range gateway.MaxShareBytes / requestBytes {
		require.Value(require.Value(tasks.WatchTasks(streamCtx, addPadding(&umbrav1.WatchTasksRequest{}, requestBytes), token)).Recv())
	}

	requireCode(t, codes.ResourceExhausted, sendLargeRequest(flooding.token))
	if body := flooding.callJSON(ctx, umbrav1.TaskService_GetRoutes_FullMethodName, false, "{}"+strings.Repeat(" ", requestBytes)); !strings.Contains(body, "resource_exhausted") {
		t.Errorf("JSON response = %.200s, expected resource_exhausted", body)
	}
	requireCode(t, codes.OK, sendLargeRequest(require.Value(c.secrets.IssueToken("tenant", "other"))))
	endStreams()
	require.WaitUntil(t, "the tenant's budget is free", func() bool { return sendLargeRequest(flooding.token) == nil })
}

func TestTenantAtItsHistoryLimitGetsNoNewTask(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	rejectedSpec, submissionCount := newTestSpec(10, "unknown"), 0
	require.Value(c.tenant.Submit(ctx, "live", newTestSpec(10)))
	setLimitAndWait := func(limitBytes int64, expected codes.Code) {
		require.Value(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{HistoryLimitBytes: &limitBytes}}))
		require.WaitUntil(t, "a new submission gets "+expected.String(), func() bool {
			submissionCount++
			return status.Code(getError(c.tenant.Submit(ctx, strconv.Itoa(submissionCount), rejectedSpec))) == expected
		})
	}

	setLimitAndWait(500, codes.FailedPrecondition)

	require.Value(c.tenant.Submit(ctx, "1", rejectedSpec))
	require.Value(c.tenant.Submit(ctx, "live", newTestSpec(10)))
	require.Value(c.operator.Tasks.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{Tenant: "other", RequestId: "1", Spec: rejectedSpec}))
	setLimitAndWait(0, codes.OK)
}

func TestCallWaitsOnlyForCallsOfItsOwnAccountAndKind(t *testing.T) {
	for method, maxCallCount := range map[string]int{
		umbrav1.TaskService_ListTasks_FullMethodName: 4, umbrav1.TaskService_PlanTask_FullMethodName: 16, umbrav1.TaskService_SubmitTask_FullMethodName: maxSubmissions / 2,
		umbrav1.TaskService_SubmitTaskArray_FullMethodName: (maxSubmissions/2 + arrayBatchTasks - 1) / arrayBatchTasks,
	} {
		calls := newCallAdmission()
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		admit := func(role roleSet, tenant, method string) (admittedCall, error) {
			return calls.admitCall(cancelled, &caller{role: role, method: method, claims: &auth.Claims{Tenant: tenant}})
		}
		var last admittedCall
		for range maxCallCount {
			last = require.Value(admit(roleTenant, "busy", method))
		}
		requireCode(t, codes.Canceled, getError(admit(roleTenant, "busy", method)))
		require.Value(admit(roleTenant, "busy", umbrav1.OutputService_ReadLogs_FullMethodName))
		require.Value(admit(roleTenant, "other", method)).releaseLimits()
		require.Value(admit(roleOperator, "", method)).releaseLimits()
		last.releaseLimits()
		require.Value(admit(roleTenant, "busy", method))
	}
}
