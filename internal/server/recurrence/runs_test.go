package recurrence

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
)

const testDeadline = time.Hour

var testKey = tenantstore.Key{Tenant: "a", Name: "tick"}

// newTestSchedule returns the schedule of testKey, with the tasks x and y.
func newTestSchedule(interval time.Duration) *umbrav1.Schedule {
	schedule := &umbrav1.Schedule{Name: testKey.Name, Trigger: &umbrav1.Trigger{Cron: fmt.Sprint("@every ", interval)}}
	for _, requestID := range []string{"x", "y"} {
		spec := &umbrav1.TaskSpec{PowerWatts: 1, Duration: durationpb.New(time.Second), Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}}}
		schedule.Tasks = append(schedule.Tasks, &umbrav1.ScheduledTask{RequestId: requestID, Spec: spec, Deadline: durationpb.New(testDeadline)})
	}
	return schedule
}

// createTestSchedule returns the schedules of a model without faults, which have schedule under testKey.
func createTestSchedule(t *testing.T, shardCount int, schedule *umbrav1.Schedule) (*Schedules, *clusterModel) {
	model := newClusterModel(0, shardCount)
	schedules := model.newSchedules()
	require.NoError(t, schedules.CreateSchedule(t.Context(), tenantstore.Call{}, testKey, schedule, false))
	return schedules, model
}

func advanceFor(t *testing.T, schedules *Schedules, duration time.Duration) {
	for range duration / RoundInterval {
		time.Sleep(RoundInterval)
		require.NoError(t, schedules.AdvanceSchedules(t.Context()))
	}
}

func TestChangeOfCatchUpKeepsTheNextOccurrence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule := newTestSchedule(24 * time.Hour)
		schedules, _ := createTestSchedule(t, 1, schedule)
		expected := require.Value(schedules.GetSchedule(t.Context(), testKey)).NextTime.AsTime()
		time.Sleep(time.Hour)

		schedule.Trigger.CatchUp = umbrav1.CatchUpPolicy_CATCH_UP_POLICY_LATEST
		require.NoError(t, schedules.CreateSchedule(t.Context(), tenantstore.Call{}, testKey, schedule, true))

		if actual := require.Value(schedules.GetSchedule(t.Context(), testKey)); !actual.NextTime.AsTime().Equal(expected) || actual.Trigger.CatchUp != schedule.Trigger.CatchUp {
			t.Errorf("next_time = %v and trigger = {%v}, expected %v and the new policy", actual.NextTime.AsTime(), actual.Trigger, expected)
		}
	})
}

func TestPendingRunRepeatsNoTaskThatHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedules, model := createTestSchedule(t, 1, newTestSchedule(time.Hour))
		model.maxLiveTasks, model.retention = 1, time.Second
		time.Sleep(time.Hour)

		for range 2 {
			if err := schedules.AdvanceSchedules(t.Context()); status.Code(err) != codes.ResourceExhausted {
				require.NoError(t, err)
			}
			time.Sleep(time.Minute)
		}

		if tasks := model.shards[0].tasks; len(tasks) != 2 || tasks[0].requestID == tasks[1].requestID {
			t.Errorf("created tasks = %v, expected x and y once each", tasks)
		}
	})
}

func TestDelayedAttemptOfAnUnchangedCallUndoesNoReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedules, _ := createTestSchedule(t, 1, newTestSchedule(time.Hour))
		require.NoError(t, schedules.CreateSchedule(t.Context(), newTestCall(1), testKey, newTestSchedule(time.Hour), true))
		require.NoError(t, schedules.CreateSchedule(t.Context(), newTestCall(2), testKey, newTestSchedule(time.Minute), true))

		require.NoError(t, schedules.CreateSchedule(t.Context(), newTestCall(1), testKey, newTestSchedule(time.Hour), true))

		if cron := require.Value(schedules.GetSchedule(t.Context(), testKey)).Trigger.Cron; cron != "@every 1m0s" {
			t.Errorf("cron = %q, expected that of the replacement", cron)
		}
	})
}

func TestDelayedAttemptOfARefusedDeletionSparesALaterSchedule(t *testing.T) {
	schedules := newClusterModel(0, 1).newSchedules()
	for range 2 {
		if err := schedules.DeleteSchedule(t.Context(), newTestCall(1), testKey); status.Code(err) != codes.NotFound {
			t.Fatalf("error of the deletion = %v, expected NotFound", err)
		}
		require.NoError(t, schedules.CreateSchedule(t.Context(), newTestCall(2), testKey, newTestSchedule(time.Hour), false))
	}
	require.Value(schedules.GetSchedule(t.Context(), testKey))
}

func newTestCall(callID uint64) tenantstore.Call {
	return tenantstore.Call{TaskCall: &ledgerpb.TaskCall{Tenant: testKey.Tenant, Id: callID}}
}

