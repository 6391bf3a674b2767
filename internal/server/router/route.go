package router

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/shard"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

const (
	// leaderTimeout is how long calls wait for a shard that has stopped
	// answering. It covers an election. From then on each call fails after one
	// pass over the replicas, so that a client leaves a server that is cut off,
	// and an unavailable shard holds up no stream that also serves other shards.
	leaderTimeout = 700 * time.Millisecond
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
	// outageGap is the time without a failed attempt after which an outage counts as over.
	outageGap = 2 * time.Second
)

// route is what a server knows about one shard.
type route struct {
	replica atomic.Pointer[shard.Replica]
	// lastLeader is the server that last executed a command or a query, or announced its election.
	lastLeader atomic.Pointer[string]
	// elected is closed and replaced at each announcement.
	elected atomic.Pointer[chan struct{}]

	// hostingMutex serializes the opening and closing of the replica.
	hostingMutex sync.Mutex
	// replicaConfig is nil unless the server hosts the shard.
	replicaConfig *shard.Config

	archive archiveProgress

	isFailing       atomic.Bool
	outageMutex     sync.Mutex
	outageStart     time.Time
	lastFailureTime time.Time
}

func (r *Router) getRoute(shardID uint32) *route {
	value, found := r.routes.Load(shardID)
	if !found {
		created := &route{}
		created.elected.Store(new(make(chan struct{})))
		value, found = r.routes.LoadOrStore(shardID, created)
		if !found {
			go r.maintainLinks(shardID)
		}
	}
	return value.(*route)
}

// findLeader returns the likely leader, if any, and a channel that is closed when another becomes known.
func (t *route) findLeader() (leader string, changed <-chan struct{}) {
	changed = *t.elected.Load()
	if replica := t.replica.Load(); replica != nil {
		view := replica.LeaderView()
		leader, changed = view.Leader, view.Changed
	}
	if last := t.lastLeader.Load(); leader == "" && last != nil {
		leader = *last
	}
	return leader, changed
}

func (t *route) recordSuccess(leader string) {
	if last := t.lastLeader.Load(); last == nil || *last != leader {
		t.lastLeader.Store(new(leader))
	}
	if t.isFailing.Load() {
		t.isFailing.Store(false)
	}
}

// recordFailure notes a failed attempt on target, and returns how long the shard has been failing.
func (t *route) recordFailure(target string) time.Duration {
	if last := t.lastLeader.Load(); last != nil && *last == target {
		t.lastLeader.CompareAndSwap(last, nil)
	}
	t.outageMutex.Lock()
	defer t.outageMutex.Unlock()
	now := time.Now()
	if !t.isFailing.Swap(true) || now.Sub(t.lastFailureTime) > outageGap {
		t.outageStart = now
	}
	t.lastFailureTime = now
	return now.Sub(t.outageStart)
}

// routeCall sends a call to the shard's leader, and again to its successor. A
// watch tries the local replica first.
func (r *Router) routeCall(ctx context.Context, call *shardpb.Call) (*shardpb.Answer, error) {
	route := r.getRoute(call.Shard)
	if call.Watch != nil && route.replica.Load() != nil {
		if answer := r.serveCall(ctx, call); answer.Redirect == nil {
			return unwrapAnswer(answer)
		}
	}
	var redirectTarget string
	var previousChanged <-chan struct{}
	for attempt, rotation := 1, 0; ; attempt++ {
		target, changed := route.findLeader()
		// A redirect from before the last change of leader is outdated.
		isRedirected := redirectTarget != "" && changed == previousChanged
		previousChanged = changed
		if isRedirected {
			target = redirectTarget
		} else if replicas := r.listReplicas(target, call.Shard); len(replicas) > 0 {
			target = replicas[rotation%len(replicas)]
			rotation++
		}
		answer := r.sendCall(ctx, target, call, changed)
		if ctx.Err() != nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
		if answer.Redirect == nil {
			if call.Watch == nil {
				route.recordSuccess(target)
			}
			return unwrapAnswer(answer)
		}
		outage := route.recordFailure(target)
		redirectTarget = answer.Redirect.Leader
		if !isRedirected && redirectTarget != "" && redirectTarget != target {
			continue
		}
		redirectTarget = ""
		isOverdue := outage >= leaderTimeout
		if isOverdue && attempt >= len(r.config.ListReplicas(call.Shard)) || r.lifetime.Err() != nil {
			return nil, status.Errorf(codes.Unavailable, "shard %d has had no reachable leader for %v", call.Shard, outage.Round(time.Millisecond))
		}
		if !isOverdue {
			sleepUntil(ctx, min(max(outage/8, minRetryDelay), maxRetryDelay), changed)
		}
	}
}

// listReplicas returns the servers to try in rotation, which is none if the leader is known.
func (r *Router) listReplicas(leader string, shardID uint32) []string {
	if leader != "" {
		return nil
	}
	return r.config.ListReplicas(shardID)
}

func unwrapAnswer(answer *shardpb.Answer) (*shardpb.Answer, error) {
	if answer.ErrorCode != 0 {
		return nil, status.Error(codes.Code(answer.ErrorCode), answer.ErrorMessage)
	}
	return answer, nil
}

// sendCall makes one attempt. Any failure to reach the server is a redirect without a leader.
func (r *Router) sendCall(ctx context.Context, serverName string, call *shardpb.Call, abandon <-chan struct{}) *shardpb.Answer {
	switch serverName {
	case "":
		return makeRedirect("")
	case r.config.Name:
		return r.serveCall(ctx, call)
	default:
		return r.getLink(linkKey{serverName, len(call.Commands) == 0}).forwardCall(ctx, call, abandon)
	}
}

func makeRedirect(leader string) *shardpb.Answer {
	return &shardpb.Answer{Redirect: &shardpb.Redirect{Leader: leader}}
}

// serveCall runs a call on the local replica.
func (r *Router) serveCall(ctx context.Context, call *shardpb.Call) *shardpb.Answer {
	replica := r.Replica(call.Shard)
	if replica == nil {
		return makeRedirect("")
	}
	answer := &shardpb.Answer{}
	err := shard.ErrNotLeader
	switch view := replica.LeaderView(); {
	case call.Watch != nil && view.Leader != "":
		answer.Watch, err = replica.Poll(ctx, call.Watch)
	case call.Watch != nil || view.Term == 0:
	case call.Query != nil:
		if answer.Query, err = replica.Query(ctx, call.Query); err == nil {
			r.getRoute(call.Shard).archive.observeQuery(call.Query, answer.Query)
		}
	default:
		answer.Results, err = replica.Execute(ctx, call.Commands)
	}
	code := status.FromContextError(err).Code()
	switch {
	case err == nil:
		return answer
	case errors.Is(err, shard.ErrNotLeader):
		return makeRedirect(replica.LeaderView().Leader)
	case errors.Is(err, shard.ErrOverloaded):
		code = codes.ResourceExhausted
	case errors.Is(err, store.ErrCursorExpired):
		code = codes.OutOfRange
	case errors.Is(err, store.ErrInvalidPageToken):
		code = codes.InvalidArgument
	case code == codes.Unknown:
		code = codes.Unavailable
	}
	return &shardpb.Answer{ErrorCode: uint32(code), ErrorMessage: err.Error()}
}
