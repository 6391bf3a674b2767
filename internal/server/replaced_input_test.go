package server_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestRequeueRequiresTheContentOfItsInputs(t *testing.T) {
	t.Parallel()
	shape := devcluster.NewShape(1, 3)
	shape.ServerCount = 1
	tenant, ctx := clustertest.Start(t, shape).Tenant, t.Context()
	uploadScene := func(content string) {
		require.Value(tenant.UploadArtifact(ctx, "", "scene", strings.NewReader(content), int64(len(content)), nil))
	}
	requeueWithScene := func(content string) error {
		require.Value(umbrav1.NewArtifactServiceClient(tenant).DeleteArtifact(ctx, &umbrav1.DeleteArtifactRequest{Name: "scene"}))
		uploadScene(content)
		changes := &umbrav1.TaskChanges{Deadline: timestamppb.New(time.Now().Add(24 * time.Hour))}
		_, err := tenant.Tasks.RequeueTask(ctx, &umbrav1.RequeueTaskRequest{RequestId: "late", Changes: changes})
		return err
	}
	uploadScene("monday")
	spec := &umbrav1.TaskSpec{
		PowerWatts: 10, Duration: durationpb.New(2 * time.Hour), Deadline: timestamppb.New(time.Now().Add(time.Hour)),
		Inputs: []*umbrav1.Input{{Artifact: "scene"}}, Driver: &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"true"}}},
	}
	if task := require.Value(tenant.Submit(ctx, "late", spec)); task.State != umbrav1.TaskState_TASK_STATE_REJECTED {
		t.Fatalf("state = %s, expected a rejection", task.State)
	}

	if err := requeueWithScene("friday"); status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "was replaced") {
		t.Fatalf("requeue with other content: error = %v, expected a refusal", err)
	}
	require.Value(tenant.Submit(ctx, "late", spec))
	require.NoError(t, requeueWithScene("monday"))
}