func TestRestoreRepeatsRunsThatHadNoOverlap(t *testing.T) {
	for _, backupDelay := range []time.Duration{0, time.Minute + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const runCount = 5
			schedule := newTestSchedule(time.Minute)
			schedule.Overlap = umbrav1.OverlapPolicy_OVERLAP_POLICY_SKIP
			schedules, model := createTestSchedule(t, 1, schedule)
			model.taskDuration = 3 * time.Second
			advanceFor(t, schedules, backupDelay)
			backup := model.copyShard(0)
			advanceFor(t, schedules, runCount*time.Minute+10*time.Second-backupDelay)

			model.restoreShard(0, backup)
			advanceFor(t, schedules, 30*time.Second)

			if taskCount := len(model.shards[0].tasks); taskCount != 2*runCount {
				t.Errorf("%d tasks after the restore of a backup at %v, expected %d", taskCount, backupDelay, 2*runCount)
			}
		})
	}
}

func TestSkipDropsOnlyTheOccurrencesThatPassDuringARun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule := newTestSchedule(time.Minute)
		schedule.Overlap = umbrav1.OverlapPolicy_OVERLAP_POLICY_SKIP
		schedules, model := createTestSchedule(t, 1, schedule)
		createdAt := time.Now()
		model.taskDuration = 70 * time.Second

		time.Sleep(3*time.Minute + time.Second)
		advanceFor(t, schedules, 6*time.Minute+30*time.Second)

		var minutes []int
		for _, run := range require.Value(schedules.GetSchedule(t.Context(), testKey)).RecentRuns {
			if !run.Skipped {
				minutes = append(minutes, int(run.OccurredAt.AsTime().Sub(createdAt).Minutes()))
			}
		}
		if expected := []int{1, 2, 3, 7, 9}; !slices.Equal(minutes, expected) {
			t.Errorf("the runs are those of the minutes %v, expected %v", minutes, expected)
		}
	})
}

func TestRunLogKeepsTheLastRunsWithinItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minLoggedCount = 8000
		schedule := newTestSchedule(time.Second)
		schedule.Tasks = schedule.Tasks[:1]
		schedules, model := createTestSchedule(t, 2, schedule)
		model.selectShard = func(string) uint32 { return 1 }
		model.restoreShard(1, model.copyShard(1)) // This makes the ids large.
		advanceFor(t, schedules, time.Second)
		record := require.Value(schedules.getRecords().ReadRecord(t.Context(), testKey))
		entry := record.Value.LastPage.Runs[0]
		for loggedCount := 0; record.Value.PageCount < maxLogPages; loggedCount++ {
			record.Value.PendingEntry = entry
			if writes := require.Value(schedules.logPendingRun(t.Context(), record)); len(writes) > 0 {
				require.Value(schedules.Shards.PutSettings(t.Context(), 0, nil, writes...))
			}
			if record.Value.PendingEntry = nil; record.Value.PageCount == maxLogPages && loggedCount < minLoggedCount {
				t.Errorf("the log is full after %d runs, expected at least %d", loggedCount, minLoggedCount)
			}
		}
		require.NoError(t, schedules.getRecords().WriteRecord(t.Context(), record))
		backup := model.copyShard(1)
		time.Sleep(100 * time.Second)
		advanceFor(t, schedules, 2*RoundInterval)
		expectedCount := len(model.shards[1].tasks)
		if record := require.Value(schedules.getRecords().ReadRecord(t.Context(), testKey)).Value; record.PageCount <= maxLogPages || len(model.shards[0].settings) != 3+maxLogPages {
			t.Fatalf("page_count = %d with %d settings, expected a ring of %d pages that has wrapped", record.PageCount, len(model.shards[0].settings), maxLogPages)
		}

		model.restoreShard(1, backup)
		advanceFor(t, schedules, 2*RoundInterval)

		if taskCount := len(model.shards[1].tasks); taskCount != expectedCount+1 {
			t.Errorf("%d tasks a second after the restore, expected %d", taskCount, expectedCount+1)
		}
		require.NoError(t, schedules.DeleteSchedule(t.Context(), tenantstore.Call{}, testKey))
		if settingCount := len(model.shards[0].settings); settingCount != 1 {
			t.Errorf("%d settings outlast the schedule, expected only the tenant's last creation", settingCount)
		}
	})
}

func TestRepeatedRunSparesASurvivingTaskThatHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedules, model := createTestSchedule(t, 2, newTestSchedule(time.Hour))
		model.retention, model.selectShard = time.Minute, func(requestID string) uint32 { return uint32(requestID[len(requestID)-1] - 'x') }
		backup := model.copyShard(1)
		time.Sleep(time.Hour)
		advanceFor(t, schedules, RoundInterval)
		time.Sleep(2 * model.retention)

		model.restoreShard(1, backup)
		advanceFor(t, schedules, 2*RoundInterval)

		if taskCount := len(model.shards[1].tasks); taskCount != 1 {
			t.Fatalf("the restored shard has %d tasks, expected 1", taskCount)
		}
		var violation error
		if taskCount := len(model.shards[0].tasks); taskCount != 1 {
			violation = fmt.Errorf("the other shard has created %d tasks, expected 1", taskCount)
		}
		require.ExpectedFailure(t, "restore-outlasts-schedule-history", violation)
	})
}

func TestStalledRunsDelayNoOtherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedules, model := createTestSchedule(t, 1, newTestSchedule(time.Second))
		for index := range maxSchedulesPerTenant {
			key := tenantstore.Key{Tenant: "Stalled", Name: fmt.Sprint(index)}
			require.NoError(t, schedules.CreateSchedule(t.Context(), tenantstore.Call{}, key, newTestSchedule(time.Second), false))
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		schedules.SubmitRequests = func(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) []SubmitResult {
			if requests[0].Tenant != testKey.Tenant {
				<-ctx.Done()
			}
			return model.submitRequests(ctx, requests)
		}

		for range 10 * time.Second / RoundInterval {
			time.Sleep(RoundInterval)
			go func() { _ = schedules.AdvanceSchedules(ctx) }()
		}
		synctest.Wait()

		if runCount := require.Value(schedules.GetSchedule(t.Context(), testKey)).RunCount; runCount != 10 {
			t.Errorf("run_count = %d after 10 s, expected 10", runCount)
		}
	})
}

func TestRunSubmitsEachGroupInOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 600
		schedule := newTestSchedule(time.Second)
		schedule.Tasks = nil
		for index := range groupCount {
			stages, group := newTestSchedule(time.Second).Tasks, fmt.Sprint(index)
			for _, stage := range stages {
				stage.RequestId, stage.Spec.Group = stage.RequestId+group, group
			}
			stages[1].Spec.DependsOn = []string{stages[0].RequestId}
			schedule.Tasks = append(schedule.Tasks, stages...)
		}
		schedules, model := createTestSchedule(t, 1, schedule)
		partCount := 0
		schedules.SubmitRequests = func(ctx context.Context, requests []*umbrav1.SubmitTaskRequest) []SubmitResult {
			hasGroup := map[string]bool{}
			for _, request := range requests {
				hasGroup[request.Spec.Group] = true
			}
			partCount += len(hasGroup)
			return model.submitRequests(ctx, requests)
		}

		advanceFor(t, schedules, time.Second)

		if taskCount := len(model.shards[0].tasks); partCount != groupCount || taskCount != 2*groupCount {
			t.Errorf("%d groups were submitted in %d parts with %d tasks, expected one part of two tasks for each", groupCount, partCount, taskCount)
		}
	})
}

func TestRunStartsAtTheEndOfItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule := newTestSchedule(time.Minute)
		schedule.Overlap = umbrav1.OverlapPolicy_OVERLAP_POLICY_SKIP
		schedules, model := createTestSchedule(t, 2, schedule)
		model.selectShard, model.downUntil[1] = func(string) uint32 { return 1 }, time.Now().Add(3*time.Minute+10*time.Second)
		time.Sleep(time.Minute)
		_ = schedules.AdvanceSchedules(t.Context())
		sequence := model.shards[0].sequence
		for ; time.Until(model.downUntil[1]) > 0; time.Sleep(RoundInterval) {
			_ = schedules.AdvanceSchedules(t.Context())
		}
		if writeCount := model.shards[0].sequence - sequence; writeCount > 0 {
			t.Errorf("the wait has caused %d writes, expected none", writeCount)
		}

		advanceFor(t, schedules, 10*time.Second)

		runs, tasks := require.Value(schedules.GetSchedule(t.Context(), testKey)).RecentRuns, model.shards[1].tasks
		if len(tasks) != 6 || !runs[0].StartedAt.AsTime().Equal(tasks[0].submittedAt) {
			t.Fatalf("runs = %v with %d tasks, expected three runs that start with their first tasks", runs, len(tasks))
		}
		for _, task := range tasks {
			if deadline := task.spec.Deadline.AsTime().Sub(task.submittedAt); deadline != testDeadline {
				t.Errorf("%s has its deadline %v after its submission, expected %v", task.requestID, deadline, testDeadline)
			}
		}
	})
}

func TestRunKeepsItsStartOnceItHasATask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedules, model := createTestSchedule(t, 1, newTestSchedule(time.Hour))
		model.maxLiveTasks = 1
		time.Sleep(time.Hour)
		_ = schedules.AdvanceSchedules(t.Context())
		time.Sleep(time.Minute)

		advanceFor(t, schedules, RoundInterval)

		if tasks := model.shards[0].tasks; len(tasks) != 2 || !tasks[0].spec.Deadline.AsTime().Equal(tasks[1].spec.Deadline.AsTime()) {
			t.Errorf("tasks = %v, expected two with one deadline", tasks)
		}
	})
}
