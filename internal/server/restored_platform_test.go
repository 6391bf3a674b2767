package server

import (
	"fmt"
	"os"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestPlatformThatJoinedAfterTheBackupReturnsToItsShard(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}})
	file := c.createBackup()
	require.Value(c.operator.Cluster.AddPlatform(t.Context(), &umbrav1.AddPlatformRequest{Platform: "p4", Shard: new(uint32(1))}))
	c.destroyServer("s0")
	require.NoError(t, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))
	c.restoreServers(file, nil, "s0")

	c.publishCells("p4")

	var assignmentErr error
	if shard := c.nodes["s0"].server.loadView().Platforms["p4"]; shard != 1 {
		assignmentErr = fmt.Errorf("platform p4 is on shard %d, expected 1", shard)
	}
	require.ExpectedFailure(t, "restore-reassigns-new-platform", assignmentErr)
}
