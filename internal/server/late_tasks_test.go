package server

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestPointerOutlivesATaskThatEndsAfterALongOutage(t *testing.T) {
	t.Parallel()
	const outage = 8 * 24 * time.Hour
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}}), t.Context()
	c.publishCells("p0", "p1")
	spec := newTestSpec(10, "p1")
	spec.Deadline = timestamppb.New(time.Now().Add(12 * time.Hour))
	// Shard 1 owns both tasks, and shard 0 has a pointer to the first.
	for home := range uint32(2) {
		require.Value(c.tenant.Submit(ctx, c.findRequestID(home), spec))
	}
	query := &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: testTenant, RequestId: c.findRequestID(0)}}}
	c.killServer("s0")
	restartTime := time.Now().Add(outage)
	c.nodes["s0"].config.Now = func() time.Time { return time.Now().Add(outage) }
	c.startServer("s0")

	shards := c.nodes["s0"].server.shards
	require.WaitUntil(t, "the pointer covers the task's end, and no task is marked", func() bool {
		result, _ := shards.Query(ctx, 0, query)
		marker, err := shards.ReadSetting(ctx, 1, ledger.LateTasksKey)
		return len(result.GetTasks()) == 1 && result.Tasks[0].OwnerShard == 1 && ledger.CoversDeadline(result.Tasks[0], restartTime.UnixMilli()) && err == nil && len(marker.Value) == 0
	})
}
