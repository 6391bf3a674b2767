package server

import (
	"testing"

	"google.golang.org/grpc/codes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll/enrollpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestRestoreRevivesNoJoinToken(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	createToken := func() string {
		return require.Value(c.operator.Cluster.CreateJoinToken(ctx, &umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"})).Token
	}
	joinWithNewKey := func(token string) error {
		return getError(enrollpb.NewEnrollServiceClient(c.operator.WithToken(token)).Join(ctx, &enrollpb.JoinRequest{PublicKey: require.Value(pki.GenerateKey()).PublicDER}))
	}
	token := createToken()
	file := c.createBackup()
	requireCode(t, codes.OK, joinWithNewKey(token))

	c.destroyServer("s0")
	c.restoreServers(file, nil, "s0")

	requireCode(t, codes.FailedPrecondition, joinWithNewKey(token))
	requireCode(t, codes.OK, joinWithNewKey(createToken()))
}
