// Package router gives a server one way to use every shard, whether it leads
// the shard, follows it or does not host it.
package router

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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
	// returns the shard that owns the platform. For LocatePlatforms, cell is
	// empty and any agent passes. Its error is a gRPC status or, for a cell, may wrap shard.ErrPlatformMoved.
	// previousShard is the platform's shard as the agent knows it, or nil.
	AuthorizeAgent func(ctx context.Context, cell, platform string, previousShard *PreviousShard) (shardID uint32, err error)
	// IsOwnedElsewhere reports whether the platform belongs to another shard, which ends the sessions of its cells with shardID.
	IsOwnedElsewhere func(platform string, shardID uint32) bool
	// InspectInventory precedes each part of an inventory for shardID from an agent without a registration time. An error ends the session.
	InspectInventory func(ctx context.Context, shardID uint32, cell string, inventory *ledgerpb.InventoryReport) error
	// DelegateAgent returns the context of a call to another server on behalf of the peer of ctx. Without it, no session is relayed.
	DelegateAgent func(ctx context.Context) context.Context
	// OpenScheduledTask, if set, returns a task as its cell's agent receives it. An error ends the session.
	OpenScheduledTask func(*ledgerpb.Task) (*ledgerpb.Task, error)
	// PaceCall, if set, runs before each call that another server has forwarded. It alone may block, which holds that server back.
	PaceCall func()
	// Metrics, if set, receives the metrics of the hosted replicas.
	Metrics prometheus.Registerer
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Router hosts a server's replicas and routes calls to each shard's leader.
// Its methods are safe for concurrent use, and the errors of Execute,
// ExecuteBatch, Query and Watch are gRPC statuses.
type Router struct {
	config Config
	// lifetime ends with Close.
	lifetime context.Context
	end      context.CancelFunc

	routes sync.Map // shard ID -> *route
	links  sync.Map // linkKey -> *link
	// incomingLinks is the set of the outboxes of other servers' links to this one.
	incomingLinks sync.Map
	// renewalRequest is that of the last RequestRenewals, or nil.
	renewalRequest atomic.Pointer[renewalRequest]
}

// New returns a router that hosts no replica.
func New(config Config) *Router {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	r := &Router{config: config}
	r.lifetime, r.end = context.WithCancel(context.Background())
	if config.Metrics != nil {
		config.Metrics.MustRegister(newCollector(r))
	}
	return r
}

// FindLeader returns the name of the server that probably leads the shard, or "".
func (r *Router) FindLeader(shardID uint32) string {
	leader, _ := r.getRoute(shardID).findLeader()
	return leader
}

// ExecuteBatch returns the committed result of each command. Overload is the
// result REFUSAL_EXHAUSTED. After a failover it sends the commands again, so
// one may run twice. Commands and results must not be modified afterwards.
func (r *Router) ExecuteBatch(ctx context.Context, shardID uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	answer, err := r.routeCall(ctx, &shardpb.Call{Shard: shardID, Commands: commands})
	return answer.GetResults(), err
}

// Query runs a linearizable read.
func (r *Router) Query(ctx context.Context, shardID uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	answer, err := r.routeCall(ctx, &shardpb.Call{Shard: shardID, Query: query})
	return answer.GetQuery(), err
}

// Watch passes the changes after request.After to deliver, in order and
// without gaps, until ctx ends or an error occurs. It also delivers a result
// without transactions about once a second. An expired cursor is codes.OutOfRange.
func (r *Router) Watch(ctx context.Context, shardID uint32, request *shardpb.WatchRequest, deliver func(*shardpb.WatchResult) error) error {
	for after, taskOffset := request.After, request.TaskOffset; ; {
		poll := &shardpb.WatchRequest{After: after, TaskOffset: taskOffset, Tasks: request.Tasks, Cells: request.Cells, Settings: request.Settings}
		answer, err := r.routeCall(ctx, &shardpb.Call{Shard: shardID, Watch: poll})
		if err != nil {
			return err
		}
		after = answer.Watch.GetSequence()
		if taskOffset != nil {
			taskOffset = new(answer.Watch.GetTaskOffset())
		}
		if err := deliver(answer.Watch); err != nil {
			return err
		}
	}
}

// sleepUntil waits for the duration or for a channel to close, and reports whether ctx is still live.
func sleepUntil(ctx context.Context, duration time.Duration, interrupt <-chan struct{}) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-interrupt:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
