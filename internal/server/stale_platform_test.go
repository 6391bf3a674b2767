package server

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestStaleServerRejectsNoTaskForANewPlatform(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}})
	c.publishCells("p0", "p1")
	server, requestID := c.nodes["s0"].server, c.findRequestID(0)
	stale := server.loadView()
	require.Value(c.operator.Cluster.AddPlatform(t.Context(), &umbrav1.AddPlatformRequest{Platform: "p4", Shard: new(uint32(1))}))
	c.publishCells("p4")
	server.currentView.Store(stale)

	require.Value(c.tenant.Submit(t.Context(), requestID, newTestSpec(10, "p4")))

	c.expectUnfinishedTask(requestID)
}
