package simulation

import (
	"cmp"
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

var (
	seedCount       = flag.Uint64("seeds", 0, "number of seeds to run; 0 selects the quick set")
	firstSeed       = flag.Uint64("first-seed", 1, "first seed to run")
	maxFailureCount = flag.Uint64("max-failures", 20, "number of failed seeds after which a workload stops")
	listedCounter   = flag.String("list-seeds", "", "print the seeds that reach a counter with this prefix")
	isTracing       = flag.Bool("print-log", false, "print the log of each run")
)

func TestMain(m *testing.M) {
	// A run keeps a few megabytes alive, so the default would collect almost continuously.
	debug.SetGCPercent(2000)
	preemption.VerifiesShortcuts = true
	m.Run()
}

// visitSeeds runs count seeds on all cores, and passes their results to visit, one at a time, until it returns false.
func visitSeeds(workload Workload, count uint64, visit func(seed uint64, result Result) bool) {
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	var (
		workers      sync.WaitGroup
		mutex        sync.Mutex
		startedCount atomic.Uint64
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				result := Run(workload, *firstSeed+offset, trace)
				mutex.Lock()
				if !visit(*firstSeed+offset, result) {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

// runSeeds runs the selected seeds, and returns the sums of their counters.
func runSeeds(t *testing.T, workload Workload, quickSeedCount uint64) Counters {
	var (
		failureCount    uint64
		virtualDuration time.Duration
		totals          = Counters{}
	)
	visitSeeds(workload, cmp.Or(*seedCount, quickSeedCount), func(seed uint64, result Result) bool {
		if result.Err != nil {
			failureCount++
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		totals["seeds"]++
		virtualDuration += result.Duration
		for name, value := range result.Counters {
			if totals[name] += value; *listedCounter != "" && strings.HasPrefix(name, *listedCounter) {
				t.Logf("%s in seed %d", name, seed)
			}
		}
		return failureCount < *maxFailureCount
	})
	t.Logf("virtual time: %v", virtualDuration.Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[name], name)
	}
	if t.Failed() {
		t.Logf("replay with: go test ./internal/harness/simulation -run '^%s$' -v -seeds 1 -print-log -first-seed SEED", t.Name())
	}
	return totals
}

// requireCoverage fails if the quick set no longer reaches one of the named events.
func requireCoverage(t *testing.T, totals Counters, names ...string) {
	for _, name := range names {
		if totals[name] == 0 && *seedCount == 0 && !t.Failed() {
			t.Errorf("counter %q is 0, expected the quick set to reach it", name)
		}
	}
}

func TestLogWorkload(t *testing.T) {
	totals := runSeeds(t, WorkloadLog, 300)
	requireCoverage(t, totals, "snapshots installed", "reads confirmed", "fault: rolled-back disk", "fault: membership change")
}

func TestRecoveryWorkload(t *testing.T) {
	requireCoverage(t, runSeeds(t, WorkloadRecovery, 60), "forced recoveries", "snapshots installed")
}

func TestFleetWorkload(t *testing.T) {
	totals := runSeeds(t, WorkloadFleet, 200)
	requireCoverage(t, totals, "moves committed", "jobs restored", "recovery points recorded", "jobs restored from a recovery point", "moves committed as a recovery point",
		"branches discarded", "copies repaired", "stale reports refused", "deadline checks", "checkpoint requests answered",
		"snapshots installed", "tasks: STATUS_SUCCEEDED", "tasks: STATUS_FORWARDED", "decisions: OUTCOME_DEFERRED", "decisions: OUTCOME_NEEDS_APPROVAL",
		"dependencies met", "tasks rejected for a dependency", "tasks requeued", "delayed attempts", "starts after an approval",
		"slot moves completed", "pointers imported", "stale routes refused", "transactions watched", "watches on lagging replicas", "flood submissions refused",
		"fault: slow ground link", "fault: crosslink gap", "neighbors vouched for", "tasks kept on resumption", "handoffs adopted", "resumptions adopted")
}

func TestEvictionWorkload(t *testing.T) {
	requireCoverage(t, runSeeds(t, WorkloadEviction, 100), "evictions")
}

func TestGroundWorkload(t *testing.T) {
	requireCoverage(t, runSeeds(t, WorkloadGround, 40), "steps with copies on the ground")
}

func TestPipelineWorkload(t *testing.T) {
	requireCoverage(t, runSeeds(t, WorkloadPipelines, 16), "tasks rejected with their pipeline", "dependencies met")
}

func TestGapWorkload(t *testing.T) {
	requireCoverage(t, runSeeds(t, WorkloadGaps, 60), "saved work checked: point", "saved work checked: result", "handoffs adopted", "resumptions adopted",
		"fault in a gap: reset", "fault in a gap: drain", "fault in a gap: wipe", "fault in a gap: maintenance", "fault in a gap: rollback")
}

func TestContentionWorkload(t *testing.T) {
	requireCoverage(t, runSeeds(t, WorkloadContention, 60), "evictions", "preemptions", "stop signals", "quotas set", "maintenance windows", "drains",
		"restores finished", "tasks requeued", "tasks: STATUS_CANCELLED", "restarts checked", "saves checked", "handoffs checked", "critical rejections checked", "grants to borrowers", "lent power reclaimed")
}

func TestRestoreWorkload(t *testing.T) {
	requireCoverage(t, runSeeds(t, WorkloadRestores, 60), "restores finished", "versions adopted by a restore", "restored outcomes checked", "restored attempts checked",
		"stages started on board", "stages committed behind their producers", "cell disks rolled back")
}

func TestSaveWorkload(t *testing.T) {
	requireCoverage(t, runSeeds(t, WorkloadSaves, 10), "evictions", "stop signals", "saves checked")
}

// requireKnownViolation requires that the seed fails with expectedMessage, as knownIssue describes.
func requireKnownViolation(t *testing.T, workload Workload, seed uint64, knownIssue, expectedMessage string) {
	t.Helper()
	violation := Run(workload, seed, nil).Err
	if violation != nil && !strings.Contains(violation.Error(), expectedMessage) {
		t.Fatalf("seed %d: violation = %v, expected %q", seed, violation, expectedMessage)
	}
	require.ExpectedFailure(t, knownIssue, violation)
}

func TestWorkThatACellReturnsWithIsKept(t *testing.T) {
	t.Parallel()
	require.NoError(t, Run(WorkloadGround, 106000275, nil).Err)
	require.NoError(t, Run(WorkloadPipelines, 106000311, nil).Err)
	require.NoError(t, Run(WorkloadGaps, 106000349, nil).Err)
	require.NoError(t, Run(WorkloadGaps, 106000843, nil).Err)
}

func TestContendedJobsKeepTheirSaves(t *testing.T) {
	for _, seed := range []uint64{9505800, 9512216, 9513525, 9517544, 9517721, 9518060, 9519957, 9519979} {
		require.NoError(t, Run(WorkloadContention, seed, nil).Err)
	}
	require.NoError(t, Run(WorkloadContention, 112005082, nil).Err)
	for _, seed := range []uint64{5200757, 101004348, 101011569, 101012618, 102000724, 102002736, 112009634, 112100313} {
		require.NoError(t, Run(WorkloadSaves, seed, nil).Err)
	}
	requireKnownViolation(t, WorkloadSaves, 112001827, "contention-loses-save", "save time: epoch 1 on p1-c0 lost 9.75s")
	requireKnownViolation(t, WorkloadSaves, 101001745, "contention-loses-save", "power wait: the move of epoch 1 from p0-c0 discarded 1.75s")
}

func TestWindowAfterAMaintenanceDoesNotStartOnALostCell(t *testing.T) {
	require.NoError(t, Run(WorkloadContention, 78001858, nil).Err)
}

func TestPreemptionFollowsNeedAndRank(t *testing.T) {
	require.NoError(t, Run(WorkloadContention, 91001503, nil).Err)
	require.NoError(t, Run(WorkloadSaves, 91000005, nil).Err)
}

func TestSeedReplaysExactly(t *testing.T) {
	for _, workload := range []Workload{WorkloadLog, WorkloadRecovery, WorkloadFleet, WorkloadEviction, WorkloadContention} {
		fingerprints := map[uint64]bool{}
		const replayCount = 12
		for seed := range uint64(replayCount) {
			first, second := Run(workload, seed, nil), Run(workload, seed, io.Discard)
			if first.Fingerprint != second.Fingerprint || !maps.Equal(first.Counters, second.Counters) {
				t.Errorf("%s seed %d: fingerprint = %x on replay, expected %x", workload, seed, second.Fingerprint, first.Fingerprint)
			}
			fingerprints[first.Fingerprint] = true
		}
		if len(fingerprints) != replayCount {
			t.Errorf("%s: %d distinct fingerprints, expected %d", workload, len(fingerprints), replayCount)
		}
	}
}
