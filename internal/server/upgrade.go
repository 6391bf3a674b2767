package server

import (
	"context"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

// upgradeCluster raises the directory's version to directory.FormatVersion, which earlier releases refuse. The leader of shard 0 does that.
func (s *localReplicas) upgradeCluster(ctx context.Context) {
	oldVersion := s.loadView().FormatVersion
	if oldVersion == directory.FormatVersion || !s.leadsFirstShard() {
		return
	}
	// A server that joins meanwhile makes the commit conflict, which repeats the check.
	err := s.commitDirectory(ctx, nil, func(edited directory.Directory) error {
		if s.areAllCopiesOlder(ctx, edited.Revision) {
			edited.Upgrade(directory.FormatVersion)
		}
		return nil
	})
	if newVersion := s.loadView().FormatVersion; err == nil && newVersion > oldVersion {
		s.pushDirectory(ctx)
		s.logger.Info("cluster upgraded", "format_version", newVersion)
	}
}

// areAllCopiesOlder reports whether every server answers, and has a copy of the directory below nextRevision.
// After a restore one may have reached it, and would replace the new sealing key.
func (s *directoryCache) areAllCopiesOlder(ctx context.Context, nextRevision uint64) bool {
	for _, answer := range s.listStatuses(ctx, &serverpb.GetStatusRequest{}) {
		if answer.response == nil || answer.response.Server.GetDirectoryRevision() >= nextRevision {
			return false
		}
	}
	return true
}
