package server

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// startWithoutFirstShard returns a cluster whose shard 0 is down, and a check that its task on shard 1 is cancelled.
func startWithoutFirstShard(t *testing.T) (*testCluster, func() bool) {
	c := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0"}})
	c.joinServer("s1")
	c.addSecondShard("s1")
	spec := newTestSpec(10, "p9")
	spec.Group = "run"
	task := require.Value(c.tenant.Submit(t.Context(), "task", spec))
	c.config.Endpoints = []string{c.nodes["s1"].address}
	c.connect()
	c.killServer("s0")
	query := &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: task.Tenant, RequestId: "task"}}}
	isCancelled := func() bool {
		page, err := c.nodes["s1"].server.shards.Query(t.Context(), 1, query)
		return err == nil && page.Tasks[0].Status == ledgerpb.Status_STATUS_CANCELLED
	}
	return c, isCancelled
}

func TestPrefixIsCancelledWhileTheFirstShardIsDown(t *testing.T) {
	t.Parallel()
	c, isCancelled := startWithoutFirstShard(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*peerTimeout)
	defer cancel()

	_, err := c.tenant.Tasks.CancelTasks(ctx, &umbrav1.CancelTasksRequest{RequestIdPrefix: "task"})

	var uncancelledErr error
	if !isCancelled() {
		uncancelledErr = fmt.Errorf("the task on shard 1 is not cancelled: %w", err)
	}
	require.ExpectedFailure(t, "cancel-needs-first-shard", uncancelledErr)
}

func TestGroupIsCancelledWhileTheFirstShardIsDown(t *testing.T) {
	t.Parallel()
	c, isCancelled := startWithoutFirstShard(t)

	ctx, interrupt := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		result <- getError(c.tenant.Tasks.CancelTasks(ctx, &umbrav1.CancelTasksRequest{Group: "run"}))
	}()

	require.WaitUntil(t, "the task is cancelled", isCancelled)
	interrupt()
	requireCode(t, codes.Canceled, <-result)
}
