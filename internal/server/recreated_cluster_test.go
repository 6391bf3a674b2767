package server

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

func startClusterOfOneServer(t *testing.T) *clustertest.Cluster {
	shape := devcluster.NewShape(3, 1)
	shape.ServerCount = 1
	return clustertest.Start(t, shape)
}

func createBackupFile(t *testing.T, c *clustertest.Cluster) (path string) {
	path = filepath.Join(t.TempDir(), "ledger.backup")
	require.Value(c.RunCommand(t, "backup", "create", path))
	return path
}

func uploadText(t *testing.T, c *clustertest.Cluster, name string) {
	require.Value(c.Tenant.UploadArtifact(t.Context(), "", name, strings.NewReader(name), int64(len(name)), nil))
}

func requireText(t *testing.T, c *clustertest.Cluster, name string) {
	path := filepath.Join(t.TempDir(), name)
	require.Value(c.Tenant.DownloadArtifact(t.Context(), "", name, path, nil))
	if actual := string(require.Value(os.ReadFile(path))); actual != name {
		t.Errorf("content = %q, expected %q", actual, name)
	}
}

// restoreAndFinish replaces the data of the cluster's only server.
func restoreAndFinish(t *testing.T, c *clustertest.Cluster, backupPath string) {
	server := c.FindProcess("server-0")
	server.Kill()
	require.NoError(t, os.RemoveAll(server.DataDirectory))
	credentialsDirectory := server.Argv[slices.Index(server.Argv, "--credentials-dir")+1]
	require.Value(c.RunCommand(t, "backup", "restore", backupPath, "--credentials-dir", credentialsDirectory, "--data-dir", server.DataDirectory))
	require.NoError(t, server.Start(t.Context()))
	require.WaitUntil(t, "the restore finishes", func() bool {
		return getError(umbrav1.NewBackupServiceClient(c.Operator).FinishRestore(t.Context(), &umbrav1.FinishRestoreRequest{})) == nil
	})
}

func TestRecreatedClusterDeletesNoDataOfTheFirst(t *testing.T) {
	t.Parallel()
	c := startClusterOfOneServer(t)
	uploadText(t, c, "kept")
	backupPath, server := createBackupFile(t, c), c.FindProcess("server-0")
	server.Kill()
	require.NoError(t, os.RemoveAll(server.DataDirectory))
	require.NoError(t, shard.Bootstrap(vfs.Default, directory.JoinShardPath(server.DataDirectory, 0), []string{server.Name}))
	agents := slices.DeleteFunc(slices.Clone(c.Processes), func(process *devcluster.Process) bool { return len(process.Cells) == 0 })
	for _, agent := range agents {
		agent.Kill()
	}
	require.NoError(t, server.Start(t.Context()))

	for _, agent := range agents {
		require.NoError(t, agent.Start(t.Context()))
		require.WaitUntil(t, agent.Name+" is refused", func() bool { return strings.Contains(agent.ReadLogTail(), "is of another cluster") })
	}

	restoreAndFinish(t, c, backupPath)
	requireText(t, c, "kept")
}

func TestNewerBackupFindsTheDataThatAFinishedRestoreHasLacked(t *testing.T) {
	t.Parallel()
	c := startClusterOfOneServer(t)
	uploadText(t, c, "earlier")
	olderPath := createBackupFile(t, c)
	uploadText(t, c, "later")
	newerPath := createBackupFile(t, c)

	restoreAndFinish(t, c, olderPath)
	// Each cell deletes this artifact after it has decided on the later one.
	countObjects := func() int {
		return len(require.Value(filepath.Glob(filepath.Dir(c.FindProcess("server-0").DataDirectory) + "/*/cells/*/store/*")))
	}
	objectCount := countObjects()
	require.Value(umbrav1.NewArtifactServiceClient(c.Tenant).DeleteArtifact(t.Context(), &umbrav1.DeleteArtifactRequest{Name: "earlier"}))
	require.WaitUntil(t, "three copies are deleted", func() bool { return countObjects() <= objectCount-3 })
	restoreAndFinish(t, c, newerPath)

	requireText(t, c, "later")
}
