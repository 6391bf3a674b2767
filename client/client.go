// Package client is the Go client of Umbra.
//
//	config, err := client.LoadConfig("cluster.json")
//	c, err := client.New(config, client.Options{Token: config.SelectToken("korin-survey")})
//	task, err := c.Submit(ctx, "mosaic-17", spec)
//	task, err = c.Wait(ctx, task.Tenant, task.RequestId, nil)
//
// Every unary call fails over among the servers and is retried while that is
// safe. Errors are gRPC statuses. Reads are linearizable, and watches resume
// from a cursor, so a caller never sees a task's versions out of order. With
// several shards, a call that names a task goes to the leader of its home shard.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"time"

	"google.golang.org/grpc"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// DefaultRetryTimeout is the default of Options.RetryTimeout.
const DefaultRetryTimeout = 30 * time.Second

// Options configures a Client. The zero value is valid.
type Options struct {
	// Token defaults to Config.SelectToken("").
	Token string
	// RetryTimeout bounds a call whose context has no deadline, and the time
	// for which such a watch or transfer tries to reconnect.
	RetryTimeout time.Duration
	// TLS replaces the configuration that Config.CAFile implies.
	TLS *tls.Config
	// DialOptions apply to the connection to each server, after the defaults.
	// An interceptor given here sees every attempt of a call.
	DialOptions []grpc.DialOption
}

// Client calls a cluster with one token. It is safe for concurrent use. It
// implements grpc.ClientConnInterface, so any generated client can wrap it.
type Client struct {
	Tasks     umbrav1.TaskServiceClient
	Platforms umbrav1.PlatformServiceClient
	Schedules umbrav1.ScheduleServiceClient
	Webhooks  umbrav1.WebhookServiceClient
	Fleet     umbrav1.FleetServiceClient
	Telemetry umbrav1.TelemetryServiceClient
	Cluster   umbrav1.ClusterServiceClient
	Tenants   umbrav1.TenantServiceClient
	Tokens    umbrav1.TokenServiceClient
	Policy    umbrav1.PolicyServiceClient

	pool         *endpointPool
	token        grpc.CallOption
	tokenRoutes  *tokenRoutes
	retryTimeout time.Duration
}

// New returns a client of the cluster that config describes. It connects in the background.
func New(config *Config, options Options) (*Client, error) {
	addresses, err := config.parseAddresses()
	if err != nil {
		return nil, err
	}
	tlsConfig := options.TLS
	if tlsConfig == nil {
		if tlsConfig, err = config.LoadTLS(); err != nil {
			return nil, err
		}
	}
	pool, err := newEndpointPool(addresses, tlsConfig, options.DialOptions)
	if err != nil {
		return nil, err
	}
	shared := &Client{pool: pool, retryTimeout: cmp.Or(options.RetryTimeout, DefaultRetryTimeout)}
	return shared.WithToken(cmp.Or(options.Token, config.SelectToken(""))), nil
}

// LoadTLS returns a TLS configuration that trusts only the authorities in CAFile.
func (c *Config) LoadTLS() (*tls.Config, error) {
	authoritiesPEM, err := os.ReadFile(c.CAFile)
	if err != nil {
		return nil, fmt.Errorf("read ca_file: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authoritiesPEM) {
		return nil, fmt.Errorf("ca_file %s holds no PEM certificate", c.CAFile)
	}
	return &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS13}, nil
}

// WithToken returns a client that uses token and shares c's connections. It is cheap.
func (c *Client) WithToken(token string) *Client {
	derived := &Client{pool: c.pool, token: NewTokenOption(token), tokenRoutes: &tokenRoutes{}, retryTimeout: c.retryTimeout}
	derived.Tasks = umbrav1.NewTaskServiceClient(derived)
	derived.Platforms = umbrav1.NewPlatformServiceClient(derived)
	derived.Schedules = umbrav1.NewScheduleServiceClient(derived)
	derived.Webhooks = umbrav1.NewWebhookServiceClient(derived)
	derived.Fleet = umbrav1.NewFleetServiceClient(derived)
	derived.Telemetry = umbrav1.NewTelemetryServiceClient(derived)
	derived.Cluster = umbrav1.NewClusterServiceClient(derived)
	derived.Tenants = umbrav1.NewTenantServiceClient(derived)
	derived.Tokens = umbrav1.NewTokenServiceClient(derived)
	derived.Policy = umbrav1.NewPolicyServiceClient(derived)
	return derived
}

// Connection returns the connection to Config.Endpoints[index]. Calls on it are
// not retried, and need a NewTokenOption.
func (c *Client) Connection(index int) *grpc.ClientConn { return c.pool.endpoints[index].connection }

// Close closes the connections, also those of the clients that share them.
func (c *Client) Close() error { return c.pool.close() }

// NewTokenOption returns a call option that authenticates with token, in place of the client's own.
func NewTokenOption(token string) grpc.CallOption {
	if token == "" {
		return grpc.EmptyCallOption{}
	}
	return grpc.PerRPCCredentials(bearerToken{"authorization": "Bearer " + token})
}

type bearerToken map[string]string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return t, nil
}

func (bearerToken) RequireTransportSecurity() bool { return true }
