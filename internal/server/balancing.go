package server

import (
	"context"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/balance"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

// minBacklogCommands is a few milliseconds of a shard's work.
const minBacklogCommands = 512

// sampleLoad records the state of each shard that this server leads.
func (s *Server) sampleLoad(context.Context) {
	samples, hasWaiters := map[uint32]balance.Sample{}, s.admission.submissions.ReadUsage().WaiterCount > 0
	for _, shard := range s.router.ListShards() {
		if replica := s.router.Replica(shard); replica != nil && replica.LeaderView().Term != 0 {
			stats := replica.Stats()
			samples[shard] = balance.Sample{HasBacklog: hasWaiters || stats.QueuedCommands >= minBacklogCommands, ExecutedCommands: stats.ExecutedCommands}
		}
	}
	s.loadMonitor.RecordSamples(samples)
}

// loadBalancer runs a balance.Balancer while this server leads shard 0.
type loadBalancer struct {
	*directoryCache
	isLeader func() bool
	balancer balance.Balancer
}

func (b *loadBalancer) balanceShards(ctx context.Context) {
	// A backup's own load is no reason to move anything.
	if b.loadView().ShardCount == 1 || !b.isLeader() || b.checkNoBackup(ctx) != nil {
		b.balancer = balance.Balancer{}
		return
	}
	reports := balance.Reports{}
	for _, answer := range b.listStatuses(ctx, &serverpb.GetStatusRequest{}) {
		if answer.err == nil {
			reports[answer.name] = answer.response.Loads
		}
	}
	if !b.balancer.RecordRound(b.loadView(), reports) || !b.balancer.Rebalance(b.loadView().Edit()) {
		return
	}
	current, err := b.updateSlots(ctx, nil, func(edited directory.Directory) { b.balancer.Rebalance(edited) })
	if err != nil {
		b.logger.Info("load not rebalanced", "error", err)
		return
	}
	b.balancer = balance.Balancer{}
	b.logger.Info("load rebalanced", "directory_revision", current.Revision, "moving_slots", current.CountMovingSlots())
}
