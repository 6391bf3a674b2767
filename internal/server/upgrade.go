package server

import (
	"context"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// upgradeCluster raises the directory's version once every server knows the new one. The leader of shard 0 does that.
func (s *localReplicas) upgradeCluster(ctx context.Context) {
	if s.isUpgraded() || !s.leadsFirstShard() {
		return
	}
	// A server that joins meanwhile makes the commit conflict, which repeats the check.
	err := s.commitDirectory(ctx, nil, func(edited directory.Directory) error {
		if s.isEveryServerReadyToUpgrade(ctx, edited.Revision) {
			edited.Upgrade()
		}
		return nil
	})
	if err == nil && s.isUpgraded() {
		s.pushDirectory(ctx)
		s.logger.Info("cluster upgraded", "format_version", directory.FormatVersion)
	}
}

// isEveryServerReadyToUpgrade also requires that no copy of the directory has reached
// nextRevision. After a restore one may have, and it would replace the new sealing key.
func (s *directoryCache) isEveryServerReadyToUpgrade(ctx context.Context, nextRevision uint64) bool {
	for _, answer := range s.listStatuses(ctx, &serverpb.GetStatusRequest{}) {
		if answer.response.GetMaxFormatVersion() < directory.FormatVersion || answer.response.Server.GetDirectoryRevision() >= nextRevision {
			return false
		}
	}
	return true
}

func (s *directoryCache) isUpgraded() bool { return s.loadView().IsUpgraded() }

// newUpgradeError refuses a feature that a leader of release 0.1.0 would ignore.
func newUpgradeError(feature string) error {
	return status.Errorf(codes.FailedPrecondition, "%s needs every server to run this release", feature)
}
