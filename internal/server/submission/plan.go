package submission

import (
	"context"

	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// FindGroupShard returns the shard that decides a tenant's group, or defaultShard for a new group. It commits no pointer.
func (r *Router) FindGroupShard(ctx context.Context, tenant, group string, defaultShard uint32) (uint32, error) {
	key := MakeGroupKey(tenant, group)
	result, _, err := r.queryHome(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	if err != nil || !hasPointer(result) {
		return defaultShard, err
	}
	return result.Tasks[0].OwnerShard, nil
}
