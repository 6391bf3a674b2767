package server

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
)

func TestPlanFindsAFinishedDependencyOnTheShardOfItsGroup(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{Platforms: []string{"p0", "p1"}}), t.Context()
	c.publishCells("p0", "p1")
	c.addShard(1, nil, "p2", "p3")
	for index := range 8 {
		group := fmt.Sprint("group", index)
		require.Value(c.tenant.Tasks.SubmitTask(ctx, newMemberRequest(group, group)))
		require.Value(c.tenant.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{RequestId: group}))
		planned := require.Value(c.tenant.Tasks.PlanTask(ctx, &umbrav1.PlanTaskRequest{Spec: newMemberRequest(group, "", group).Spec}))
		if code := planned.Decision.Reason.Code; code != umbrav1.ReasonCode_REASON_CODE_DEPENDENCY_FAILED {
			t.Errorf("reason of the plan in %s = %v, expected DEPENDENCY_FAILED", group, code)
		}
	}
}

func TestPlanHasTheOutcomeOfTheShardThatDecidesTheSubmission(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	// The task is too large for both shards, whose largest cells differ. So its rejection shows which one has decided.
	require.Value(c.operator.Telemetry.PublishTelemetry(ctx, &umbrav1.PublishTelemetryRequest{Incarnation: 1, Sequence: 1, ValidUntil: timestamppb.New(time.Now().Add(time.Hour)),
		Cells: []*umbrav1.CellTelemetry{{Cell: "p1-c2", Platform: "p1", PowerLimitWatts: 9000, HeatLimitWatts: 9000, RatedPowerWatts: 9000, RatedHeatWatts: 9000}}}))
	// Until a server's probes have shown the cells of both shards, it sends every new group to one of them.
	for name, node := range c.nodes {
		require.WaitUntil(t, name+" plans groups on both shards", func() bool {
			availableAmounts := map[int64]bool{}
			for index := range 20 {
				spec := newTestSpec(20_000)
				spec.Group = fmt.Sprint("group", index)
				submit := &ledgerpb.SubmitCommand{Tenant: testTenant, Spec: require.Value(convert.ToLedgerSpec(spec))}
				availableAmounts[require.Value(node.server.submissions.PlanSubmission(ctx, submit)).Task.Decision.Available] = true
			}
			return len(availableAmounts) > 1
		})
	}
	for index := range 20 {
		spec := newTestSpec(20_000)
		spec.Group = fmt.Sprint("group", index)

		planned := require.Value(c.tenant.Tasks.PlanTask(ctx, &umbrav1.PlanTaskRequest{Spec: spec})).Decision

		if decided := require.Value(c.tenant.Submit(ctx, spec.Group, spec)).Decision; planned.Outcome != decided.Outcome || planned.Reason.Available != decided.Reason.Available {
			t.Errorf("the plan for %s is %v, and the decision %v", spec.Group, planned.Outcome, decided.Outcome)
		}
	}
}
