package server

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

// copyDirectory returns a function that restores the present content of path.
func copyDirectory(t *testing.T, path string) (rollBack func()) {
	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copied, os.DirFS(path)))
	return func() {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(copied, path))
	}
}

func TestFormerSingleServerRejoinsAfterARollbackOfDataAndCredentials(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	singleServerTenant := c.tenant
	c.killServer("s0")
	rollBack := copyDirectory(t, filepath.Join(c.directory, "s0"))
	c.startServer("s0")
	c.joinServer("s1")
	c.joinServer("s2")
	require.NoError(t, c.operator.SetReplicas(ctx, 0, []string{"s0", "s1", "s2"}))
	before := require.Value(c.tenant.Submit(ctx, "before", newTestSpec(10)))

	c.killServer("s0")
	rollBack()
	c.startServer("s0")

	c.waitUntilReady()
	if after := require.Value(singleServerTenant.Submit(ctx, "before", newTestSpec(10))); !after.SubmittedAt.AsTime().Equal(before.SubmittedAt.AsTime()) {
		t.Errorf("task = %v, expected %v", after, before)
	}
}

func TestRollbackToAForcedRecoveryDoesNotLeadAlone(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	for name := range c.nodes {
		c.killServer(name)
	}
	require.NoError(t, RecoverShard(ctx, c.nodes["s0"].config, 0))
	rollBack := copyDirectory(t, c.nodes["s0"].config.DataDirectory)
	for name := range c.nodes {
		c.startServer(name)
	}
	require.WaitUntil(t, "s0 has promoted the others", func() bool {
		server := c.nodes["s0"].server
		return isConverged(server.listGroups()[0].Status(), server.loadView().Shards[0])
	})
	for name := range c.nodes {
		c.killServer(name)
	}

	rollBack()
	c.startServer("s0")

	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if task, err := c.tenant.Submit(ctx, "forked", newTestSpec(10)); err == nil {
		t.Errorf("s0 acknowledged %v alone", task)
	}
}

func TestSoleVoterIsNotAssignedAMajorityOfDeadServers(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	operator := c.newCaller("operator")
	for _, name := range []string{"s1", "s2"} {
		c.joinServer(name)
		c.killServer(name)
	}

	request := &umbrav1.SetReplicasRequest{Servers: []string{"s0", "s1", "s2"}}
	requireCode(t, codes.Unavailable, getError(umbrav1.NewClusterServiceClient(operator.connection).SetReplicas(ctx, request, client.NewTokenOption(operator.token))))

	c.killServer("s0")
	c.startServer("s0")
	require.Value(c.tenant.Submit(ctx, "after", newTestSpec(10)))
}
