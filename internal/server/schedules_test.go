package server

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
)

// newTestSchedule has a task "second" that precedes its dependency "first".
func newTestSchedule(name string, trigger *umbrav1.Trigger) *umbrav1.Schedule {
	first := newTestSpec(100)
	first.Deadline, first.Group = nil, "stages"
	first.Driver = &umbrav1.TaskSpec_Exec{Exec: &umbrav1.ExecJob{Command: []string{"true"}, Secrets: map[string]string{"KEY": "hidden"}}}
	second := proto.CloneOf(first)
	second.DependsOn = []string{"first"}
	deadline := durationpb.New(24 * time.Hour)
	return &umbrav1.Schedule{Name: name, Trigger: trigger, Tasks: []*umbrav1.ScheduledTask{
		{RequestId: "second", Spec: second, Deadline: deadline}, {RequestId: "first", Spec: first, Deadline: deadline},
	}}
}

func (c *testCluster) createSchedule(schedule *umbrav1.Schedule) error {
	return getError(c.tenant.Schedules.CreateSchedule(c.t.Context(), &umbrav1.CreateScheduleRequest{Schedule: schedule}))
}

func (c *testCluster) waitForSchedule(name string, condition func(*umbrav1.Schedule) bool) (schedule *umbrav1.Schedule) {
	c.t.Helper()
	require.WaitUntil(c.t, "the schedule "+name+" has advanced", func() bool {
		schedule = require.Value(c.tenant.Schedules.GetSchedule(c.t.Context(), &umbrav1.GetScheduleRequest{Name: name})).Schedule
		return condition(schedule)
	})
	return schedule
}

func TestScheduleSubmitsEachOccurrenceOnceThroughFailovers(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, provision.Options{ShardCount: 2})
	c.publishCells("p0", "p1")
	require.NoError(t, c.createSchedule(newTestSchedule("tick", &umbrav1.Trigger{Cron: "@every 1s"})))
	schedule := c.waitForSchedule("tick", func(schedule *umbrav1.Schedule) bool { return schedule.RunCount > 0 })
	firstTime := schedule.RecentRuns[0].OccurredAt.AsTime()

	for range 2 {
		leader, runCount := c.waitForLeader(0), schedule.RunCount
		c.killServer(leader)
		schedule = c.waitForSchedule("tick", func(schedule *umbrav1.Schedule) bool { return schedule.RunCount > runCount+2 })
		c.startServer(leader)
		c.waitUntilShardsAreReachable()
		c.waitUntilReady()
	}

	var requestIDs, expectedIDs []string
	for _, task := range collectAll(c.tenant.ListTasks(t.Context(), &umbrav1.TaskFilter{Labels: map[string]string{"schedule": "tick"}})) {
		requestIDs = append(requestIDs, task.RequestId)
	}
	for index := range schedule.RunCount {
		runID := "tick" + firstTime.Add(time.Duration(index)*time.Second).Format("-20060102T150405Z")
		expectedIDs = append(expectedIDs, runID+"-first", runID+"-second")
	}
	if slices.Sort(requestIDs); !slices.Equal(requestIDs[:min(len(requestIDs), len(expectedIDs))], expectedIDs) {
		t.Errorf("tasks = %v, expected them to begin with %v", requestIDs, expectedIDs)
	}
	if secret := schedule.Tasks[0].Spec.GetExec().Secrets["KEY"]; secret != redactedValue {
		t.Errorf("the schedule shows the secret %q", secret)
	}
}

