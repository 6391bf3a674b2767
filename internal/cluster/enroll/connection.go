package enroll

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/publication"
)

// groundLinkOptions let a handshake and a keepalive cross a slow link that other traffic fills.
var groundLinkOptions = []grpc.DialOption{
	grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
		MinConnectTimeout: 20 * time.Second,
	}),
	grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
}

// dialWithTimeout gives up before TCP's backoff grows long, so that the next attempt soon follows the end of a gap.
func dialWithTimeout(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: 5 * time.Second}).DialContext(ctx, "tcp", address)
}

// Connection is a client of the servers that authenticates with a node's
// certificate. It keeps the credentials current, and follows the server addresses in them.
type Connection struct {
	credentials *pki.Credentials
	stopRenewal context.CancelFunc
	renewal     sync.WaitGroup

	mutex     sync.Mutex
	addresses []string
	cluster   *client.Client
}

// Connect returns a connection, which the caller closes. It does not block.
func Connect(credentials *pki.Credentials) (*Connection, error) {
	c := &Connection{credentials: credentials}
	if _, err := c.getClient(); err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, c.stopRenewal = context.WithCancel(context.Background())
	c.renewal.Go(func() { RunRenewal(ctx, credentials, new(net.Dialer).DialContext) })
	return c, nil
}

// getClient replaces the client if the addresses have changed, which ends its calls in progress.
func (c *Connection) getClient() (*client.Client, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addresses := c.credentials.Bundle().ServerAddresses
	if c.cluster != nil && slices.Equal(addresses, c.addresses) {
		return c.cluster, nil
	}
	verifier := pki.ExpectRole(pki.RoleServer)
	cluster, err := client.New(&client.Config{Endpoints: addresses}, client.Options{
		TLS:         c.credentials.NewClientConfig(verifier),
		DialOptions: append([]grpc.DialOption{c.credentials.NewDialOption(verifier), grpc.WithContextDialer(dialWithTimeout)}, groundLinkOptions...),
	})
	if err != nil {
		return nil, err
	}
	if c.cluster != nil {
		c.cluster.Close()
	}
	c.addresses, c.cluster = addresses, cluster
	return cluster, nil
}

// Invoke implements grpc.ClientConnInterface. It compresses a publication.
func (c *Connection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if telemetry, isPublication := request.(*umbrav1.PublishTelemetryRequest); isPublication {
		request = publication.CompressCells(telemetry)
	}
	for {
		cluster, err := c.getClient()
		if err != nil {
			return err
		}
		err = cluster.Invoke(ctx, method, request, response, options...)
		if err == nil {
			return nil
		}
		if current, _ := c.getClient(); current == cluster || ctx.Err() != nil {
			return err
		}
	}
}

// NewStream implements grpc.ClientConnInterface.
func (c *Connection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	cluster, err := c.getClient()
	if err != nil {
		return nil, err
	}
	return cluster.NewStream(ctx, description, method, options...)
}

// Close stops the renewal, and ends the calls in progress.
func (c *Connection) Close() error {
	c.stopRenewal()
	c.renewal.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cluster.Close()
}
