package server

import (
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
)

func TestRequeuedTaskNamesEachOfItsApprovers(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	require.Value(c.operator.Policy.UpdatePolicy(ctx, &umbrav1.UpdatePolicyRequest{Policy: &umbrav1.Policy{ApprovalThresholdWatts: new(900.0)}}))
	denyTask := func(approver string) {
		tasks := c.operator.WithToken(require.Value(c.secrets.IssueToken(auth.RoleApprover, approver))).Tasks
		require.Value(tasks.ApproveTask(ctx, &umbrav1.ApproveTaskRequest{Tenant: testTenant, RequestId: "task"}))
	}
	require.Value(c.tenant.Submit(ctx, "task", newTestSpec(1000)))
	denyTask("first-approver")
	require.Value(c.tenant.Tasks.RequeueTask(ctx, &umbrav1.RequeueTaskRequest{RequestId: "task"}))
	denyTask("second-approver")

	var approvers []string
	for _, decision := range require.Value(c.tenant.Tasks.ListDecisions(ctx, &umbrav1.ListDecisionsRequest{RequestId: "task"})).Decisions {
		approvers = append(approvers, decision.Verdict.GetApprover())
	}
	if expected := []string{"", "first-approver", "", "second-approver"}; !slices.Equal(approvers, expected) {
		t.Errorf("approvers of the decisions = %q, expected %q", approvers, expected)
	}
}
