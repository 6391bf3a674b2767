// Package hardware gives an adapter for platform hardware its identity in a
// cluster. docs/telemetry.md is the adapter's contract, and examples/adapter follows it.
package hardware

import (
	"context"
	"crypto/tls"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/enroll"
	"github.com/kobalt-orbital/umbra/internal/pki"
)

// Node is a hardware node. While it is open, it renews its certificate and follows the cluster's servers.
type Node struct {
	// Telemetry fails over and retries, as the calls of package client do.
	Telemetry umbrav1.TelemetryServiceClient

	credentials *pki.Credentials
	connection  *enroll.Connection
}

// Open loads the credentials that `umbra cluster join` wrote to credentialsDirectory.
func Open(credentialsDirectory string) (*Node, error) {
	credentials, err := pki.LoadCredentials(credentialsDirectory)
	if err != nil {
		return nil, err
	}
	if identity := credentials.Identity(); identity.Role != pki.RoleHardware {
		return nil, fmt.Errorf("%s holds the credentials of %s, expected those of a hardware node", credentialsDirectory, identity)
	}
	connection, err := enroll.Connect(credentials)
	if err != nil {
		return nil, err
	}
	return &Node{umbrav1.NewTelemetryServiceClient(connection), credentials, connection}, nil
}

// NewServerConfig returns the TLS configuration of a gRPC server for HardwareService. It admits only agents.
func (n *Node) NewServerConfig() *tls.Config {
	return n.credentials.NewServerConfig(pki.ExpectRole(pki.RoleAgent))
}

// Close closes the connections to the servers.
func (n *Node) Close() error { return n.connection.Close() }

// ListCallerCells returns, in order, the cells of the agent that called a handler of such a server.
func ListCallerCells(ctx context.Context) ([]string, error) {
	agent, ok := pki.GetCallerIdentity(ctx)
	if !ok || agent.Role != pki.RoleAgent {
		return nil, status.Error(codes.Unauthenticated, "the call requires an agent's certificate")
	}
	return agent.Cells, nil
}