func TestScheduleOverlapAndOrbit(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	c.publishCells("p0")
	for _, overlap := range []umbrav1.OverlapPolicy{umbrav1.OverlapPolicy_OVERLAP_POLICY_SKIP, umbrav1.OverlapPolicy_OVERLAP_POLICY_WAIT} {
		schedule := newTestSchedule(fmt.Sprint(overlap), &umbrav1.Trigger{Cron: "@every 1s"})
		schedule.Overlap, schedule.Tasks = overlap, schedule.Tasks[1:] // Without agents, that task waits for its deadline.
		require.NoError(t, c.createSchedule(schedule))
	}
	require.NoError(t, c.createSchedule(newTestSchedule("orbit", &umbrav1.Trigger{OrbitPlatform: "p0"})))
	sunrise := time.Now().Add(3 * time.Second).Truncate(time.Second)
	require.Value(c.operator.Telemetry.PublishTelemetry(t.Context(), &umbrav1.PublishTelemetryRequest{
		Incarnation: 1, Sequence: 2, ValidUntil: timestamppb.New(time.Now().Add(time.Hour)),
		Cells: []*umbrav1.CellTelemetry{{
			Cell: "p0-c0", Platform: "p0", PowerLimitWatts: 500, HeatLimitWatts: 1900, RatedPowerWatts: 2000, RatedHeatWatts: 1900,
			Forecast: []*umbrav1.ForecastStep{{Start: timestamppb.New(sunrise), PowerLimitWatts: 2000, HeatLimitWatts: 1900}},
		}},
	}))

	// On a slow host, several occurrences precede the first run. Each of those gets its run, once its predecessor is cancelled.
	var backlogCount uint64
	skipping := c.waitForSchedule("OVERLAP_POLICY_SKIP", func(schedule *umbrav1.Schedule) bool {
		if backlogCount == 0 && schedule.RunCount > 0 {
			first := schedule.RecentRuns[0]
			backlogCount = 1 + uint64(first.StartedAt.AsTime().Sub(first.OccurredAt.AsTime())/time.Second)
		}
		if runs := schedule.RecentRuns; schedule.RunCount < backlogCount {
			require.Value(c.tenant.Tasks.CancelTasks(t.Context(), &umbrav1.CancelTasksRequest{Labels: map[string]string{"run": runs[len(runs)-1].Id}}))
		}
		return schedule.SkippedCount > 2
	})
	waiting := c.waitForSchedule("OVERLAP_POLICY_WAIT", func(schedule *umbrav1.Schedule) bool { return schedule.RunCount > 0 })
	if skipping.RunCount != backlogCount || waiting.RunCount != 1 || waiting.SkippedCount != 0 {
		t.Errorf("schedules = {%v} and {%v}, expected one run each while that is unfinished", skipping.RecentRuns, waiting.RecentRuns)
	}
	require.Value(c.tenant.Tasks.CancelTasks(t.Context(), &umbrav1.CancelTasksRequest{Labels: map[string]string{"run": waiting.RecentRuns[0].Id}}))
	runs := c.waitForSchedule(waiting.Name, func(schedule *umbrav1.Schedule) bool { return schedule.RunCount > 1 }).RecentRuns
	if len(runs) != 2 || runs[1].OccurredAt.Seconds != runs[0].OccurredAt.Seconds+1 {
		t.Errorf("runs = %v, expected the occurrence that had waited", runs)
	}
	runs = c.waitForSchedule("orbit", func(schedule *umbrav1.Schedule) bool { return schedule.RunCount > 0 }).RecentRuns
	if len(runs) != 1 || runs[0].OccurredAt.AsTime().Sub(sunrise).Abs() > 5*time.Second {
		t.Errorf("runs = %v, expected one at %v", runs, sunrise)
	}
}

func TestScheduleDefinitionsAreValidated(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{})
	for _, breakSchedule := range []func(*umbrav1.Schedule){
		func(s *umbrav1.Schedule) { s.Name = "a/b" },
		func(s *umbrav1.Schedule) { s.Trigger = nil },
		func(s *umbrav1.Schedule) { s.Trigger.Cron = "0 0 30 2 *" },
		func(s *umbrav1.Schedule) { s.Trigger.Cron = "TZ=" },
		func(s *umbrav1.Schedule) { s.Trigger.Cron = "@every 10ms" },
		func(s *umbrav1.Schedule) { s.Trigger.TimeZone = "Moon/Tycho" },
		func(s *umbrav1.Schedule) { s.Trigger = &umbrav1.Trigger{OrbitPlatform: "absent"} },
		func(s *umbrav1.Schedule) { s.Tasks = s.Tasks[:1] },
		func(s *umbrav1.Schedule) { s.Tasks[0].Spec = nil },
		func(s *umbrav1.Schedule) { s.Tasks[0].Spec.PowerWatts = 0 },
		func(s *umbrav1.Schedule) { s.Tasks[0].Spec.Deadline = testDeadline },
		func(s *umbrav1.Schedule) { s.Tasks[1].Spec.DependsOn = []string{"second"} },
		func(s *umbrav1.Schedule) { s.Tasks[0].Spec.Image = "absent" },
		func(s *umbrav1.Schedule) {
			s.Tasks[0].Spec.Inputs = []*umbrav1.Input{{Artifact: client.TriggeringArtifact}}
		},
	} {
		schedule := newTestSchedule("nightly", &umbrav1.Trigger{Cron: "@yearly"})
		breakSchedule(schedule)
		requireCode(t, codes.InvalidArgument, c.createSchedule(schedule))
	}
	schedule := newTestSchedule("nightly", &umbrav1.Trigger{Cron: "@yearly"})
	require.NoError(t, c.createSchedule(schedule))
	require.NoError(t, c.createSchedule(schedule))
	schedule.Tasks[0].Spec.GetExec().Secrets["KEY"] = "other"
	requireCode(t, codes.AlreadyExists, c.createSchedule(schedule))
	require.Value(c.tenant.Schedules.CreateSchedule(t.Context(), &umbrav1.CreateScheduleRequest{Schedule: schedule, Replace: true}))
	require.NoError(t, c.createSchedule(schedule))
	require.Value(c.tenant.Schedules.DeleteSchedule(t.Context(), &umbrav1.DeleteScheduleRequest{Name: "nightly"}))
	requireCode(t, codes.NotFound, getError(c.tenant.Schedules.DeleteSchedule(t.Context(), &umbrav1.DeleteScheduleRequest{Name: "nightly"})))
}

func TestScheduleAndWebhookContinueAfterARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{ShardCount: 2})
	c.publishCells("p0", "p1")
	receiver := c.startReceiver(&umbrav1.Webhook{})
	require.NoError(t, c.createSchedule(newTestSchedule("tick", &umbrav1.Trigger{Cron: "@every 1s"})))
	firstTime := c.waitForSchedule("tick", func(schedule *umbrav1.Schedule) bool { return schedule.RunCount > 0 }).RecentRuns[0].OccurredAt.AsTime()
	file := c.createBackup()
	backedUpCount := c.waitForSchedule("tick", func(*umbrav1.Schedule) bool { return true }).RunCount
	lostCount := c.waitForSchedule("tick", func(schedule *umbrav1.Schedule) bool { return schedule.RunCount > backedUpCount+1 }).RunCount

	c.restoreFromBackupAlone(file)
	require.Value(umbrav1.NewBackupServiceClient(c.operator).FinishRestore(t.Context(), &umbrav1.FinishRestoreRequest{Force: true}))
	c.tenant = c.operator.WithToken(require.Value(c.operator.Tokens.CreateToken(t.Context(), &umbrav1.CreateTokenRequest{Role: umbrav1.Role_ROLE_TENANT, Tenant: testTenant, Name: "restored"})).Token)

	for index := range c.waitForSchedule("tick", func(schedule *umbrav1.Schedule) bool { return schedule.RunCount > lostCount }).RunCount {
		requestID := "tick" + firstTime.Add(time.Duration(index)*time.Second).Format("-20060102T150405Z-second")
		requireCode(t, codes.OK, getError(c.tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: requestID})))
	}
	c.submitRejectedTask("restored", nil)
	receiver.waitForEvents(t, "restored", "task.rejected")
}

func TestScheduleRepeatsTheRunsThatTheRecoveryOfAnotherShardHasLost(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, provision.Options{ShardCount: 2, Platforms: []string{"p0", "p1", "p2", "p3"}})
	c.publishCells("p0", "p1", "p2", "p3")
	platform := require.Value(c.operator.Cluster.GetCluster(t.Context(), &umbrav1.GetClusterRequest{})).Shards[1].Platforms[0]
	file, config := c.createBackup(), c.nodes["s0"].config
	schedule := newTestSchedule("tick", &umbrav1.Trigger{Cron: "@every 1s"})
	for _, task := range schedule.Tasks {
		task.Spec.Platforms = []string{platform}
	}
	require.NoError(t, c.createSchedule(schedule))
	runs := c.waitForSchedule("tick", func(schedule *umbrav1.Schedule) bool { return schedule.RunCount > 1 }).RecentRuns
	c.killServer("s0")
	require.NoError(t, os.RemoveAll(directory.JoinShardPath(config.DataDirectory, 1)))

	require.Value(RecoverShardWithArchive(t.Context(), config, 1, file))
	c.startServer("s0")

	for _, run := range runs {
		require.WaitUntil(t, "the run "+run.Id+" has its tasks again", func() bool {
			return getError(c.tenant.Tasks.GetTask(t.Context(), &umbrav1.GetTaskRequest{RequestId: run.Id + "-second"})) == nil
		})
	}
}
