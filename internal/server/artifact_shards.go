package server

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// findArtifactShard returns the shard that stores an artifact. It cannot be the
// hash's home shard, which may have no cells. So the cluster's first artifact
// fixes the table of shards by which artifacts are hashed. Until then no
// artifact exists, and shard 0 says so.
func (s *dataRelay) findArtifactShard(ctx context.Context, key *shardpb.ArtifactKey, isCreating bool) (shard uint32, err error) {
	if len(s.loadView().ArtifactShards) == 0 {
		err = s.commitDirectory(ctx, nil, func(edited directory.Directory) error {
			if isCreating && len(edited.ArtifactShards) == 0 {
				edited.ArtifactShards = directory.NewView(edited).StorageShards
			}
			return nil
		})
	}
	current := s.loadView()
	if len(current.ArtifactShards) == 0 {
		if isCreating && err == nil {
			err = status.Error(codes.ResourceExhausted, "the cluster has no platform yet")
		}
		return 0, err
	}
	index := slot.Compute(key.Tenant, key.Name) % len(current.ArtifactShards)
	if err == nil && !slices.Contains(current.PopulatedShards, current.ArtifactShards[index]) {
		err = s.reassignArtifactNames(ctx, index, isCreating)
	}
	return s.loadView().ArtifactShards[index], err
}

// reassignArtifactNames updates this server's directory. With isCreating, it then gives the entry of
// ArtifactShards at index to another shard, if its shard has neither a platform nor the record of an artifact.
func (s *dataRelay) reassignArtifactNames(ctx context.Context, index int, isCreating bool) error {
	oldShard := s.loadView().ArtifactShards[index]
	err := s.commitDirectory(ctx, nil, func(edited directory.Directory) error {
		layout, shard := directory.NewView(edited), edited.ArtifactShards[index]
		if !isCreating || len(layout.StorageShards) == 0 || slices.Contains(layout.PopulatedShards, shard) {
			return nil
		}
		// The shard cannot get an artifact after this query: it would need a platform, whose addition makes the commit conflict.
		page, err := s.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Artifacts{}, PageSize: 1})
		if err == nil && len(page.Objects) == 0 {
			edited.ArtifactShards[index] = layout.StorageShards[index%len(layout.StorageShards)]
		}
		return err
	})
	if s.loadView().ArtifactShards[index] != oldShard {
		s.pushDirectory(ctx)
	}
	return err
}
