package server

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestUpgradeWaitsForEveryServerAndKeepsTheSealingKeys(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, provision.Options{})
	c.killServer("s2")
	expectedKeys := c.nodes["s0"].server.loadView().SealingKeys
	for _, node := range c.nodes {
		released := require.Value(directory.Load(node.config.CredentialsDirectory))
		released.FormatVersion = 2
		requireCode(t, codes.OK, released.Save(node.config.CredentialsDirectory))
		if node.server != nil {
			node.server.currentView.Store(directory.NewView(released))
		}
	}
	leader := c.nodes[c.waitForLeader(0)].server
	if leader.upgradeCluster(t.Context()); leader.isUpgraded() {
		t.Fatal("the directory was upgraded while the directory of s2 was unknown")
	}

	c.startServer("s2")
	for name, node := range c.nodes {
		require.WaitUntil(t, name+" is upgraded", node.server.isUpgraded)
		if !slices.EqualFunc(node.server.loadView().SealingKeys, expectedKeys, slices.Equal) {
			t.Errorf("the upgrade changed the sealing keys of %s", name)
		}
	}
}

func (s *Server) isUpgraded() bool { return s.loadView().FormatVersion == directory.FormatVersion }
