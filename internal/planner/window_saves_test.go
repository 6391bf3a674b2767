package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// newShardBeforeUninterruptibleWindow returns a shard whose task "job" ends 10.2 s from now, where the window of "window" begins, which forbids suspension.
func newShardBeforeUninterruptibleWindow(t *testing.T, timeout int64) *testShard {
	s := newTestShard(t, 3, 1)
	s.hasManualExits = true
	job := s.submit("job", 1500, 10*second, timeout, asProgram, withLongMaxDuration, withGracePeriod(2*second), onPlatform("p0"))
	window := s.submit("window", 1500, minute, hour, asCritical, withoutSuspension, onPlatform("p0"), startingAt(lifecycle.GetReservationEnd(job)))
	expectEqual(t, "start of the window", window.Reservation[0].Start, lifecycle.GetReservationEnd(job))
	return s
}

func TestUninterruptibleWindowAwaitsTheExitOfAJobWithAStopSignal(t *testing.T) {
	s := newShardBeforeUninterruptibleWindow(t, hour)

	s.advance(10300)

	s.expectStatus("window", pb.Status_STATUS_PENDING)
	s.expectPowerFor("job", 1500)
	s.execute(newExitCommand(s.tasks["job"], &pb.ExitReport{WorkDone: ledger.ComputeTotalWork(s.tasks["job"])}))
	s.advance(100)
	s.expectFirstInstanceRunning("window")
}

func TestJobThatOutlastsItsProfileSavesBeforeAnUninterruptibleWindow(t *testing.T) {
	s := newShardBeforeUninterruptibleWindow(t, minute)
	s.advance(10 * second)

	s.execute(s.newProgressCommand(s.tasks["job"], ledger.ComputeTotalWork(s.tasks["job"])))
	s.advance(300)

	expectEqual(t, "move", s.describeMove("job"), savingMove)
	s.expectPowerFor("job", 1500)
	s.handOff("job", 10300)
	s.advance(100)
	s.expectFirstInstanceRunning("window")
}

func TestWindowWithLittleSlackGivesASaveAPartOfIt(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 5*second)

	s.submit("urgent", 100, 10*second, 11500, withMemory(cellMemory), onPlatform("p0"))
	s.advance(400)

	s.handOff("job", 5*second)
	s.advance(100)
	s.expectFirstInstanceRunning("urgent")
}

func TestBlockedWindowDoesNotAdvanceTheEvictionOfALease(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, withGracePeriod(5*second), withMemory(cellMemory*3/10), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 5*second)
	holder := s.submit("holder", 100, 10*second, hour, asProgram, withLongMaxDuration, withMemory(cellMemory*6/10), onPlatform("p0"))
	s.submit("blocked", 100, 10*second, 20600, withMemory(cellMemory*6/10), onPlatform("p0"), startingAt(lifecycle.GetReservationEnd(holder)))
	later := s.submit("later", 100, 10*second, hour, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+minute))
	s.advance(10 * second)

	s.execute(s.newProgressCommand(s.tasks["holder"], ledger.ComputeTotalWork(holder)))
	s.advance(50)

	expectEqual(t, "beneficiary of the eviction", s.tasks["job"].Eviction.GetBeneficiaryId(), later.Id)
}

func TestSaveWithoutATargetOrPowerDiscardsNoWork(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, second, 15*second, mayOverrun, withGracePeriod(5*second), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 10*second)
	s.submit("urgent", 1500, 10*second, 11500, withoutSuspension, onPlatform("p0"))
	s.awaitSave("job", 100)
	s.advance(1400)

	s.reportLackOfPower("job")

	expectEqual(t, "move", s.describeMove("job"), "no move")
}

func TestSavePostponesNoStageBeyondTheNeedOfItsConsumer(t *testing.T) {
	s := newTestShard(t, 3, 1)
	job := s.submit("job", 100, 10*second, hour, mayOverrun, withGracePeriod(30*second), withMemory(cellMemory), onPlatform("p0"))
	s.submit("producer", 100, 10*second, hour, dependingOn(), withMemory(cellMemory), onPlatform("p0"), startingAt(lifecycle.GetReservationEnd(job)+2*second))
	s.submit("consumer", 100, 10*second, 45*second, dependingOn("producer"))

	s.advanceOverruns(longRunTime, 20*second)

	if producer := s.tasks["producer"]; !ledger.IsStarted(producer) || lifecycle.GetReservationEnd(producer) > producer.NeededBy {
		t.Errorf("producer = %v, expected an instance that ends by its needed_by", producer)
	}
}
