package server

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestInventoryWithAnotherShardsTaskShowsALostMove(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// servedCell has an agent in the backup. p0-c0 sends the inventory.
		servedCell    string
		idOffset      uint64
		expectedShard uint32
		// hasMoved is set if p0 was retired, and added to shard 0, before the backup.
		hasMoved bool
	}{
		"cell that had joined the former shard":  {"p0-c0", 0, 1, false},
		"platform that had no agent":             {"", 0, 1, false},
		"cell that has missed an earlier move":   {"p0-c1", 0, 0, false},
		"another task with the request ID":       {"p0-c0", 1, 0, false},
		"move that the backup has":               {"", 0, 0, true},
		"cell that had followed an earlier move": {"p0-c0", 0, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}}), t.Context()
			if test.hasMoved {
				require.Value(c.operator.Cluster.RetirePlatform(ctx, &umbrav1.RetirePlatformRequest{Platform: "p0"}))
				require.Value(c.operator.Cluster.AddPlatform(ctx, &umbrav1.AddPlatformRequest{Platform: "p0", Shard: new(uint32(0))}))
				server := c.nodes["s0"].server
				require.WaitUntil(t, "the time of the move has passed", func() bool {
					return server.readLedgerTime().UnixMilli() > server.loadView().GetAssignmentTime("p0")+100
				})
			}
			c.publishCells("p0", "p1")
			registration := &ledgerpb.Registration{Cell: "p0-c0", Platform: "p0", Agent: &ledgerpb.Agent{DiskId: 1}}
			if test.servedCell != "" {
				served := &ledgerpb.Registration{Cell: test.servedCell, Platform: "p0", Agent: registration.Agent}
				require.Value(c.nodes["s0"].server.shards.Execute(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: served}}))
			}
			key := &ledgerpb.TaskKey{Tenant: require.Value(c.tenant.Submit(ctx, "job", newTestSpec(10, "p1"))).Tenant, RequestId: "job"}
			task := require.Value(c.nodes["s0"].server.shards.Query(ctx, 1, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})).Tasks[0]
			c.restoreFromBackupAlone(c.createBackup())

			stream := require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).OpenSession(ctx))
			require.NoError(t, stream.Send(&agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{registration}}))
			require.WaitUntil(t, "the agent has its schedule", func() bool { return len(require.Value(stream.Recv()).Updates) > 0 })
			inventory := &ledgerpb.InventoryReport{IsLast: true, Versions: []*ledgerpb.StoredVersion{{ObjectId: task.Id + test.idOffset, Tenant: key.Tenant, RequestId: key.RequestId}}}
			require.NoError(t, stream.Send(&agentpb.SessionRequest{
				Reports: []*agentpb.NumberedReport{{Number: 1, Report: &ledgerpb.Report{Cell: "p0-c0", Kind: &ledgerpb.Report_Inventory{Inventory: inventory}}}},
			}))
			require.WaitUntil(t, "the inventory has its result, or has ended the session", func() bool {
				response, err := stream.Recv()
				return err != nil || len(response.Results) > 0
			})

			if shard := c.nodes["s0"].server.loadView().Platforms["p0"]; shard != test.expectedShard {
				t.Errorf("platform p0 is on shard %d, expected %d", shard, test.expectedShard)
			}
		})
	}
}
