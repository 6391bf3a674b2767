package server

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/kobalt-orbital/umbra/internal/directory"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// RecoverShard makes a stopped server's replica the only voter of a shard that
// has lost its quorum for good. Transactions that this replica lacks are lost.
// Once the server runs again, it adds the other desired replicas back as
// learners, which discard their own state.
func RecoverShard(ctx context.Context, config Config, shardID uint32) (err error) {
	s, err := open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	path := directory.JoinShardPath(config.DataDirectory, shardID)
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("server %s has no replica of shard %d: %w", s.name, shardID, err)
	}
	if err := s.router.OpenShard(shard.Config{ID: shardID, Directory: path, Host: s.host, FS: s.fs, Logger: s.logger, ForceRecovery: true}); err != nil {
		return err
	}
	for s.listLedGroups()[shardID] == nil {
		if !sleep(ctx, flushDelay) {
			return ctx.Err()
		}
	}
	return nil
}
