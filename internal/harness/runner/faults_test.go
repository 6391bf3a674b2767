package runner

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
	"github.com/kobalt-orbital/umbra/internal/harness/report"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

var (
	longFlag        = flag.Bool("faults.long", false, "run the fault runs that take minutes")
	seedFlag        = flag.Uint64("faults.seed", 1, "seed of the workloads and of the random faults")
	concurrencyFlag = flag.Int("faults.concurrency", min(4, max(2, runtime.GOMAXPROCS(0)/2)), "number of loaded clusters that run at once")
	outputFlag      = flag.String("faults.output", "", "keep the results in this directory")
)

const (
	kill, pause, isolate, wipe = scenario.ActionKill, scenario.ActionPause, scenario.ActionIsolate, scenario.ActionWipe
	corrupt, rollback          = scenario.ActionCorrupt, scenario.ActionRollback
	fullDisk                   = scenario.ActionFullDisk
	leader, follower, servers  = scenario.TargetLeader, scenario.TargetFollower, scenario.TargetServers
)

// faultRun is a scenario of faults under a load that lasts loadSeconds. It passes
// without a violation or an anomaly, with every request answered, and with every
// canary finished. One more canary on each platform follows the load.
type faultRun struct {
	name string
	// serverCount defaults to 3 and shardCount to 1. A shard has 3 platforms of 3 cells.
	serverCount, shardCount int
	loadSeconds             float64
	events                  []scenario.Event
	// keepsInstances requires that no job is fenced and restarted.
	keepsInstances bool
	// keepsCanaries requires that of the canaries alone.
	keepsCanaries bool
	// diskBytes is passed to Options.
	diskBytes int64
}

func (r faultRun) execute(t *testing.T) { r.play(t) }

// play returns the output directory.
func (r faultRun) play(t *testing.T) string {
	acquireSlot(t, getFaultRunSlots())
	shape := devcluster.NewShape(3*cmp.Or(r.shardCount, 1), 3)
	shape.ServerCount, shape.ShardCount = cmp.Or(r.serverCount, 3), cmp.Or(r.shardCount, 1)
	shape.Fleet.ApprovalThresholdWatts, shape.Fleet.BackplaneBitsPerSecond = 900, 200e6
	events := slices.Concat(generateLoad(rand.New(rand.NewPCG(*seedFlag, 0)), shape.Fleet, r.loadSeconds), r.events)
	for platformIndex := range shape.Fleet.Platforms {
		events = append(events, newCanary(r.loadSeconds, scenario.FormatPlatformName(platformIndex)+"-c2", 2))
	}
	events = append(events, &scenario.End{Header: atSecond(r.loadSeconds + recoverySeconds)})
	options := Options{Shape: shape, DiskBytes: r.diskBytes}
	if r.keepsCanaries {
		options.OnRecord = func(record history.Record) { requireFirstEpoch(t, record.JobEvents) }
	}
	result, directory := runScenario(t, options, sortEvents(events))

	if len(result.FindingCounts) > 0 || result.Unanswered > 0 {
		t.Errorf("findings = %v and %d unanswered requests, expected none", result.FindingCounts, result.Unanswered)
	}
	if r.keepsInstances && result.RecomputedWattSeconds > 0 {
		t.Errorf("jobs were fenced and lost %.0f watt-seconds, expected none", result.RecomputedWattSeconds)
	}
	for _, task := range readTaskLines(t, directory) {
		if task.Tenant == canaryTenant && task.FinalState != history.StateSucceeded {
			t.Errorf("canary %s is %s, expected %s", task.RequestID, task.FinalState, history.StateSucceeded)
		}
	}
	return directory
}

func requireFirstEpoch(t *testing.T, events []history.JobEvent) {
	for _, event := range events {
		if event.Tenant == canaryTenant && event.Kind == history.JobStarted && event.Epoch > 1 {
			t.Errorf("canary %s started on %s in epoch %d, expected it to keep its first instance", event.RequestID, event.Cell, event.Epoch)
		}
	}
}

// A fault run uses most of a core, and the promises include deadlines, which
// servers that are starved of CPU time cannot keep. These semaphores therefore
// limit the fault runs of all the package's tests, and all their runs of any kind.
var (
	getFaultRunSlots = sync.OnceValue(func() chan struct{} { return make(chan struct{}, *concurrencyFlag) })
	getClusterSlots  = sync.OnceValue(func() chan struct{} { return make(chan struct{}, *concurrencyFlag+1) })
)

