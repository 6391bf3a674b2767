package recurrence

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	// maxLateness is the age from which CATCH_UP_POLICY_NONE skips an occurrence.
	maxLateness = time.Minute
	// minOrbitPeriod tells the next eclipse from the last one, if that has outlasted its forecast.
	minOrbitPeriod = 10 * time.Minute
)

// takeOccurrence moves record past its trigger's next occurrence, and returns the run for that, without its start. It sets record's PendingEntry for the run.
// If no occurrence is due it returns nil, and may still change record.
func (s *Schedules) takeOccurrence(ctx context.Context, record *scheduleRecord, now time.Time) (*umbrav1.ScheduleRun, error) {
	switch trigger := record.Value.Schedule.Trigger; {
	case trigger.Cron != "":
		return takeCronOccurrence(record.Value, now)
	case trigger.OrbitPlatform != "":
		return s.takeOrbitOccurrence(ctx, record.Value, now)
	}
	return s.takeArrival(ctx, record)
}

// newRun makes occurrence the last one of record, and returns its run.
func newRun(record *serverpb.ScheduleRecord, occurrence *serverpb.LoggedRun) *umbrav1.ScheduleRun {
	record.LastTime, record.PendingEntry = occurrence.OccurredAt, occurrence
	return describeRun(record.Schedule.Name, occurrence)
}

// describeRun returns the run of occurrence, without its start and its artifact.
func describeRun(scheduleName string, occurrence *serverpb.LoggedRun) *umbrav1.ScheduleRun {
	occurredAt := time.UnixMilli(occurrence.OccurredAt).UTC()
	run := &umbrav1.ScheduleRun{Id: scheduleName + occurredAt.Format("-20060102T150405Z"), OccurredAt: timestamppb.New(occurredAt)}
	if occurrence.ArrivalSequence != 0 {
		run.Id += fmt.Sprintf("-%d.%d", occurrence.ArrivalShard, occurrence.ArrivalSequence)
	}
	return run
}

func isDue(schedule *umbrav1.Schedule, now time.Time) bool {
	return schedule.NextTime != nil && !schedule.NextTime.AsTime().After(now)
}

func takeCronOccurrence(record *serverpb.ScheduleRecord, now time.Time) (*umbrav1.ScheduleRun, error) {
	schedule := record.Schedule
	if !isDue(schedule, now) {
		return nil, nil
	}
	parsed, err := parseCron(schedule.Trigger)
	if err != nil {
		return nil, err
	}
	for catchUp := schedule.Trigger.CatchUp; isDue(schedule, now); schedule.SkippedCount++ {
		occurredAt := schedule.NextTime.AsTime()
		schedule.NextTime = nil
		if next := parsed.findNext(occurredAt); !next.IsZero() {
			schedule.NextTime = timestamppb.New(next)
		}
		if catchUp == umbrav1.CatchUpPolicy_CATCH_UP_POLICY_ALL ||
			!isDue(schedule, now) && (catchUp == umbrav1.CatchUpPolicy_CATCH_UP_POLICY_LATEST || now.Sub(occurredAt) <= maxLateness) {
			return newRun(record, &serverpb.LoggedRun{OccurredAt: occurredAt.UnixMilli()}), nil
		}
	}
	return nil, nil
}

// takeOrbitOccurrence stores the end of the next eclipse ahead of time, so that it occurs also while the platform is out of contact.
func (s *Schedules) takeOrbitOccurrence(ctx context.Context, record *serverpb.ScheduleRecord, now time.Time) (*umbrav1.ScheduleRun, error) {
	schedule := record.Schedule
	if isDue(schedule, now) {
		run := newRun(record, &serverpb.LoggedRun{OccurredAt: schedule.NextTime.AsTime().UnixMilli()})
		schedule.NextTime = nil
		return run, nil
	} else if schedule.NextTime != nil {
		return nil, nil
	}
	platform, err := s.DescribePlatform(ctx, schedule.Trigger.OrbitPlatform)
	eclipse, lastTime := platform.GetNextLowPower(), time.UnixMilli(record.LastTime)
	if eclipse.GetEnd() == nil {
		return nil, err
	}
	// The start of a present period is the time of its read, which follows now by up to the timeouts of two reads.
	isFuture := eclipse.Start.AsTime().Sub(now) > 2*shardclient.QuorumTimeout
	if isFuture || len(schedule.RecentRuns) == 0 || eclipse.End.AsTime().Sub(lastTime) > minOrbitPeriod {
		schedule.NextTime = eclipse.End
	}
	return nil, nil
}

// takeArrival takes the oldest matching artifact of the shards that answer.
func (s *Schedules) takeArrival(ctx context.Context, record *scheduleRecord) (*umbrav1.ScheduleRun, error) {
	var oldest *ledgerpb.Object
	var oldestShard uint32
	var firstErr error
	positions := record.Value.ArrivalSequences
	for _, shard := range slices.Compact(slices.Sorted(slices.Values(s.LoadView().ArtifactShards))) {
		position := &shardpb.ArrivalPosition{Tenant: record.Tenant, Sequence: positions[shard]}
		page, err := s.Shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Arrivals{Arrivals: position}})
		firstErr = cmp.Or(firstErr, err)
		for _, artifact := range page.GetObjects() {
			if hasLabels(artifact, record.Value.Schedule.Trigger.ArtifactLabels) {
				if oldest == nil || artifact.ArrivedAt < oldest.ArrivedAt {
					oldest, oldestShard = artifact, shard
				}
				break
			}
			positions[shard] = artifact.ArrivalSequence
		}
	}
	if oldest == nil {
		return nil, firstErr
	}
	positions[oldestShard] = oldest.ArrivalSequence
	run := newRun(record.Value, &serverpb.LoggedRun{OccurredAt: oldest.ArrivedAt, ArrivalShard: oldestShard, ArrivalSequence: oldest.ArrivalSequence})
	run.Artifact = oldest.Name
	return run, nil
}

func hasLabels(artifact *ledgerpb.Object, required map[string]string) bool {
	labels := ledger.ToLabelMap(artifact.Labels)
	for key, requiredValue := range required {
		if value, isFound := labels[key]; !isFound || value != requiredValue {
			return false
		}
	}
	return true
}
