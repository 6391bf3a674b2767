package agent

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"

	"github.com/kobalt-orbital/umbra/internal/base/framed"
	"github.com/kobalt-orbital/umbra/internal/base/progress"
	"github.com/kobalt-orbital/umbra/internal/cluster/enroll"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

const (
	// transportTimeout replaces gRPC's limits on a handshake and on unacknowledged data
	// (TCP_USER_TIMEOUT), which would end the fleet's connections all at the same time.
	transportTimeout = time.Minute
	// idleTimeout closes a gRPC connection without calls, which costs the server more memory than a session does.
	idleTimeout = 30 * time.Second
)

// messageStream carries the messages of OpenSession.
type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

// dialServer returns a connection that is established on first use.
func (a *agent) dialServer(address string, dial progress.DialFunc) (*grpc.ClientConn, error) {
	return enroll.DialServer(address, a.Credentials, pki.ExpectRole(pki.RoleServer), dial,
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: transportTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: transportTimeout, Timeout: transportTimeout}),
		grpc.WithIdleTimeout(idleTimeout))
}

// measureDial returns a dial function that takes TCP's handshake as a round trip, and extends the watchdog's timeout for it.
func (a *agent) measureDial(timer *linkTimer, watchdog *progress.Watchdog, timeout time.Duration) progress.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		startedAt := a.getTime()
		connection, err := a.Dial(ctx, network, address)
		if err == nil {
			timer.addSample(a.getTime() - startedAt)
			watchdog.SetTimeout(timeout + timer.getAllowance())
		}
		return connection, err
	}
}

// openSession returns a stream that lasts until ctx ends.
func (a *agent) openSession(ctx context.Context, address string, dial progress.DialFunc) (messageStream, error) {
	tcpConnection, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := a.Credentials.NewClientConfig(pki.ExpectRole(pki.RoleServer))
	config.NextProtos = []string{pki.FramedProtocol, "h2"}
	connection := tls.Client(tcpConnection, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		tcpConnection.Close()
		return nil, err
	}
	return framed.NewClient(ctx, a.Credentials.WatchConnection(framed.Conn{Conn: connection}, connection.ConnectionState())), nil
}
