package recurrence

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// faultyShard has settings and tasks. While isFaulty is set, it delays calls, and loses some of them or their responses.
type faultyShard struct {
	// ignoresRevisions is a planted fault.
	ignoresRevisions bool

	mutex      sync.Mutex
	random     *rand.Rand
	isFaulty   bool
	sequence   uint64
	settings   map[string]*ledgerpb.Setting
	specs      map[string]*umbrav1.TaskSpec
	violations []string
}

// runCall calls apply with the mutex, unless the call is lost.
func (s *faultyShard) runCall(apply func()) error {
	s.mutex.Lock()
	delay, outcome := time.Duration(s.random.Int64N(int64(time.Second))), s.random.IntN(20)
	if !s.isFaulty {
		delay, outcome = 0, -1
	}
	s.mutex.Unlock()
	time.Sleep(delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if outcome != 0 {
		apply()
	}
	if outcome == 0 || outcome == 1 {
		return status.Error(codes.Unavailable, "lost")
	}
	return nil
}

func (s *faultyShard) ExecuteBatch(_ context.Context, _ uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	result, writes := &ledgerpb.Result{}, commands[0].GetPutSettings().GetSettings()
	return []*ledgerpb.Result{result}, s.runCall(func() {
		if !s.ignoresRevisions && slices.ContainsFunc(writes, func(write *ledgerpb.Setting) bool { return write.Revision != s.settings[write.Key].GetRevision() }) {
			result.Refusal = ledgerpb.Refusal_REFUSAL_CONFLICT
			return
		}
		s.sequence++
		for _, write := range writes {
			s.settings[write.Key] = &ledgerpb.Setting{Key: write.Key, Value: write.Value, Revision: s.sequence}
		}
	})
}

func (s *faultyShard) Query(_ context.Context, _ uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	result := &shardpb.QueryResult{}
	if err := s.runCall(func() {
		result.Time = time.Now().UnixMilli()
		for _, key := range slices.Sorted(maps.Keys(s.settings)) {
			if strings.HasPrefix(key, query.GetSettings()) {
				result.Settings = append(result.Settings, s.settings[key])
			}
		}
	}); err != nil {
		return nil, err
	}
	return result, nil
}

func (s *faultyShard) submitRequests(_ context.Context, requests []*umbrav1.SubmitTaskRequest) (errs []error) {
	for _, request := range requests {
		errs = append(errs, s.runCall(func() {
			if existing := s.specs[request.RequestId]; existing != nil && !proto.Equal(existing, request.Spec) {
				s.violations = append(s.violations, request.RequestId+" was submitted with two specs")
			}
			s.specs[request.RequestId] = request.Spec
		}))
	}
	return errs
}

// simulateLeaders runs a schedule on three servers that all act as the leader, and returns what differs from one complete run for each occurrence.
func simulateLeaders(t *testing.T, seed uint64, ignoresRevisions bool) (violations []string) {
	const occurrenceCount, interval = 20, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		schedules, shard := newTestSchedules()
		shard.ignoresRevisions, shard.random = ignoresRevisions, rand.New(rand.NewPCG(seed, 0))
		createdAt := time.Now()
		require.NoError(t, schedules.CreateSchedule(t.Context(), tenantstore.Call{}, testKey, newTestSchedule(interval), false))
		shard.isFaulty = true
		var leaders sync.WaitGroup
		for range 3 {
			leaders.Go(func() {
				for time.Since(createdAt) < occurrenceCount*interval {
					_ = schedules.AdvanceSchedules(t.Context())
					time.Sleep(RoundInterval)
				}
			})
		}
		leaders.Wait()
		shard.isFaulty = false
		require.NoError(t, schedules.AdvanceSchedules(t.Context()))

		violations = shard.violations
		expectedCount := int(time.Since(createdAt) / interval)
		if runCount := require.Value(schedules.GetSchedule(t.Context(), testKey)).RunCount; int(runCount) != expectedCount || len(shard.specs) != 2*expectedCount {
			violations = append(violations, fmt.Sprintf("%d runs with %d tasks, expected %d with 2 each", runCount, len(shard.specs), expectedCount))
		}
	})
	return violations
}

