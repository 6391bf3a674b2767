package server

import (
	"context"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func (c *testCluster) checkRestart(name string) error {
	return getError(c.operator.Cluster.CheckRestart(c.t.Context(), &umbrav1.CheckRestartRequest{Server: name}))
}

func (c *testCluster) restartEachServer() {
	for name, node := range c.nodes {
		require.WaitUntil(c.t, "it is safe to restart "+name, func() bool { return c.checkRestart(name) == nil })
		requireCode(c.t, codes.OK, node.server.Shutdown())
		c.startServer(name)
		c.waitUntilReady()
	}
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, provision.Options{ShardCount: 2})
	stopAndCheck := startLoad(t, c.tenant, newTestSpec(10))
	c.restartEachServer()
	stopAndCheck()
}

func TestWipedServerRejoinsAndRestartCheckProtectsQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, provision.Options{})
	stopAndCheck := startLoad(t, c.tenant, newTestSpec(10))
	c.destroyServer("s0")
	require.WaitUntil(t, "s1 is needed for the quorum", func() bool { return status.Code(c.checkRestart("s1")) == codes.FailedPrecondition })
	c.startServer("s0")
	c.waitForStatus("s0 has caught up", func(cluster *umbrav1.GetClusterResponse) bool { return cluster.Shards[0].Converged })
	require.WaitUntil(t, "s0 leads", func() bool {
		_, err := c.operator.Cluster.TransferLeadership(t.Context(), &umbrav1.TransferLeadershipRequest{Server: "s0"})
		return err == nil && c.waitForLeader(0) == "s0"
	})
	stopAndCheck()
}

func TestDeadServerAndLeaderAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	stopAndCheck := startLoad(t, c.tenant, newTestSpec(10))
	requireCode(t, codes.FailedPrecondition, getError(c.operator.Cluster.RemoveServer(ctx, &umbrav1.RemoveServerRequest{Server: "s0"})))
	c.destroyServer("s0")
	requireCode(t, codes.FailedPrecondition, c.operator.RemoveServer(ctx, "s0", ""))
	c.joinServer("s3")
	requireCode(t, codes.OK, c.operator.RemoveServer(ctx, "s0", "s3"))

	leader := c.waitForLeader(0)
	c.joinServer("s4")
	requireCode(t, codes.OK, c.operator.RemoveServer(ctx, leader, ""))
	c.killServer(leader)
	cluster := c.waitForStatus("the shard has converged", func(cluster *umbrav1.GetClusterResponse) bool { return cluster.Shards[0].Converged })
	if replicas := cluster.Shards[0].DesiredReplicas; len(cluster.Servers) != 3 || len(replicas) != 3 || slices.Contains(replicas, leader) || !slices.Contains(replicas, "s4") {
		t.Errorf("cluster = %v, expected three servers, with s4 in place of %s", cluster, leader)
	}
	stopAndCheck()
}

func TestForcedRecoveryKeepsTheSurvivorsDecisions(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	before := require.Value(c.tenant.Submit(ctx, "before", newTestSpec(10)))
	survivor := c.waitForLeader(0)
	for name := range c.nodes {
		if c.killServer(name); name != survivor {
			c.destroyServer(name)
		}
	}
	requireCode(t, codes.OK, RecoverShard(ctx, c.nodes[survivor].config, 0))
	c.startServer(survivor)
	if after := require.Value(c.tenant.Submit(ctx, "before", newTestSpec(10))); !after.SubmittedAt.AsTime().Equal(before.SubmittedAt.AsTime()) {
		t.Errorf("task = %v, expected %v", after, before)
	}
	for name, node := range c.nodes {
		if node.server == nil {
			c.startServer(name)
		}
	}
	c.waitForStatus("all three vote again", func(cluster *umbrav1.GetClusterResponse) bool { return cluster.Shards[0].Converged })
}

func TestCertificatesAreRenewedBeforeTheyExpire(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{CertificateLifetime: 15 * time.Second})
	agent := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"}, t.TempDir())
	server := c.nodes["s0"].server.credentials
	firstAgent, firstServer := agent.Certificate(), server.Certificate()
	ctx, cancel := context.WithCancel(t.Context())
	var renewal sync.WaitGroup
	renewal.Go(func() { enroll.RunRenewal(ctx, agent, (&net.Dialer{}).DialContext) })
	defer renewal.Wait()
	defer cancel()
	require.WaitUntil(t, "both certificates are renewed", func() bool {
		return agent.Certificate().NotAfter.After(firstAgent.NotAfter) && server.Certificate().NotAfter.After(firstServer.NotAfter)
	})
	if !agent.Identity().HasCell("p0-c0") || !slices.EqualFunc(server.Certificate().IPAddresses, firstServer.IPAddresses, net.IP.Equal) {
		t.Error("a renewal changed the agent's cells or the server's hosts")
	}
}

func TestAuthorityRotationWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	c, ctx, dial := startTestCluster(t, 3, provision.Options{}), t.Context(), (&net.Dialer{}).DialContext
	adapter := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_HARDWARE, Name: "adapter"}, t.TempDir())
	// No server knows of this agent, so no step waits for it.
	absent := require.Value(c.secrets.IssueCredentials(t.TempDir(), pki.Identity{Role: pki.RoleAgent, Name: "absent", Cells: []string{"absent"}}))
	requireCode(t, codes.OK, enroll.Renew(ctx, adapter, dial))
	rotate := func(step umbrav1.RotationStep) error {
		response, err := c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: step})
		if err == nil {
			requireCode(t, codes.OK, os.WriteFile(c.config.CAFile, []byte(response.AuthoritiesPem), 0o600))
			c.connect()
		}
		return err
	}
	oldAuthority := adapter.Bundle().AuthoritiesPEM
	requireCode(t, codes.FailedPrecondition, rotate(umbrav1.RotationStep_ROTATION_STEP_SIGN))
	requireCode(t, codes.OK, rotate(umbrav1.RotationStep_ROTATION_STEP_TRUST))
	for _, step := range []umbrav1.RotationStep{umbrav1.RotationStep_ROTATION_STEP_SIGN, umbrav1.RotationStep_ROTATION_STEP_FINISH} {
		if err := rotate(step); err == nil || !strings.Contains(err.Error(), "hardware/adapter") {
			t.Fatalf("%s: error = %v, expected one that names the adapter", step, err)
		}
		requireCode(t, codes.OK, enroll.Renew(ctx, adapter, dial))
		require.WaitUntil(t, "the servers have followed", func() bool { return rotate(step) == nil })
	}
	c.restartEachServer()
	requireCode(t, codes.OK, enroll.Renew(ctx, adapter, dial))
	if strings.Contains(adapter.Bundle().AuthoritiesPEM, oldAuthority) || enroll.Renew(ctx, absent, dial) == nil {
		t.Error("the old authority is still trusted")
	}
}

func TestDataDirectoryIsPrivateToOneServer(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	if _, err := Start(c.nodes["s0"].config); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("error = %v, expected that the data directory is in use", err)
	}
	if mode := require.Value(os.Stat(c.nodes["s0"].config.DataDirectory)).Mode().Perm(); mode != 0o700 {
		t.Errorf("mode = %v, expected 0700", mode)
	}
}
