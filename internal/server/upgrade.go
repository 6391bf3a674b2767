package server

import (
	"context"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// upgradeCluster raises the directory's version to the newest that every server knows. The leader of shard 0 does that.
func (s *localReplicas) upgradeCluster(ctx context.Context) {
	oldVersion := s.loadView().FormatVersion
	if oldVersion == directory.FormatVersion || !s.leadsFirstShard() {
		return
	}
	// A server that joins meanwhile makes the commit conflict, which repeats the check.
	err := s.commitDirectory(ctx, nil, func(edited directory.Directory) error {
		edited.Upgrade(s.findCommonVersion(ctx, edited.Revision))
		return nil
	})
	if newVersion := s.loadView().FormatVersion; err == nil && newVersion > oldVersion {
		s.pushDirectory(ctx)
		s.logger.Info("cluster upgraded", "format_version", newVersion)
	}
}

// findCommonVersion returns the newest version that every server knows. It is 0 if a server does not answer, or if
// its copy of the directory has reached nextRevision. After a restore one may have, and it would replace the new sealing key.
func (s *directoryCache) findCommonVersion(ctx context.Context, nextRevision uint64) uint32 {
	version := uint32(directory.FormatVersion)
	for _, answer := range s.listStatuses(ctx, &serverpb.GetStatusRequest{}) {
		if answer.response.GetServer().GetDirectoryRevision() >= nextRevision {
			return 0
		}
		version = min(version, answer.response.GetMaxFormatVersion())
	}
	return version
}

func (s *directoryCache) isUpgraded() bool { return s.loadView().IsUpgraded() }

func (s *directoryCache) hasVersion3() bool { return s.loadView().HasVersion3() }

// newUpgradeError refuses a feature that a leader of release 0.1.0 would ignore.
func newUpgradeError(feature string) error {
	return status.Errorf(codes.FailedPrecondition, "%s needs every server to run this release", feature)
}
