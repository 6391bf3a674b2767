package server

import (
	"context"
	"slices"
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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
		return slices.Equal(c.readPowerShares("s0", 2), []int64{500e3, 100e3})
	})
}

func (c *testCluster) readPowerShares(serverName string, shardCount uint32) (shares []int64) {
	accounts, err := c.nodes[serverName].server.escrow.ReadAccounts(context.Background(), testTenant, shardCount)
	if err != nil {
		return nil
	}
	for _, account := range accounts {
		shares = append(shares, ledger.ComputeQuotaShare(account.QuotaReport.Record, account.QuotaReport)[ledger.QuotaPower])
	}
	return shares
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
		report := require.Value(shards.Query(ctx, 1, &shardpb.Query{Kind: &shardpb.Query_Account{Account: testTenant}})).QuotaReport
		return ledger.ComputeQuotaShare(report.Record, report)[ledger.QuotaPower] >= spec.Power
	})

	c.startServer("s0")

	require.WaitUntil(t, "the shares sum to the total", func() bool {
		shares := c.readPowerShares("s0", 3)
		return shares != nil && shares[0]+shares[1]+shares[2] == 900e3
	})
}
