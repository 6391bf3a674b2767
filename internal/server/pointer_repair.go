package server

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A backup copies the shards one after another, and a forced recovery rolls
// back one shard alone. Either can leave a task whose home has lost the pointer
// to it, and that home would decide the same request a second time. So, until
// its restore is finished, a request ID counts as unused only after the
// other shards have been searched for it, and finishing imports all the rest.

// importPageSize is small because every shard sends a page to the home's queue at the same time.
const importPageSize = 250

// submitAfterSearch runs again the submissions that their home refused because it is being restored.
func (s *Server) submitAfterSearch(ctx context.Context, current *view, submissions []*submission, finish finishFunc) {
	if len(submissions) == 0 {
		return
	}
	keys := &shardpb.TaskKeys{}
	for _, entry := range submissions {
		keys.Keys = append(keys.Keys, &ledgerpb.TaskKey{Tenant: entry.submit.Tenant, RequestId: entry.submit.RequestId})
	}
	err := s.searchShards(ctx, current, keys)
	for _, entry := range submissions {
		entry.submit, entry.err = proto.CloneOf(entry.submit), err
		entry.submit.MayHaveOtherOwner = false
	}
	if err != nil {
		finish(submissions)
	} else {
		s.executeSubmissions(ctx, current, submissions, finish)
	}
}

// searchShards gives the home of each of keys a pointer, if any shard has that task.
func (s *Server) searchShards(ctx context.Context, current *view, keys *shardpb.TaskKeys) error {
	return forEachShard(current.shardCount, func(source uint32) error {
		_, err := s.repairPointers(ctx, current, source, &shardpb.Query{Kind: &shardpb.Query_Requests{Requests: keys}})
		return err
	})
}

// repairEveryPointer gives each of homes a pointer to each of its tasks that another shard owns.
func (s *Server) repairEveryPointer(ctx context.Context, homes []uint32) error {
	current := s.loadView()
	return forEachShard(current.shardCount, func(source uint32) (err error) {
		slots := &shardpb.SlotSet{IsMember: make([]bool, len(current.Slots))}
		for index, home := range current.Slots {
			slots.IsMember[index] = home != source && slices.Contains(homes, home)
		}
		var pageToken []byte
		for hasMore := slices.Contains(slots.IsMember, true); hasMore; hasMore = len(pageToken) > 0 {
			query := &shardpb.Query{Kind: &shardpb.Query_SlotRequests{SlotRequests: slots}, PageSize: importPageSize, PageToken: pageToken}
			pageToken, err = s.repairPointers(ctx, current, source, query)
		}
		return err
	})
}

// repairPointers imports the tasks that query selects on source. It leaves out source's own pointers, which may be obsolete.
func (s *Server) repairPointers(ctx context.Context, current *view, source uint32, query *shardpb.Query) (nextPageToken []byte, err error) {
	page, err := s.query(ctx, source, query)
	if err == nil {
		err = s.importTasks(ctx, current, source, slices.DeleteFunc(page.Tasks, isPointer))
	}
	if err != nil {
		return nil, err
	}
	return page.NextPageToken, nil
}
