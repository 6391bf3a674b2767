package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// resumeWatch returns the first response of a new stream, and advances the cursor of request.
func resumeWatch(t *testing.T, tenant *client.Client, request *umbrav1.WatchTasksRequest) (first *umbrav1.WatchTasksResponse) {
	t.Helper()
	for response, err := range tenant.Watch(t.Context(), request) {
		require.NoError(t, err)
		first = response
		break
	}
	request.Cursor = first.Cursor
	return first
}

func TestWatchResumesWithinALargeCommit(t *testing.T) {
	t.Parallel()
	const taskCount = 28
	cluster, ctx := clustertest.Start(t, devcluster.NewShape(1, 1)), t.Context()
	producerID, spec := strings.Repeat("p", 250), newTestSpec(10)
	spec.Group, spec.Duration = "group", durationpb.New(time.Millisecond)
	require.Value(cluster.Tenant.Submit(ctx, producerID, spec))
	spec.Duration, spec.DependsOn = durationpb.New(time.Hour), slices.Repeat([]string{producerID}, 4000)
	for index := range taskCount {
		requestID := strings.Repeat("c", 1+index)
		require.Value(cluster.Tenant.Submit(ctx, requestID, spec))
		require.WaitUntil(t, "the consumer runs", func() bool {
			return require.Value(cluster.Tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: requestID})).Task.State == umbrav1.TaskState_TASK_STATE_RUNNING
		})
	}
	request := &umbrav1.WatchTasksRequest{IncludeCells: true}
	resumeWatch(t, cluster.Operator, request)
	require.Value(cluster.Operator.Telemetry.PublishTelemetry(ctx, &umbrav1.PublishTelemetryRequest{
		Incarnation: 1 << 62, Sequence: 1, ValidUntil: timestamppb.New(time.Now().Add(time.Hour)), Cells: []*umbrav1.CellTelemetry{{Cell: "p0-c0", Platform: "p0"}},
	}))

	taskCounts := map[uint64]int{}
	for {
		response := resumeWatch(t, cluster.Operator, request)
		if byteCount := proto.Size(response); byteCount > 24<<20 {
			t.Fatalf("a response has %d bytes, expected the commit in parts", byteCount)
		}
		for _, commit := range response.Commits {
			taskCounts[commit.Sequence] += len(commit.Tasks)
			if count := taskCounts[commit.Sequence]; count > taskCount || count > 0 && count < taskCount && len(commit.Cells) > 0 {
				t.Fatalf("the parts of the cut have %d tasks, expected %d", count, taskCount)
			} else if count == taskCount && len(commit.Cells) > 0 {
				return
			}
		}
	}
}

func TestCursorOfOneTaskOutlivesThatTask(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	require.Value(c.tenant.Submit(ctx, "task", newTestSpec(10)))
	request := &umbrav1.WatchTasksRequest{Filter: &umbrav1.TaskFilter{RequestIds: []string{"task"}}}
	resumeWatch(t, c.tenant, request)
	require.Value(c.tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: "task"}))
	retention := time.Second
	require.WaitUntil(t, "the task has expired", func() bool {
		// Only a transaction advances the time of expiry.
		retention += time.Millisecond
		require.Value(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{TaskRetention: durationpb.New(retention)}}))
		return status.Code(getError(c.tenant.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{RequestId: "task"}))) == codes.NotFound
	})
	require.WaitUntil(t, "the watch shows the cancellation", func() bool {
		return slices.ContainsFunc(resumeWatch(t, c.tenant, request).Commits, func(commit *umbrav1.Commit) bool {
			return commit.Tasks[0].State == umbrav1.TaskState_TASK_STATE_CANCELLED
		})
	})
}
