package submission

import (
	"context"
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// pointerCutoffInterval is in milliseconds of ledger time, and well below the day by which a cutoff may lag without delaying a deletion.
const pointerCutoffInterval = 3_600_000

// UpdatePointerCutoff renews the ledger.PointerCutoff of home if that is due. It fails, and home keeps its pointers, unless every shard answers.
func (r *Router) UpdatePointerCutoff(ctx context.Context, home uint32) error {
	cutoffs := make([]int64, r.LoadView().ShardCount)
	if len(cutoffs) <= 1 {
		return nil
	}
	stored, err := r.Shards.Query(ctx, home, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: ledger.PointerCutoffKey}})
	if err != nil {
		return err
	}
	setting := &ledgerpb.Setting{Key: ledger.PointerCutoffKey}
	if len(stored.Settings) > 0 {
		if age := stored.Time - ledger.DecodePointerCutoff(stored.Settings[0].Value).CheckedAt; max(age, -age) < pointerCutoffInterval {
			return nil
		}
		setting.Revision = stored.Settings[0].Revision
	}
	// While a shard is down, each attempt ends here, before any scan.
	if err := r.ForEach(uint32(len(cutoffs)), func(shard uint32) error {
		result, err := r.Shards.Query(ctx, shard, &shardpb.Query{})
		if cutoffs[shard] = result.GetExpiryCutoff(); err == nil && (result.ExpiryCutoff == 0 || result.Reconciling) {
			return fmt.Errorf("shard %d is being restored", shard)
		}
		return err
	}); err != nil {
		return err
	}
	if err := r.ForEach(uint32(len(cutoffs)), func(shard uint32) (err error) {
		cutoffs[shard], err = r.excludeLateTasks(ctx, shard, cutoffs[shard])
		return err
	}); err != nil {
		return err
	}
	setting.Value = ledger.PointerCutoff{Time: slices.Min(cutoffs), CheckedAt: stored.Time}.Encode()
	_, err = r.Shards.PutSettings(ctx, home, nil, setting)
	return err
}

// excludeLateTasks lowers cutoff to the time at which the first unfinished task of owner became late.
// It fails while a task that has finished late, also during the scan, may lack its later pointer.
func (r *Router) excludeLateTasks(ctx context.Context, owner uint32, cutoff int64) (int64, error) {
	unfinished := &shardpb.Query_Tasks{Tasks: &storepb.TaskFilter{Statuses: []ledgerpb.Status{ledgerpb.Status_STATUS_PENDING, ledgerpb.Status_STATUS_STARTED}}}
	var pageToken []byte
	for hasMore := true; hasMore; {
		page, err := r.Shards.Query(ctx, owner, &shardpb.Query{Kind: unfinished, PageToken: pageToken})
		if err != nil {
			return 0, err
		}
		pageToken, hasMore = page.NextPageToken, len(page.NextPageToken) > 0
		// The tasks are in order of submission.
		for _, task := range page.Tasks {
			cutoff = min(cutoff, max(task.SubmittedAt, task.Spec.Deadline)+ledger.MaxLateness)
			hasMore = hasMore && task.SubmittedAt+ledger.MaxLateness < cutoff
		}
	}
	marker, err := r.Shards.ReadSetting(ctx, owner, ledger.LateTasksKey)
	if err == nil && len(marker.Value) > 0 {
		err = fmt.Errorf("shard %d has yet to extend the pointers to its late tasks", owner)
	}
	return cutoff, err
}
