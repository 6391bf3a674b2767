package server

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// startClusterWithLostPins returns a cluster whose recovered shard 0 has lost the pins of the task "job" of shard 1, and that task's spec.
func startClusterWithLostPins(t *testing.T) (*clustertest.Cluster, *umbrav1.TaskSpec) {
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
	return c, spec
}

func TestNoShardReleasesAPinDuringARestore(t *testing.T) {
	t.Parallel()
	c, spec := startClusterWithLostPins(t)
	// This client does not retry.
	options := append(client.NewDialOptions(require.Value(c.Config.LoadTLS())), grpc.WithDefaultCallOptions(client.NewTokenOption(c.Config.SelectToken(clustertest.TenantName))))
	connection := require.Value(grpc.NewClient(require.Value(client.ParseEndpoint(c.Config.Endpoints[0])), options...))
	defer connection.Close()
	artifacts, ctx := umbrav1.NewArtifactServiceClient(connection), t.Context()
	// The pins of shard 1 now look like those of a requeue that shard 0 has lost.
	require.Value(c.Tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: "job"}))

	for _, input := range spec.Inputs {
		require.WaitUntil(t, "the restore refuses the deletion", func() bool {
			err := getError(artifacts.DeleteArtifact(ctx, &umbrav1.DeleteArtifactRequest{Name: input.Artifact}))
			if err == nil {
				t.Fatalf("artifact %q was deleted, expected a refusal", input.Artifact)
			}
			return status.Code(err) == codes.ResourceExhausted
		})
	}

	require.Value(umbrav1.NewBackupServiceClient(c.Operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))
	for _, input := range spec.Inputs {
		require.WaitUntil(t, "the artifact is deleted", func() bool {
			return getError(artifacts.DeleteArtifact(ctx, &umbrav1.DeleteArtifactRequest{Name: input.Artifact})) == nil
		})
	}
}

func TestRecoveryRestoresThePinsOfAnotherShardsTaskBeforeItsFinish(t *testing.T) {
	t.Parallel()
	c, spec := startClusterWithLostPins(t)
	ctx := t.Context()
	for _, input := range spec.Inputs {
		require.WaitUntil(t, fmt.Sprintf("artifact %q has a pin", input.Artifact), func() bool {
			return require.Value(umbrav1.NewArtifactServiceClient(c.Tenant).GetArtifact(ctx, &umbrav1.GetArtifactRequest{Name: input.Artifact})).Artifact.PinnedUntil != nil
		})
	}

	require.Value(umbrav1.NewBackupServiceClient(c.Operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))

	for _, input := range spec.Inputs {
		requireCode(t, codes.FailedPrecondition, getError(umbrav1.NewArtifactServiceClient(c.Tenant).DeleteArtifact(ctx, &umbrav1.DeleteArtifactRequest{Name: input.Artifact})))
	}
}

func TestNoShardResumesExpiryWhileAnotherLacksAnInventory(t *testing.T) {
	t.Parallel()
	// Shard 1 has no platform, and so needs no inventory.
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 1, Platforms: []string{"p0"}}), t.Context()
	c.addShard(1, []string{"s0"})
	file := c.createBackup()
	c.destroyServer("s0")
	c.restoreServers(file, nil, "s0")
	backups := umbrav1.NewBackupServiceClient(c.operator)

	requireCode(t, codes.FailedPrecondition, getError(backups.FinishRestore(ctx, &umbrav1.FinishRestoreRequest{})))

	if report := require.Value(backups.GetRestore(ctx, &umbrav1.GetRestoreRequest{})).Reports[1]; report.CellsWithoutInventory != 0 || report.FinishTime != nil {
		t.Errorf("report = %v, expected an unfinished one with every inventory", report)
	}
}
