package planner

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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
