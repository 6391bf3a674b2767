package client

import (
	"context"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

// minSuccessorPollInterval grows to an eighth of the time that a stream has had no response.
const minSuccessorPollInterval = 15 * time.Millisecond

// pollForSuccessor ends the stream as soon as another server names a different leader of its shard.
// The stream's own server cannot say so if it is paused or cut off. It returns at the next response.
func (s *shardStream) pollForSuccessor() {
	defer s.isPolling.Store(false)
	pool, startedAt := s.queue.client.pool, time.Now()
	responseCount := s.responseCount.Load()
	for s.isWaitingSince(responseCount) {
		other := pool.selectEndpoint([]*endpoint{s.server})
		if other == nil {
			return
		}
		if routes := s.fetchRoutesFrom(other); s.namesSuccessor(routes) {
			s.queue.client.acceptRoutes(routes)
			s.cancel(errSilent)
		}
		if !wait.Sleep(s.ctx, max(minSuccessorPollInterval, time.Since(startedAt)/8)) {
			return
		}
	}
}

func (s *shardStream) isWaitingSince(responseCount uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pending) > 0 && s.responseCount.Load() == responseCount
}

// fetchRoutesFrom returns nil after an error.
func (s *shardStream) fetchRoutesFrom(server *endpoint) *umbrav1.GetRoutesResponse {
	ctx, cancel := context.WithTimeout(s.ctx, maxSilenceTimeout)
	defer cancel()
	routes, _ := umbrav1.NewTaskServiceClient(server.connection).GetRoutes(ctx, &umbrav1.GetRoutesRequest{}, s.queue.client.token)
	return routes
}

func (s *shardStream) namesSuccessor(routes *umbrav1.GetRoutesResponse) bool {
	leaders, shard := routes.GetLeaders(), int(s.queue.shard)
	return shard < len(leaders) && leaders[shard] != "" && leaders[shard] != s.server.address
}
