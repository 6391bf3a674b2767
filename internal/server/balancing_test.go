package server

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
)

// The test stands for a slow server by keeping a submission waiting on it.
func TestSlotsLeaveASaturatedShardWithoutAnOperator(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 2, provision.Options{ReplicaCount: 1}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, []string{"s1"}, "p2", "p3")
	require.Value(c.operator.RebalanceSlots(ctx))
	requests := listNumberedRequests(200)
	c.submitAll(requests)

	pool := c.nodes["s1"].server.admission.submissions
	pool.Adjust("flooding", maxSubmissions/2)
	go pool.Acquire(ctx, "flooding", 1, 0) //nolint:errcheck // It ends with the test.

	require.WaitUntil(t, "shard 0 has taken slots of shard 1", func() bool {
		shard := require.Value(c.operator.Cluster.GetCluster(ctx, &umbrav1.GetClusterRequest{})).Shards[0]
		return shard.SlotCount > slot.Count/2 && c.nodes["s0"].server.loadView().CountMovingSlots() == 0
	})
	c.submitAll(requests)
	c.requireEachTaskOnce(len(requests))
}
