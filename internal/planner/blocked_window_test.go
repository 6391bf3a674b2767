package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// newShardWithBlockedWindow returns a shard on which a cut has pushed a batch job into the memory of a window that begins after 60 s.
func newShardWithBlockedWindow(t *testing.T, priority specOption) *testShard {
	s := newTestShard(t, 3, 1)
	s.submit("job", 400, 50*second, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"), withGracePeriod(3*second))
	s.submit("window", 100, 10*second, 73*second, priority, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+minute))
	s.expectReservedWindow("window", true)
	s.publish("p0-c0", 500)
	s.advance(25 * second)
	s.publish("p0-c0", 2000)
	return s
}

func TestCriticalWindowEvictsAJobThatOutlastsItsReservation(t *testing.T) {
	s := newShardWithBlockedWindow(t, asCritical)
	s.advance(33 * second)
	s.expectSave("job")
	s.advance(15 * second)
	s.expectStatus("window", pb.Status_STATUS_SUCCEEDED)
}

func TestOrdinaryWindowEvictsNoJobThatOutlastsItsReservation(t *testing.T) {
	s := newShardWithBlockedWindow(t, asBatch)
	s.advance(45 * second)
	s.expectFirstInstanceRunning("job")
}

func TestEvictedJobSavesAlthoughTheOtherCellsAreDraining(t *testing.T) {
	s := newShardWithBlockedWindow(t, asCritical)
	s.advance(10 * second)
	s.setDraining("p1-c0", true)
	s.setDraining("p2-c0", true)
	s.advance(23 * second)
	s.expectSave("job")
}

func TestCriticalWindowWithoutSlackEvictsAJobThatHasYetToReportItsOverrun(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.hasManualExits = true
	s.submit("job", 400, 50*second, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"))
	s.submit("window", 100, 10*second, 62*second, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+51*second))
	s.expectReservedWindow("window", true)
	s.advance(55 * second)
	s.expectFirstInstanceRunning("window")
}

func TestCriticalTaskThatAwaitsAnExitForItsQuotaEvictsAJobThatIsExtendedInstead(t *testing.T) {
	for slack := int64(50); slack < 600; slack += 50 {
		s := newTestShard(t, 3, 1)
		s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
		job := s.submit("job", 800, 4*second, hour, withLongMaxDuration, withMemory(cellMemory), onPlatform("p0"))
		timeout := job.Reservation[0].End + slack + lifecycle.RejectionMargin - s.now
		s.submit("critical", 800, 2*second, timeout, asCritical, withMemory(cellMemory), onPlatform("p0"))

		s.advanceEndless("job", 8*second)

		s.expectStatus("critical", pb.Status_STATUS_SUCCEEDED)
	}
}

func TestCriticalWindowKeepsItsMarginAlthoughABacklogHasGrown(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.hasManualExits = true
	job := s.submit("job", 100, 10*second, hour, asProgram, withMemory(cellMemory), onPlatform("p0"), func(spec *pb.Spec) { spec.MaxDuration = minute })
	s.submit("other/window", 100, 20*second, 30600, asProgram, asCritical, withMemory(cellMemory), onPlatform("p0"))
	s.submitMany("backlog", 2*minShortBacklog, 1800, minute, hour, asBatch, onPlatform("p1"))
	s.advance(10 * second)

	s.execute(s.newProgressCommand(job, job.Spec.Power*job.Spec.Duration))
	s.advance(2 * second)

	s.expectStatus("other/window", pb.Status_STATUS_STARTED)
}
