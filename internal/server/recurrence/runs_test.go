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
		shard := &faultyShard{ignoresRevisions: ignoresRevisions, random: rand.New(rand.NewPCG(seed, 0)), settings: map[string]*ledgerpb.Setting{}, specs: map[string]*umbrav1.TaskSpec{}}
		view := &directory.View{Directory: directory.Directory{Directory: &directorypb.Directory{SealingKeys: [][]byte{seal.GenerateKey()}}}}
		schedules := &Schedules{
			Shards: shardclient.Client{Transport: shard}, LoadView: func() *directory.View { return view }, SubmitRequests: shard.submitRequests,
			PinArtifacts: func(context.Context, string, []string) error { return nil },
		}
		key, createdAt := tenantstore.Key{Tenant: "a", Name: "tick"}, time.Now()
		schedule := &umbrav1.Schedule{Name: key.Name, Trigger: &umbrav1.Trigger{Cron: fmt.Sprint("@every ", interval)}}
		for _, requestID := range []string{"x", "y"} {
			spec := &umbrav1.TaskSpec{PowerWatts: 1, Duration: durationpb.New(time.Second), Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}}}
			schedule.Tasks = append(schedule.Tasks, &umbrav1.ScheduledTask{RequestId: requestID, Spec: spec, Deadline: durationpb.New(time.Hour)})
		}
		require.NoError(t, schedules.CreateSchedule(t.Context(), tenantstore.Call{}, key, schedule, false))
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
		if runCount := require.Value(schedules.GetSchedule(t.Context(), key)).RunCount; int(runCount) != expectedCount || len(shard.specs) != 2*expectedCount {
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
