package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

var errNoReplica = errors.New("no replica")

// RecoverShard makes a stopped server's replica the only voter of a shard that
// has lost its quorum for good. Transactions that this replica lacks are lost.
// Once the server runs again, it adds the other desired replicas back as
// learners, which discard their own state.
func RecoverShard(ctx context.Context, config Config, shardID uint32) error {
	if err := forceSoleVoter(ctx, config, shardID); err != nil {
		return err
	}
	// The lost transactions may have issued epochs and task IDs, which must not be issued again.
	return beginNewHistory(ctx, config, shardID, forcedRecoveryKey)
}

// forceSoleVoter commits a stopped replica's whole log, and applies it to its store.
func forceSoleVoter(ctx context.Context, config Config, shardID uint32) (err error) {
	s, err := open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	path := directory.JoinShardPath(config.DataDirectory, shardID)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("server %s has %w of shard %d: %w", s.name, errNoReplica, shardID, err)
	} else if err != nil {
		return err
	}
	if err := markRecovery(path); err != nil {
		return err
	}
	if err := s.setReplicatedMarker(shardID, false); err != nil {
		return err
	}
	if err := s.router.OpenShard(shard.Config{ID: shardID, Directory: path, Host: s.host, FS: s.config.FS, Logger: s.logger, ForceRecovery: true}); err != nil {
		return err
	}
	for wait.Sleep(ctx, flushDelay) {
		if replica := s.router.Replica(shardID); replica != nil && replica.LeaderView().Term != 0 {
			return nil
		}
	}
	return ctx.Err()
}

// recoveryMarkerName is a file in a replica's directory from the first write of a restore or a forced recovery to the
// last. In between, the replica may be its shard's only voter, with an old ledger whose counters have not jumped.
const recoveryMarkerName = "recovering"

func markRecovery(shardPath string) error {
	return durable.WriteFile(filepath.Join(shardPath, recoveryMarkerName), nil, 0o600)
}

func unmarkRecovery(shardPath string) error {
	return errors.Join(os.Remove(filepath.Join(shardPath, recoveryMarkerName)), durable.SyncDirectory(shardPath))
}

// checkRecoveryIsComplete returns an error if a replica has the marker.
func (s *localReplicas) checkRecoveryIsComplete() error {
	for shardID := range uint32(len(s.loadView().Shards)) {
		if _, err := os.Stat(filepath.Join(directory.JoinShardPath(s.config.DataDirectory, shardID), recoveryMarkerName)); err == nil {
			return fmt.Errorf("the recovery of shard %d was interrupted; repeat `umbra cluster recover`, or empty %s and repeat `umbra backup restore`", shardID, s.config.DataDirectory)
		}
	}
	return nil
}
