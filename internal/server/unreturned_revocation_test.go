package server

import (
	"errors"
	"os"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoredServerRefusesARevokedNodeThatConnectsFirst(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	agent := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"}, t.TempDir())
	file := c.createBackup()
	require.Value(c.operator.Cluster.RevokeNode(t.Context(), &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0", Force: true}))
	c.destroyServer("s0")
	require.NoError(t, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))

	c.restoreServers(file, nil, "s0")

	var violation error
	if !c.nodes["s0"].server.loadView().IsRevoked(agent.Identity()) {
		violation = errors.New("the certificate of the revoked agent is valid again")
	}
	require.ExpectedFailure(t, "restore-revives-revoked-node", violation)
}

func TestRevocationHasAConnectedAgentFetchTheList(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	stream := require.Value(agentpb.NewAgentServiceClient(c.newCaller("agent").connection).OpenSession(t.Context()))
	require.NoError(t, stream.Send(&agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{{Cell: "p0-c0", Platform: "p0", Agent: &ledgerpb.Agent{}}}}))
	if response := require.Value(stream.Recv()); response.IsRenewalDue {
		t.Fatalf("response = %v, expected no renewal before a revocation", response)
	}

	require.Value(c.operator.Cluster.RevokeNode(t.Context(), &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "stolen", Force: true}))

	require.WaitUntil(t, "the agent is asked to renew", func() bool {
		require.NoError(t, stream.Send(&agentpb.SessionRequest{}))
		return require.Value(stream.Recv()).IsRenewalDue
	})
}