func TestEachOccurrenceIsSubmittedOnceByRivalLeaders(t *testing.T) {
	for seed := range uint64(100) {
		if violations := simulateLeaders(t, seed, false); len(violations) > 0 {
			t.Errorf("seed %d: %v", seed, violations)
		}
	}
	if len(simulateLeaders(t, 0, true)) == 0 {
		t.Error("the check passes although the shard ignores revisions")
	}
}

var testKey = tenantstore.Key{Tenant: "a", Name: "tick"}

// newTestSchedules returns schedules on a shard without faults.
func newTestSchedules() (*Schedules, *faultyShard) {
	shard := &faultyShard{random: rand.New(rand.NewPCG(0, 0)), settings: map[string]*ledgerpb.Setting{}, specs: map[string]*umbrav1.TaskSpec{}}
	view := &directory.View{Directory: directory.Directory{Directory: &directorypb.Directory{SealingKeys: [][]byte{seal.GenerateKey()}}}}
	return &Schedules{
		Shards: shardclient.Client{Transport: shard}, LoadView: func() *directory.View { return view }, SubmitRequests: shard.submitRequests,
		PinArtifacts: func(context.Context, string, []string) error { return nil },
	}, shard
}

// newTestSchedule returns the schedule of testKey, with the tasks x and y.
func newTestSchedule(interval time.Duration) *umbrav1.Schedule {
	schedule := &umbrav1.Schedule{Name: testKey.Name, Trigger: &umbrav1.Trigger{Cron: fmt.Sprint("@every ", interval)}}
	for _, requestID := range []string{"x", "y"} {
		spec := &umbrav1.TaskSpec{PowerWatts: 1, Duration: durationpb.New(time.Second), Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}}}
		schedule.Tasks = append(schedule.Tasks, &umbrav1.ScheduledTask{RequestId: requestID, Spec: spec, Deadline: durationpb.New(time.Hour)})
	}
	return schedule
}

func TestChangeOfCatchUpKeepsTheNextOccurrence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedules, _ := newTestSchedules()
		schedule := newTestSchedule(24 * time.Hour)
		require.NoError(t, schedules.CreateSchedule(t.Context(), tenantstore.Call{}, testKey, schedule, false))
		expected := require.Value(schedules.GetSchedule(t.Context(), testKey)).NextTime.AsTime()
		time.Sleep(time.Hour)

		schedule.Trigger.CatchUp = umbrav1.CatchUpPolicy_CATCH_UP_POLICY_LATEST
		require.NoError(t, schedules.CreateSchedule(t.Context(), tenantstore.Call{}, testKey, schedule, true))

		var violation error
		if actual := require.Value(schedules.GetSchedule(t.Context(), testKey)).NextTime.AsTime(); !actual.Equal(expected) {
			violation = fmt.Errorf("next_time = %v, expected %v", actual, expected)
		}
		require.ExpectedFailure(t, "changed-catch-up-loses-occurrences", violation)
	})
}

func TestPendingRunRepeatsNoTaskThatHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedules, shard := newTestSchedules()
		var createdIDs []string
		// The tenant's quota is one live task.
		hasLiveTask := false
		schedules.SubmitRequests = func(_ context.Context, requests []*umbrav1.SubmitTaskRequest) []error {
			errs := make([]error, len(requests))
			for index, request := range requests {
				switch {
				case shard.specs[request.RequestId] != nil:
				case hasLiveTask:
					errs[index] = status.Error(codes.ResourceExhausted, "live_tasks")
				default:
					shard.specs[request.RequestId], hasLiveTask, createdIDs = request.Spec, true, append(createdIDs, request.RequestId)
				}
			}
			return errs
		}
		require.NoError(t, schedules.CreateSchedule(t.Context(), tenantstore.Call{}, testKey, newTestSchedule(time.Hour), false))
		time.Sleep(time.Hour)

		for range 2 {
			if err := schedules.AdvanceSchedules(t.Context()); status.Code(err) != codes.ResourceExhausted {
				require.NoError(t, err)
			}
			// The task ends, and its retention passes.
			hasLiveTask = false
			clear(shard.specs)
		}

		if len(createdIDs) != 2 {
			t.Fatalf("created tasks = %v, expected 2", createdIDs)
		}
		var violation error
		if createdIDs[0] == createdIDs[1] {
			violation = fmt.Errorf("created tasks = %v, expected each once", createdIDs)
		}
		require.ExpectedFailure(t, "pending-run-repeats-tasks", violation)
	})
}

