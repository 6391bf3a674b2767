package server

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

// addSecondShard adds shard 1, with the platform p9, on one server.
func (c *testCluster) addSecondShard(server string) {
	require.Value(c.operator.Cluster.AddShard(c.t.Context(), &umbrav1.AddShardRequest{Shard: 1, Servers: []string{server}}))
	require.Value(c.operator.Cluster.AddPlatform(c.t.Context(), &umbrav1.AddPlatformRequest{Platform: "p9", Shard: new(uint32(1))}))
	c.publishCells("p9")
}

func TestStaleServerOmitsNoShard(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0"}}), t.Context()
	server := c.nodes["s0"].server
	// The new shard is on s1, since a server opens a replica only after its directory lists the shard. Clients call only s0.
	c.joinServer("s1")
	c.config.Endpoints = c.config.Endpoints[:1]
	c.connect()
	stale := server.loadView()
	c.addSecondShard("s1")
	require.Value(c.tenant.Submit(ctx, "task", newTestSpec(10, "p9")))

	for name, countResults := range map[string]func() int{
		"tasks": func() int { return len(collectAll(c.tenant.ListTasks(ctx, nil))) },
		"cells": func() int {
			return len(require.Value(c.operator.Fleet.ListCells(ctx, &umbrav1.ListCellsRequest{PageSize: 1})).Cells)
		},
		"cells of the platform": func() int {
			return len(require.Value(c.operator.Fleet.ListCells(ctx, &umbrav1.ListCellsRequest{PageSize: 1, Platform: "p9"})).Cells)
		},
		"cancelled tasks": func() int {
			return int(require.Value(c.tenant.Tasks.CancelTasks(ctx, &umbrav1.CancelTasksRequest{RequestIdPrefix: "task"})).CancelledCount)
		},
	} {
		server.currentView.Store(stale)
		if count := countResults(); count != 1 {
			t.Errorf("%d %s, expected 1", count, name)
		}
	}
}

func TestInterruptedCancellationReachesEveryShard(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0"}})
	c.publishCells("p0")
	c.joinServer("s1")
	c.addSecondShard("s1")
	for _, platform := range []string{"p0", "p9"} {
		require.Value(c.tenant.Submit(t.Context(), "on-"+platform, newTestSpec(10, platform)))
	}
	waitForCancellation := func(requestID string) {
		require.WaitUntil(t, requestID+" is cancelled", func() bool {
			return require.Value(c.tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})).Task.State == umbrav1.TaskState_TASK_STATE_CANCELLED
		})
	}
	c.killServer("s1")

	ctx, interrupt := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		result <- getError(c.tenant.Tasks.CancelTasks(ctx, &umbrav1.CancelTasksRequest{RequestIdPrefix: "on-"}))
	}()
	waitForCancellation("on-p0")
	interrupt()
	requireCode(t, codes.Canceled, <-result)
	c.killServer("s0")
	c.startServer("s0")
	c.startServer("s1")

	waitForCancellation("on-p9")
}

func TestRefusedArrayCreatesNoTask(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	c.publishCells("p0")
	require.Value(c.tenant.Submit(t.Context(), "tile-1200", newTestSpec(10)))

	_, _, err := c.tenant.SubmitArray(t.Context(), "tile", newTestSpec(10), 1500)

	requireCode(t, codes.AlreadyExists, err)
	if tasks := collectAll(c.tenant.ListTasks(t.Context(), nil)); len(tasks) != 1 {
		t.Errorf("%d tasks exist, expected 1", len(tasks))
	}
}
