package submission

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// IsPointer reports whether task, which may be nil, only names the shard that owns its request ID.
func IsPointer(task *ledgerpb.Task) bool { return task.GetStatus() == ledgerpb.Status_STATUS_FORWARDED }

func hasPointer(result *shardpb.QueryResult) bool {
	return len(result.GetTasks()) > 0 && IsPointer(result.Tasks[0])
}

// QueryTask runs query on the shard that owns the task, and returns that shard. The result has the task.
func (r *Router) QueryTask(ctx context.Context, key *ledgerpb.TaskKey, query *shardpb.Query) (*shardpb.QueryResult, uint32, error) {
	result, shard, isHomeReconciling, err := r.queryOwner(ctx, key, query)
	if err == nil && isHomeReconciling && len(result.Tasks) == 0 {
		err = r.searchShards(ctx, r.LoadView(), &shardpb.TaskKeys{Keys: []*ledgerpb.TaskKey{key}})
		if err == nil {
			result, shard, _, err = r.queryOwner(ctx, key, query)
		}
	}
	if err == nil && len(result.Tasks) == 0 {
		err = status.Errorf(codes.NotFound, "tenant %q has no task %q", key.Tenant, key.RequestId)
	}
	return result, shard, cmp.Or(err, CheckLostRequeues(result))
}

// PendingRestoreError refuses a call about Task until its shard has every inventory. Another server would answer alike.
type PendingRestoreError struct{ Task *ledgerpb.Task }

func (e PendingRestoreError) Error() string { return ledger.DescribePendingRestore(e.Task) }

// GRPCStatus gives the error the code Unavailable.
func (e PendingRestoreError) GRPCStatus() *status.Status {
	return status.New(codes.Unavailable, e.Error())
}

// CheckLostRequeues returns a PendingRestoreError if a restore may yet requeue a task of result, which may be nil.
func CheckLostRequeues(result *shardpb.QueryResult) error {
	for _, task := range result.GetTasks() {
		if ledger.MayHaveLostRequeue(task, result.PendingRestoreTime) {
			return PendingRestoreError{Task: task}
		}
	}
	return nil
}

// queryOwner runs query on the home shard of key, and then on the shard that its pointer names.
func (r *Router) queryOwner(ctx context.Context, key *ledgerpb.TaskKey, query *shardpb.Query) (result *shardpb.QueryResult, shard uint32, isHomeReconciling bool, err error) {
	result, shard, err = r.queryHome(ctx, key, query)
	isHomeReconciling = result.GetReconciling()
	if hasPointer(result) {
		shard = result.Tasks[0].OwnerShard
		result, err = r.Shards.Query(ctx, shard, query)
		if hasPointer(result) {
			// The owner has not got the task.
			result.Tasks = nil
		}
	}
	return result, shard, isHomeReconciling, err
}

// queryHome runs query on the home shard of key, and returns that shard.
func (r *Router) queryHome(ctx context.Context, key *ledgerpb.TaskKey, query *shardpb.Query) (*shardpb.QueryResult, uint32, error) {
	for {
		current := r.LoadView()
		homes := current.FindHomes(key.Tenant, key.RequestId)
		if homes.IsMoving() {
			if err := r.importRequests(ctx, current, homes.Previous, []*ledgerpb.TaskKey{key}); err != nil {
				return nil, 0, err
			}
		}
		result, err := r.Shards.Query(ctx, homes.Current, query)
		if err != nil || result.SlotFence <= current.SlotTableVersion {
			return result, homes.Current, err
		}
		if err := r.refreshSlotTable(ctx, current.SlotTableVersion); err != nil {
			return nil, 0, err
		}
	}
}

// A backup copies the shards one after another, and a forced recovery rolls
// back one shard alone. Either can leave a task whose home has lost the pointer
// to it, and that home would decide the same request a second time. So, until
// its restore is finished, a request ID counts as unused only after the
// other shards have been searched for it, and finishing imports all the rest.

// ImportPageSize is small because every shard sends a page to the home's queue at the same time.
const ImportPageSize = 250

// submitAfterSearch routes again the submissions that their home or their owner refused because it is being restored.
func (r *Router) submitAfterSearch(ctx context.Context, current *directory.View, submissions []*Entry, finish FinishFunc) {
	if len(submissions) == 0 {
		return
	}
	keys := &shardpb.TaskKeys{}
	for _, entry := range submissions {
		keys.Keys = append(keys.Keys, &ledgerpb.TaskKey{Tenant: entry.Command.Tenant, RequestId: entry.Command.RequestId})
	}
	err := r.searchShards(ctx, current, keys)
	for _, entry := range submissions {
		entry.Command, entry.Err = copyWithoutRoute(entry.Command), err
		entry.isSearched = err == nil
	}
	if err != nil {
		finish(submissions)
	} else {
		r.SubmitToHomes(ctx, submissions, finish)
	}
}

// searchShards gives the home of each of keys a pointer, if any shard has that task.
func (r *Router) searchShards(ctx context.Context, current *directory.View, keys *shardpb.TaskKeys) error {
	return r.importFromEveryShard(ctx, current, func(uint32) *shardpb.Query { return &shardpb.Query{Kind: &shardpb.Query_Requests{Requests: keys}} })
}

// RepairEveryPointer restores the pointers to other shards' tasks in the slots that homes have, or are handing over.
func (r *Router) RepairEveryPointer(ctx context.Context, homes []uint32) error {
	current := r.LoadView()
	// A server that starts later may have a slot table from the lost history, for which no pointer is repaired.
	if err := r.ForEach(current.ShardCount, func(shard uint32) error {
		_, err := r.queryBehindFence(ctx, shard, current.SlotTableVersion, &shardpb.Query{})
		return err
	}); err != nil {
		return err
	}
	return r.importFromEveryShard(ctx, current, func(source uint32) *shardpb.Query {
		slots := &shardpb.SlotSet{IsMember: make([]bool, len(current.Slots))}
		for index, home := range current.Slots {
			slots.IsMember[index] = home != source && (slices.Contains(homes, home) || slices.Contains(homes, current.GetSlotHomes(index).Previous))
		}
		if !slices.Contains(slots.IsMember, true) {
			return nil
		}
		return &shardpb.Query{Kind: &shardpb.Query_SlotRequests{SlotRequests: slots}}
	})
}

// importFromEveryShard runs repairPointers on each page of the query that newQuery returns for a shard, unless that is nil.
func (r *Router) importFromEveryShard(ctx context.Context, current *directory.View, newQuery func(source uint32) *shardpb.Query) error {
	return r.ForEach(current.ShardCount, func(source uint32) (err error) {
		var pageToken []byte
		query := newQuery(source)
		for hasMore := query != nil; hasMore; hasMore = len(pageToken) > 0 {
			pageToken, err = r.repairPointers(ctx, current, source, &shardpb.Query{Kind: query.Kind, PageSize: ImportPageSize, PageToken: pageToken})
		}
		return err
	})
}

// repairPointers imports the tasks that query selects on source. It leaves out source's own pointers, which may be obsolete.
func (r *Router) repairPointers(ctx context.Context, current *directory.View, source uint32, query *shardpb.Query) (nextPageToken []byte, err error) {
	page, err := r.Shards.Query(ctx, source, query)
	if err == nil {
		err = r.importTasks(ctx, current, source, slices.DeleteFunc(page.Tasks, IsPointer))
	}
	if err != nil {
		return nil, err
	}
	return page.NextPageToken, nil
}
