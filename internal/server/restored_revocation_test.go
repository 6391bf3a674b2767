package server

import (
	"fmt"
	"net"
	"os"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestRevocationAfterASecondRestoreCoversCertificatesOfTheFirst(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	file := c.createBackup()
	restoreWithoutCredentials := func() {
		c.destroyServer("s0")
		require.NoError(t, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))
		c.restoreServers(file, nil, "s0")
	}
	revokeAgent := func(name string) {
		require.Value(c.operator.Cluster.RevokeNode(t.Context(), &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: name, Force: true}))
	}
	restoreWithoutCredentials()
	// These revisions outnumber the automatic changes that follow a restore, so the timing of those does not affect the result.
	for index := range 20 {
		revokeAgent(fmt.Sprintf("other-%d", index))
	}
	joinAgent := func() pki.Identity {
		return c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"}, t.TempDir()).Identity()
	}
	revokeAgent("p0-c0")
	identity := joinAgent()

	restoreWithoutCredentials()

	for range 2 {
		revokeAgent(identity.Name)
		if minGeneration := c.nodes["s0"].server.loadView().RevokedNodes[identity.String()]; identity.Generation >= minGeneration {
			t.Fatalf("the revocation covers generations below %d, but the certificate has %d", minGeneration, identity.Generation)
		}
		if identity = joinAgent(); c.nodes["s0"].server.loadView().IsRevoked(identity) {
			t.Fatal("the certificate of a later join is revoked")
		}
	}
}

func TestRestoredServerAdoptsOnlyAuthenticRevocationsOfEarlierCertificates(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	joinAgent := func(name string) *pki.Credentials {
		return c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: name}, t.TempDir())
	}
	peer, revoked := joinAgent("p0-c0"), joinAgent("p0-c1")
	file := c.createBackup()
	for range 2 {
		require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c1", Force: true}))
		c.renewCredentials(peer)
		c.destroyServer("s0")
		require.NoError(t, os.RemoveAll(c.nodes["s0"].config.CredentialsDirectory))
		c.restoreServers(file, nil, "s0")
	}
	rejoined := joinAgent("p0-c1")
	edited := rejoined.Bundle()
	edited.RevokedNodes, edited.RevocationsMAC = map[string]uint64{"agent/p0-c0": 1 << 60}, peer.Bundle().RevocationsMAC
	require.NoError(t, rejoined.Update(edited))

	c.renewCredentials(rejoined)
	c.renewCredentials(peer)

	for _, node := range []*pki.Credentials{peer, revoked, rejoined} {
		if isRevoked := c.nodes["s0"].server.loadView().IsRevoked(node.Identity()); isRevoked != (node == revoked) {
			t.Errorf("IsRevoked(%s, generation %d) = %t", node.Identity(), node.Identity().Generation, isRevoked)
		}
	}
}

func (c *testCluster) renewCredentials(credentials *pki.Credentials) {
	require.WaitUntil(c.t, "the node has made a check", func() bool { return enroll.Renew(c.t.Context(), credentials, new(net.Dialer).DialContext) == nil })
}
