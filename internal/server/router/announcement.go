package router

import (
	"github.com/kobalt-orbital/umbra/internal/shard"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// announceElections tells every server with a link to this one whenever replica becomes the ready leader.
// A server that does not host the shard then leaves a paused leader without waiting for linkTimeout.
func (r *Router) announceElections(shardID uint32, replica *shard.Replica) {
	for {
		view := replica.LeaderView()
		if view.Term != 0 {
			for answers := range r.incomingLinks.Range {
				answers.(*outbox[*shardpb.Answer]).add(&shardpb.Answer{ElectedShard: &shardID})
			}
		}
		select {
		case <-view.Changed:
		case <-replica.Stopped():
			return
		}
	}
}

// recordElection makes leader the target of the next attempts, and ends the wait of those in progress.
func (t *route) recordElection(leader string) {
	t.lastLeader.Store(&leader)
	close(*t.elected.Swap(new(make(chan struct{}))))
}
