package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestOverrunResumesWhenTheGapInItsProfileIsFreed(t *testing.T) {
	for name, cancellationDelay := range map[string]int64{"before the gap": 0, "during the gap": 3 * second} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.submit("other", 1500, 30*minute, 30*minute+4*second, withoutSuspension, startingAt(s.now+3*second))
			s.submit("job", 1500, 5*second, hour, mayOverrun)
			s.advanceEndless("job", 2900)
			s.execute(s.newProgressCommand(s.tasks["job"], 1500*watt*(5*second+ledger.OverrunGrace)))
			job := s.tasks["job"]
			expectEqual(t, "end of the lease", job.Lease.Segments[0].End, s.tasks["other"].Reservation[0].Start)
			s.advanceEndless("job", cancellationDelay)

			s.cancel("other")
			s.advanceEndless("job", second)

			s.expectStatus("job", pb.Status_STATUS_STARTED)
			expectEqual(t, "power", s.sumPower("job"), 1500)
		})
	}
}

func TestJobWithoutRemainingWorkResumesWhenItsGapIsFreed(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	s.submit("other", 1500, 30*minute, 30*minute+4*second, withoutSuspension, startingAt(s.now+3040))
	s.submit("job", 1500, 3*second, hour, mayOverrun)
	s.advance(5 * second)
	expectEqual(t, "has a segment after the gap", lifecycle.GetReservationEnd(s.tasks["job"]) > s.now+29*minute, true)

	s.cancel("other")
	s.advance(20 * second)

	var violation error
	if end := lifecycle.GetReservationEnd(s.tasks["job"]); end > s.now+minute {
		violation = fmt.Errorf("the reservation ends in %d ms, expected at most a minute", end-s.now)
	}
	require.NoError(t, violation)
}
