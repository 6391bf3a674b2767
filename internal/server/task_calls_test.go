package server

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func (c *testCluster) expectUnfinishedTask(requestID string) {
	c.t.Helper()
	if task := require.Value(c.tenant.Tasks.GetTask(c.t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})).Task; client.IsFinished(task.State) {
		c.t.Errorf("state of %s = %s, expected it to be unfinished", requestID, task.State)
	}
}

func TestDelayedCancelOrDenialSparesARequeuedTask(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	c.publishCells("p0", "p1")
	require.Value(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{ApprovalThresholdWatts: new(900.0)}}))
	require.Value(c.tenant.Submit(ctx, "task", newTestSpec(1000)))
	deliverDenial := c.recordAttempt(func(operator *client.Client) {
		require.Value(operator.Tasks.ApproveTask(ctx, &umbrav1.ApproveTaskRequest{Tenant: testTenant, RequestId: "task"}))
	})
	deliverCancel := c.recordAttempt(func(operator *client.Client) {
		require.Value(operator.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{Tenant: testTenant, RequestId: "task"}))
	})
	require.Value(c.tenant.Tasks.RequeueTask(ctx, &umbrav1.RequeueTaskRequest{RequestId: "task"}))

	for _, deliver := range []func() (proto.Message, error){deliverDenial, deliverCancel} {
		if task := require.Value(deliver()).(interface{ GetTask() *umbrav1.Task }).GetTask(); task.GetRequestId() != "task" {
			t.Errorf("the delayed attempt returned task = %v", task)
		}
		c.expectUnfinishedTask("task")
	}
}

func TestDelayedCallSparesALaterTaskAfterItsSlotHasMoved(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0", "p1"}}), t.Context()
	c.publishCells("p0", "p1")
	attempts := map[string][]func() (proto.Message, error){}
	for index := range 8 {
		requestID := fmt.Sprint("task-", index)
		attempts[requestID] = append(attempts[requestID], c.recordAttempt(func(operator *client.Client) {
			changes := &umbrav1.TaskChanges{Priority: umbrav1.Priority_PRIORITY_BATCH}
			requireCode(t, codes.NotFound, getError(operator.Tasks.UpdateTask(ctx, &umbrav1.UpdateTaskRequest{Tenant: testTenant, RequestId: requestID, Changes: changes})))
		}), c.recordAttempt(func(operator *client.Client) {
			requireCode(t, codes.NotFound, getError(operator.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{Tenant: testTenant, RequestId: requestID})))
		}))
	}
	c.addShard(1, nil, "p2", "p3")
	require.Value(c.operator.RebalanceSlots(ctx))

	for requestID, deliveries := range attempts {
		require.Value(c.tenant.Submit(ctx, requestID, newTestSpec(10, "p0")))
		for _, deliver := range deliveries {
			requireCode(t, codes.NotFound, getError(deliver()))
		}
		c.expectUnfinishedTask(requestID)
	}
}

func TestDelayedCancelTasksSparesAShardThatWasAddedLater(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0", "p1"}}), t.Context()
	deliver := c.recordAttempt(func(operator *client.Client) {
		require.Value(operator.Tasks.CancelTasks(ctx, &umbrav1.CancelTasksRequest{Tenant: testTenant, RequestIdPrefix: "task"}))
	})
	c.addShard(1, nil, "p2", "p3")
	require.Value(c.tenant.Submit(ctx, "task", newTestSpec(10, "p2")))

	require.Value(deliver())

	c.expectUnfinishedTask("task")
}
