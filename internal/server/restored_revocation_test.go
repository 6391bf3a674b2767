package server

import (
	"fmt"
	"os"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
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
	// A certificate's generation is the revision that issued it.
	identity := pki.Identity{Role: pki.RoleAgent, Name: "p0-c0", Generation: c.nodes["s0"].server.loadView().Revision}

	restoreWithoutCredentials()
	revokeAgent(identity.Name)

	var revocationErr error
	if minGeneration := c.nodes["s0"].server.loadView().RevokedNodes[identity.String()]; identity.Generation >= minGeneration {
		revocationErr = fmt.Errorf("the revocation covers generations below %d, but the certificate has %d", minGeneration, identity.Generation)
	}
	require.ExpectedFailure(t, "second-restore-defeats-node-revocation", revocationErr)
}
