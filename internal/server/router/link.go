package router

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	linkHeartbeatInterval = 100 * time.Millisecond
	// linkTimeout is the silence after which a link counts as broken. A call
	// leaves a leader sooner if a successor is elected.
	linkTimeout = 700 * time.Millisecond
	// linkRepairInterval is how soon a broken link to a possible leader is replaced.
	linkRepairInterval = 500 * time.Millisecond
)

// linkKey separates reads from commands, so that a large result delays no decision.
type linkKey struct {
	serverName string
	isForReads bool
}

// link multiplexes the calls to one server, for all shards, on one stream. A
// broken link is replaced by the next call.
type link struct {
	ctx   context.Context
	calls *outbox[*shardpb.Call]
	// onElection is called when the server announces that it leads a shard.
	onElection func(shardID uint32)

	mutex   sync.Mutex
	lastID  uint64
	waiters map[uint64]chan *shardpb.Answer
	// isSuspect makes calls fail at once, from the failure of the previous link
	// until this one hears from the server.
	isSuspect bool
}

func (r *Router) getLink(key linkKey) *link {
	for {
		value, found := r.links.Load(key)
		if found && (value.(*link).ctx.Err() == nil || r.lifetime.Err() != nil) {
			return value.(*link)
		}
		ctx, cancel := context.WithCancel(r.lifetime)
		l := &link{ctx: ctx, calls: newOutbox[*shardpb.Call](), waiters: map[uint64]chan *shardpb.Answer{}, isSuspect: found}
		l.onElection = func(shardID uint32) {
			if !key.isForReads {
				r.getRoute(shardID).recordElection(key.serverName)
			}
		}
		if found && r.links.CompareAndSwap(key, value, l) || !found && r.storeFirstLink(key, l) {
			go func() {
				defer cancel()
				err := l.run(cancel, func() (grpc.ClientConnInterface, error) { return r.config.Dial(key.serverName) })
				r.config.Logger.Debug("link ended", "server", key.serverName, "error", err)
			}()
			return l
		}
		cancel()
	}
}

// maintainLinks keeps a link for commands open to every other server that hosts the
// shard. A new leader announces itself on it, and its first call waits for no handshake.
func (r *Router) maintainLinks(shardID uint32) {
	for isLive := true; isLive; isLive = sleepUntil(r.lifetime, linkRepairInterval, nil) {
		for _, serverName := range r.config.ListReplicas(shardID) {
			if serverName != r.config.Name {
				r.getLink(linkKey{serverName: serverName})
			}
		}
	}
}

func (r *Router) storeFirstLink(key linkKey, l *link) bool {
	_, found := r.links.LoadOrStore(key, l)
	return !found
}

func (l *link) run(cancel context.CancelFunc, dial func() (grpc.ClientConnInterface, error)) error {
	watchdog := time.AfterFunc(linkTimeout, cancel)
	defer watchdog.Stop()
	connection, err := dial()
	if err != nil {
		return err
	}
	stream, err := shardpb.NewPeerServiceClient(connection).Forward(l.ctx)
	if err != nil {
		return err
	}
	go func() {
		defer cancel()
		_ = l.calls.run(l.ctx, nil, func(calls []*shardpb.Call) error { return stream.Send(&shardpb.ForwardRequest{Calls: calls}) })
	}()
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		watchdog.Reset(linkTimeout)
		l.deliverAnswers(response.Answers)
	}
}

func (l *link) deliverAnswers(answers []*shardpb.Answer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSuspect = false
	for _, answer := range answers {
		if answer.ElectedShard != nil {
			l.onElection(*answer.ElectedShard)
		} else if waiter := l.waiters[answer.Id]; waiter != nil {
			delete(l.waiters, answer.Id)
			waiter <- answer
		}
	}
}

// forwardCall returns the server's answer, or a redirect without a leader if the link breaks or the wait is abandoned.
func (l *link) forwardCall(ctx context.Context, call *shardpb.Call, abandon <-chan struct{}) *shardpb.Answer {
	waiter := make(chan *shardpb.Answer, 1)
	l.mutex.Lock()
	if l.isSuspect {
		l.mutex.Unlock()
		return makeRedirect("")
	}
	l.lastID++
	id := l.lastID
	l.waiters[id] = waiter
	l.mutex.Unlock()
	// An abandoned attempt may still be in another link's outbox, so each attempt has its own message.
	l.calls.add(&shardpb.Call{Id: id, Shard: call.Shard, Commands: call.Commands, Query: call.Query, Watch: call.Watch})
	select {
	case answer := <-waiter:
		return answer
	case <-l.ctx.Done():
	case <-abandon:
	case <-ctx.Done():
	}
	l.mutex.Lock()
	delete(l.waiters, id)
	l.mutex.Unlock()
	return makeRedirect("")
}

// peerService is the other end of a link.
type peerService struct {
	shardpb.UnimplementedPeerServiceServer
	router *Router
}

// RegisterPeerService registers shardpb.PeerService. The caller restricts it to servers.
func (r *Router) RegisterPeerService(registrar grpc.ServiceRegistrar) {
	shardpb.RegisterPeerServiceServer(registrar, &peerService{router: r})
}

func (s *peerService) Forward(stream shardpb.PeerService_ForwardServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	defer context.AfterFunc(s.router.lifetime, func() { cancel(nil) })()
	answers := newOutbox[*shardpb.Answer]()
	s.router.incomingLinks.Store(answers, nil)
	defer s.router.incomingLinks.Delete(answers)
	go func() {
		for {
			request, err := stream.Recv()
			if err != nil {
				cancel(err)
				return
			}
			for _, call := range request.Calls {
				if paceCall := s.router.config.PaceCall; paceCall != nil {
					paceCall()
				}
				go func() {
					answer := s.router.serveCall(ctx, call)
					// The end of ctx is the end of the link, not the call's own error.
					answer.Id = call.Id
					if ctx.Err() == nil {
						answers.add(answer)
					}
				}()
			}
		}
	}()
	send := func(batch []*shardpb.Answer) error { return stream.Send(&shardpb.ForwardResponse{Answers: batch}) }
	if err := send(nil); err != nil {
		return err
	}
	heartbeats := time.NewTicker(linkHeartbeatInterval)
	defer heartbeats.Stop()
	return answers.run(ctx, heartbeats.C, send)
}
