package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll/enrollpb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

func TestRequestThatArrivesAfterItsTokensRevocationIsRefused(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	holder, server := c.newCaller("operator"), c.nodes["s0"].server
	tokenID := getTokenID(t, c.operator.WithToken(holder.token))
	call := require.Value(holder.connection.NewStream(ctx, &grpc.StreamDesc{}, umbrav1.TokenService_CreateToken_FullMethodName, client.NewTokenOption(holder.token)))
	require.WaitUntil(t, "the call is authorized", func() bool { return server.callsInFlight.Load() > 0 })
	require.Value(c.operator.Tokens.RevokeToken(ctx, &umbrav1.RevokeTokenRequest{Id: tokenID, Force: true}))

	// RecvMsg reports a refusal that has already ended the call.
	_ = call.SendMsg(&umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_OPERATOR})

	requireCode(t, codes.Unauthenticated, call.RecvMsg(&umbrav1.CreateTokenResponse{}))
}

func TestRevocationVoidsEarlierJoinTokens(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	key := require.Value(pki.GenerateKey())
	join := func(token string) error {
		return getError(enrollpb.NewEnrollServiceClient(c.operator.WithToken(token)).Join(ctx, &enrollpb.JoinRequest{PublicKey: key.PublicDER}))
	}
	for _, request := range []*umbrav1.CreateJoinTokenRequest{
		{Role: umbrav1.NodeRole_NODE_ROLE_HARDWARE, Name: "node"},
		{Role: umbrav1.NodeRole_NODE_ROLE_SERVER, Name: "node", Address: c.addNode("node").address},
	} {
		createToken := func() string { return require.Value(c.operator.Cluster.CreateJoinToken(ctx, request)).Token }
		usedToken, unusedToken := createToken(), createToken()
		requireCode(t, codes.OK, join(usedToken))
		requireCode(t, codes.OK, join(usedToken))
		if request.Role == umbrav1.NodeRole_NODE_ROLE_SERVER {
			require.Value(c.operator.Cluster.RemoveServer(ctx, &umbrav1.RemoveServerRequest{Server: request.Name}))
		} else {
			require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: request.Role, Name: request.Name}))
		}

		requireCode(t, codes.Unauthenticated, join(usedToken))
		requireCode(t, codes.Unauthenticated, join(unusedToken))

		if servers := c.nodes["s0"].server.loadView().Servers; len(servers) != 1 {
			t.Errorf("servers = %v, expected only s0", servers)
		}
		requireCode(t, codes.OK, join(createToken()))
	}
}

func TestServerExchangesNoDataWithARevokedAgent(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, provision.Options{}), t.Context()
	credentials := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"}, t.TempDir())
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connect := func() net.Conn {
		raw, accepted := require.Value(net.Dial("tcp", listener.Addr().String())), require.Value(listener.Accept())
		t.Cleanup(func() { raw.Close(); accepted.Close() })
		go func() {
			if connection, _, err := peer.Accept(ctx, accepted, credentials); err == nil {
				_, _ = connection.Write([]byte("logs"))
			}
		}()
		return require.Value(c.nodes["s0"].server.authenticateCell(ctx, raw, "p0-c0"))
	}
	opened, buffer := connect(), make([]byte, 1)
	require.Value(opened.Read(buffer))
	require.Value(opened.Write(buffer))

	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: umbrav1.NodeRole_NODE_ROLE_AGENT, Name: "p0-c0"}))

	for _, connection := range []net.Conn{opened, connect()} {
		requireError(t, codes.Unknown, "is revoked", getError(connection.Write(buffer)))
		requireError(t, codes.Unknown, "is revoked", getError(connection.Read(buffer)))
	}
}

func TestRevocationIsSavedOnceTheDiskAcceptsIt(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	credentialsDirectory, tokenID := c.nodes["s0"].config.CredentialsDirectory, getTokenID(t, c.tenant)
	movedDirectory := filepath.Join(c.directory, "moved")
	requireCode(t, codes.OK, os.Rename(credentialsDirectory, movedDirectory))
	require.Value(c.operator.Tokens.RevokeToken(t.Context(), &umbrav1.RevokeTokenRequest{Id: tokenID, Force: true}))

	requireCode(t, codes.OK, os.Rename(movedDirectory, credentialsDirectory))

	require.WaitUntil(t, "the saved directory has the revocation", func() bool {
		_, isRevoked := require.Value(directory.Load(credentialsDirectory)).RevokedTokens[tokenID]
		return isRevoked
	})
}

func TestRevocationTakesEffectOnANodeThatCannotSaveIt(t *testing.T) {
	t.Parallel()
	c, ctx, dial := startTestCluster(t, 1, provision.Options{}), t.Context(), new(net.Dialer).DialContext
	const role = umbrav1.NodeRole_NODE_ROLE_AGENT
	credentialsDirectory := t.TempDir()
	node := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: role, Name: "p0-c0"}, credentialsDirectory)
	revoked := c.joinNode(&umbrav1.CreateJoinTokenRequest{Role: role, Name: "p0-c1"}, t.TempDir())
	require.Value(c.operator.Cluster.RevokeNode(ctx, &umbrav1.RevokeNodeRequest{Role: role, Name: "p0-c1"}))
	requireCode(t, codes.OK, os.RemoveAll(credentialsDirectory))

	requireError(t, codes.Unknown, "no such file", enroll.Renew(ctx, node, dial))

	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{revoked.Certificate()}}
	requireError(t, codes.Unknown, "is revoked", node.NewClientConfig(pki.ExpectCell("p0-c1")).VerifyConnection(state))
	requireCode(t, codes.OK, errors.Join(os.Mkdir(credentialsDirectory, 0o700), enroll.Renew(ctx, node, dial)))
	if saved := require.Value(pki.LoadCredentials(credentialsDirectory)).Bundle().RevokedNodes; len(saved) != 1 {
		t.Errorf("saved revocations = %v, expected that of p0-c1", saved)
	}
}

func TestOnlyARetryMayRepeatTheFirstStepOfARotation(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	for name, beginRotation := range map[string]func(context.Context) error{
		"token key": func(ctx context.Context) error {
			return getError(c.operator.Tokens.RotateTokenKey(ctx, &umbrav1.RotateTokenKeyRequest{Step: umbrav1.KeyRotationStep_KEY_ROTATION_STEP_BEGIN}))
		},
		"authority": func(ctx context.Context) error {
			return getError(c.operator.Cluster.RotateAuthority(ctx, &umbrav1.RotateAuthorityRequest{Step: umbrav1.RotationStep_ROTATION_STEP_TRUST}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			firstCtx := metadata.AppendToOutgoingContext(t.Context(), client.IdempotencyKeyHeader, "first")
			requireCode(t, codes.OK, beginRotation(firstCtx))
			requireCode(t, codes.OK, beginRotation(firstCtx))
			requireError(t, codes.FailedPrecondition, "already begun", beginRotation(t.Context()))
		})
	}
}
