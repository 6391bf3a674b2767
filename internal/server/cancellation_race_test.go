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

func TestNoTaskStartsAfterAnotherShardHasTakenItsCancellation(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0"}})
	c.publishCells("p0")
	c.joinServer("s1")
	c.addSecondShard("s1")
	for _, platform := range []string{"p0", "p9"} {
		require.Value(c.tenant.Submit(t.Context(), "on-"+platform, newTestSpec(10, platform)))
	}
	c.killServer("s1")
	ctx, interrupt := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		result <- getError(c.tenant.Tasks.CancelTasks(ctx, &umbrav1.CancelTasksRequest{RequestIdPrefix: "on-"}))
	}()
	require.WaitUntil(t, "shard 0 has cancelled its task", func() bool { return c.getTask("on-p0").State == umbrav1.TaskState_TASK_STATE_CANCELLED })
	interrupt()
	requireCode(t, codes.Canceled, <-result)
	c.killServer("s0")

	c.startServer("s1")

	shards, status := c.nodes["s1"].server.shards, ledgerpb.Status_STATUS_PENDING
	registration := &ledgerpb.Registration{Cell: "p9-c0", Platform: "p9", Agent: &ledgerpb.Agent{DiskId: 1, BootId: 1}}
	query := &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: testTenant, RequestId: "on-p9"}}}
	require.WaitUntil(t, "the task of shard 1 leaves its backlog", func() bool {
		_, registerErr := shards.Execute(t.Context(), 1, &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: registration}})
		if page, err := shards.Query(t.Context(), 1, query); registerErr == nil && err == nil {
			status = page.Tasks[0].Status
		}
		return status != ledgerpb.Status_STATUS_PENDING
	})
	var err error
	if status != ledgerpb.Status_STATUS_CANCELLED {
		err = fmt.Errorf("status = %s, expected a cancellation", status)
	}
	require.ExpectedFailure(t, "start-overtakes-cancellation", err)
}
