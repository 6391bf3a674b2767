package server

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestOnlyUnfinishedTasksKeepAnArtifact(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, devcluster.NewShape(3, 1)), t.Context()
	artifacts := umbrav1.NewArtifactServiceClient(cluster.Tenant)
	submit := func(name string, watts float64) *umbrav1.Task {
		require.Value(cluster.Tenant.UploadArtifact(ctx, "", name, strings.NewReader("data"), 4, nil))
		spec := newSpecWithEnvironment("")
		spec.PowerWatts, spec.Inputs = watts, []*umbrav1.Input{{Artifact: name}}
		spec.EarliestStart, spec.Deadline = testDeadline, timestamppb.New(time.Now().AddDate(10, 0, 0))
		return require.Value(cluster.Tenant.Submit(ctx, name, spec))
	}
	deleteArtifact := func(name string) error {
		return getError(artifacts.DeleteArtifact(ctx, &umbrav1.DeleteArtifactRequest{Name: name}))
	}
	if rejected, pending := submit("rejected", 1e5), submit("pending", 10); rejected.State != umbrav1.TaskState_TASK_STATE_REJECTED || pending.State != umbrav1.TaskState_TASK_STATE_PENDING {
		t.Fatalf("the states are %s and %s, expected rejected and pending", rejected.State, pending.State)
	}
	submit("swept", 1e5)
	requireCode(t, codes.OK, deleteArtifact("rejected"))
	require.WaitUntil(t, "the sweep has removed the pin of a rejected task", func() bool {
		return require.Value(artifacts.GetArtifact(ctx, &umbrav1.GetArtifactRequest{Name: "swept"})).Artifact.PinnedUntil == nil
	})
	requireCode(t, codes.FailedPrecondition, deleteArtifact("pending"))
	require.Value(cluster.Tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: "pending"}))
	requireCode(t, codes.OK, deleteArtifact("pending"))
}
