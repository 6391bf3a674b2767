package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobThatLostItsOverrunPreemptsOnAnotherCell(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("filler", 1000, 10*minute, hour, asBatch, onPlatform("p1"))
	s.loseOverrun()

	s.advanceEndless("batch", 2*minute)

	var violation error
	if status := s.tasks["job"].Status; status != pb.Status_STATUS_SUCCEEDED {
		violation = fmt.Errorf("the job has status=%v, expected it to preempt the filler and succeed", status)
	}
	require.ExpectedFailure(t, "overrun-hides-preemption", violation)
}

func TestJobThatLostItsOverrunStopsNoJobWhoseOverrunBegins(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 1000, 2*second, 2*minute, mayOverrun, withoutSuspension)
	s.advanceEndless("job", 5*second)
	s.submit("batch", 1000, 2*second, hour, asBatch, mayOverrun, withoutSuspension)
	expectEqual(t, "has_lost_overrun", s.tasks["job"].HasLostOverrun, true)

	s.advanceEndless("batch", 5*second)

	var violation error
	if batch := s.tasks["batch"]; batch.Epoch != 1 {
		violation = fmt.Errorf("the batch job has epoch=%d, expected its first instance", batch.Epoch)
	}
	require.ExpectedFailure(t, "lost-overrun-stops-beginning-overrun", violation)
}
