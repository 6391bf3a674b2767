package server

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/quota"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestQuotaSharesMoveWhileAnotherShardIsDown(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}}), t.Context()
	c.publishCells("p0")
	c.joinServer("s1")
	c.addShard(2, []string{"s1"}, "p4")
	require.Value(c.operator.Tenants.SetQuota(ctx, &umbrav1.SetQuotaRequest{Tenant: testTenant, Quota: &umbrav1.Quota{RunningPowerWatts: 900}}))
	c.killServer("s1")

	require.Value(c.tenant.Submit(ctx, c.findRequestID(0), newTestSpec(400, "p0")))

	require.WaitUntil(t, "shard 0 has 400 W, and half of the 200 W that the available shards have left", func() bool {
		// Without an agent the task never starts, and the shares are even again after the next visit.
		registration := &ledgerpb.Registration{Cell: "p0-c0", Platform: "p0", Agent: &ledgerpb.Agent{DiskId: 1, BootId: 1}}
		require.Value(c.nodes["s0"].server.shards.Execute(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: registration}}))
		accounts := require.Value(c.nodes["s0"].server.escrow.ReadAccounts(ctx, testTenant, 2))
		return accounts[0].Share.RunningPower == 500e3 && accounts[1].Share.RunningPower == 100e3
	})
}

func TestNewLeaderRecoversTheShareInTransitToADeadShard(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0", "p2"}}), t.Context()
	c.joinServer("s1")
	c.joinServer("s2")
	c.addShard(1, []string{"s1"}, "p1", "p3")
	c.addShard(2, []string{"s2"}, "p4")
	require.Value(c.operator.Tenants.SetQuota(ctx, &umbrav1.SetQuotaRequest{Tenant: testTenant, Quota: &umbrav1.Quota{RunningPowerWatts: 900}}))
	c.killServer("s2")
	// The leader of shard 1 would take over the shares while shard 0 restarts, which invalidates the usage bounds.
	c.killServer("s1")
	server := c.nodes["s0"].server
	// The leader has lowered a share for a waiter of the dead shard.
	lowered := proto.CloneOf(require.Value(server.escrow.ReadAccounts(ctx, testTenant, 1))[0].Share)
	lowered.RunningPower = 100e3
	require.Value(server.shards.Execute(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_SetQuota{SetQuota: lowered}}))
	c.killServer("s0")

	c.startServer("s0")

	require.WaitUntil(t, "shard 0 has 300 W", func() bool {
		accounts, err := c.nodes["s0"].server.escrow.ReadAccounts(ctx, testTenant, 1)
		return err == nil && accounts[0].Share.RunningPower == 300e3
	})
	c.startServer("s1")
	require.WaitUntil(t, "the available shards have 600 W", func() bool {
		accounts, err := c.nodes["s0"].server.escrow.ReadAccounts(ctx, testTenant, 2)
		return err == nil && accounts[0].Share.RunningPower+accounts[1].Share.RunningPower == 600e3
	})
}

func TestQuotaSharesMoveWhileShardZeroIsDown(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 1, Platforms: []string{"p0", "p1"}}), t.Context()
	c.joinServer("s1")
	c.addShard(1, []string{"s1"}, "p2")
	c.addShard(2, []string{"s1"}, "p3")
	require.Value(c.operator.Tenants.SetQuota(ctx, &umbrav1.SetQuotaRequest{Tenant: testTenant, Quota: &umbrav1.Quota{RunningPowerWatts: 900}}))
	c.killServer("s0")

	shards := c.nodes["s1"].server.shards
	spec := &ledgerpb.Spec{Power: 400e3, MinPower: 400e3, Duration: 1000, MaxDuration: 1000, Deadline: time.Now().Add(time.Hour).UnixMilli(), Priority: umbrav1.Priority_PRIORITY_STANDARD}
	require.Value(shards.Execute(ctx, 1, &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{Tenant: testTenant, RequestId: "waiter", Spec: spec}}}))

	require.WaitUntil(t, "shard 1 has a share of 400 W", func() bool {
		registration := &ledgerpb.Registration{Cell: "p2-c0", Platform: "p2", Agent: &ledgerpb.Agent{DiskId: 1, BootId: 1}}
		require.Value(shards.Execute(ctx, 1, &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: registration}}))
		return require.Value(shards.Query(ctx, 1, &shardpb.Query{Kind: &shardpb.Query_Account{Account: testTenant}})).Quotas[0].RunningPower >= spec.Power
	})

	c.startServer("s0")

	require.WaitUntil(t, "the leader of shard 0 has taken over every share", func() bool {
		accounts, err := c.nodes["s0"].server.escrow.ReadAccounts(ctx, testTenant, 3)
		return err == nil && !slices.ContainsFunc(accounts, func(account quota.Account) bool { return account.Share.CoordinatorId != 0 })
	})
}
