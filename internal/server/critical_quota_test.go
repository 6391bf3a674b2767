package server

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCriticalTaskTakesQuotaFromATaskOfAnotherShard(t *testing.T) {
	t.Parallel()
	for _, quota := range []*umbrav1.Quota{{RunningPowerWatts: 500}, {ReservedEnergyWattHours: 500}} {
		c, ctx := startTwoShards(t), t.Context()
		require.Value(c.operator.Tenants.SetQuota(ctx, &umbrav1.SetQuotaRequest{Tenant: testTenant, Quota: quota}))
		runTask := func(requestID string, shard uint32, priority umbrav1.Priority) {
			platform := fmt.Sprint("p", shard)
			registration := &ledgerpb.Registration{Cell: platform + "-c0", Platform: platform, Agent: &ledgerpb.Agent{DiskId: 1, BootId: 1}}
			spec := newTestSpec(400, platform)
			spec.Priority = priority
			require.Value(c.tenant.Submit(ctx, requestID, spec))
			require.WaitUntil(t, requestID+" runs", func() bool {
				// A registration takes the place of the agent's heartbeats.
				require.Value(c.nodes["s0"].server.shards.Execute(ctx, shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: registration}}))
				return c.getTask(requestID).State == stateRunning
			})
		}
		runTask("batch", 0, umbrav1.Priority_PRIORITY_BATCH)

		runTask("critical", 1, umbrav1.Priority_PRIORITY_CRITICAL)

		if batch := c.getTask("batch"); len(batch.Reservation) > 0 || batch.Decision.Reason.Code != umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED {
			t.Errorf("the batch task is %v, expected one that waits for quota", batch)
		}
	}
}
