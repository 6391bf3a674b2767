package router

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/shard"
)

// reopenDelay spaces the attempts to restart a replica that has failed.
const reopenDelay = time.Second

// OpenShard starts a replica, unless the shard already has one here. A replica
// that fails later, for example on a corrupt store, is restarted.
func (r *Router) OpenShard(config shard.Config) error {
	route := r.getRoute(config.ID)
	route.hostingMutex.Lock()
	defer route.hostingMutex.Unlock()
	return r.openReplica(route, config)
}

// openReplica requires route.hostingMutex.
func (r *Router) openReplica(route *route, config shard.Config) error {
	if err := r.lifetime.Err(); err != nil || route.replica.Load() != nil {
		return err
	}
	replica, err := shard.Open(config)
	if err != nil {
		return fmt.Errorf("open shard %d: %w", config.ID, err)
	}
	config.ForceRecovery = false
	route.replicaConfig = &config
	route.replica.Store(replica)
	go r.superviseReplica(route, replica)
	go r.announceElections(config.ID, replica)
	return nil
}

func (r *Router) superviseReplica(route *route, replica *shard.Replica) {
	<-replica.Stopped()
	route.hostingMutex.Lock()
	defer route.hostingMutex.Unlock()
	if route.replica.Load() != replica {
		return
	}
	config := route.replicaConfig
	for err := route.closeReplica(); err != nil; err = r.openReplica(route, *config) {
		r.config.Logger.Error("replica failed; restarting it", "shard", config.ID, "error", err)
		route.hostingMutex.Unlock()
		isLive := sleepUntil(r.lifetime, reopenDelay, nil)
		route.hostingMutex.Lock()
		if !isLive || route.replicaConfig != config {
			return
		}
	}
}

// closeReplica requires t.hostingMutex.
func (t *route) closeReplica() error {
	if replica := t.replica.Swap(nil); replica != nil {
		return replica.Close()
	}
	return nil
}

// Replica returns the local replica of a shard, or nil.
func (r *Router) Replica(shardID uint32) *shard.Replica {
	if value, found := r.routes.Load(shardID); found {
		return value.(*route).replica.Load()
	}
	return nil
}

// ListShards returns the shards that have a running replica here, in ascending order.
func (r *Router) ListShards() []uint32 {
	var shardIDs []uint32
	for shardID, value := range r.routes.Range {
		if value.(*route).replica.Load() != nil {
			shardIDs = append(shardIDs, shardID.(uint32))
		}
	}
	slices.Sort(shardIDs)
	return shardIDs
}

// DeleteShard stops the local replica of a shard and erases its directory.
func (r *Router) DeleteShard(shardID uint32) error {
	route := r.getRoute(shardID)
	route.hostingMutex.Lock()
	defer route.hostingMutex.Unlock()
	config := route.replicaConfig
	if config == nil {
		return nil
	}
	route.replicaConfig = nil
	return errors.Join(route.closeReplica(), cmp.Or(config.FS, vfs.Default).RemoveAll(config.Directory))
}

// Close stops every replica.
func (r *Router) Close() error {
	r.end()
	var errs []error
	for _, value := range r.routes.Range {
		route := value.(*route)
		route.hostingMutex.Lock()
		errs = append(errs, route.closeReplica())
		route.hostingMutex.Unlock()
	}
	return errors.Join(errs...)
}
