package planner

import (
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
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

func TestWindowEvictsNoJobForTheMemoryOfACellThatOnlyStoresItsCopy(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 3*second, hour, mayOverrun, withMemory(cellMemory), onPlatform("p0"))
	windowStart := s.now + minute
	s.submit("booking", 100, 10*second, hour, withMemory(cellMemory), onPlatform("p0"), startingAt(windowStart))
	elsewhere := s.submit("elsewhere", 100, 10*second, hour, asProgramWithState(1<<20), withMemory(cellMemory), onPlatform("p1"), startingAt(windowStart))
	s.advanceEndless("job", 50*second)

	s.planner.releaseVictims(windowStart, elsewhere)

	expectEqual(t, "whether the cell stores a copy", slices.Contains(elsewhere.StorageCells, "p0-c0"), true)
	expectEqual(t, "transactions", len(s.planner.TakeChanges()), 0)
}

func TestWindowOfATaskThatIsBeingCancelledEvictsNoJob(t *testing.T) {
	s, windowStart := newScheduledEviction(t)
	s.advance(windowStart - 200 - s.now)
	s.tryCommand(newCancelTasksCommand(1, &pb.Cancellation{Tenant: "other"}))
	s.now += 150

	s.planner.serveDeadlineTimers(s.now)
	s.settle()

	s.expectStatus("other/booking", pb.Status_STATUS_CANCELLED)
	expectEqual(t, "epoch of the job", s.tasks["job"].Epoch, 1)
}

func TestTaskThatIsBeingCancelledPreemptsNoJob(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("overrun", 200, second, hour, mayOverrun)
	s.advanceEndless("overrun", 5*second)
	s.submit("job", 1500, 10*minute, hour, asBatch)
	s.setPolicy(&pb.Policy{AdmissionPaused: true})
	s.submit("other/critical", 1800, minute, 2*minute, asCritical)
	s.tryCommand(newCancelTasksCommand(1, &pb.Cancellation{Tenant: "other"}))
	s.tryCommand(&pb.Command{Kind: &pb.Command_SetPolicy{SetPolicy: &pb.Policy{}}})

	s.planner.RetryTask(s.now, s.tasks["other/critical"].Id)
	s.collectChanges()

	s.expectStatus("other/critical", pb.Status_STATUS_CANCELLED)
	s.expectFirstInstanceRunning("job")
	s.expectFirstInstanceRunning("overrun")
}

func TestSuspendedJobTakesNoLeaseThatAWindowWouldEnd(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 300, 5*minute, 9*minute, asBatch, withMemory(cellMemory))
	s.submit("window", 1, minute, hour, withMemory(cellMemory), startingAt(s.now+5*minute+second))
	s.submit("other/owner", 1700, 10*minute, 10*minute+5*second, asCritical)
	s.advance(minute)
	expectEqual(t, "power of the dropped job", s.sumPower("job"), 0)

	s.reportNeed("other/owner", 600)

	expectEqual(t, "scheduled eviction", ledger.HasScheduledEviction(s.tasks["job"]), false)
}

func TestBorrowerThatCannotWaitRunsUntilItsEviction(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("owner", 1500, 10*minute, 20*minute)
	s.reportNeed("owner", 600)
	s.submit("borrower", 1000, 10*second, 12*second, withMemory(cellMemory/4))
	s.advance(7 * second)
	s.expectBorrowing("borrower", true)

	s.submit("window", 100, minute, minute+2300, asCritical, withMemory(cellMemory), startingAt(s.now+2*second))
	s.advance(second)
	s.cancel("window")
	s.advance(3 * second)

	s.expectStatus("borrower", pb.Status_STATUS_SUCCEEDED)
}

func TestEvictionEndsWhenItsBeneficiaryIsLoweredToTheVictimsPriority(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*minute, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"), withGracePeriod(minute))
	s.advance(5 * second)
	s.submit("other/evictor", 100, 10*second, 20*second, asCritical, withMemory(cellMemory), onPlatform("p0"))
	s.advance(4 * second)
	s.expectSave("job")

	s.execute(newUpdateCommand("other/evictor", &pb.Amendment{Priority: umbrav1.Priority_PRIORITY_BATCH}))
	s.advance(16 * second)

	expectEqual(t, "epoch of the job within its grace period", s.tasks["job"].Epoch, 1)
}

func TestEvictionEndsWithItsWindowAlsoAfterTheSignal(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*minute, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"), withGracePeriod(minute))
	s.advance(5 * second)
	s.submit("other/evictor", 100, 10*second, 20*second, asCritical, withMemory(cellMemory), onPlatform("p0"))
	s.advance(4 * second)
	s.expectSave("job")

	s.cancel("other/evictor")

	expectEqual(t, "scheduled eviction", ledger.HasScheduledEviction(s.tasks["job"]), false)
}

func TestBorrowerThatHasLostItsLeaseToAWindowStillYieldsItsMemory(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("owner", 1500, 10*minute, 20*minute)
	s.reportNeed("owner", 600)
	s.submit("borrower", 1000, 5*minute, 8*minute, withMemory(cellMemory/4))
	s.expectBorrowing("borrower", true)

	s.submit("window", 100, minute, 2*minute, withMemory(cellMemory), startingAt(s.now+10*second))
	s.advance(11 * second)

	s.expectStatus("window", pb.Status_STATUS_STARTED)
}

func TestEvictionPassesToAnotherWindowWithTheSameStart(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 100, second, hour, mayOverrun, withMemory(cellMemory))
	s.advanceOverruns(longRunTime, 3*second)
	s.submit("first", 100, minute, hour, withMemory(cellMemory/2), startingAt(s.now+minute))
	next := s.submit("next", 100, minute, hour, withMemory(cellMemory/2), startingAt(s.now+minute))

	s.cancel("first")

	expectEqual(t, "beneficiary_id", s.tasks["job"].Eviction.GetBeneficiaryId(), next.Id)
}
