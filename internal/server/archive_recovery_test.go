package server

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// recoverWithArchive recovers shard 0 on the stopped server s0, and starts it.
func (c *testCluster) recoverWithArchive(path string, expectsArchive bool) {
	c.t.Helper()
	file := require.Value(backup.Open(path))
	defer file.Close()
	if usesArchive := require.Value(RecoverShardWithArchive(c.t.Context(), c.nodes["s0"].config, 0, file)); usesArchive != expectsArchive {
		c.t.Errorf("usesArchive = %t, expected %t", usesArchive, expectsArchive)
	}
	c.startServer("s0")
}

func (c *testCluster) requireTasks(requestIDs ...string) {
	c.t.Helper()
	for _, requestID := range requestIDs {
		requireCode(c.t, codes.OK, getError(c.tenant.Tasks.GetTask(c.t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})))
	}
}

func TestRecoveryTakesWhatOnlyTheArchiveHas(t *testing.T) {
	t.Parallel()
	for name, editReplica := range map[string]func(path string) error{
		"older replica":   func(string) error { return nil },
		"missing replica": os.RemoveAll,
		"empty replica": func(path string) error {
			require.NoError(t, os.RemoveAll(path))
			return os.Mkdir(path, 0o700)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, archiver, stopArchiver := startArchivedCluster(t, 3, provision.Options{})
			requestIDs, config := c.listRequestIDs(0, 2), c.nodes["s0"].config
			c.killServer("s0")
			require.Value(c.operator.Cluster.RevokeNode(t.Context(), &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_HARDWARE, Name: "stolen", Force: true}))
			require.Value(c.tenant.Submit(t.Context(), requestIDs[1], newTestSpec(10)))
			require.WaitUntil(t, "the archive has both tasks", func() bool {
				summaries, err := backup.Verify(archiver.Directory)
				return err == nil && summaries[0].UnfinishedTaskCount == 2
			})
			stopArchiver()
			c.destroyServer("s1")
			c.killServer("s2")
			require.NoError(t, editReplica(directory.JoinShardPath(config.DataDirectory, 0)))

			c.recoverWithArchive(archiver.Directory, true)

			if revoked := require.Value(directory.Load(config.CredentialsDirectory)).RevokedNodes; revoked["hardware/stolen"] == 0 {
				t.Errorf("revoked_nodes = %v, expected hardware/stolen", revoked)
			}
			c.startServer("s1")
			c.startServer("s2")
			c.waitUntilConverged()
			c.requireTasks(requestIDs...)
		})
	}
}

func TestRecoveryKeepsAReplicaThatIsNewerThanTheArchive(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 1, provision.Options{})
	stopArchiver()
	require.Value(c.tenant.Submit(t.Context(), "later", newTestSpec(10)))
	c.killServer("s0")

	c.recoverWithArchive(archiver.Directory, false)

	c.requireTasks(c.listRequestIDs(0, 1)[0], "later")
}

// The replica has higher sequences than the archive, as a deposed leader has after it has proposed entries that never committed.
func TestRecoveryPrefersTheArchiveToALongerDivergentReplica(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 1, provision.Options{})
	stopArchiver()
	dataDirectory, commonData, divergentData := c.nodes["s0"].config.DataDirectory, t.TempDir(), t.TempDir()
	c.killServer("s0")
	require.NoError(t, os.CopyFS(commonData, os.DirFS(dataDirectory)))
	c.startServer("s0")
	for index := range 100 {
		require.Value(c.tenant.Submit(t.Context(), fmt.Sprint("proposed-", index), newTestSpec(10)))
	}
	c.killServer("s0")
	require.NoError(t, os.CopyFS(divergentData, os.DirFS(dataDirectory)))
	c.destroyServer("s0")
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(commonData)))
	c.startServer("s0")
	stopArchiver = c.startArchiver(archiver)
	c.submitAndWaitForArchive(archiver.Directory, 0, 2)
	stopArchiver()
	c.destroyServer("s0")
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(divergentData)))

	c.recoverWithArchive(archiver.Directory, true)

	c.requireTasks(c.listRequestIDs(0, 2)...)
}

