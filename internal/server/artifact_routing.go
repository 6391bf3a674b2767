package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/directory"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/slot"
)

// findArtifactShard returns the shard that stores an artifact. It cannot be the
// hash's home shard, which may have no cells. So the cluster's first artifact
// fixes, for good, the shards among which artifacts are hashed. Until then no
// artifact exists, and shard 0 says so.
func (s *Server) findArtifactShard(ctx context.Context, key *shardpb.ArtifactKey, isCreating bool) (shard uint32, err error) {
	if len(s.loadView().ArtifactShards) == 0 {
		err = s.commitDirectory(ctx, nil, func(edited directory.Directory) error {
			if isCreating && len(edited.ArtifactShards) == 0 {
				edited.ArtifactShards = newView(edited).storageShards
			}
			return nil
		})
	}
	if shards := s.loadView().ArtifactShards; len(shards) > 0 {
		shard = shards[slot.Compute(key.Tenant, key.Name)%len(shards)]
	} else if isCreating && err == nil {
		err = status.Error(codes.ResourceExhausted, "the cluster has no platform yet")
	}
	return shard, err
}
