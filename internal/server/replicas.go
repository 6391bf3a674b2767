package server

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/server/router"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

const (
	reconcileInterval = 200 * time.Millisecond
	// membershipStepTimeout bounds one attempt. A learner goes on catching up between attempts.
	membershipStepTimeout = 3 * time.Second
)

// localReplicas are the replicas that this server runs.
type localReplicas struct {
	*directoryCache
	config     Config
	host       *consensus.Host
	router     *router.Router
	isDraining atomic.Bool
}

// openReplicas concurrently opens each replica that the directory assigns to this server or that is on its disk.
func (s *localReplicas) openReplicas() error {
	var openings errgroup.Group
	for index, layout := range s.loadView().Shards {
		shardID := uint32(index)
		if s.router.Replica(shardID) != nil {
			continue
		}
		path := directory.JoinShardPath(s.config.DataDirectory, shardID)
		if layout.FoundingNonce != "" {
			// The staged log exists once, so a wiped bootstrap replica cannot start a second history.
			err := cmp.Or(os.Rename(joinStagingPath(path, layout.FoundingNonce), path), durable.SyncDirectory(s.config.DataDirectory))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return errors.Join(err, openings.Wait())
			}
		}
		if _, err := os.Stat(path); err == nil || slices.Contains(layout.Replicas, s.name) {
			config := shard.Config{ID: shardID, Directory: path, Host: s.host, FS: s.config.FS, FeedBytes: s.config.FeedBytes, Logger: s.logger}
			openings.Go(func() error { return s.router.OpenShard(config) })
		}
	}
	return openings.Wait()
}

func joinStagingPath(shardPath, nonce string) string { return shardPath + ".staged-" + nonce }

// reconciler makes the replicas follow the directory. The directory states the
// desired servers of each shard; every server opens and deletes its own
// replicas, and each leader changes its group one member at a time. The loop
// keeps no progress of its own, so a crash or a failover only delays it.
type reconciler struct {
	*localReplicas
	loops *sync.WaitGroup
	// isBusy marks the shards that have a step in progress.
	isBusy [directory.MaxShards]sync.Mutex
	// leaderCandidates has zero values except for the shards that this server leads and should yield.
	leaderCandidates [directory.MaxShards]leaderCandidate
}

func (r *reconciler) reconcileReplicas(ctx context.Context) {
	if err := r.openReplicas(); err != nil {
		r.logger.Error("replica not opened", "error", err)
	}
	for _, shardID := range r.router.ListShards() {
		if r.isDraining.Load() || !r.isBusy[shardID].TryLock() {
			continue
		}
		r.loops.Go(func() {
			defer r.isBusy[shardID].Unlock()
			ctx, cancel := context.WithTimeout(ctx, membershipStepTimeout)
			defer cancel()
			if err := r.reconcileShard(ctx, shardID); err != nil && ctx.Err() == nil {
				r.logger.Debug("membership step postponed", "shard", shardID, "error", err)
			}
		})
	}
}

func (r *reconciler) reconcileShard(ctx context.Context, shardID uint32) error {
	replica := r.router.Replica(shardID)
	if replica == nil {
		return nil
	}
	current, groupStatus := r.loadView(), replica.Group().Status()
	if shardID >= uint32(len(current.Shards)) {
		return nil
	}
	layout := current.Shards[shardID]
	if err := r.updateReplicatedMarker(shardID, groupStatus, layout); err != nil {
		r.logger.Debug("marker not saved", "shard", shardID, "error", err)
	}
	switch {
	case !groupStatus.Ready:
		r.leaderCandidates[shardID] = leaderCandidate{}
		if slices.Contains(layout.Replicas, r.name) {
			return nil
		}
		return r.deleteIfRemoved(ctx, shardID)
	case !isConverged(groupStatus, layout):
		return r.changeMembership(ctx, shardID, replica.Group())
	case current.ShardCount > 1:
		return r.placeLeader(ctx, shardID, replica.Group(), layout.Replicas[0])
	}
	return r.placeLeader(ctx, shardID, replica.Group(), "")
}

// isConverged reports whether the group's voters are exactly the desired replicas.
func isConverged(groupStatus consensus.Status, layout *directorypb.Shard) bool {
	return len(groupStatus.Members) == len(layout.Replicas) && !slices.ContainsFunc(groupStatus.Members, func(member consensus.MemberStatus) bool {
		return member.Learner || !slices.Contains(layout.Replicas, member.Name)
	})
}

