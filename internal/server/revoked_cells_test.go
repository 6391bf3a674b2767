package server

import (
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestAuthorityRotationDoesNotWaitForTheCellsOfARevokedAgent(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	const role = umbrav1.NodeRole_NODE_ROLE_AGENT
	c.publishCells("p0", "p1")
	for name, cell := range map[string]string{"rack": "p0-c0", "p1-c0": "p1-c0"} {
		c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: role, Name: name, Cells: []string{cell}}, t.TempDir())
		registration := &ledgerpb.Registration{Cell: cell, Platform: cell[:2], Agent: &ledgerpb.Agent{Address: "127.0.0.1:1", DiskId: 1, BootId: 1}}
		require.Value(c.nodes["s0"].server.shards.Execute(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: registration}}))
	}
	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: role, Name: "rack"}))
	c.killServer("s0")
	c.startServer("s0")
	require.Value(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_TRUST}))
	runSignStep := func() error {
		return getError(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_SIGN}))
	}

	requireError(t, codes.FailedPrecondition, "cell/p1-c0", runSignStep())

	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: role, Name: "p1-c0", Force: true}))
	require.WaitUntil(t, "the step passes without the revoked agents", func() bool { return runSignStep() == nil })
}

func TestAuthorityRotationDoesNotWaitForAnAgentThatIsRevokedAfterARestart(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	const role = umbrav1.NodeRole_NODE_ROLE_AGENT
	c.publishCells("p0")
	c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: role, Name: "rack", Cells: []string{"p0-c0"}}, t.TempDir())
	server := c.nodes["s0"].server
	registration := &ledgerpb.Registration{Cell: "p0-c0", Platform: "p0", Agent: &ledgerpb.Agent{Address: "127.0.0.1:1", DiskId: 1, BootId: 1}}
	require.Value(server.shards.Execute(ctx, 0, &ledgerpb.Command{Kind: &ledgerpb.Command_Register{Register: registration}}))
	require.WaitUntil(t, "the agent's cells are stored", func() bool {
		return len(require.Value(server.shards.ListSettings(ctx, revokedCellsKeyPrefix))) > 0
	})
	c.killServer("s0")
	c.startServer("s0")

	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: role, Name: "rack", Force: true}))

	require.Value(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_TRUST}))
	require.WaitUntil(t, "the step passes without the revoked agent", func() bool {
		return getError(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_SIGN})) == nil
	})
}
