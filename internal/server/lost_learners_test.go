package server

import (
	"context"
	"fmt"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestLostServersAreReplacedOneByOneAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{3, 5} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, serverCount, provision.Options{})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			var names []string
			for index := range serverCount {
				names = append(names, fmt.Sprint("s", index))
			}
			require.NoError(t, c.operator.SetReplicas(ctx, 0, names))
			require.WaitUntil(t, "s0 leads, and so has every entry", func() bool {
				return getError(c.operator.Cluster.TransferLeadership(ctx, &umbrav1.TransferLeadershipRequest{Server: "s0"})) == nil
			})
			c.killServer("s0")
			for _, name := range names[1:] {
				c.destroyServer(name)
			}
			require.NoError(t, RecoverShard(ctx, c.nodes["s0"].config, 0))
			c.startServer("s0")

			for _, name := range names[1:] {
				c.joinServer("successor-" + name)
				require.NoError(t, c.operator.RemoveServer(ctx, name, "successor-"+name))
			}

			shard := require.Value(c.operator.Cluster.GetCluster(ctx, &umbrav1.GetClusterRequest{})).Shards[0]
			if !shard.Converged || len(shard.Replicas) != serverCount {
				t.Errorf("shard = %v, expected %d voters", shard, serverCount)
			}
		})
	}
}
