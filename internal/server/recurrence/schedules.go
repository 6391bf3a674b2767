// Package recurrence stores tenants' schedules, and submits their runs.
//
// A run is first committed to its schedule's record, together with the trigger's new position. Its tasks are then
// submitted until all exist. Their request IDs and specs follow from the run, so the ledger deduplicates what
// two leaders, or two attempts, submit. A restore of shard 0 returns the trigger to an earlier position. For the restore
// of another shard, a log has the ids of each run's tasks. See journal/schedules-and-webhooks.md.
package recurrence

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// The limits bound a tenant's memory on every replica of shard 0.
const (
	maxSchedulesPerTenant = 100
	maxArtifactCount      = 256
	maxBodyBytes          = 3 << 20
	maxStoredBodyBytes    = 256 << 10
)

type scheduleRecord = tenantstore.Record[*serverpb.ScheduleRecord]

// Schedules has the schedules of all tenants. It is safe for concurrent use.
type Schedules struct {
	Shards   shardclient.Client
	LoadView func() *directory.View
	// SubmitRequests submits requests in order, and returns the result of each.
	SubmitRequests func(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) []SubmitResult
	// PinArtifacts keeps the tenant's artifacts until a scan finds that neither a task nor ListArtifacts has them.
	PinArtifacts     func(ctx context.Context, tenant string, names []string) error
	DescribePlatform func(ctx context.Context, name string) (*umbrav1.Platform, error)

	turns    turnSet
	restores restoreCache
}

// SubmitResult has the id of a task on its shard, or an error. Shard is also set with codes.AlreadyExists.
type SubmitResult struct {
	Shard  uint32
	TaskID uint64
	Err    error
}

func newRecordStore(shards shardclient.Client) tenantstore.Store[*serverpb.ScheduleRecord] {
	return tenantstore.Store[*serverpb.ScheduleRecord]{Shards: shards, Kind: "schedule"}
}

func (s *Schedules) getRecords() tenantstore.Store[*serverpb.ScheduleRecord] {
	return newRecordStore(s.Shards)
}

// getBodies has each ScheduleBody apart from its record, which every run rewrites.
func (s *Schedules) getBodies() tenantstore.Store[*ledgerpb.Ciphertext] {
	return tenantstore.Store[*ledgerpb.Ciphertext]{Shards: s.Shards, Kind: "schedule body"}
}

// CreateSchedule stores the definition in schedule, under key.
func (s *Schedules) CreateSchedule(ctx context.Context, call tenantstore.Call, key tenantstore.Key, schedule *umbrav1.Schedule, mayReplace bool) error {
	definition, err := s.normalizeDefinition(schedule)
	if err != nil {
		return err
	}
	body, err := buildBody(key, schedule)
	if err != nil {
		return err
	}
	sealed, err := s.sealBody(key, body)
	if err != nil {
		return err
	}
	artifacts := listArtifacts(body.Tasks)
	if len(artifacts) > maxArtifactCount {
		return status.Errorf(codes.InvalidArgument, "schedule.tasks names %d artifacts, and the limit is %d", len(artifacts), maxArtifactCount)
	}
	if err := s.PinArtifacts(ctx, key.Tenant, artifacts); err != nil {
		return err
	}
	if err := s.getRecords().ExecuteCall(ctx, call, func() ([]*ledgerpb.Setting, error) {
		record, storedBody, err := s.readSchedule(ctx, key)
		if err != nil {
			return nil, err
		}
		var writes []*ledgerpb.Setting
		if record.Revision == 0 {
			creation, err := s.getRecords().CheckRoom(ctx, key.Tenant, maxSchedulesPerTenant)
			if err != nil {
				return nil, err
			}
			writes = append(writes, creation)
		} else if isUnchanged, err := s.checkReplacement(record, storedBody, definition, body, mayReplace); isUnchanged || err != nil {
			return nil, err
		}
		if err := s.setDefinition(ctx, record.Value, definition); err != nil {
			return nil, err
		}
		record.Value.Artifacts, storedBody.Value = artifacts, sealed
		return append(writes, s.getRecords().NewWrite(record), s.getBodies().NewWrite(storedBody)), nil
	}); err != nil {
		return err
	}
	// A scan that preceded the commit may have released the first pins.
	return s.PinArtifacts(ctx, key.Tenant, artifacts)
}

