package submission

import (
	"context"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// ExtendLatePointers makes the pointers to the tasks that ledger.LateTasksKey marks on owner outlive those
// tasks, and creates the pointers that have expired. It saves its progress in that setting, and then removes it.
func (r *Router) ExtendLatePointers(ctx context.Context, owner uint32) error {
	for {
		marker, err := r.Shards.ReadSetting(ctx, owner, ledger.LateTasksKey)
		if err != nil || len(marker.Value) == 0 {
			return err
		}
		page, err := r.Shards.Query(ctx, owner, &shardpb.Query{Kind: &shardpb.Query_Tasks{Tasks: &storepb.TaskFilter{}}, PageSize: shardclient.MaxPageSize, PageToken: marker.Value})
		if err != nil {
			return err
		}
		for _, task := range page.Tasks {
			if !ledger.HasFinishedLate(task) {
				continue
			}
			if err := r.extendTaskPointers(ctx, task, task.FinishedAt+task.FinishDelay, &owner); err != nil {
				return err
			}
		}
		// This conflicts if another task has finished late meanwhile.
		if _, err := r.Shards.PutSettings(ctx, owner, nil, &ledgerpb.Setting{Key: marker.Key, Value: page.NextPageToken, Revision: marker.Revision}); err != nil {
			return err
		}
	}
}
