package pki

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// PeerWatch closes a connection when its peer's certificate expires, is revoked, or
// loses its authority. A handshake checks those only once, and a connection may last for months.
type PeerWatch struct {
	credentials *Credentials
	state       tls.ConnectionState
	connection  io.Closer
	expiry      *time.Timer
}

// WatchPeer begins to watch connection, whose handshake gave state. Stop the result when connection closes.
func (c *Credentials) WatchPeer(state tls.ConnectionState, connection io.Closer) *PeerWatch {
	watch := &PeerWatch{credentials: c, state: state, connection: connection}
	watch.expiry = time.AfterFunc(time.Until(state.PeerCertificates[0].NotAfter), func() {
		c.watches.Delete(watch)
		connection.Close()
	})
	c.watches.Store(watch, nil)
	// An Update may have followed the handshake.
	watch.closeIfUntrusted()
	return watch
}

// Stop ends the watch, and leaves the connection as it is.
func (w *PeerWatch) Stop() {
	w.expiry.Stop()
	w.credentials.watches.Delete(w)
}

func (w *PeerWatch) closeIfUntrusted() {
	if w.credentials.current.Load().verifyPeer(w.state, func(Identity) error { return nil }) != nil {
		w.Stop()
		// Closing a TLS connection may wait for a blocked write.
		go w.connection.Close()
	}
}

func (c *Credentials) closeUntrustedConnections() {
	for watch := range c.watches.Range {
		watch.(*PeerWatch).closeIfUntrusted()
	}
}

// WatchConnection returns connection with a PeerWatch that its Close stops.
func (c *Credentials) WatchConnection(connection net.Conn, state tls.ConnectionState) net.Conn {
	return watchedConn{connection, c.WatchPeer(state, connection)}
}

// GetWatchedIdentity returns the identity of the peer of connection, which must be a result of WatchConnection.
func GetWatchedIdentity(connection net.Conn) Identity {
	return readIdentity(connection.(watchedConn).watch.state.PeerCertificates[0])
}

type watchedConn struct {
	net.Conn
	watch *PeerWatch
}

func (c watchedConn) Close() error {
	c.watch.Stop()
	return c.Conn.Close()
}

// NewDialOption makes a gRPC client dial a node that verifier accepts, and watch each connection.
func (c *Credentials) NewDialOption(verifier Verifier) grpc.DialOption {
	return grpc.WithTransportCredentials(c.NewClientTransport(verifier))
}

// NewClientTransport returns the credentials of NewDialOption.
func (c *Credentials) NewClientTransport(verifier Verifier) credentials.TransportCredentials {
	return watchingTransport{credentials.NewTLS(c.NewClientConfig(verifier)), c}
}

// NewServerOption makes a gRPC server admit the nodes that verifier accepts, and watch each connection.
func (c *Credentials) NewServerOption(verifier Verifier) grpc.ServerOption {
	return grpc.Creds(watchingTransport{credentials.NewTLS(c.NewServerConfig(verifier)), c})
}

type watchingTransport struct {
	credentials.TransportCredentials
	node *Credentials
}

func (t watchingTransport) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.watch(t.TransportCredentials.ClientHandshake(ctx, authority, raw))
}

func (t watchingTransport) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.watch(t.TransportCredentials.ServerHandshake(raw))
}

func (t watchingTransport) watch(connection net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	return t.node.WatchConnection(connection, info.(credentials.TLSInfo).State), info, nil
}

func (t watchingTransport) Clone() credentials.TransportCredentials {
	return watchingTransport{t.TransportCredentials.Clone(), t.node}
}
