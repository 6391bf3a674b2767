package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// expectFirstInstanceRunning fails unless the task has power in its first epoch.
func (s *testShard) expectFirstInstanceRunning(requestID string) {
	s.Helper()
	if task := s.tasks[requestID]; task.Epoch != 1 || s.sumPower(requestID) == 0 {
		s.Fatalf("task = %v, expected epoch=1 with power", task)
	}
}

// newShardWithCriticalBooking returns a shard on which "booking" needs the memory of "job" in a minute.
func newShardWithCriticalBooking(t *testing.T, options ...specOption) *testShard {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*minute, hour, append(options, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"))...)
	s.advance(5 * second)
	s.submit("other/booking", 100, 10*second, minute+11*second, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+minute))
	s.expectReservedWindow("other/booking", true)
	return s
}

func TestEvictionWaitsForTheWindowThatNeedsIt(t *testing.T) {
	s := newShardWithCriticalBooking(t)
	s.execute(newUpdateCommand("job", &pb.Amendment{Deadline: s.now + 2*hour}))
	s.advance(59 * second)
	s.expectFirstInstanceRunning("job")
	s.advance(15 * second)
	s.expectStatus("other/booking", pb.Status_STATUS_SUCCEEDED)
}

func TestScheduledEvictionOutlastsACut(t *testing.T) {
	s := newShardWithCriticalBooking(t)
	s.publish("p0-c0", 2000, s.newStep(10*second, 200), s.newStep(59*second+500, 2000))
	s.advance(59*second + 500)
	s.publish("p0-c0", 2000)
	s.advance(1500)
	s.expectFirstInstanceRunning("other/booking")
}

func TestCancelledBookingEvictsNothing(t *testing.T) {
	s := newShardWithCriticalBooking(t, withGracePeriod(5*second))
	s.advance(second)
	s.cancel("other/booking")
	s.advance(10 * minute)
	s.expectSuccessInPlace("job")
}

func TestJobSavesBeforeAScheduledEviction(t *testing.T) {
	s := newShardWithCriticalBooking(t, withGracePeriod(20*second))
	s.advance(30 * second)
	expectEqual(t, "is saving 30 s before the eviction", s.tasks["job"].Move != nil, false)
	s.advance(10 * second)
	expectEqual(t, "is saving 20 s before the eviction", s.tasks["job"].Move != nil, true)
}

func TestEvictionLeavesAGracePeriod(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*minute, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"), withGracePeriod(3*second))
	s.advance(5 * second)
	s.submit("critical", 100, 20*second, 35*second, asCritical, withMemory(cellMemory), onPlatform("p0"))
	expectEqual(t, "is saving", s.tasks["job"].Move != nil, true)
	s.advance(3 * second)
	s.expectFirstInstanceRunning("job")
	s.advance(30 * second)
	s.expectStatus("critical", pb.Status_STATUS_SUCCEEDED)
}

func TestJobRunsUntilAForecastCut(t *testing.T) {
	for _, option := range []specOption{asBatch, withoutSuspension} {
		s := newTestShard(t, 1, 1)
		s.submit("job", 1500, 2*minute, hour, option)
		s.publish("p0-c0", 2000, s.newStep(minute, 1300))
		s.advance(59 * second)
		s.expectFirstInstanceRunning("job")
		s.advance(2 * second)
		expectEqual(t, "outcome", s.tasks["job"].Decision.Outcome, deferred)
	}
}

func TestUnsuspendableJobSavesBeforeAMaintenance(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 45*second, minute, asCrashSafeProgram, withoutSuspension)
	s.advance(18 * second)
	s.scheduleMaintenance(s.tasks["job"].Cell, 20*second, 10*minute)
	s.advance(15 * second)
	s.expectFirstInstanceRunning("job")
	expectEqual(t, "has a move target", s.tasks["job"].Move.GetTarget() != "", true)
}

func TestUnsuspendableJobWithoutATargetSavesBeforeACut(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, 2*minute, hour, asCrashSafeProgram, withoutSuspension, onPlatform("p0"))
	s.publish("p0-c0", 2000, s.newStep(minute, 1300))
	s.advance(59 * second)
	expectEqual(t, "is saving", s.tasks["job"].Move != nil, true)
}

func TestMaintenanceDrainLeavesTheGracePeriod(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("job", 100, 10*minute, 24*hour, asProgram, withGracePeriod(25*second))
	s.scheduleMaintenance(s.tasks["job"].Cell, 45*second, 10*minute)
	s.advance(19 * second)
	expectEqual(t, "is moving 26 s before the window", s.tasks["job"].Move != nil, true)
}

func TestExitAfterAStopSignalBlamesNeitherTaskNorCell(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.drain("p0-c1")
	requestIDs := []string{"a/job", "b/job", "c/job"}
	for _, requestID := range requestIDs {
		s.submit(requestID, 100, minute, hour, asProgram, withGracePeriod(second), onPlatform("p0"))
	}
	for range 2 * lifecycle.MaxInterruptedRestarts {
		for _, requestID := range requestIDs {
			s.execute(newExitCommand(s.tasks[requestID], &pb.ExitReport{Interrupted: true, IsPlanned: true}))
			s.expectStatus(requestID, pb.Status_STATUS_STARTED)
		}
	}
	expectEqual(t, "quarantine", s.state.Cell("p0-c0").Record.Quarantine, nil)
}