// recordingShard applies each TaskCall at most once, and has every submitted task unfinished for 1 s.
type recordingShard struct {
	*faultyShard
	callIDs []uint64
	// submittedAt is the time of the last submission.
	submittedAt time.Time
}

func (s *recordingShard) ExecuteBatch(ctx context.Context, shard uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	if call := commands[0].TaskCall; call != nil {
		if slices.Contains(s.callIDs, call.Id) {
			return []*ledgerpb.Result{{}}, nil
		}
		s.callIDs = append(s.callIDs, call.Id)
	}
	return s.faultyShard.ExecuteBatch(ctx, shard, commands)
}

func (s *recordingShard) Query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	if query.GetTasks() != nil && time.Since(s.submittedAt) < time.Second {
		return &shardpb.QueryResult{Tasks: []*ledgerpb.Task{{Status: ledgerpb.Status_STATUS_STARTED}}}, nil
	}
	return s.faultyShard.Query(ctx, shard, query)
}

func TestDelayedAttemptOfAnUnchangedCallUndoesNoReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedules, shard := newTestSchedules()
		schedules.Shards.Transport = &recordingShard{faultyShard: shard}
		createSchedule := func(callID uint64, interval time.Duration) {
			call := tenantstore.Call{TaskCall: &ledgerpb.TaskCall{Tenant: testKey.Tenant, Id: callID}}
			require.NoError(t, schedules.CreateSchedule(t.Context(), call, testKey, newTestSchedule(interval), true))
		}
		createSchedule(1, time.Hour)
		createSchedule(2, time.Hour)
		createSchedule(3, time.Minute)

		createSchedule(2, time.Hour)

		var violation error
		if cron := require.Value(schedules.GetSchedule(t.Context(), testKey)).Trigger.Cron; cron != "@every 1m0s" {
			violation = fmt.Errorf("cron = %q, expected that of the replacement", cron)
		}
		require.ExpectedFailure(t, "unchanged-call-undoes-later-call", violation)
	})
}

func TestRestoreRepeatsRunsThatHadNoOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runCount = 5
		schedules, shard := newTestSchedules()
		transport := &recordingShard{faultyShard: shard}
		schedules.Shards.Transport, schedules.LoadView().ShardCount = transport, 1
		schedules.SubmitRequests = func(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) []error {
			transport.submittedAt = time.Now()
			return shard.submitRequests(ctx, requests)
		}
		advanceFor := func(duration time.Duration) {
			for range duration / RoundInterval {
				time.Sleep(RoundInterval)
				require.NoError(t, schedules.AdvanceSchedules(t.Context()))
			}
		}
		schedule := newTestSchedule(time.Minute)
		schedule.Overlap = umbrav1.OverlapPolicy_OVERLAP_POLICY_SKIP
		require.NoError(t, schedules.CreateSchedule(t.Context(), tenantstore.Call{}, testKey, schedule, false))
		backup := maps.Clone(shard.settings)
		advanceFor(runCount*time.Minute + 10*time.Second)
		if len(shard.specs) != 2*runCount {
			t.Fatalf("%d tasks before the restore, expected %d", len(shard.specs), 2*runCount)
		}

		shard.settings, shard.specs = backup, map[string]*umbrav1.TaskSpec{}
		advanceFor(30 * time.Second)

		var violation error
		if len(shard.specs) != 2*runCount {
			violation = fmt.Errorf("%d tasks after the restore, expected %d", len(shard.specs), 2*runCount)
		}
		require.ExpectedFailure(t, "restore-skips-repeated-runs", violation)
	})
}
