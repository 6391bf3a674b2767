package recurrence

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
	"github.com/kobalt-orbital/umbra/internal/taskgraph"
)

const (
	submissionSize = 1024
	maxRecentRuns  = 10
	maxErrorBytes  = 512
	// maxStartDelay is for how long a run without a task keeps its start. Within it, every attempt submits the same requests.
	maxStartDelay = time.Second
)

// startRun gives record a pending run if one is due: a run that a restore has lost, or else that of the next occurrence, which it may also skip.
// It may change record without that.
func (s *Schedules) startRun(ctx context.Context, record *scheduleRecord) error {
	now, err := s.readTime(ctx)
	if err != nil {
		return err
	}
	if len(record.Value.LostIds) > 0 {
		return s.repeatLostRun(ctx, record, now)
	}
	previous := proto.CloneOf(record.Value)
	run, err := s.takeOccurrence(ctx, record, now)
	if run == nil {
		return err
	}
	run.StartedAt = timestamppb.New(now)
	overlaps, err := s.overlapsLastRun(ctx, record, run)
	if err == nil {
		run.Skipped, err = s.isSkipped(ctx, record.Value, run, overlaps)
	}
	switch value := record.Value; {
	case err != nil || overlaps && !run.Skipped:
		record.Value = previous
	case run.Skipped:
		value.PendingEntry = nil
		value.Schedule.SkippedCount++
		addRecentRun(value.Schedule, run)
	default:
		value.PendingRun = run
		if value.LastTime > value.BacklogUntil {
			value.BacklogUntil = now.UnixMilli()
		}
	}
	return err
}

// overlapsLastRun reports whether the overlap policy forbids run to start now.
func (s *Schedules) overlapsLastRun(ctx context.Context, record *scheduleRecord, run *umbrav1.ScheduleRun) (bool, error) {
	if lastRunID := record.Value.LastRunId; record.Value.Schedule.Overlap != umbrav1.OverlapPolicy_OVERLAP_POLICY_ALLOW && lastRunID != "" && lastRunID != run.Id {
		return s.hasUnfinishedTask(ctx, record.Tenant, lastRunID)
	}
	return false, nil
}

// isSkipped reports whether the overlap policy drops run, because the schedule was busy at the time of its occurrence.
//
// Occurrences that pass in an outage form a backlog, whose runs wait for each other. The schedule is busy from the first of those until the last has finished.
// A restore has lost the ends of runs, so every occurrence before it belongs to the backlog.
func (s *Schedules) isSkipped(ctx context.Context, record *serverpb.ScheduleRecord, run *umbrav1.ScheduleRun, overlaps bool) (bool, error) {
	occurredAt := run.OccurredAt.AsTime().UnixMilli()
	if record.Schedule.Overlap != umbrav1.OverlapPolicy_OVERLAP_POLICY_SKIP || occurredAt <= record.BacklogUntil || !overlaps && occurredAt > record.LastRunStartedAt {
		return false, nil
	}
	restoreTime, err := s.readRestores(ctx)
	return occurredAt > restoreTime, err
}

func addRecentRun(schedule *umbrav1.Schedule, run *umbrav1.ScheduleRun) {
	schedule.RecentRuns = append(schedule.RecentRuns[max(0, len(schedule.RecentRuns)+1-maxRecentRuns):], run)
}

func (s *Schedules) hasUnfinishedTask(ctx context.Context, tenant, runID string) (bool, error) {
	filter := &storepb.TaskFilter{Tenant: tenant, RequestIdPrefix: runID + "-", Statuses: []ledgerpb.Status{ledgerpb.Status_STATUS_PENDING, ledgerpb.Status_STATUS_STARTED}}
	hasTask := make([]bool, s.LoadView().ShardCount)
	err := shardclient.ForEachShard(uint32(len(hasTask)), func(shard uint32) error {
		for pageToken := []byte(nil); ; {
			page, err := s.Shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Tasks{Tasks: filter}, PageSize: 1, PageToken: pageToken})
			if hasTask[shard], pageToken = len(page.GetTasks()) > 0, page.GetNextPageToken(); hasTask[shard] || len(pageToken) == 0 {
				return err
			}
		}
	})
	return slices.Contains(hasTask, true), err
}

