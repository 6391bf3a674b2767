package server

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

// A directory that was restored from the backup alone lacks the platforms that have joined since.
// Only their agents know the shards to which their copies belong, and another shard would delete those.

// restoreCheckTimeout is for how long a shard without a quorum delays the first publication of a platform.
const restoreCheckTimeout = time.Second

// restorePlatform assigns platform to previousShard if it has no shard, and that one is being restored.
func (s *platformAssigner) restorePlatform(ctx context.Context, platform string, previousShard uint32) error {
	current := s.loadView()
	if _, isKnown := current.Platforms[platform]; isKnown || !current.WasRestored() || previousShard >= current.CountReadyShards() {
		return nil
	}
	if setting, err := s.shards.ReadSetting(ctx, previousShard, ledger.ReconcilingKey); len(setting.GetValue()) == 0 {
		return err
	}
	_, err := s.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		if _, isKnown := edited.Platforms[platform]; !isKnown {
			edited.Platforms[platform] = previousShard
		}
		return nil
	})
	return err
}

// checkPlatformIsNew returns an error while a restore may have lost the shard of platform, which has none.
func (s *platformAssigner) checkPlatformIsNew(ctx context.Context, platform string) error {
	current := s.loadView()
	if current.ShardCount == 1 || !current.WasRestored() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, restoreCheckTimeout)
	defer cancel()
	return shardclient.ForEachShard(current.ShardCount, func(shard uint32) error {
		switch setting, err := s.shards.ReadSetting(ctx, shard, ledger.ReconcilingKey); {
		case len(setting.GetValue()) > 0:
			return status.Errorf(codes.Unavailable, "platform %s has no shard, and shard %d is being restored; start its agents, add it, or finish the restore", platform, shard)
		case shard == 0: // The assignment needs no other shard.
			return err
		}
		return nil
	})
}