// acquireSlot holds a slot until the test and its clusters have ended.
func acquireSlot(t *testing.T, slots chan struct{}) {
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
}

// runScenario plays events on the fleet of options.Shape, and logs the notes and the summary.
func runScenario(t *testing.T, options Options, events []scenario.Event) (*report.Report, string) {
	directory := filepath.Join(cmp.Or(*outputFlag, t.TempDir()), t.Name())
	options.ScenarioPath, options.OutputDirectory = filepath.Join(directory, "scenario.jsonl"), directory
	options.Binary = clustertest.BuildBinary(t)
	if options.OnStart == nil { // Only the run of programs in process mode has one.
		options.AgentFlags = devcluster.WithoutEngine
	}
	options.OnNote = func(at time.Duration, text string) { t.Logf("%6.2f s  %s", at.Seconds(), text) }
	if err := os.MkdirAll(directory, 0o755); err != nil {
		t.Fatal(err)
	}
	if err := (scenario.Scenario{Fleet: options.Shape.Fleet, Events: slices.Values(events)}).WriteFile(options.ScenarioPath); err != nil {
		t.Fatal(err)
	}
	getClusterSlots() <- struct{}{}
	result, err := Run(t.Context(), options)
	<-getClusterSlots()
	if err != nil {
		t.Fatal(err)
	}
	var summary strings.Builder
	result.WriteSummary(&summary)
	t.Log("\n" + summary.String())
	return result, directory
}

func readTaskLines(t *testing.T, directory string) (tasks []report.TaskLine) {
	content, err := os.ReadFile(filepath.Join(directory, report.TasksFileName))
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(content)) {
		tasks = append(tasks, report.TaskLine{})
		if err := json.Unmarshal([]byte(line), &tasks[len(tasks)-1]); err != nil {
			t.Fatal(err)
		}
	}
	return tasks
}

func executeRuns(t *testing.T, runs []faultRun) {
	var group sync.WaitGroup
	for _, run := range runs {
		group.Go(func() { t.Run(run.name, run.execute) })
	}
	group.Wait()
}

func requireLongFlag(t *testing.T) {
	if !*longFlag {
		t.Skip("needs -faults.long")
	}
	t.Parallel()
}

func newStepFault(at float64, step, action, target string) *scenario.Fault {
	event := newFault(at, action, target, 6)
	event.AtStep = step
	return event
}

// newOverlappingDiskFaults corrupts and rolls back disks at once, while a third is full and a fourth is slow.
// The two targets together must be at most one platform or two cells, which is what a checkpoint survives.
func newOverlappingDiskFaults(name, corruptedTarget, rolledBackCell string) faultRun {
	return faultRun{name: name, loadSeconds: 18, events: []scenario.Event{
		newCanary(0, "p0-c0", 10), newCanary(0, "p1-c0", 10), newCanary(0, "p2-c0", 10), newCanary(0, rolledBackCell, 10),
		newFault(2, rollback, rolledBackCell, 4), newFault(3, fullDisk, "p1-c0", 5),
		newSlowDisk(3, "p2-c0", 2, 5), newClockOffset(3, "p2-c1", 3600, 6),
		newFault(5, corrupt, corruptedTarget, 0), newFault(5.1, kill, "p0-c0", 0),
	}}
}

