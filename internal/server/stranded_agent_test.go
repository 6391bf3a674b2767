package server

import (
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestLastServerThatAnUnreachableAgentKnowsIsNotRemoved(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	operator := c.newCaller("operator")
	stream := require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).OpenSession(ctx))
	require.NoError(t, stream.Send(&agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{{Cell: "p0-c0", Platform: "p0", Agent: &ledgerpb.Agent{}}}}))
	require.WaitUntil(t, "the agent has its schedule", func() bool { return len(require.Value(stream.Recv()).Updates) > 0 })
	c.joinServer("s1")
	require.NoError(t, c.operator.SetReplicas(ctx, 0, []string{"s1"}))
	require.WaitUntil(t, "the cell is unreachable", func() bool {
		response, err := c.operator.Fleet.GetCell(ctx, &umbrav1.GetCellRequest{Cell: "p0-c0"})
		return err == nil && response.Cell.State == umbrav1.CellState_CELL_STATE_UNREACHABLE
	})

	var err error
	require.WaitUntil(t, "the removal succeeds or names the cell", func() bool {
		_, err = umbrav1.NewClusterServiceClient(operator.connection).RemoveServer(ctx, &umbrav1.RemoveServerRequest{Server: "s0"}, client.NewTokenOption(operator.token))
		return err == nil || strings.Contains(err.Error(), "cell/p0-c0")
	})

	if err == nil {
		t.Error("s0 was removed, although the agent of p0-c0 knows no other server")
	}
}

func TestReplicaThatHasLeftItsGroupRedirectsAgentsToTheLeader(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	agent := agentpb.NewAgentServiceClient(c.newCaller("agent").connection)
	c.waitUntilConverged()
	c.joinServer("s3")
	// With a dead member the shard does not converge, so s0 keeps its replica.
	c.killServer("s2")
	require.NoError(t, c.operator.SetReplicas(ctx, 0, []string{"s1", "s2", "s3"}))
	require.Value(c.operator.Cluster.TransferLeadership(ctx, &umbrav1.TransferLeadershipRequest{Server: "s3"}))

	require.WaitUntil(t, "s0 redirects to s3", func() bool {
		stream := require.Value(agent.OpenSession(ctx))
		require.NoError(t, stream.Send(&agentpb.SessionRequest{}))
		return require.Value(stream.Recv()).Redirect.GetAddress() == c.nodes["s3"].address
	})
}
