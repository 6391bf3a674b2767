package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobThatLostItsOverrunDoesNotRepeatAPostponement(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 1000, 2*second, 2*minute, mayOverrun, withoutSuspension)
	s.advanceEndless("job", 5*second)
	s.submit("filler", 1000, 10*minute, hour, asBatch)

	s.advanceEndless("job", 2*minute)

	var violation error
	if epoch := s.tasks["job"].Epoch; epoch > 10 {
		violation = fmt.Errorf("the job has epoch=%d, expected at most 5 instances", epoch)
	}
	require.ExpectedFailure(t, "lost-overrun-repeats-postponement", violation)
}

func TestCriticalJobThatLostItsOverrunEvictsOnAnotherCell(t *testing.T) {
	s := newShardWithBlockedLostOverrun(t, umbrav1.Priority_PRIORITY_CRITICAL)

	s.advanceEndless("batch", 2*minute)

	var violation error
	if status := s.tasks["job"].Status; status != pb.Status_STATUS_SUCCEEDED {
		violation = fmt.Errorf("the job has status=%v, expected it to evict the filler and succeed", status)
	}
	require.ExpectedFailure(t, "overrun-hides-preemption", violation)
}
