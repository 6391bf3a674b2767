package server

import (
	"crypto/tls"
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/framed"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestFramedSessionServesOnlyAValidAgent(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	c.publishCells("p0")
	register := func(config *tls.Config, cell string) (*framed.Stream, *agentpb.SessionResponse, error) {
		config.NextProtos = []string{pki.FramedProtocol}
		stream, response := framed.NewClient(t.Context(), require.Value(tls.Dial("tcp", c.nodes["s0"].address, config))), &agentpb.SessionResponse{}
		err := stream.SendMsg(&agentpb.SessionRequest{Registrations: []*ledgerpb.Registration{{Cell: cell, Platform: "p0", Agent: &ledgerpb.Agent{}}}})
		for err == nil && len(response.Updates)+len(response.Refusals) == 0 {
			err = stream.RecvMsg(response)
		}
		return stream, response, err
	}
	expectServer := pki.ExpectRole(pki.RoleServer)
	hardware := require.Value(c.secrets.IssueCredentials(t.TempDir(), pki.Identity{Role: pki.RoleHardware, Name: "node"}))
	agent := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"}, t.TempDir())

	if _, response, err := register(require.Value(c.config.LoadTLS()), "p0-c0"); err == nil {
		t.Errorf("a client without a certificate received %v", response)
	}
	_, _, err := register(hardware.NewClientConfig(expectServer), "p0-c0")
	requireCode(t, codes.PermissionDenied, err)
	if _, response, err := register(agent.NewClientConfig(expectServer), "p0-c1"); len(response.Refusals) != 1 {
		t.Errorf("the agent of p0-c0 received %v and error %v for p0-c1, expected a refusal", response, err)
	}
	stream, response, err := register(agent.NewClientConfig(expectServer), "p0-c0")
	if len(response.Updates) != 1 {
		t.Fatalf("the agent of p0-c0 received %v and error %v, expected its schedule", response, err)
	}

	require.Value(c.operator.Cluster.RevokeNode(t.Context(), &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0", Force: true}))
	require.WaitUntil(t, "the revoked agent's session ends", func() bool {
		return stream.SendMsg(&agentpb.SessionRequest{}) != nil || stream.RecvMsg(response) != nil
	})
}
