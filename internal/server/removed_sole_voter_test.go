package server

import (
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestFormerSingleServerWithoutAReplicaForwardsAfterARollback(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	singleServerTenant := c.tenant
	c.killServer("s0")
	rollBack := copyDirectory(t, filepath.Join(c.directory, "s0"))
	c.startServer("s0")
	c.joinServer("s1")
	require.NoError(t, c.operator.SetReplicas(ctx, 0, []string{"s1"}))
	before := require.Value(c.tenant.Submit(ctx, "before", newTestSpec(10)))

	c.killServer("s0")
	rollBack()
	c.startServer("s0")

	if after := require.Value(singleServerTenant.Submit(ctx, "before", newTestSpec(10))); !after.SubmittedAt.AsTime().Equal(before.SubmittedAt.AsTime()) {
		t.Errorf("task = %v, expected %v", after, before)
	}
}
