package server

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestGroupIsCancelledWhileTheFirstShardIsDown(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0"}})
	c.joinServer("s1")
	c.addSecondShard("s1")
	spec := newTestSpec(10, "p9")
	spec.Group = "run"
	task := require.Value(c.tenant.Submit(t.Context(), "task", spec))
	c.config.Endpoints = []string{c.nodes["s1"].address}
	c.connect()
	c.killServer("s0")

	ctx, interrupt := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		result <- getError(c.tenant.Tasks.CancelTasks(ctx, &umbrav1.CancelTasksRequest{Group: "run"}))
	}()

	query := &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: task.Tenant, RequestId: "task"}}}
	require.WaitUntil(t, "the task is cancelled", func() bool {
		page, err := c.nodes["s1"].server.shards.Query(ctx, 1, query)
		return err == nil && page.Tasks[0].Status == ledgerpb.Status_STATUS_CANCELLED
	})
	interrupt()
	requireCode(t, codes.Canceled, <-result)
}
