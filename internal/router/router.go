// Package router gives a server one way to use every shard, whether it leads
// the shard, follows it or does not host it.
package router

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// Config configures a Router. Its functions must be safe for concurrent use and must not block.
type Config struct {
	// Name is this server's name.
	Name string
	// Dial returns an authenticated connection to the named server. The caller
	// of New owns, caches and closes the connections.
	Dial func(serverName string) (grpc.ClientConnInterface, error)
	// ListReplicas returns the names of the servers that host a shard. A stale
	// answer works as long as it includes one that knows the leader.
	ListReplicas func(shardID uint32) []string
	// FindAddress returns the address at which agents reach the named server.
	FindAddress func(serverName string) string
	// AuthorizeAgent checks that the peer of ctx may act for the cell, and
	// returns the shard that owns the platform. Its error is a gRPC status.
	AuthorizeAgent func(ctx context.Context, cell, platform string) (shardID uint32, err error)
	// Metrics, if set, receives the metrics of the hosted replicas.
	Metrics prometheus.Registerer
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Router hosts a server's replicas and routes calls to each shard's leader.
// Its methods are safe for concurrent use, and the errors of Execute,
// ExecuteBatch, Query and Watch are gRPC statuses.
type Router struct{}

// New returns a router that hosts no replica.
func New(config Config) *Router { return &Router{} }

// RegisterPeerService registers shardpb.PeerService. The caller restricts it to servers.
func (r *Router) RegisterPeerService(registrar grpc.ServiceRegistrar) {}

// RegisterAgentService registers the agents' session service.
func (r *Router) RegisterAgentService(registrar grpc.ServiceRegistrar) {}

// OpenShard starts a replica, unless the shard already has one here.
func (r *Router) OpenShard(config shard.Config) error { return errors.ErrUnsupported }

// Replica returns the local replica of a shard, or nil.
func (r *Router) Replica(shardID uint32) *shard.Replica { return nil }

// ListShards returns the shards that have a replica here, in ascending order.
func (r *Router) ListShards() []uint32 { return nil }

// DeleteShard stops the local replica of a shard and erases its directory.
func (r *Router) DeleteShard(shardID uint32) error { return errors.ErrUnsupported }

// Close stops every replica.
func (r *Router) Close() error { return nil }

// Execute runs one command; see ExecuteBatch.
func (r *Router) Execute(ctx context.Context, shardID uint32, command *ledgerpb.Command) (*ledgerpb.Result, error) {
	return nil, errors.ErrUnsupported
}

// ExecuteBatch returns the committed result of each command. Overload is the
// result REFUSAL_EXHAUSTED. After a failover it sends the commands again, so
// one may run twice. Commands and results must not be modified afterwards.
func (r *Router) ExecuteBatch(ctx context.Context, shardID uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	return nil, errors.ErrUnsupported
}

// Query runs a linearizable read.
func (r *Router) Query(ctx context.Context, shardID uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	return nil, errors.ErrUnsupported
}

// Watch passes the changes after request.After to deliver, in order and
// without gaps, until ctx ends or an error occurs. It also delivers a result
// without transactions about once a second. An expired cursor is codes.OutOfRange.
func (r *Router) Watch(ctx context.Context, shardID uint32, request *shardpb.WatchRequest, deliver func(*shardpb.WatchResult) error) error {
	return errors.ErrUnsupported
}
