package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

// peerTimeout bounds a call to another server whose answer is optional.
const peerTimeout = time.Second

// peerConnections caches a gRPC connection to each server. The zero value is valid.
type peerConnections struct {
	mutex sync.Mutex
	// A server that joins again at another address gets a new connection.
	connections map[peerKey]*grpc.ClientConn
	isClosed    bool
}

type peerKey struct{ name, address string }

func (p *peerConnections) close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	var errs []error
	for _, connection := range p.connections {
		errs = append(errs, connection.Close())
	}
	return errors.Join(errs...)
}

// closeRemoved closes the connections to servers that current does not list.
func (p *peerConnections) closeRemoved(current *directory.View) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, connection := range p.connections {
		if current.FindServer(key.name).GetAddress() != key.address {
			connection.Close()
			delete(p.connections, key)
		}
	}
}

// dialPeer returns the connection to the named server, which may be this one. It does not block.
func (s *directoryCache) dialPeer(name string) (grpc.ClientConnInterface, error) {
	key := peerKey{name, s.loadView().FindServer(name).GetAddress()}
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	if key.address == "" || s.peers.isClosed {
		return nil, status.Errorf(codes.Unavailable, "server %s is not in the directory of server %s", name, s.name)
	}
	if connection := s.peers.connections[key]; connection != nil {
		return connection, nil
	}
	connection, err := enroll.DialServer(key.address, s.credentials, s.expectServer(name), s.dial)
	if err != nil {
		return nil, err
	}
	if s.peers.connections == nil {
		s.peers.connections = map[peerKey]*grpc.ClientConn{}
	}
	s.peers.connections[key] = connection
	return connection, nil
}

// callServer calls the ControlService of the named server.
func callServer[R any](s *directoryCache, name string, call func(serverpb.ControlServiceClient) (R, error)) (R, error) {
	connection, err := s.dialPeer(name)
	if err != nil {
		var zero R
		return zero, err
	}
	return call(serverpb.NewControlServiceClient(connection))
}

// serverAnswer is one server's answer to callEveryServer.
type serverAnswer[R any] struct {
	name, address string
	response      R
	err           error
}

// callEveryServer calls every server concurrently, this one included, for at most peerTimeout.
func callEveryServer[R any](ctx context.Context, s *directoryCache, call func(context.Context, serverpb.ControlServiceClient) (R, error)) []serverAnswer[R] {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	servers := s.loadView().Servers
	answers := make([]serverAnswer[R], len(servers))
	var calls sync.WaitGroup
	for index, server := range servers {
		calls.Go(func() {
			response, err := callServer(s, server.Name, func(control serverpb.ControlServiceClient) (R, error) { return call(ctx, control) })
			answers[index] = serverAnswer[R]{server.Name, server.Address, response, err}
		})
	}
	calls.Wait()
	return answers
}

func (s *directoryCache) dialRaftConnection(ctx context.Context, name string) (net.Conn, error) {
	peer := s.loadView().FindServer(name)
	if peer == nil {
		return nil, fmt.Errorf("server %s is not in the directory", name)
	}
	tcpConnection, err := s.dial(ctx, "tcp", peer.Address)
	if err != nil {
		return nil, err
	}
	config := s.credentials.NewClientConfig(s.expectServer(name))
	config.NextProtos = []string{pki.RaftProtocol}
	connection := tls.Client(tcpConnection, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		tcpConnection.Close()
		return nil, err
	}
	return s.credentials.WatchConnection(connection, connection.ConnectionState()), nil
}

func (s *Server) acceptRaftConnection(connection *tls.Conn) {
	identity, _ := pki.GetPeerIdentity(connection.ConnectionState())
	if s.expectServer(identity.Name)(identity) != nil {
		connection.Close()
		return
	}
	s.host.Accept(identity.Name, connection)
}

// expectServer accepts the named server unless its certificate is revoked.
func (s *directoryCache) expectServer(name string) pki.Verifier {
	return func(identity pki.Identity) error {
		if s.loadView().IsRevoked(identity) {
			return fmt.Errorf("the certificate of %s is revoked", identity)
		}
		return pki.ExpectServer(name)(identity)
	}
}
