package recurrence

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
)

var (
	seedCount = flag.Uint64("seeds", 24, "number of seeds of the simulation")
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the simulation")
)

const (
	simulatedInterval = 5 * time.Second
	faultStepCount    = 60
	rivalCount        = 3
)

// simulation runs one schedule on rival leaders, against a clusterModel with faults.
type simulation struct {
	*clusterModel
	t        *testing.T
	choices  *rand.Rand
	schedule *umbrav1.Schedule
	// hasRestores excludes a retention, since request IDs deduplicate a repeated run only within that.
	hasRestores bool
	backups     [][]*modelShard
	stopLeaders []func()
	goroutines  sync.WaitGroup
}

func newSimulation(t *testing.T, seed uint64, fault plantedFault) *simulation {
	choices := rand.New(rand.NewPCG(seed, 1))
	s := &simulation{clusterModel: newClusterModel(seed, 1+choices.IntN(3)), t: t, choices: choices, schedule: newTestSchedule(simulatedInterval), hasRestores: choices.IntN(3) > 0}
	s.plantedFault, s.taskDuration, s.maxLiveTasks = fault, time.Duration(1+choices.IntN(7))*time.Second, choices.IntN(2)*(1+choices.IntN(4))
	if !s.hasRestores {
		s.retention = 2 * time.Minute
	}
	s.schedule.Overlap = umbrav1.OverlapPolicy(1 + choices.IntN(3))
	for index := range choices.IntN(3) {
		task := proto.CloneOf(s.schedule.Tasks[0])
		task.RequestId, s.schedule.Tasks = fmt.Sprint("z", index), append(s.schedule.Tasks, task)
	}
	if choices.IntN(2) == 0 {
		s.schedule.Trigger = &umbrav1.Trigger{ArtifactLabels: map[string]string{"kind": "raw"}}
	}
	s.backups, s.stopLeaders = make([][]*modelShard, len(s.shards)), slices.Repeat([]func(){func() {}}, rivalCount)
	return s
}

// restartLeader ends the calls of a server that acts as the leader, and starts it without its memory.
func (s *simulation) restartLeader(index int) {
	s.stopLeaders[index]()
	ctx, cancel := context.WithCancel(s.t.Context())
	schedules := s.newSchedules()
	s.stopLeaders[index] = cancel
	delay := time.Duration(s.choices.Int64N(int64(RoundInterval)))
	s.goroutines.Go(func() {
		for wait.Sleep(ctx, delay); wait.Sleep(ctx, RoundInterval); {
			s.goroutines.Go(func() { _ = schedules.AdvanceSchedules(ctx) })
		}
	})
}

func (s *simulation) addArtifact(shard uint32, kind string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.shards[shard]
	state.sequence++
	state.artifacts = append(state.artifacts, &ledgerpb.Object{
		Name: fmt.Sprintf("%s-%d-%d", kind, shard, state.sequence), Labels: []*ledgerpb.Label{{Key: "kind", Value: kind}}, ArrivalSequence: state.sequence, ArrivedAt: time.Now().UnixMilli(),
	})
}

// restoreShards returns each of shards to one of its last backups, so together they are no consistent cut.
func (s *simulation) restoreShards(shards ...uint32) {
	for _, shard := range shards {
		if shard == 0 { // A restore needs the shard's servers stopped.
			for index := range rivalCount {
				s.restartLeader(index)
			}
		}
		backups := s.backups[shard]
		index := len(backups) - 1 - s.choices.IntN(min(len(backups), 1<<s.choices.IntN(6)))
		s.restoreShard(shard, backups[index])
		// An abandoned history may have skipped an occurrence that a later one has run, and its artifacts would return as earlier ones.
		if s.schedule.Trigger.Cron == "" || s.schedule.Overlap == umbrav1.OverlapPolicy_OVERLAP_POLICY_SKIP {
			s.backups[shard] = backups[:index+1]
		}
	}
}

func (s *simulation) injectFault() {
	shard := uint32(s.choices.IntN(len(s.shards)))
	switch choice := s.choices.IntN(20); {
	case choice == 0 && s.hasRestores:
		s.restoreShards(s.view.ArtifactShards...)
	case choice <= 2 && s.hasRestores:
		s.restoreShards(shard)
	case choice == 3:
		s.mutex.Lock()
		s.downUntil[shard] = time.Now().Add(time.Duration(s.choices.IntN(15)) * time.Second)
		s.mutex.Unlock()
	case choice == 4:
		s.restartLeader(s.choices.IntN(rivalCount))
	case choice == 5:
		s.schedule.Tasks[0].Spec.PowerWatts++
		replacement := proto.CloneOf(s.schedule)
		s.goroutines.Go(func() {
			_ = s.newSchedules().CreateSchedule(s.t.Context(), tenantstore.Call{}, testKey, replacement, true)
		})
	}
}

