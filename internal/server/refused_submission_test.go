package server

import (
	"strconv"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestRefusedSubmissionChoosesNoShardForItsGroup(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	for group, invalidate := range map[string]func(*umbrav1.TaskSpec){
		"dependency": func(spec *umbrav1.TaskSpec) { spec.DependsOn = []string{"missing"} },
		"artifact": func(spec *umbrav1.TaskSpec) {
			spec.Driver, spec.Inputs = newSpecWithEnvironment("").Driver, []*umbrav1.Input{{Artifact: "missing"}}
		},
	} {
		refused, valid := newTestSpec(10, "p0"), newTestSpec(10, "p1")
		refused.Group, valid.Group = group, group
		invalidate(refused)
		requireError(t, codes.InvalidArgument, `"missing"`, getError(c.tenant.Submit(ctx, group, refused)))

		require.Value(c.tenant.Submit(ctx, group, valid))

		if owner := c.findOwner(group); owner != 1 {
			t.Errorf("the group %q is on shard %d, expected 1", group, owner)
		}
	}
}

func TestNewShardHasAShareOfEachQuota(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	require.Value(c.operator.Tenants.SetQuota(ctx, &umbrav1.SetQuotaRequest{Tenant: testTenant, Quota: &umbrav1.Quota{LiveTasks: 1000}}))
	caller := c.newCaller("operator")
	for shard := uint32(1); shard <= 2; shard++ {
		platform := "p" + strconv.Itoa(int(shard))
		c.addShard(shard, []string{"s0"}, platform)

		_, err := umbrav1.NewTaskServiceClient(caller.connection).SubmitTask(ctx,
			&umbrav1.SubmitTaskRequest{Tenant: testTenant, RequestId: platform, Spec: newTestSpec(10, platform)}, client.NewTokenOption(caller.token))

		requireCode(t, codes.OK, err)
	}
}

func TestRequestIDWithoutATaskIsUsableOnAnotherShard(t *testing.T) {
	t.Parallel()
	c, ctx := startTwoShards(t), t.Context()
	member := newTestSpec(10, "p0")
	member.Group = "group"
	require.Value(c.tenant.Submit(ctx, "first", member))
	member.DependsOn = []string{"missing"}
	requireCode(t, codes.InvalidArgument, getError(c.tenant.Submit(ctx, "second", member)))

	_, err := c.tenant.Submit(ctx, "second", newTestSpec(10, "p1"))

	require.NoError(t, err)
}