// submitPendingRun submits the tasks that the pending run of record lacks, and notes those that need no further attempt even if it returns an error.
// Once none is left it ends the run, and returns the settings to write with record.
func (s *Schedules) submitPendingRun(ctx context.Context, record *scheduleRecord) ([]*ledgerpb.Setting, error) {
	storedBody, err := s.getBodies().ReadRecord(ctx, record.Key)
	if err != nil || !belongsToRecord(storedBody, record) {
		return nil, err
	}
	body, err := s.openBody(storedBody)
	if err != nil {
		return nil, err
	}
	value, run := record.Value, record.Value.PendingRun
	if len(value.SubmittedTasks) == 0 {
		now, err := s.readTime(ctx)
		if err != nil {
			return nil, err
		}
		defer postponeStart(value, now)()
	}
	requests, submitted := buildRequests(record.Key, body.Tasks, run), new(big.Int).SetBytes(value.SubmittedTasks)
	var missingIndexes []int
	for index := range requests {
		if submitted.Bit(index) == 0 {
			missingIndexes = append(missingIndexes, index)
		}
	}
	for indexes := range taskgraph.PackBatches(requests, taskgraph.ListUnits(requests, missingIndexes), submissionSize) {
		batch := make([]*umbrav1.SubmitTaskRequest, len(indexes))
		for position, index := range indexes {
			batch[position] = requests[index]
		}
		var firstErr error
		for position, result := range s.submitBatch(ctx, batch) {
			switch failure := status.Convert(result.Err); failure.Code() {
			case codes.OK:
				addTaskID(value.PendingEntry, result.Shard, result.TaskID)
			case codes.InvalidArgument, codes.FailedPrecondition, codes.NotFound, codes.AlreadyExists:
				message := fmt.Sprintf("task %q: %s", batch[position].RequestId, failure.Message())
				run.Error = cmp.Or(run.Error, strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], ""))
			default:
				firstErr = cmp.Or(firstErr, result.Err)
				continue
			}
			submitted.SetBit(submitted, indexes[position], 1)
		}
		// A later batch may depend on a task of this one.
		if value.SubmittedTasks = submitted.Bytes(); firstErr != nil {
			return nil, firstErr
		}
	}
	writes, err := s.logPendingRun(ctx, record)
	if err != nil {
		return nil, err
	}
	if value.RepeatedPosition == nil {
		value.Schedule.RunCount++
		addRecentRun(value.Schedule, run)
	} else if index := slices.IndexFunc(value.Schedule.RecentRuns, func(recent *umbrav1.ScheduleRun) bool { return recent.Id == run.Id }); index >= 0 {
		value.Schedule.RecentRuns[index] = run
	}
	value.LastRunId, value.LastRunStartedAt = run.Id, run.StartedAt.AsTime().UnixMilli()
	value.PendingRun, value.PendingEntry, value.SubmittedTasks, value.RepeatedPosition = nil, nil, nil, nil
	return writes, nil
}

// postponeStart moves the start of record's pending run, which has no task yet, to now, so that a wait uses none of its deadlines.
// The result undoes that unless the run has a task by then, so that a waiting run causes no write.
func postponeStart(record *serverpb.ScheduleRecord, now time.Time) (undoIfWaiting func()) {
	run, startedAt, backlogUntil := record.PendingRun, record.PendingRun.StartedAt, record.BacklogUntil
	if now.Sub(startedAt.AsTime()) > maxStartDelay {
		run.StartedAt = timestamppb.New(now)
		if backlogUntil == startedAt.AsTime().UnixMilli() { // The occurrences of the wait belong to the backlog that the run begins.
			record.BacklogUntil = now.UnixMilli()
		}
	}
	return func() {
		if record.PendingRun != nil && len(record.SubmittedTasks) == 0 {
			run.StartedAt, record.BacklogUntil = startedAt, backlogUntil
		}
	}
}

// submitBatch is SubmitRequests, but takes a task with another spec for that of its request: a run that has waited, or is repeated after a restore, has a later start.
func (s *Schedules) submitBatch(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) []SubmitResult {
	results := s.SubmitRequests(ctx, requests)
	conflictsByShard := map[uint32][]int{}
	for index, result := range results {
		if status.Code(result.Err) == codes.AlreadyExists {
			conflictsByShard[result.Shard] = append(conflictsByShard[result.Shard], index)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(conflictsByShard)) {
		indexes := conflictsByShard[shard]
		keys := &shardpb.TaskKeys{}
		for _, index := range indexes {
			keys.Keys = append(keys.Keys, &ledgerpb.TaskKey{Tenant: requests[index].Tenant, RequestId: requests[index].RequestId})
		}
		found, err := s.Shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Requests{Requests: keys}})
		if err == nil && found.Reconciling {
			err = status.Errorf(codes.Unavailable, "shard %d is being restored, and has lost a task of the run", shard)
		}
		taskIDs := map[string]uint64{}
		for _, task := range found.GetTasks() {
			taskIDs[task.RequestId] = task.Id
		}
		for _, index := range indexes {
			if taskID, isFound := taskIDs[requests[index].RequestId]; isFound {
				results[index].TaskID, results[index].Err = taskID, nil
			} else if err != nil {
				results[index].Err = err
			}
		}
	}
	return results
}
