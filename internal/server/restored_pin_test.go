package server

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestFinishRestoresThePinsOfAnotherShardsTask(t *testing.T) {
	t.Parallel()
	shape := devcluster.NewShape(4, 2)
	shape.ServerCount, shape.ShardCount = 1, 2
	c, ctx := clustertest.Start(t, shape), t.Context()
	spec := newSpecWithEnvironment("")
	spec.Platforms, spec.EarliestStart, spec.Deadline = []string{"p1"}, testDeadline, timestamppb.New(time.Now().AddDate(10, 0, 0))
	// Each shard has some of the artifacts.
	for name := range strings.SplitSeq("abcdefgh", "") {
		require.Value(c.Tenant.UploadArtifact(ctx, "", name, strings.NewReader("data"), 4, nil))
		spec.Inputs = append(spec.Inputs, &umbrav1.Input{Artifact: name})
	}
	server, oldData := c.FindProcess("server-0"), t.TempDir()
	shardPath := directory.JoinShardPath(server.DataDirectory, 0)
	server.Stop()
	require.NoError(t, os.CopyFS(oldData, os.DirFS(shardPath)))
	require.NoError(t, server.Start(ctx))
	if task := require.Value(c.Tenant.Submit(ctx, "job", spec)); task.State != umbrav1.TaskState_TASK_STATE_PENDING {
		t.Fatalf("task = %v, expected a pending one", task)
	}
	server.Stop()
	require.NoError(t, os.RemoveAll(shardPath))
	require.NoError(t, os.CopyFS(shardPath, os.DirFS(oldData)))
	credentialsDirectory := server.Argv[slices.Index(server.Argv, "--credentials-dir")+1]
	require.Value(c.RunCommand(t, "cluster", "recover", "--shard", "0", "--accept-data-loss", "--credentials-dir", credentialsDirectory, "--data-dir", server.DataDirectory))
	require.NoError(t, server.Start(ctx))
	var violation error
	for _, input := range spec.Inputs {
		if require.Value(umbrav1.NewArtifactServiceClient(c.Tenant).GetArtifact(ctx, &umbrav1.GetArtifactRequest{Name: input.Artifact})).Artifact.PinnedUntil == nil {
			violation = fmt.Errorf("artifact %q has no pin before the finish", input.Artifact)
		}
	}
	require.ExpectedFailure(t, "restore-delays-pins", violation)

	require.Value(umbrav1.NewBackupServiceClient(c.Operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))

	for _, input := range spec.Inputs {
		requireCode(t, codes.FailedPrecondition, getError(umbrav1.NewArtifactServiceClient(c.Tenant).DeleteArtifact(ctx, &umbrav1.DeleteArtifactRequest{Name: input.Artifact})))
	}
}
