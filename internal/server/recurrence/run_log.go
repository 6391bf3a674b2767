package recurrence

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
)

// A schedule's run log is a ring of maxLogPages records. The page that is being filled, up to logPageBytes, is in the schedule's own record.
// Every write of a page also writes that record.
const (
	maxLogPages  = 256
	logPageBytes = 1 << 10
)

type pageRecord = tenantstore.Record[*serverpb.RunLogPage]

func (s *Schedules) getPages() tenantstore.Store[*serverpb.RunLogPage] {
	return tenantstore.Store[*serverpb.RunLogPage]{Shards: s.Shards, Kind: "schedule runs"}
}

// makePagePrefix returns the beginning of the keys of a schedule's pages. The name of a schedule has no '#'.
func makePagePrefix(key tenantstore.Key) tenantstore.Key {
	return tenantstore.Key{Tenant: key.Tenant, Name: key.Name + "#"}
}

// readStoredPage returns the element of the ring that holds, or is to hold, the page with pageNumber.
func (s *Schedules) readStoredPage(ctx context.Context, key tenantstore.Key, pageNumber uint64) (*pageRecord, error) {
	pageKey := makePagePrefix(key)
	pageKey.Name += fmt.Sprintf("%02x", pageNumber%maxLogPages)
	return s.getPages().ReadRecord(ctx, pageKey)
}

// readLoggedRuns returns the runs of the page with pageNumber, which is at most record's PageCount.
func (s *Schedules) readLoggedRuns(ctx context.Context, record *scheduleRecord, pageNumber uint64) ([]*serverpb.LoggedRun, error) {
	if pageNumber == record.Value.PageCount {
		return record.Value.LastPage.GetRuns(), nil
	}
	page, err := s.readStoredPage(ctx, record.Key, pageNumber)
	if err != nil {
		return nil, err
	}
	return page.Value.Runs, nil
}

// logPendingRun appends record's PendingEntry to the log, or replaces the entry that it repeats. It returns the settings to write with record, which an error leaves unchanged.
func (s *Schedules) logPendingRun(ctx context.Context, record *scheduleRecord) ([]*ledgerpb.Setting, error) {
	value, position := record.Value, record.Value.RepeatedPosition
	switch {
	case value.PendingEntry == nil:
		return nil, nil
	case position == nil && proto.Size(value.LastPage) < logPageBytes:
		value.LastPage = &serverpb.RunLogPage{Runs: append(value.LastPage.GetRuns(), value.PendingEntry)}
		return nil, nil
	case position != nil && position.Page == value.PageCount:
		value.LastPage.Runs[position.Index] = value.PendingEntry
		return nil, nil
	}
	page, err := s.readStoredPage(ctx, record.Key, cmp.Or(position, &serverpb.RunLogPosition{Page: value.PageCount}).Page)
	if err != nil {
		return nil, err
	}
	if position == nil {
		page.Value, value.LastPage = value.LastPage, &serverpb.RunLogPage{Runs: []*serverpb.LoggedRun{value.PendingEntry}}
		value.PageCount++
	} else if int(position.Index) < len(page.Value.Runs) { // Otherwise record has changed too, and its write fails.
		page.Value.Runs[position.Index] = value.PendingEntry
	}
	return []*ledgerpb.Setting{s.getPages().NewWrite(page)}, nil
}

// addTaskID extends the ranges of entry, which may be nil, by a task.
func addTaskID(entry *serverpb.LoggedRun, shard uint32, taskID uint64) {
	if index := slices.IndexFunc(entry.GetTaskIds(), func(ids *serverpb.TaskIdRange) bool { return ids.Shard == shard }); index >= 0 {
		ids := entry.TaskIds[index]
		ids.First, ids.Last = min(ids.First, taskID), max(ids.Last, taskID)
	} else if entry != nil {
		entry.TaskIds = append(entry.TaskIds, &serverpb.TaskIdRange{Shard: shard, First: taskID, Last: taskID})
	}
}

// planPageDeletions returns the settings that delete the log of the schedule with key.
func (s *Schedules) planPageDeletions(ctx context.Context, key tenantstore.Key) (deletions []*ledgerpb.Setting, _ error) {
	pages, err := s.getPages().ListRecordsWithPrefix(ctx, makePagePrefix(key))
	for _, page := range pages {
		deletions = append(deletions, s.getPages().NewDeletion(page))
	}
	return deletions, err
}
