package server

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

func TestAgentThatJoinedTheFormerShardFollowsItsPlatform(t *testing.T) {
	t.Parallel()
	for _, history := range []string{"wiped", "stale", "deleted on both", "of an earlier release"} {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			shape := devcluster.NewShape(4, 2)
			shape.ServerCount, shape.ShardCount = 1, 2
			c, ctx := clustertest.Start(t, shape), t.Context()
			server, first, second := c.FindProcess("server-0"), c.FindProcess("p2-c0"), c.FindProcess("p2-c1")
			waitUntilConnected := func(operator *client.Client, cell string, shard uint32) {
				require.WaitUntil(t, cell+" is connected to its shard", func() bool {
					response, _ := operator.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: cell})
					found := response.GetCell()
					return found.GetIncarnation() > 0 && found.Shard == shard && found.State != umbrav1.CellState_CELL_STATE_UNREACHABLE && found.State != umbrav1.CellState_CELL_STATE_LOST
				})
			}
			spec := newTestSpec(10, "p1")
			spec.Duration, spec.StateBytes = durationpb.New(time.Millisecond), 1024
			require.Value(c.Tenant.Submit(ctx, "job", spec))
			waitForState(t, c.Tenant, "job", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
			backupPath := filepath.Join(t.TempDir(), "ledger.backup")
			require.Value(c.RunCommand(t, "backup", "create", backupPath))

			// A publication between the two calls would assign the platform.
			c.FindProcess("simulator").Stop()
			require.Value(c.RunCommand(t, "cluster", "drain-platform", "p2"))
			first.Stop()
			second.Stop()
			require.WaitUntil(t, "the platform is retired", func() bool { return getError(c.RunCommand(t, "cluster", "retire-platform", "p2")) == nil })
			require.Value(c.RunCommand(t, "cluster", "add-platform", "p2", "--shard", "1"))
			require.NoError(t, c.FindProcess("simulator").Start(ctx))
			require.NoError(t, second.Start(ctx))
			require.Value(c.RunCommand(t, "cluster", "drain-platform", "p3"))
			hasResultCopy := func() bool {
				store := checkpoint.NewStore(filepath.Join(second.DataDirectory, "cells", "p2-c1", "store"))
				ids, _ := store.ListObjects()
				return slices.ContainsFunc(ids, func(id checkpoint.ObjectID) bool {
					snapshots, _ := store.ListSnapshots(id)
					return len(snapshots) > 0
				})
			}
			require.WaitUntil(t, "p2-c1 has a copy of the result", hasResultCopy)
			// No other holder may replace that copy.
			for _, cell := range []string{"p1-c0", "p1-c1", "p3-c0", "p3-c1"} {
				c.FindProcess(cell).Kill()
			}
			second.Stop()

			server.Kill()
			credentialsDirectory := server.Argv[slices.Index(server.Argv, "--credentials-dir")+1]
			require.NoError(t, os.RemoveAll(server.DataDirectory))
			require.NoError(t, os.RemoveAll(credentialsDirectory))
			require.Value(c.RunCommand(t, "backup", "restore", backupPath, "--name", server.Name, "--credentials-dir", credentialsDirectory, "--data-dir", server.DataDirectory))
			require.NoError(t, server.Start(ctx))
			secrets := require.Value(provision.OpenCluster(credentialsDirectory))
			operator := c.Operator.WithToken(require.Value(secrets.IssueToken(auth.RoleOperator, "rescue")))
			switch history {
			case "wiped":
				require.NoError(t, os.RemoveAll(first.DataDirectory))
			case "of an earlier release":
				require.NoError(t, os.Remove(filepath.Join(first.DataDirectory, "ledgers-v1")))
				require.NoError(t, os.Remove(filepath.Join(second.DataDirectory, "ledgers-v1")))
				fallthrough
			case "deleted on both":
				require.NoError(t, os.Remove(filepath.Join(first.DataDirectory, "history-v1")))
				require.NoError(t, os.Remove(filepath.Join(second.DataDirectory, "history-v1")))
			}
			require.NoError(t, first.Start(ctx))
			waitUntilConnected(operator, "p2-c0", 0)

			require.NoError(t, second.Start(ctx))

			waitUntilConnected(operator, "p2-c1", 1)
			waitUntilConnected(operator, "p2-c0", 1)
			require.Value(umbrav1.NewBackupServiceClient(operator).FinishRestore(ctx, &umbrav1.FinishRestoreRequest{Force: true}))
			if cells := collectAll(operator.ListCells(ctx, "")); len(cells) != 8 {
				t.Errorf("cells = %v, expected 8", cells)
			}

			// The restore has invalidated the simulator's token.
			request := &umbrav1.PublishTelemetryRequest{Incarnation: uint64(time.Now().UnixNano()), Sequence: 1, ValidUntil: testDeadline, Cells: []*umbrav1.CellTelemetry{
				{Cell: "p2-c1", Platform: "p2", PowerLimitWatts: 300, HeatLimitWatts: 300, SafetyPowerWatts: 200, SafetyHeatWatts: 200, RatedPowerWatts: 2000, RatedHeatWatts: 1900},
			}}
			require.Value(operator.Telemetry.PublishTelemetry(ctx, request))
			tenant := c.Operator.WithToken(require.Value(secrets.IssueToken(auth.RoleTenant, testTenant)))
			spec = newTestSpec(10, "p2")
			spec.Duration = durationpb.New(time.Millisecond)
			require.Value(tenant.Submit(ctx, "later", spec))
			waitForState(t, tenant, "later", umbrav1.TaskState_TASK_STATE_SUCCEEDED)
			if !hasResultCopy() {
				t.Error("p2-c1 has deleted the last copy of the result")
			}
		})
	}
}
