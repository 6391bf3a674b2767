package planner

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

// measureThreadTime returns the CPU time of run, which other processes and steps of the clock do not lengthen.
func measureThreadTime(t *testing.T, run func()) time.Duration {
	runtime.GC()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	run()
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano())
}

// Submissions are spread over time, but their rejections fall due at one instant.
func TestRejectionOfWideConsumersCostsAFractionOfTheirSubmission(t *testing.T) {
	const producerCount, consumerCount = 5000, 200
	s := newTestShard(t, 1, 1)
	s.submitMany("map", producerCount, 10, minute, 24*hour, dependingOn(), func(spec *pb.Spec) { spec.EarliestStart = s.now + hour })
	dependencies := dependingOn(listRequestIDs("map", producerCount)...)
	submissionTime := measureThreadTime(t, func() { s.submitMany("reduce", consumerCount, 10, second, minute, dependencies) })

	s.now += minute - second
	rejectionTime := measureThreadTime(t, s.settle)

	expectEqual(t, "live tasks", s.state.TaskCount(), producerCount)
	t.Logf("rejection took %v, and submission %v", rejectionTime, submissionTime)
	if rejectionTime > submissionTime/7 {
		t.Error("expected at most a seventh")
	}
}

// measureLateCut returns the CPU time of a cut that follows stepCount steps of the forecast of one cell.
func measureLateCut(t *testing.T, jobCount, stepCount int64) time.Duration {
	s := newTestShard(t, 1, 1)
	var forecast []*pb.LimitStep
	for index := range stepCount {
		forecast = append(forecast, s.newStep((index+1)*minute, 2000-index%2*100))
	}
	s.publish("p0-c0", 2000, forecast...)
	s.submitMany("job", int(jobCount), 1500/jobCount, 61_000*second, 62_000*second)
	s.expectStatus(fmt.Sprint("job", jobCount-1), pb.Status_STATUS_STARTED)
	cut := s.newPublication("p0-c0", 2000, append(forecast, s.newStep(60_500*second, 100))...)
	return measureThreadTime(t, func() {
		result := s.tryCommand(&pb.Command{Kind: &pb.Command_Publish{Publish: &pb.PublishCommand{Publications: []*pb.Publication{cut}}}})
		expectEqual(t, "refusal", result.Refusal, pb.Refusal_REFUSAL_NONE)
	})
}

func TestTimeOfALateCutIsLinearInTheJobs(t *testing.T) {
	smallTime, largeTime := max(measureLateCut(t, 25, 1000), measureLateCut(t, 25, 1000)), min(measureLateCut(t, 500, 1000), measureLateCut(t, 500, 1000))
	if largeTime > 50*smallTime {
		t.Errorf("the cut of 500 jobs took %v, expected at most 50 times the %v of 25 jobs", largeTime, smallTime)
	}
}

// A shard commits the cuts of its cells one after another. A thousand cells are so near the bound that the host would decide the result.
func TestCutOfMillionsOfJobsTakesFiveSeconds(t *testing.T) {
	const cellCount, jobCount = 16_000, 500
	s := newTestShard(t, 1, 1)
	s.submitMany("job", jobCount, 3, hour, 2*hour)
	var err error
	if cellTime := measureThreadTime(t, func() { s.planner.Execute(s.now, s.newFleetCut(100)) }); cellCount*cellTime > telemetry.LimitPromiseTime*time.Millisecond {
		err = fmt.Errorf("the cut of one of %d cells takes %v", cellCount, cellTime)
	}
	require.ExpectedFailure(t, "cut-of-many-jobs", err)
}

func TestTimeOfALateCutHardlyDependsOnTheForecast(t *testing.T) {
	shortTime, longTime := max(measureLateCut(t, 500, 2), measureLateCut(t, 500, 2)), min(measureLateCut(t, 500, 1000), measureLateCut(t, 500, 1000))
	if longTime > 4*shortTime {
		t.Errorf("the cut after 1,000 steps took %v, expected at most 4 times the %v after 2 steps", longTime, shortTime)
	}
}

func TestMemoryOfSpecsIsProportionalToTheQuota(t *testing.T) {
	measureHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // A sync.Pool keeps its items for two collections.
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for name, addEntry := range map[string]func(spec *pb.Spec, text string){
		"inputs":       func(spec *pb.Spec, text string) { spec.Inputs = append(spec.Inputs, &pb.Input{Task: "a", Path: text}) },
		"dependencies": func(spec *pb.Spec, _ string) { spec.Pipeline.DependsOn = append(spec.Pipeline.DependsOn, "a") },
		"map entries":  func(spec *pb.Spec, text string) { spec.Labels[text] = "" },
	} {
		s := newTestShard(t, 1, 1)
		s.submit("a", 10, hour, 24*hour, dependingOn())
		startBytes := measureHeap()

		s.submitMany("consumer", 60, 10, second, 24*hour, dependingOn(), func(spec *pb.Spec) {
			spec.Labels = map[string]string{}
			for index := range 10_000 {
				addEntry(spec, fmt.Sprint(index))
			}
		})

		if byteCount := (measureHeap() - startBytes) / s.getHeldQuota().LiveTasks; byteCount > 4096 {
			t.Errorf("with many %s, each task of the quota takes %d bytes, expected at most 4096", name, byteCount)
		}
	}
}
