package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newScheduledEviction returns a shard on which "other/booking" needs, from windowStart, the memory of both "job" and "predecessor".
func newScheduledEviction(t *testing.T) (s *testShard, windowStart int64) {
	s = newTestShard(t, 1, 1)
	s.submit("job", 100, 10*minute, hour, asBatch, withMemory(cellMemory/2))
	s.submit("predecessor", 800, 50*second, hour, asCritical, withMemory(cellMemory/2))
	windowStart = s.now + minute
	s.submit("other/booking", 100, 10*second, minute+11*second, asCritical, withMemory(cellMemory), startingAt(windowStart))
	expectEqual(t, "scheduled eviction", ledger.HasScheduledEviction(s.tasks["job"]), true)
	return s, windowStart
}

func TestWindowEvictsNoJobWhileAnotherOccupiesItsMemory(t *testing.T) {
	s, windowStart := newScheduledEviction(t)
	s.hasManualExits = true

	s.advance(windowStart + 200 - s.now)

	expectEqual(t, "epoch of the job", s.tasks["job"].Epoch, 1)
	s.execute(newExitCommand(s.tasks["predecessor"], &pb.ExitReport{}))
	s.advance(vacancyPollInterval)
	s.expectStatus("other/booking", pb.Status_STATUS_STARTED)
}

func TestWindowThatAnOutageHasOutlastedEvictsNoJob(t *testing.T) {
	s, windowStart := newScheduledEviction(t)
	s.advance(windowStart - 200 - s.now)
	s.now += 2 * second

	s.advance(second)

	s.expectStatus("other/booking", pb.Status_STATUS_REJECTED)
	expectEqual(t, "epoch of the job", s.tasks["job"].Epoch, 1)
}

func TestLateWindowThatWouldOverlapTheNextEvictsNoJob(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 100, 10*minute, hour, asBatch, withMemory(cellMemory/2))
	windowStart := s.now + minute
	booking := s.submit("other/booking", 100, 10*second, 2*minute, asCritical, withMemory(cellMemory), startingAt(windowStart))
	s.submit("other/next", 100, 2*minute, 4*minute, asCritical, withMemory(cellMemory/2), startingAt(booking.Reservation[0].End))
	s.advance(windowStart - 200 - s.now)

	s.planner.releaseVictims(windowStart+2*second, booking)
	expectEqual(t, "transactions for a late start", len(s.planner.TakeChanges()), 0)
	s.state.RestoreTimelines(s.now)
	s.planner.releaseVictims(windowStart, booking)
	expectEqual(t, "transactions for a punctual start", len(s.planner.TakeChanges()), 1)
}
