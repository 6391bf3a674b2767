package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A shard rejects its overdue tasks one after another, so a sample gives the time for all. That omits their replication.
func TestLargeBacklogIsRejectedWithinFiveSecondsOfAnOutage(t *testing.T) {
	const sampleCount, taskCount = 5000, 20_000_000
	s := newTestShard(t, 1, 1)
	s.submitMany("task", sampleCount, 10, second, 2*hour, func(spec *pb.Spec) { spec.EarliestStart = s.now + hour })
	expectEqual(t, "live tasks before the outage", s.state.TaskCount(), sampleCount)

	s.now += 3 * hour
	sampleTime := measureThreadTime(t, func() {
		for s.planner.NextWakeTime() <= s.now {
			s.planner.Tick(s.now)
		}
	})

	expectEqual(t, "live tasks", s.state.TaskCount(), 0)
	var err error
	if totalTime := sampleTime * (taskCount / sampleCount); totalTime > 5*time.Second {
		err = fmt.Errorf("%d rejections take %v, so %d take %v", sampleCount, sampleTime, taskCount, totalTime)
	}
	require.ExpectedFailure(t, "large-backlog-delays-catch-up", err)
}