// runFaults returns the schedule once it has taken every occurrence up to the end of the faults, and those occurrences as run IDs.
func (s *simulation) runFaults() (_ *umbrav1.Schedule, runIDs []string) {
	schedules, createdAt := s.newSchedules(), time.Now()
	require.NoError(s.t, schedules.CreateSchedule(s.t.Context(), tenantstore.Call{}, testKey, s.schedule, false))
	s.isFaulty = true
	for index := range rivalCount {
		s.restartLeader(index)
	}
	for range faultStepCount {
		for _, shard := range s.view.ArtifactShards {
			s.backups[shard] = append(s.backups[shard], s.copyShard(shard))
			time.Sleep(time.Duration(1+s.choices.Int64N(int64(2*simulatedInterval))) / time.Duration(len(s.shards)))
		}
		s.addArtifact(uint32(s.choices.IntN(len(s.shards))), []string{"raw", "raw", "raw", "other"}[s.choices.IntN(4)])
		s.injectFault()
	}
	for _, stopLeader := range s.stopLeaders {
		stopLeader()
	}
	s.goroutines.Wait()
	s.isFaulty = false

	addRunID := func(occurredAt time.Time, suffix string) {
		runIDs = append(runIDs, testKey.Name+occurredAt.UTC().Format("-20060102T150405Z")+suffix)
	}
	for occurredAt := createdAt.Add(simulatedInterval); s.schedule.Trigger.Cron != "" && occurredAt.Before(time.Now()); occurredAt = occurredAt.Add(simulatedInterval) {
		addRunID(occurredAt, "")
	}
	for shard, state := range s.shards {
		for _, artifact := range state.artifacts {
			if s.schedule.Trigger.Cron == "" && strings.HasPrefix(artifact.Name, "raw") {
				addRunID(time.UnixMilli(artifact.ArrivedAt), fmt.Sprintf("-%d.%d", shard, artifact.ArrivalSequence))
			}
		}
	}
	// Each task has ended by the next round, so the backlog shrinks.
	s.taskDuration, s.maxLiveTasks = 0, 0
	for range 30 {
		time.Sleep(2 * time.Second)
		_ = schedules.AdvanceSchedules(s.t.Context())
	}
	return require.Value(schedules.GetSchedule(s.t.Context(), testKey)), runIDs
}

// checkRuns returns what differs from one complete run for each of runIDs, except those that the overlap policy may skip.
func (s *simulation) checkRuns(schedule *umbrav1.Schedule, runIDs []string) (violations []string) {
	var tasks []modelTask
	creationCounts := map[string]int{}
	for _, state := range s.shards {
		tasks = append(tasks, state.tasks...)
	}
	for _, task := range tasks {
		creationCounts[task.requestID]++
		if artifact := task.spec.Labels[artifactLabel]; schedule.Trigger.Cron == "" && !strings.HasPrefix(artifact, "raw") {
			violations = append(violations, fmt.Sprintf("wrong artifact: %s has %q", task.requestID, artifact))
		}
	}
	for _, runID := range runIDs {
		if schedule.Overlap == umbrav1.OverlapPolicy_OVERLAP_POLICY_SKIP && !s.submittedRuns[runID] {
			continue
		}
		for _, task := range schedule.Tasks {
			if count := creationCounts[runID+"-"+task.RequestId]; count == 0 {
				violations = append(violations, fmt.Sprintf("lost task: %s-%s", runID, task.RequestId))
			} else if count > 1 {
				violations = append(violations, fmt.Sprintf("repeated task: %s-%s was created %d times", runID, task.RequestId, count))
			}
		}
	}
	if s.hasRestores {
		return violations
	}
	if len(s.conflictingIDs) > 0 {
		violations = append(violations, fmt.Sprintf("two specs: %v", s.conflictingIDs))
	}
	if int(schedule.RunCount) != len(s.submittedRuns) || int(schedule.RunCount+schedule.SkippedCount) < len(runIDs) {
		violations = append(violations, fmt.Sprintf("wrong count: run_count=%d and skipped_count=%d, for %d runs and at least %d occurrences", schedule.RunCount, schedule.SkippedCount, len(s.submittedRuns), len(runIDs)))
	}
	slices.SortStableFunc(tasks, func(a, b modelTask) int { return a.submittedAt.Compare(b.submittedAt) })
	for index := 1; index < len(tasks) && schedule.Overlap != umbrav1.OverlapPolicy_OVERLAP_POLICY_ALLOW; index++ {
		if previous, task := tasks[index-1], tasks[index]; previous.spec.Labels[runLabel] != task.spec.Labels[runLabel] && task.submittedAt.Before(previous.finishedAt) {
			violations = append(violations, fmt.Sprintf("overlap: %s was submitted during %s", task.requestID, previous.requestID))
		}
	}
	return violations
}

func simulateSchedule(t *testing.T, seed uint64, fault plantedFault) (violations []string) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, seed, fault)
		violations = s.checkRuns(s.runFaults())
	})
	return violations
}

func TestEachOccurrenceRunsOnceThroughFailoversAndRestores(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if violations := simulateSchedule(t, seed, noPlantedFault); len(violations) > 0 {
				t.Error(violations)
			}
		})
	}
}

func TestSimulationFindsPlantedFaults(t *testing.T) {
	t.Parallel()
	for fault, expected := range map[plantedFault]string{ignoreRevisions: "two specs", hideRestores: "lost task", hideUnfinishedTasks: "overlap", forgetRequestIDs: "repeated task"} {
		isFound := false
		for seed := uint64(0); seed < 100 && !isFound; seed++ {
			isFound = slices.ContainsFunc(simulateSchedule(t, seed, fault), func(violation string) bool { return strings.HasPrefix(violation, expected) })
		}
		if !isFound {
			t.Errorf("no seed reports %q with the planted fault %d", expected, fault)
		}
	}
}
