package server

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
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