func TestRecoveryRefusesAnArchiveThatItCannotUse(t *testing.T) {
	t.Parallel()
	c, oldData := startTestCluster(t, 1, provision.Options{}), t.TempDir()
	config := c.nodes["s0"].config
	c.killServer("s0")
	require.NoError(t, os.CopyFS(oldData, os.DirFS(config.DataDirectory)))
	c.startServer("s0")
	for index := range 20 {
		require.Value(c.tenant.Submit(t.Context(), fmt.Sprint("lost-", index), newTestSpec(10)))
	}
	file := c.createBackup()
	c.destroyServer("s0")
	require.NoError(t, os.CopyFS(config.DataDirectory, os.DirFS(oldData)))
	require.NoError(t, RecoverShard(t.Context(), config, 0))

	for _, test := range []struct {
		file          *backup.File
		shardID       uint32
		expectedError string
	}{{startTestCluster(t, 1, provision.Options{}).createBackup(), 0, "another cluster"}, {file, 1, "no shard 1"}, {file, 0, "already recovered"}} {
		if _, err := RecoverShardWithArchive(t.Context(), config, test.shardID, test.file); err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("error = %v, expected %q", err, test.expectedError)
		}
	}
}

func TestStatusShowsTheLastTermOfEachReplica(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, provision.Options{})
	c.waitForStatus("every replica has an entry of the present term", func(cluster *umbrav1.GetClusterResponse) bool {
		shard, count := cluster.Shards[0], 0
		for _, replica := range shard.Replicas {
			if replica.LastTerm == shard.Term {
				count++
			}
		}
		return count == 3
	})
}

func TestRecoveryRefusesTheArchiveOfAnotherLedger(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 1, provision.Options{})
	c.submitAndWaitForArchive(archiver.Directory, 0, 2)
	stopArchiver()
	c.destroyServer("s0")
	config := c.nodes["s0"].config
	require.NoError(t, shard.Bootstrap(vfs.Default, directory.JoinShardPath(config.DataDirectory, 0), []string{"s0"}))
	c.startServer("s0")
	c.publishCells("p0")
	require.Value(c.tenant.Submit(t.Context(), "of-the-second-ledger", newTestSpec(10)))
	c.killServer("s0")
	file := require.Value(backup.Open(archiver.Directory))
	defer file.Close()

	if _, err := RecoverShardWithArchive(t.Context(), config, 0, file); err == nil || !strings.Contains(err.Error(), "ledger_id") {
		t.Errorf("error = %v, expected a refusal that names both ledgers", err)
	}

	c.startServer("s0") // The refusal has changed nothing.
	c.requireTasks("of-the-second-ledger")
	c.killServer("s0")
	require.NoError(t, RecoverShard(t.Context(), config, 0))
	c.startServer("s0")
	c.requireTasks("of-the-second-ledger")
}

func TestFormerReplicaWithAHigherTermHidesNoLeaderAfterARecovery(t *testing.T) {
	t.Parallel()
	c, archiver, stopArchiver := startArchivedCluster(t, 3, provision.Options{})
	for range 6 {
		require.Value(c.operator.Cluster.TransferLeadership(t.Context(), &umbrav1.TransferLeadershipRequest{}))
	}
	c.submitAndWaitForArchive(archiver.Directory, 0, 2)
	stopArchiver()
	c.destroyServer("s0")
	c.destroyServer("s1")
	c.killServer("s2")
	c.recoverWithArchive(archiver.Directory, true)
	c.startServer("s1")
	require.NoError(t, c.operator.SetReplicas(t.Context(), 0, []string{"s0", "s1"}))

	c.startServer("s2")

	c.waitForStatus("s2 answers, and the shard has its leader", func(cluster *umbrav1.GetClusterResponse) bool {
		return cluster.Servers[2].Error == "" && cluster.Shards[0].Converged
	})
}