func listFaultRuns() []faultRun {
	oscillation := []scenario.Event{newPowerStep(2, 0.05, "p2-c0", "p2-c1"), newPowerStep(9, 1, "p2")}
	for step := range 40 {
		oscillation = append(oscillation, newPowerStep(2+float64(step)/4, []float64{0.4, 1}[step%2], "p0"))
	}
	return []faultRun{
		{name: "leader_killed_paused_and_isolated", loadSeconds: 18, keepsInstances: true, events: []scenario.Event{
			newPowerStep(2, 0.65, "p0", "p1"), newFault(2, kill, leader, 1), newFault(6, pause, leader, 2), newFault(9, isolate, leader, 3),
			newPowerStep(10, 1, "p0", "p1"), newOneWayPartition(13, leader, scenario.DirectionInbound, 2), newOneWayPartition(16, leader, scenario.DirectionOutbound, 2),
		}},
		{name: "replica_disks_wiped_corrupted_and_rolled_back", loadSeconds: 18, keepsInstances: true, events: []scenario.Event{
			newFault(2, wipe, leader, 0), newFault(7, corrupt, follower, 0), newFault(11, rollback, leader, 3),
		}},
		{name: "server_disks_and_clocks_fail", loadSeconds: 20, keepsInstances: true, events: []scenario.Event{
			newSlowDisk(2, leader, 60, 3), newClockOffset(6, leader, 3600, 3), newClockOffset(10, leader, -3600, 3),
			newSlowDisk(14, follower, 0.2, 2), newFault(17, fullDisk, leader, 2),
		}},
		{name: "cells_killed_paused_isolated_and_wiped", loadSeconds: 20, events: []scenario.Event{
			newCanary(0, "p0-c0", 8), newCanary(0, "p1-c0", 8), newCanary(0, "p2-c0", 8), newCanary(0, "p0-c1", 12),
			newFault(3, kill, "p0-c0", 1), newFault(4, isolate, "p1-c0", 12), newPowerStep(5, 0.5, "p1"), newFault(4, pause, "p2-c0", 12),
			newFault(10, wipe, "p0-c1", 0), newPowerStep(16, 1, "p1"),
		}},
		{name: "cell_disks_and_clocks_fail", loadSeconds: 18, events: []scenario.Event{
			newCanary(0, "p0-c0", 10), newCanary(0, "p1-c0", 10), newCanary(0, "p2-c0", 10), newCanary(0, "p1-c1", 10),
			newFault(2, rollback, "p1-c1", 4), newFault(3, fullDisk, "p1-c0", 5), newSlowDisk(3, "p2-c0", 2, 5), newClockOffset(3, "p2-c1", 3600, 6),
			// The corruption follows the repair of the rollback. Together they could destroy all three copies.
			newCanary(6, "p0-c0", 10), newFault(11, corrupt, "p0", 0), newFault(11.1, kill, "p0-c0", 0),
		}},
		newOverlappingDiskFaults("disks_fail_while_a_platform_loses_data", "p0", "p0-c1"),
		newOverlappingDiskFaults("disks_fail_while_two_cells_lose_data", "p0-c0", "p1-c1"),
		{name: "chunks_corrupted_in_transit_and_at_rest", loadSeconds: 14, events: []scenario.Event{
			// The first job's copies and its move are corrupted on the way. The second must resume from another platform's copy.
			newCanary(0, "p1-c0", 10), newFault(0, scenario.ActionCorruptTransfer, "p1", 8), &scenario.Degrade{Header: atSecond(3), Cell: "p1-c0"},
			newCanary(5, "p0-c0", 10), newFault(10, corrupt, "p0", 0), newFault(10.1, kill, "p0-c0", 0),
		}},
		{name: "whole_cluster_loses_power", loadSeconds: 14, events: []scenario.Event{
			newCanary(0, "p0-c0", 8), newFault(4, kill, servers, 3), newFault(4, kill, "p0", 2), newFault(4, kill, "p1", 3), newFault(4, kill, "p2", 4),
			newPowerStep(5, 0.65, "p1"),
		}},
		{name: "limits_oscillate_and_quorum_is_lost", loadSeconds: 22, keepsInstances: true, events: append(oscillation,
			newCanary(11, "p1-c0", 4), newFault(13, isolate, servers, 8), newPowerStep(14, 0.5, "p1"),
		)},
		{name: "two_shards_lose_two_of_five_servers_during_moves", serverCount: 5, shardCount: 2, loadSeconds: 16, events: []scenario.Event{
			newCanary(0, "p0-c0", 8), newCanary(0, "p1-c0", 8), newStepFault(2, scenario.StepVerified, kill, leader), newFault(3, isolate, follower, 6),
			&scenario.Degrade{Header: atSecond(3), Cell: "p0-c0", FailAfterSeconds: new(6.0)}, &scenario.Degrade{Header: atSecond(3), Cell: "p1-c0"},
			&scenario.Recover{Header: atSecond(12), Cell: "p0-c0"},
		}},
	}
}

func TestFaultRuns(t *testing.T) {
	t.Parallel()
	executeRuns(t, listFaultRuns())
}

func TestLongFaultRunsOnThreeShards(t *testing.T) {
	requireLongFlag(t)
	runs := listFaultRuns()
	for index := range runs {
		runs[index].serverCount, runs[index].shardCount = 5, 3
	}
	executeRuns(t, runs)
}

