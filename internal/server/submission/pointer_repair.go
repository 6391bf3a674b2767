package submission

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A backup copies the shards one after another, and a forced recovery rolls
// back one shard alone. Either can leave a task whose home has lost the pointer
// to it, and that home would decide the same request a second time. So, until
// its restore is finished, a request ID counts as unused only after the
// other shards have been searched for it, and finishing imports all the rest.

// ImportPageSize is small because every shard sends a page to the home's queue at the same time.
const ImportPageSize = 250

// submitAfterSearch runs again the submissions that their home refused because it is being restored.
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
		entry.Command, entry.Err = proto.CloneOf(entry.Command), err
		entry.Command.MayHaveOtherOwner = false
	}
	if err != nil {
		finish(submissions)
	} else {
		r.executeSubmissions(ctx, current, submissions, finish)
	}
}

// searchShards gives the home of each of keys a pointer, if any shard has that task.
func (r *Router) searchShards(ctx context.Context, current *directory.View, keys *shardpb.TaskKeys) error {
	return r.ForEach(current.ShardCount, func(source uint32) error {
		_, err := r.repairPointers(ctx, current, source, &shardpb.Query{Kind: &shardpb.Query_Requests{Requests: keys}})
		return err
	})
}

// RepairEveryPointer gives each of homes a pointer to each of its tasks that another shard owns.
func (r *Router) RepairEveryPointer(ctx context.Context, homes []uint32) error {
	current := r.LoadView()
	return r.ForEach(current.ShardCount, func(source uint32) (err error) {
		slots := &shardpb.SlotSet{IsMember: make([]bool, len(current.Slots))}
		for index, home := range current.Slots {
			slots.IsMember[index] = home != source && slices.Contains(homes, home)
		}
		var pageToken []byte
		for hasMore := slices.Contains(slots.IsMember, true); hasMore; hasMore = len(pageToken) > 0 {
			query := &shardpb.Query{Kind: &shardpb.Query_SlotRequests{SlotRequests: slots}, PageSize: ImportPageSize, PageToken: pageToken}
			pageToken, err = r.repairPointers(ctx, current, source, query)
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
