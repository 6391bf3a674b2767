package server

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/shard"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestFollowerWithAFullDiskPassesOnAWatch(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	node := c.nodes["s2"]
	c.killServer("s2")
	node.config.FS = node.injector.WrapFS(vfs.Default)
	c.startServer("s2")
	replica := node.server.router.Replica(0)
	require.WaitUntil(t, "s2 is active", func() bool { return replica.Group().Status().RecoveryState == consensus.RecoveryActive })
	node.injector.SetState(fault.State{DiskFull: true})
	defer node.injector.SetState(fault.State{})
	require.Value(c.tenant.Submit(ctx, "task", newTestSpec(10)))

	require.WaitUntil(t, "s2 refuses a poll", func() bool {
		_, err := replica.Poll(ctx, &shardpb.WatchRequest{After: replica.Store().AppendedSequence()})
		return errors.Is(err, shard.ErrNotLeader)
	})
}
