package recurrence

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// RoundInterval is the time between two calls of AdvanceSchedules.
const RoundInterval = 500 * time.Millisecond

const (
	maxConcurrentSchedules = 64
	// maxTurnTime is for how long a schedule that is catching up starts further runs in one round.
	maxTurnTime    = 2 * time.Second
	submissionSize = 1024
	maxRecentRuns  = 10
	maxErrorBytes  = 512
)

// AdvanceSchedules submits the runs that are due. Calls on several servers may overlap.
func (s *Schedules) AdvanceSchedules(ctx context.Context) error {
	records, err := s.getRecords().ListRecords(ctx, "")
	if len(records) == 0 {
		return err
	}
	now, err := s.readTime(ctx)
	if err != nil {
		return err
	}
	var turns errgroup.Group
	turns.SetLimit(maxConcurrentSchedules)
	for _, record := range records {
		if schedule := record.Value.Schedule; record.Value.PendingRun == nil && schedule.NextTime != nil && !isDue(schedule, now) {
			continue
		}
		turns.Go(func() error {
			if err := s.advanceSchedule(ctx, record); err != nil && status.Code(err) != codes.Aborted {
				return fmt.Errorf("schedule %q of tenant %q: %w", record.Name, record.Tenant, err)
			}
			return nil
		})
	}
	return turns.Wait()
}

func (s *Schedules) readTime(ctx context.Context) (time.Time, error) {
	result, err := s.Shards.Query(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Policy{Policy: true}})
	return time.UnixMilli(result.GetTime()), err
}

// advanceSchedule commits one step of record after another.
func (s *Schedules) advanceSchedule(ctx context.Context, record *scheduleRecord) error {
	for startedAt := time.Now(); record.Revision != 0; {
		step := s.submitPendingRun
		if record.Value.PendingRun == nil {
			if step = s.startRun; time.Since(startedAt) > maxTurnTime {
				return nil
			}
		}
		hasChanged, err := step(ctx, record)
		if !hasChanged || err != nil {
			return err
		}
		if err := s.getRecords().WriteRecord(ctx, record); err != nil {
			return err
		}
		if record, err = s.getRecords().ReadRecord(ctx, record.Key); err != nil {
			return err
		}
	}
	return nil
}

// startRun makes the next occurrence of record its pending run, or skips it. It reports whether record is to be written.
func (s *Schedules) startRun(ctx context.Context, record *scheduleRecord) (bool, error) {
	now, err := s.readTime(ctx)
	if err != nil {
		return false, err
	}
	previous, schedule := proto.CloneOf(record.Value), record.Value.Schedule
	run, err := s.takeOccurrence(ctx, record, now)
	if run == nil {
		return !proto.Equal(previous, record.Value), err
	}
	run.StartedAt = timestamppb.New(now)
	if schedule.Overlap != umbrav1.OverlapPolicy_OVERLAP_POLICY_ALLOW && record.Value.LastRunId != "" {
		if run.Skipped, err = s.hasUnfinishedTask(ctx, record.Tenant, record.Value.LastRunId); err != nil {
			return false, err
		}
	}
	switch {
	case !run.Skipped:
		record.Value.PendingRun = run
	case schedule.Overlap == umbrav1.OverlapPolicy_OVERLAP_POLICY_WAIT:
		return false, nil
	default:
		schedule.SkippedCount++
		addRecentRun(schedule, run)
	}
	return true, nil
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

// submitPendingRun ends the pending run of record once each of its tasks exists, or has been refused for good.
func (s *Schedules) submitPendingRun(ctx context.Context, record *scheduleRecord) (bool, error) {
	storedBody, err := s.getBodies().ReadRecord(ctx, record.Key)
	if err != nil || !belongsToRecord(storedBody, record) {
		return false, err
	}
	body, err := s.openBody(storedBody)
	if err != nil {
		return false, err
	}
	run := record.Value.PendingRun
	for requests := range slices.Chunk(buildRequests(record.Key, body.Tasks, run), submissionSize) {
		for index, err := range s.SubmitRequests(ctx, requests) {
			switch failure := status.Convert(err); failure.Code() {
			case codes.OK, codes.AlreadyExists: // After a restore, a run is repeated with a later start than its tasks have.
			case codes.InvalidArgument, codes.FailedPrecondition, codes.NotFound:
				message := fmt.Sprintf("task %q: %s", requests[index].RequestId, failure.Message())
				run.Error = cmp.Or(run.Error, strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], ""))
			default:
				return false, err
			}
		}
	}
	record.Value.PendingRun, record.Value.LastRunId = nil, run.Id
	record.Value.Schedule.RunCount++
	addRecentRun(record.Value.Schedule, run)
	return true, nil
}