func TestLongFaultsAtEachHandoffStep(t *testing.T) {
	requireLongFlag(t)
	var runs []faultRun
	for _, step := range []string{scenario.StepReserved, scenario.StepPaused, scenario.StepVerified, scenario.StepTransferred, scenario.StepStarted} {
		for _, target := range []string{scenario.TargetMoveSource, scenario.TargetMoveTarget, leader} {
			for _, action := range []string{kill, pause, isolate} {
				runs = append(runs, faultRun{name: step + "_" + action + "_" + target, loadSeconds: 14, events: []scenario.Event{
					newCanary(0, "p0-c0", 8), newCanary(0.1, "p0-c0", 8), newStepFault(2, step, action, target), &scenario.Degrade{Header: atSecond(3), Cell: "p0-c0"},
				}})
			}
		}
	}
	executeRuns(t, runs)
}

func TestLongOutages(t *testing.T) {
	requireLongFlag(t)
	var runs []faultRun
	for _, shardCount := range []int{1, 3} {
		runs = append(runs,
			faultRun{name: fmt.Sprint("platform_link_down_for_10_minutes_on_shards_", shardCount), shardCount: shardCount, loadSeconds: 615, keepsCanaries: true, events: []scenario.Event{
				newCanary(0, "p0-c0", 100), newCanary(0, "p0-c1", 612), newFault(5, isolate, "p0", 600), newPowerStep(30, 0.3, "p0"), newPowerStep(200, 1, "p0"),
			}},
			faultRun{name: fmt.Sprint("quorum_down_for_1_minute_on_shards_", shardCount), shardCount: shardCount, loadSeconds: 75, keepsInstances: true, events: []scenario.Event{
				newCanary(0, "p0-c0", 30), newCanary(0, "p1-c0", 70), newFault(5, kill, leader, 60), newFault(5, kill, follower, 60), newPowerStep(6, 0.3, "p0", "p1"),
			}})
	}
	executeRuns(t, runs)
}

// drawFaults returns overlapping faults of every kind. At most two of five servers are affected at a time.
func drawFaults(random *rand.Rand, platformCount int, lastSecond float64) (events []scenario.Event) {
	drawFault := func(at float64, target string) scenario.Event {
		forSeconds := 0.5 + 5*random.Float64()
		switch actions := []string{kill, pause, isolate, wipe, corrupt, rollback, fullDisk}; random.IntN(10) {
		case 0:
			return newSlowDisk(at, target, []float64{0.05, 30}[random.IntN(2)], forSeconds)
		case 1:
			return newClockOffset(at, target, []float64{-3600, 3600}[random.IntN(2)], forSeconds)
		case 2:
			return newOneWayPartition(at, target, []string{scenario.DirectionInbound, scenario.DirectionOutbound}[random.IntN(2)], forSeconds)
		default:
			return newFault(at, actions[random.IntN(len(actions))], target, forSeconds)
		}
	}
	for at := 2.0; at+10 <= lastSecond; at += 10 {
		platform := scenario.FormatPlatformName(random.IntN(platformCount))
		degradedCell := scenario.FormatPlatformName(random.IntN(platformCount)) + "-c1"
		events = append(events, drawFault(at+random.Float64(), leader), drawFault(at+1+random.Float64(), follower), drawFault(at+3*random.Float64(), platform+"-c0"),
			newPowerStep(at+3*random.Float64(), 0.3+0.7*random.Float64(), platform), newCanary(at-2, platform+"-c0", 5),
			&scenario.Degrade{Header: atSecond(at + 3*random.Float64()), Cell: degradedCell}, &scenario.Recover{Header: atSecond(at + 8), Cell: degradedCell})
	}
	return events
}

func TestLongRandomFaults(t *testing.T) {
	requireLongFlag(t)
	var runs []faultRun
	for index := range 8 {
		const loadSeconds = 122
		shardCount := 1 + index%2
		runs = append(runs, faultRun{name: fmt.Sprint("run_", index), serverCount: 5, shardCount: shardCount, loadSeconds: loadSeconds,
			events: drawFaults(rand.New(rand.NewPCG(*seedFlag, uint64(index))), 3*shardCount, loadSeconds)})
	}
	executeRuns(t, runs)
}
