package recurrence

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// restoreCache has the ids that the restores of each shard have lost, as last read. The zero value is empty.
type restoreCache struct {
	mutex   sync.Mutex
	lostIDs map[uint32][]*serverpb.TaskIdRange
}

func (c *restoreCache) setLostIDs(shard uint32, ranges []*serverpb.TaskIdRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lostIDs == nil {
		c.lostIDs = map[uint32][]*serverpb.TaskIdRange{}
	}
	c.lostIDs[shard] = ranges
}

// beginSearch makes record search its whole run log if a shard has lost ids that record does not know.
// A range is new again if a restore from another source has meanwhile undone it.
func (c *restoreCache) beginSearch(record *serverpb.ScheduleRecord) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range slices.Sorted(maps.Keys(c.lostIDs)) {
		newRanges := slices.DeleteFunc(slices.Clone(c.lostIDs[shard]), func(lost *serverpb.TaskIdRange) bool {
			return slices.ContainsFunc(record.KnownLostIds, func(known *serverpb.TaskIdRange) bool { return known.Shard == shard && known.Last == lost.Last })
		})
		if len(newRanges) > 0 {
			otherRanges := slices.DeleteFunc(record.KnownLostIds, func(known *serverpb.TaskIdRange) bool { return known.Shard == shard })
			record.KnownLostIds, record.LostIds, record.SearchPosition = append(otherRanges, c.lostIDs[shard]...), append(record.LostIds, newRanges...), nil
		}
	}
}

// readRestores updates the cache from each shard that answers, and returns the time of the last restore of any.
func (s *Schedules) readRestores(ctx context.Context) (int64, error) {
	restoreTimes := make([]int64, max(1, s.LoadView().ShardCount))
	err := shardclient.ForEachShard(uint32(len(restoreTimes)), func(shard uint32) error {
		result, err := s.Shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: ledger.LostIDsPrefix}})
		if err != nil {
			return err
		}
		var ranges []*serverpb.TaskIdRange
		for _, setting := range result.Settings {
			firstID, lastID, restoreTime := ledger.DecodeLostIDs(setting)
			ranges = append(ranges, &serverpb.TaskIdRange{Shard: shard, First: firstID, Last: lastID})
			restoreTimes[shard] = max(restoreTimes[shard], restoreTime)
		}
		s.restores.setLostIDs(shard, ranges)
		return nil
	})
	return slices.Max(restoreTimes), err
}

// repeatLostRun continues the search of the run log. It makes the next run with a lost task the pending one, once the overlap policy allows that.
func (s *Schedules) repeatLostRun(ctx context.Context, record *scheduleRecord, now time.Time) error {
	value := record.Value
	position, entry, err := s.findLostRun(ctx, record)
	if entry == nil {
		if err == nil {
			value.LostIds, value.SearchPosition = nil, nil
		}
		return err
	}
	value.SearchPosition = position
	run := describeRun(record.Name, entry)
	run.StartedAt = timestamppb.New(now)
	if overlaps, err := s.overlapsLastRun(ctx, record, run); overlaps || err != nil {
		return err
	}
	if entry.ArrivalSequence != 0 {
		if run.Artifact, err = s.findArrival(ctx, record.Tenant, entry); err != nil {
			return err
		}
	}
	value.SearchPosition = &serverpb.RunLogPosition{Page: position.Page, Index: position.Index + 1}
	if entry.ArrivalSequence == 0 || run.Artifact != "" {
		value.PendingRun, value.RepeatedPosition = run, position
		value.PendingEntry = &serverpb.LoggedRun{OccurredAt: entry.OccurredAt, ArrivalShard: entry.ArrivalShard, ArrivalSequence: entry.ArrivalSequence}
	}
	return nil
}

// findLostRun returns the first entry from record's SearchPosition on that may have a task in its LostIds, or nil.
func (s *Schedules) findLostRun(ctx context.Context, record *scheduleRecord) (*serverpb.RunLogPosition, *serverpb.LoggedRun, error) {
	value := record.Value
	isLost := func(ids *serverpb.TaskIdRange) bool {
		return slices.ContainsFunc(value.LostIds, func(lost *serverpb.TaskIdRange) bool {
			return lost.Shard == ids.Shard && lost.First <= ids.Last && ids.First <= lost.Last
		})
	}
	start := value.SearchPosition
	if start == nil {
		start = &serverpb.RunLogPosition{Page: value.PageCount - min(value.PageCount, maxLogPages)}
	}
	for page, index := start.Page, int(start.Index); page <= value.PageCount; page, index = page+1, 0 {
		entries, err := s.readLoggedRuns(ctx, record, page)
		if err != nil {
			return nil, nil, err
		}
		for ; index < len(entries); index++ {
			if slices.ContainsFunc(entries[index].TaskIds, isLost) {
				return &serverpb.RunLogPosition{Page: page, Index: uint32(index)}, entries[index], nil
			}
		}
	}
	return nil, nil, nil
}

// findArrival returns the name of the artifact that caused entry, or "" if that no longer exists.
func (s *Schedules) findArrival(ctx context.Context, tenant string, entry *serverpb.LoggedRun) (string, error) {
	position := &shardpb.ArrivalPosition{Tenant: tenant, Sequence: entry.ArrivalSequence - 1}
	page, err := s.Shards.Query(ctx, entry.ArrivalShard, &shardpb.Query{Kind: &shardpb.Query_Arrivals{Arrivals: position}, PageSize: 1})
	if artifacts := page.GetObjects(); len(artifacts) > 0 && artifacts[0].ArrivalSequence == entry.ArrivalSequence {
		return artifacts[0].Name, nil
	}
	return "", err
}
