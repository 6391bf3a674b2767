package server

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// startWithoutFirstShard returns a cluster whose shard 0 is down, and a check that its task on shard 1 is cancelled.
func startWithoutFirstShard(t *testing.T) (*testCluster, func() bool) {
	c := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0"}})
	c.publishCells("p0")
	require.Value(c.tenant.Submit(t.Context(), "task-on-p0", newTestSpec(10, "p0")))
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

func TestCancellationTakesEffectWhileTheFirstShardIsDown(t *testing.T) {
	t.Parallel()
	for _, request := range []*umbrav1.CancelTasksRequest{{Group: "run"}, {RequestIdPrefix: "task"}} {
		c, isCancelled := startWithoutFirstShard(t)
		ctx, interrupt := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- getError(c.tenant.Tasks.CancelTasks(ctx, request)) }()

		require.WaitUntil(t, "the task on shard 1 is cancelled", isCancelled)
		interrupt()
		requireCode(t, codes.Canceled, <-result)

		// No attempt of the call survives this restart.
		c.killServer("s1")
		c.startServer("s1")
		c.startServer("s0")
		require.WaitUntil(t, "the intent is delivered", func() bool {
			page, err := c.nodes["s1"].server.shards.Query(t.Context(), 1, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: cancellationIntentPrefix}})
			return err == nil && len(page.Settings) == 0 && (c.getTask("task-on-p0").State == umbrav1.TaskState_TASK_STATE_CANCELLED) == (request.Group == "")
		})
	}
}

func TestDelayedCancellationSparesAnAddedShardWhileTheFirstIsDown(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	command := &ledgerpb.Command{TaskCall: &ledgerpb.TaskCall{Tenant: testTenant, Id: 1},
		Kind: &ledgerpb.Command_CancelTasks{CancelTasks: &ledgerpb.CancelTasksCommand{CallId: 1, Cancellation: &ledgerpb.Cancellation{Tenant: testTenant}}}}
	server := c.nodes["s1"].server
	require.Value(server.shards.Execute(ctx, 1, command))
	c.addShard(2, []string{"s1"}, "p4")
	require.Value(server.readView(ctx))
	c.killServer("s0")

	server.cancelDuringOutage(ctx, command)

	if require.Value(server.hasExecutedCall(ctx, 2, command)) {
		t.Error("shard 2 has executed a call from before its creation")
	}
}

func TestCancellationIsAuditedOnceOnEachShard(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	require.Value(c.tenant.Submit(ctx, "task", newTestSpec(10)))

	require.Value(c.operator.Tasks.CancelTasks(ctx, &umbrav1.CancelTasksRequest{Tenant: testTenant, RequestIdPrefix: "task"}))

	entryCount := 0
	for _, entry := range collectAll(c.operator.ListAuditEntries(ctx, nil)) {
		if entry.Action == "CancelTasks" {
			entryCount++
		}
	}
	if entryCount != 2 {
		t.Errorf("the audit log has %d cancellations, expected 2", entryCount)
	}
}

func TestCancellationThatOneShardRefusesDoesNotClaimToHaveChangedNothing(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	shards, caller := c.nodes["s0"].server.shards, c.newCaller("operator")
	registration := &ledgerpb.Registration{Cell: "p1-c0", Platform: "p1", Agent: &ledgerpb.Agent{DiskId: 1, BootId: 1}}
	require.Value(shards.Execute(ctx, 1, &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: registration}}))
	c.killServer("s1")
	require.NoError(t, RecoverShard(ctx, c.nodes["s1"].config, 1))
	c.startServer("s1")
	require.WaitUntil(t, "shard 1 reconciles", func() bool {
		setting, err := shards.ReadSetting(ctx, 1, ledger.ReconcilingKey)
		return err == nil && setting.Revision != 0
	})

	var err error
	require.WaitUntil(t, "shard 1 refuses the cancellation", func() bool {
		_, err = umbrav1.NewTaskServiceClient(caller.connection).CancelTasks(ctx, &umbrav1.CancelTasksRequest{Tenant: testTenant, Group: "run"}, client.NewTokenOption(caller.token))
		return err == nil || strings.Contains(err.Error(), "inventory")
	})

	requireCode(t, codes.Unavailable, err)
}
