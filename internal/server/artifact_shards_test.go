package server

import (
	"strconv"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

func TestOnlyArtifactNamesOfAShardWithoutPlatformsAreReassigned(t *testing.T) {
	t.Parallel()
	const emptiedShard = 2
	server, ctx := startTestCluster(t, 1, provision.Options{ShardCount: 3}).nodes["s0"].server, t.Context()
	setPlatforms := func(platforms map[string]uint32) {
		require.Value(server.updateDirectory(ctx, nil, func(edited directory.Directory) error {
			edited.Platforms = platforms
			return nil
		}))
	}
	findShard := func(index int, isCreating bool) uint32 {
		return require.Value(server.data.findArtifactShard(ctx, &shardpb.ArtifactKey{Tenant: testTenant, Name: strconv.Itoa(index)}, isCreating))
	}
	setPlatforms(map[string]uint32{"p0": 0, "p1": 1, "p2": emptiedShard})
	oldShards := make([]uint32, 30)
	for index := range oldShards {
		oldShards[index] = findShard(index, true)
	}

	setPlatforms(map[string]uint32{"p0": 0, "p1": 1})

	for index, oldShard := range oldShards {
		if shard := findShard(index, true); (shard != oldShard) != (oldShard == emptiedShard) || shard != findShard(index, false) {
			t.Errorf("artifact %d of shard %d is created on shard %d and read from shard %d", index, oldShard, shard, findShard(index, false))
		}
	}
}
