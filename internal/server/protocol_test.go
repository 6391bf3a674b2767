package server

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

func TestNodeOfAnotherProtocolVersionIsToldTheCause(t *testing.T) {
	t.Parallel()
	node := startTestCluster(t, 1, provision.Options{}).nodes["s0"]
	getStatus := func(protocols ...string) error {
		config := node.server.credentials.NewClientConfig(pki.ExpectRole(pki.RoleServer))
		config.NextProtos, config.VerifyConnection = protocols, nil
		connection := require.Value(grpc.NewClient(node.address, grpc.WithTransportCredentials(credentials.NewTLS(config))))
		defer connection.Close()
		return getError(serverpb.NewControlServiceClient(connection).GetStatus(t.Context(), &serverpb.GetStatusRequest{}))
	}

	requireCode(t, codes.OK, getStatus(pki.NodeProtocol))
	requireError(t, codes.FailedPrecondition, "server/s0 does not use protocol version", getStatus("h2"))
	requireError(t, codes.FailedPrecondition, "server/s0 does not use protocol version", getStatus("umbra-99", "h2"))
}