// normalizeDefinition returns the name, the trigger and the overlap policy of schedule, with their defaults.
func (s *Schedules) normalizeDefinition(schedule *umbrav1.Schedule) (*umbrav1.Schedule, error) {
	var checker convert.Checker
	trigger := proto.CloneOf(cmp.Or(schedule.Trigger, &umbrav1.Trigger{}))
	checker.CheckLength("schedule.trigger.cron", trigger.Cron, convert.MaxIdentifierBytes)
	checker.ConvertArtifactLabels("schedule.trigger.artifact_labels", trigger.ArtifactLabels)
	checker.CheckRange("schedule.overlap", int64(schedule.Overlap), int64(umbrav1.OverlapPolicy_OVERLAP_POLICY_WAIT))
	checker.CheckRange("schedule.trigger.catch_up", int64(trigger.CatchUp), int64(umbrav1.CatchUpPolicy_CATCH_UP_POLICY_NONE))
	_, isKnownPlatform := s.LoadView().Platforms[trigger.OrbitPlatform]
	switch kindCount := min(1, len(trigger.Cron)) + min(1, len(trigger.OrbitPlatform)) + min(1, len(trigger.ArtifactLabels)); {
	case kindCount != 1:
		checker.Fail("schedule.trigger", "needs exactly one of cron, orbit_platform and artifact_labels")
	case trigger.Cron != "":
		trigger.TimeZone, trigger.CatchUp = cmp.Or(trigger.TimeZone, "UTC"), cmp.Or(trigger.CatchUp, umbrav1.CatchUpPolicy_CATCH_UP_POLICY_ALL)
		if _, err := parseCron(trigger); err != nil {
			checker.Fail("schedule.trigger", "has cron=%.100q and time_zone=%.100q: %.200s", trigger.Cron, trigger.TimeZone, err)
		}
	case trigger.TimeZone != "" || trigger.CatchUp != 0:
		checker.Fail("schedule.trigger.time_zone", "and catch_up require cron")
	case trigger.OrbitPlatform != "" && !isKnownPlatform:
		checker.Fail("schedule.trigger.orbit_platform", "is %.100q, which is not a platform", trigger.OrbitPlatform)
	}
	return &umbrav1.Schedule{Name: schedule.Name, Trigger: trigger, Overlap: cmp.Or(schedule.Overlap, umbrav1.OverlapPolicy_OVERLAP_POLICY_ALLOW)}, checker.Err()
}

// checkReplacement reports whether record and storedBody already have definition and body. Otherwise it fails unless those may be written.
func (s *Schedules) checkReplacement(record *scheduleRecord, storedBody *tenantstore.Record[*ledgerpb.Ciphertext],
	definition *umbrav1.Schedule, body *serverpb.ScheduleBody, mayReplace bool,
) (isUnchanged bool, _ error) {
	stored := record.Value.Schedule
	previousBody, err := s.openBody(storedBody)
	switch {
	case err != nil:
		return false, err
	case proto.Equal(stored.Trigger, definition.Trigger) && stored.Overlap == definition.Overlap && proto.Equal(previousBody, body):
		return true, nil
	case !mayReplace:
		return false, status.Errorf(codes.AlreadyExists, "schedule %q exists with another definition", record.Name)
	case record.Value.PendingRun != nil:
		return false, status.Errorf(codes.Unavailable, "schedule %q is submitting the run %s", record.Name, record.Value.PendingRun.Id)
	}
	return false, nil
}

// setDefinition changes record. A trigger with other occurrences starts at the present.
func (s *Schedules) setDefinition(ctx context.Context, record *serverpb.ScheduleRecord, definition *umbrav1.Schedule) error {
	record.Schedule = cmp.Or(record.Schedule, &umbrav1.Schedule{Name: definition.Name})
	schedule, trigger := record.Schedule, definition.Trigger
	schedule.Overlap = definition.Overlap
	if schedule.Trigger != nil {
		schedule.Trigger.CatchUp = trigger.CatchUp
	}
	if proto.Equal(schedule.Trigger, trigger) {
		return nil
	}
	schedule.Trigger, schedule.NextTime, record.ArrivalSequences = trigger, nil, map[uint32]uint64{}
	shardCount := uint32(1)
	if len(trigger.ArtifactLabels) > 0 {
		shardCount = s.LoadView().ShardCount
	}
	for shard := range shardCount {
		present, err := s.Shards.Query(ctx, shard, &shardpb.Query{})
		if err != nil {
			return err
		}
		record.ArrivalSequences[shard], record.LastTime = present.Sequence, max(record.LastTime, present.Time)
	}
	if trigger.Cron == "" {
		return nil
	}
	parsed, err := parseCron(trigger)
	if err != nil {
		return err
	}
	next := parsed.findNext(time.UnixMilli(record.LastTime))
	if next.IsZero() {
		return status.Errorf(codes.InvalidArgument, "schedule.trigger.cron is %q, which does not occur in the next 5 years", trigger.Cron)
	}
	schedule.NextTime = timestamppb.New(next)
	return nil
}

