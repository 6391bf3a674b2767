package server

import (
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// publishAsHardware publishes a cell with new credentials, which have neither joined nor made a check.
func (c *testCluster) publishAsHardware(name string) *pki.Credentials {
	credentials := require.Value(c.secrets.IssueCredentials(c.t.TempDir(), pki.Identity{Role: pki.RoleHardware, Name: name}))
	connection := require.Value(enroll.DialServer(c.nodes["s0"].address, credentials, pki.ExpectRole(pki.RoleServer), new(net.Dialer).DialContext))
	defer connection.Close()
	require.Value(umbrav1.NewTelemetryServiceClient(connection).PublishTelemetry(c.t.Context(), &umbrav1.PublishTelemetryRequest{
		Incarnation: 1, Sequence: 1, ValidUntil: timestamppb.New(time.Now().Add(time.Hour)),
		Cells: []*umbrav1.CellTelemetry{{Cell: name + "-c0", Platform: name, PowerLimitWatts: 2000, HeatLimitWatts: 1900}},
	}))
	return credentials
}

func TestAuthorityRotationWaitsForOfflineHardwareAfterARestart(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	const role = umbrav1.NodeRole_NODE_ROLE_HARDWARE
	for _, name := range []string{"revoked", "rejoined"} {
		c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: role, Name: name}, t.TempDir())
		require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: role, Name: name}))
	}
	c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: role, Name: "rejoined"}, t.TempDir())
	c.publishAsHardware("publisher")
	c.killServer("s0")
	c.startServer("s0")
	require.Value(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_TRUST}))

	_, err := c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_SIGN})

	requireError(t, codes.FailedPrecondition, "hardware/publisher, hardware/rejoined", err)
	if strings.Contains(err.Error(), "hardware/revoked") {
		t.Errorf("error = %v, expected no wait for the revoked node", err)
	}
}

func TestAuthorityRotationWaitsForAJoinedAgentThatHasNotStarted(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	const role = umbrav1.NodeRole_NODE_ROLE_AGENT
	joined := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: role, Name: "joined"}, t.TempDir())
	c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: role, Name: "revoked"}, t.TempDir())
	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: role, Name: "revoked"}))
	c.killServer("s0")
	c.startServer("s0")
	require.Value(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_TRUST}))
	runSignStep := func() error {
		return getError(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_SIGN}))
	}

	requireError(t, codes.FailedPrecondition, "agent/joined", runSignStep())

	c.renewCredentials(joined)
	require.WaitUntil(t, "the step passes without the revoked agent", func() bool { return runSignStep() == nil })
}

func TestAuthorityRotationWaitsForAnAgentThatJoinedAnEarlierRelease(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	// The name had been revoked before that join.
	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "earlier", Force: true}))
	audit := &ledgerpb.AuditRecord{Action: "Join", Target: "agent/earlier"}
	require.NoError(t, c.nodes["s0"].server.shards.UpdateSetting(ctx, 0, audit, ledger.JoinKeyPrefix+"token", func([]byte) ([]byte, error) { return []byte("public key"), nil }))
	require.Value(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_TRUST}))
	runSignStep := func() error {
		return getError(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_SIGN}))
	}

	requireError(t, codes.FailedPrecondition, "agent/earlier", runSignStep())

	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "earlier", Force: true}))
	require.WaitUntil(t, "the step passes without the revoked agent", func() bool { return runSignStep() == nil })
}

func TestAuthorityRotationWaitsForAnAgentWithOfflineCredentials(t *testing.T) {
	t.Parallel()
	agent := pki.Identity{Role: pki.RoleAgent, Name: "p0-c0", Cells: []string{"p0-c0"}}
	c, ctx := startTestCluster(t, 1, provision.Options{Nodes: []pki.Identity{agent}}), t.Context()
	credentials := require.Value(c.secrets.IssueCredentials(t.TempDir(), agent))
	require.Value(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_TRUST}))
	runSignStep := func() error {
		return getError(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_SIGN}))
	}

	requireError(t, codes.FailedPrecondition, "agent/p0-c0", runSignStep())

	require.NoError(t, enroll.Renew(ctx, credentials, (&net.Dialer{}).DialContext))
	require.WaitUntil(t, "the step passes", func() bool { return runSignStep() == nil })
}

func TestLastServerThatANodeKnowsIsNotRemoved(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	credentials, operator := c.publishAsHardware("publisher"), c.newCaller("operator")
	// The node also knows a server that remains in the directory, but is dead.
	c.joinServer("dead")
	c.killServer("dead")
	require.WaitUntil(t, "s0 has seen a check", func() bool { return enroll.Renew(ctx, credentials, new(net.Dialer).DialContext) == nil })
	c.joinServer("s1")
	requireCode(t, codes.OK, c.operator.SetReplicas(ctx, 0, []string{"s1"}))

	var err error
	require.WaitUntil(t, "the removal succeeds or names the node", func() bool {
		_, err = umbrav1.NewClusterServiceClient(operator.connection).RemoveServer(ctx, &umbrav1.RemoveServerRequest{Server: "s0"}, client.NewTokenOption(operator.token))
		return err == nil || strings.Contains(err.Error(), "hardware/publisher")
	})

	requireCode(t, codes.Unavailable, err)
	require.WaitUntil(t, "the node has made a check", func() bool { return enroll.Renew(ctx, credentials, new(net.Dialer).DialContext) == nil })
	requireCode(t, codes.OK, c.operator.RemoveServer(ctx, "s0", ""))
}

func TestRemovalLeavesANodeEnoughServersToSurviveAFailure(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 3, provision.Options{}), t.Context()
	credentials := c.publishAsHardware("publisher")
	c.joinServer("s3")
	c.joinServer("s4")
	require.NoError(t, c.operator.RemoveServer(ctx, "s1", "s3"))
	require.NoError(t, c.operator.SetReplicas(ctx, 0, []string{"s0", "s3", "s4"}))
	operator := c.newCaller("operator")

	var err error
	require.WaitUntil(t, "the removal succeeds or names the node", func() bool {
		_, err = umbrav1.NewClusterServiceClient(operator.connection).RemoveServer(ctx, &umbrav1.RemoveServerRequest{Server: "s2"}, client.NewTokenOption(operator.token))
		return err == nil || strings.Contains(err.Error(), "hardware/publisher")
	})

	requireCode(t, codes.Unavailable, err)
	require.WaitUntil(t, "the node has made a check", func() bool { return enroll.Renew(ctx, credentials, new(net.Dialer).DialContext) == nil })
	require.NoError(t, c.operator.RemoveServer(ctx, "s2", ""))
}