func findMember(groupStatus consensus.Status, name string) (consensus.MemberStatus, bool) {
	index := slices.IndexFunc(groupStatus.Members, func(member consensus.MemberStatus) bool { return member.Name == name })
	if index < 0 {
		return consensus.MemberStatus{}, false
	}
	return groupStatus.Members[index], true
}

// changeMembership takes one step. It removes a live voter only when every
// desired replica votes, and a dead one as soon as its successor has joined.
func (r *reconciler) changeMembership(ctx context.Context, shardID uint32, group *consensus.Group) error {
	// A stale copy could undo another leader's work. If shard 0 is down, the copy is the best there is.
	readCtx, cancel := context.WithTimeout(ctx, peerTimeout)
	_, _ = r.readDirectory(readCtx)
	cancel()
	desired, groupStatus := r.listReplicas(shardID), group.Status()
	var learners []consensus.MemberStatus
	for _, name := range desired {
		member, isMember := findMember(groupStatus, name)
		if !isMember {
			r.logger.Info("adding replica", "shard", shardID, "replica", name)
			return group.ChangeMembership(ctx, consensus.AddLearner, name)
		}
		if member.Learner {
			learners = append(learners, member)
		}
	}
	isReachable := func(member consensus.MemberStatus) bool { return member.RecoveryState != consensus.RecoveryUnknown }
	promotableIndex := slices.IndexFunc(learners, isReachable)
	for _, member := range groupStatus.Members {
		isReplaceable := member.Learner || len(learners) == 0 || !isReachable(member) && promotableIndex >= 0
		if isReplaceable && member.Name != r.name && !slices.Contains(desired, member.Name) {
			r.logger.Info("removing replica", "shard", shardID, "replica", member.Name)
			return group.ChangeMembership(ctx, consensus.RemoveMember, member.Name)
		}
	}
	if promotableIndex >= 0 {
		return r.promoteLearner(ctx, shardID, group, learners[promotableIndex])
	}
	if len(learners) == 0 && !slices.Contains(desired, r.name) {
		// The next leader removes this replica.
		return group.TransferLeadership(ctx, "")
	}
	return nil
}

// deleteIfRemoved erases this server's replica once the shard's leader confirms that it is no member.
func (r *reconciler) deleteIfRemoved(ctx context.Context, shardID uint32) error {
	cluster := r.collectStatus(ctx)
	if shardStatus := cluster.Shards[shardID]; !shardStatus.Converged || slices.Contains(shardStatus.DesiredReplicas, r.name) {
		return nil
	}
	r.logger.Info("deleting replica", "shard", shardID)
	return r.router.DeleteShard(shardID)
}

// handOverLeadership transfers each shard that this server leads, if another voter can take it.
func (s *localReplicas) handOverLeadership() {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownStepTimeout)
	defer cancel()
	var transfers sync.WaitGroup
	for shardID, group := range s.listLedGroups() {
		transfers.Go(func() {
			if err := group.TransferLeadership(ctx, ""); err != nil {
				s.logger.Info("leadership not transferred", "shard", shardID, "error", err)
			}
		})
	}
	transfers.Wait()
}

// listGroups returns the Raft group of each local replica.
func (s *localReplicas) listGroups() map[uint32]*consensus.Group {
	groups := map[uint32]*consensus.Group{}
	for _, shardID := range s.router.ListShards() {
		if replica := s.router.Replica(shardID); replica != nil {
			groups[shardID] = replica.Group()
		}
	}
	return groups
}

// listLedGroups returns the groups of which this server is the ready leader.
func (s *localReplicas) listLedGroups() map[uint32]*consensus.Group {
	groups := s.listGroups()
	maps.DeleteFunc(groups, func(_ uint32, group *consensus.Group) bool { return !group.Status().Ready })
	return groups
}

// leadsFirstShard reports whether this server leads shard 0, and so runs the cluster's background work.
func (s *localReplicas) leadsFirstShard() bool { return s.leadsShard(0) }

func (s *localReplicas) leadsShard(shard uint32) bool { return s.listLedGroups()[shard] != nil }