// readSchedule returns a record and its body, as of one time. Both have the revision 0 if the schedule does not exist.
func (s *Schedules) readSchedule(ctx context.Context, key tenantstore.Key) (*scheduleRecord, *tenantstore.Record[*ledgerpb.Ciphertext], error) {
	for {
		record, err := s.getRecords().ReadRecord(ctx, key)
		if err != nil {
			return nil, nil, err
		}
		body, err := s.getBodies().ReadRecord(ctx, key)
		if err != nil || belongsToRecord(body, record) {
			return record, body, err
		}
	}
}

// belongsToRecord reports whether body, which was read after record, has not changed in between. Every write of a body also writes its record.
func belongsToRecord(body *tenantstore.Record[*ledgerpb.Ciphertext], record *scheduleRecord) bool {
	return body.Revision <= record.Revision && (body.Revision == 0) == (record.Revision == 0)
}

func (s *Schedules) sealBody(key tenantstore.Key, body *serverpb.ScheduleBody) (*ledgerpb.Ciphertext, error) {
	encoded, err := proto.Marshal(body)
	if err != nil {
		return nil, err
	}
	compressed := s2.EncodeBetter(nil, encoded)
	if len(encoded) > maxBodyBytes || len(compressed) > maxStoredBodyBytes {
		return nil, status.Errorf(codes.InvalidArgument, "schedule.tasks has %d bytes, and %d compressed; the limits are %d and %d", len(encoded), len(compressed), maxBodyBytes, maxStoredBodyBytes)
	}
	return s.getBodies().SealValue(s.LoadView().SealingKeys, key, compressed)
}

func (s *Schedules) openBody(stored *tenantstore.Record[*ledgerpb.Ciphertext]) (*serverpb.ScheduleBody, error) {
	compressed, err := s.getBodies().OpenValue(s.LoadView().SealingKeys, stored.Key, stored.Value)
	if err != nil {
		return nil, err
	}
	encoded, err := s2.Decode(nil, compressed)
	body := &serverpb.ScheduleBody{}
	return body, cmp.Or(err, proto.Unmarshal(encoded, body))
}

// GetSchedule returns a schedule with its tasks, whose values are not redacted.
func (s *Schedules) GetSchedule(ctx context.Context, key tenantstore.Key) (*umbrav1.Schedule, error) {
	record, storedBody, err := s.readSchedule(ctx, key)
	if err != nil {
		return nil, err
	} else if record.Revision == 0 {
		return nil, s.getRecords().NewNotFoundError(key)
	}
	body, err := s.openBody(storedBody)
	record.Value.Schedule.Tasks = body.GetTasks()
	return record.Value.Schedule, err
}

// ListSchedules returns the schedules of tenant, without their tasks.
func (s *Schedules) ListSchedules(ctx context.Context, tenant string) (schedules []*umbrav1.Schedule, _ error) {
	records, err := s.getRecords().ListRecords(ctx, tenant)
	for _, record := range records {
		schedules = append(schedules, record.Value.Schedule)
	}
	return schedules, err
}

// DeleteSchedule removes a schedule. A run that is being submitted may get only some of its tasks.
func (s *Schedules) DeleteSchedule(ctx context.Context, call tenantstore.Call, key tenantstore.Key) error {
	return s.getRecords().ExecuteCall(ctx, call, func() ([]*ledgerpb.Setting, error) {
		record, body, err := s.readSchedule(ctx, key)
		if err != nil {
			return nil, err
		} else if record.Revision == 0 {
			return nil, s.getRecords().NewNotFoundError(key)
		}
		deletions, err := s.planPageDeletions(ctx, key)
		return append(deletions, s.getRecords().NewDeletion(record), s.getBodies().NewDeletion(body)), err
	})
}

// ListArtifacts returns, by tenant, the artifacts that schedules keep. An empty tenant selects all.
func ListArtifacts(ctx context.Context, shards shardclient.Client, tenant string) (map[string][]string, error) {
	records, err := newRecordStore(shards).ListRecords(ctx, tenant)
	artifacts := map[string][]string{}
	for _, record := range records {
		artifacts[record.Tenant] = slices.Concat(artifacts[record.Tenant], record.Value.Artifacts)
	}
	return artifacts, err
}
