// Package hardware gives an adapter for platform hardware its identity in a
// cluster. docs/telemetry.md is the adapter's contract, and examples/adapter follows it.
package hardware

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// ReadingValidity is for how long an agent runs jobs after it has sent a SenseRequest
// that is then confirmed. It leaves one second of the five in which draw must follow a limit.
const ReadingValidity = 4 * time.Second

// DefaultCoreMilliwatts is the draw of one busy core, unless a CellReading states another.
const DefaultCoreMilliwatts = 7_500

// Each cell reserves an overhead for its agent, with which jobs are still saved and moved after any cut.
const (
	OverheadPowerMilliwatts = 2_000
	// OverheadReceiveMilliwatts is transfer heat, without which a cell could not even receive the answers to what it sends.
	OverheadReceiveMilliwatts = 1_000
	OverheadHeatMilliwatts    = OverheadPowerMilliwatts + OverheadReceiveMilliwatts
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

// NewServerOption returns the credentials of a gRPC server for HardwareService. They admit only
// agents, and close a connection once its certificate expires, is revoked or loses its authority.
func (n *Node) NewServerOption() grpc.ServerOption {
	return n.credentials.NewServerOption(pki.ExpectRole(pki.RoleAgent))
}

// NewServerConfig returns a TLS configuration that admits only agents. It checks a certificate only in the handshake, so prefer NewServerOption.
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

// ReceiveRequests lets a Sense handler select on its stream. After the last
// request, ended delivers the stream's error, or nil if the agent closed it.
func ReceiveRequests(stream umbrav1.HardwareService_SenseServer) (requests <-chan *umbrav1.SenseRequest, ended <-chan error) {
	received, result := make(chan *umbrav1.SenseRequest), make(chan error, 1)
	go func() { result <- forwardRequests(stream, received) }()
	return received, result
}

func forwardRequests(stream umbrav1.HardwareService_SenseServer, requests chan<- *umbrav1.SenseRequest) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case requests <- request:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}
