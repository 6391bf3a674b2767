package enroll

import (
	"context"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/cluster/publication"
)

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
		DialOptions: newPublisherOptions(c.credentials.NewClientTransport(verifier)),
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
