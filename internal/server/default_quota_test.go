package server

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestNewDefaultQuotaCountsTheTasksOfEveryShard(t *testing.T) {
	t.Parallel()
	c, ctx := startShardedFleet(t), t.Context()
	require.Value(c.Tenant.Submit(ctx, "first", newTestSpec(1000, "p0")))
	waitForState(t, c.Tenant, "first", stateRunning)
	require.Value(c.Operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{DefaultQuota: &umbrav1.Quota{RunningPowerWatts: 1000}}}))
	if second := require.Value(c.Tenant.Submit(ctx, "second", newTestSpec(100, "p1"))); second.Decision.Reason.Code != umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED {
		t.Errorf("decision = %v, expected the reason QUOTA_EXCEEDED", second.Decision)
	}
}
