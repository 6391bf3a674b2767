package simulator

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/server/gateway"
)

// Serve runs a simulator until ctx ends. On apiListener it serves agents, which
// present their certificates, and operators, who present their tokens. It sets
// config.AuthorizeCell, config.AuthorizeOperator and config.Telemetry.
func Serve(ctx context.Context, config Config, node *pki.Credentials, cluster grpc.ClientConnInterface, apiListener, backplaneListener net.Listener) error {
	config.AuthorizeCell = authorizeAgent
	config.AuthorizeOperator = newOperatorCheck(node, umbrav1.NewTokenServiceClient(cluster))
	config.Telemetry = umbrav1.NewTelemetryServiceClient(cluster)
	simulator, err := New(config)
	if err != nil {
		return err
	}
	server := gateway.New(gateway.Config{
		Credentials: node, Logger: simulator.config.Logger,
		// Each method authorizes its caller.
		UnaryInterceptor: func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			return handler(ctx, request)
		},
		StreamInterceptor: func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			return handler(service, stream)
		},
		ServeRaw: func(connection *tls.Conn) { connection.Close() },
		// This ends a stream that is blocked in sending to a frozen agent. Time exceeds the interval of an agent's heartbeats.
		NodeKeepalive: keepalive.ServerParameters{Time: 1500 * time.Millisecond, Timeout: 3 * time.Second},
	})
	simulator.RegisterServices(server)
	go server.Serve(apiListener)
	simulator.Run(ctx, backplaneListener)
	defer server.Close()
	return apiListener.Close()
}

// authorizeAgent returns an error unless the caller's certificate is that of an agent of cell.
func authorizeAgent(ctx context.Context, cell string) error {
	identity, ok := pki.GetCallerIdentity(ctx)
	if !ok {
		return status.Error(codes.Unauthenticated, "the call requires an agent's certificate")
	}
	if err := pki.ExpectCell(cell)(identity); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

const tokenCheckTimeout = 250 * time.Millisecond

// newOperatorCheck asks the servers about a token. Faults are also injected and
// observed while those are down, and then it verifies the signature itself.
func newOperatorCheck(node *pki.Credentials, tokens umbrav1.TokenServiceClient) func(context.Context) error {
	return func(ctx context.Context) error {
		var token string
		if headers := metadata.ValueFromIncomingContext(ctx, "authorization"); len(headers) == 1 {
			token, _ = auth.ExtractBearerToken(headers[0])
		}
		claims, err := auth.ReadUnverifiedClaims(token)
		if err != nil {
			return status.Error(codes.Unauthenticated, err.Error())
		}
		if claims.Role != auth.RoleOperator {
			return status.Errorf(codes.PermissionDenied, "the token's role is %s, expected %s", claims.Role, auth.RoleOperator)
		}
		ctx, cancel := context.WithTimeout(ctx, tokenCheckTimeout)
		defer cancel()
		if _, err := tokens.GetIdentity(ctx, &umbrav1.GetIdentityRequest{}, client.NewTokenOption(token)); err == nil || status.Code(err) == codes.Unauthenticated {
			return err
		}
		verifier := auth.NewVerifier(func(uint32) ed25519.PublicKey { return node.Bundle().TokenPublicKey })
		if _, err := verifier.VerifyToken(token, time.Now()); err != nil {
			return status.Error(codes.Unauthenticated, err.Error())
		}
		return nil
	}
}
