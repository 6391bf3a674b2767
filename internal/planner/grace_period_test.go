package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// expectPowerFor fails unless the task's profile has power throughout the next duration.
func (s *testShard) expectPowerFor(requestID string, duration int64) {
	s.Helper()
	for time := s.now; time < s.now+duration; time += 50 {
		if profile := ledger.GetProfile(s.tasks[requestID]); ledger.FindSegment(profile, time) == nil {
			s.Fatalf("profile = %v at time=%d, expected power for %d ms", profile, s.now, duration)
		}
	}
}

func TestSuspendedJobGetsItsGracePeriodBeforeItMoves(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, 10*minute, hour, asProgram, asBatch, withGracePeriod(2*second), onCell("p0-c0"))
	s.submit("other", 300, 2*hour, 10*hour, onPlatform("p0"), asCritical)
	s.advance(10 * second)
	s.publish("p0-c0", 1700)
	expectEqual(t, "power after the cut", s.sumPower("job"), 0)

	for end := s.now + minute; s.now < end && s.tasks["job"].Move == nil; {
		s.advance(50)
	}

	expectEqual(t, "move", s.describeMove("job"), savingMove)
	s.expectPowerFor("job", 2*second-100)
}

// publishDistantCut announces a cut in half an hour, so that no job on the named cell requires its stop reserve.
func (s *testShard) publishDistantCut(cellName string) {
	s.publish(cellName, 2000, s.newStep(30*minute, 500))
}

func TestJobWithSlackStartsOnlyWhereItHasItsStopReserve(t *testing.T) {
	s := newTestShard(t, 3, 1)
	next := s.submit("next", 1500, minute, 71*second, asCritical, withoutSuspension, onPlatform("p0"), startingAt(s.now+10300))

	job := s.submit("job", 1500, 10*second, hour, asProgram, withLongMaxDuration, withoutSuspension, withGracePeriod(2*second), onPlatform("p0"))

	expectEqual(t, "start of the job", job.Decision.WindowStart, lifecycle.GetReservationEnd(next))
}

func TestStopReserveExcludesNoTaskThatFitsOnlyWithoutIt(t *testing.T) {
	for name, test := range map[string]struct {
		windowDuration int64
		option         specOption
	}{"no later window": {2 * hour, asProgram}, "a batch task reserves none": {minute, asBatch}} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("next", 1500, test.windowDuration, test.windowDuration+15*second, asCritical, withoutSuspension, onPlatform("p0"), startingAt(s.now+14*second))

			s.submit("job", 1000, 6*second, hour, asProgram, test.option, mayOverrun, withoutSuspension, withGracePeriod(20*second), onPlatform("p0"))

			s.expectFirstInstanceRunning("job")
		})
	}
}

// newShardWithWindowBehindJob returns a shard whose task "job" forbids suspension, and has just done its work without exiting. The window of "next" leaves it no extension.
func newShardWithWindowBehindJob(t *testing.T) *testShard {
	s := newTestShard(t, 3, 1)
	s.hasManualExits = true
	s.publishDistantCut("p0-c0")
	s.submit("next", 1500, minute, hour, asCritical, onPlatform("p0"), startingAt(s.now+10300))
	job := s.submit("job", 1500, 10*second, hour, asProgram, withLongMaxDuration, withoutSuspension, withGracePeriod(2*second), onPlatform("p0"))
	s.advance(10 * second)
	s.execute(s.newProgressCommand(job, ledger.ComputeTotalWork(job)))
	s.advance(50)
	return s
}

func TestSaveWithoutATargetPostponesTheNextWindow(t *testing.T) {
	s := newShardWithWindowBehindJob(t)

	s.expectSave("job")
	s.expectPowerFor("job", 2*second-100)
}

func TestGracePeriodThatOutlastsItsProfileContinues(t *testing.T) {
	s := newShardWithWindowBehindJob(t)
	s.advance(lifecycle.GetReservationEnd(s.tasks["job"]) + 100 - s.now)

	s.reportLackOfPower("job")

	expectEqual(t, "move", s.describeMove("job"), savingMove)
	s.expectPowerFor("job", 2*second)
}

func TestGracePeriodOfALeasePrecedesTheSpeedOfAnother(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, 10*second, hour, mayOverrun, withGracePeriod(2*second), onPlatform("p0"))
	s.submit("other", 600, second, hour, mayOverrun, withoutSuspension, withMinPower(300), onPlatform("p0"))

	for end := s.now + minute; s.now < end && s.tasks["job"].Move == nil; {
		s.advanceOverruns(longRunTime, 50)
	}

	s.expectPowerFor("job", 2*second-100)
	s.expectFirstInstanceRunning("other")
}

func TestJobWithoutATargetSavesBeforeAMaintenance(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		s := newTestShard(t, 3, 1)
		s.submit("job", 1500, 29*second, hour, mayOverrun, withoutSuspension, withGracePeriod(5*second), onPlatform("p0"))
		if isDrained {
			s.drain("p0-c0")
		}
		s.scheduleMaintenance("p0-c0", 30*second, minute)

		s.awaitSave("job", 25*second)

		s.expectPowerFor("job", 5*second)
	}
}

func TestJobThatIsBehindSavesIfItCanRestartInTime(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	job := s.submit("job", 1000, 20*second, hour, asProgram, withoutSuspension, withGracePeriod(10*second))
	s.submit("next", 1500, 30*second, 52*second, asCritical, withoutSuspension, startingAt(lifecycle.GetReservationEnd(job)))
	s.advance(5 * second)

	s.execute(s.newProgressCommand(job, job.Spec.Power*4*second))
	s.advance(6 * second)

	s.expectSave("job")
}

func TestTaskWithSlackDoesNotStartAtOnceInTheMemoryOfAnUnsavedLease(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, withGracePeriod(2*second), withMemory(cellMemory/2), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 10*second)
	s.submit("window", 100, 10*minute, 10*minute+6*second, withMemory(cellMemory/2), onPlatform("p0"), startingAt(s.now+3150))

	s.submit("short", 100, 3*second, minute, withMemory(cellMemory), onPlatform("p0"))

	s.expectFirstInstanceRunning("job")
}

func TestSavingLeaseAboveALoweredQuotaKeepsItsPowerUntilTheQuotaIsUsed(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 800, second, hour, mayOverrun, withoutSuspension, withGracePeriod(2*second), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 10*second)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 500 * watt})
	s.awaitSave("job", second)

	s.submit("window", 100, minute, hour, onPlatform("p1"), startingAt(s.now+minute))

	s.expectPowerFor("job", second)
}

// newShardWithOverrunBeforeGap returns a shard whose task "job" leases most of its tenant's quota on p0, which has a gap from gapDelay to 2 minutes from now.
func newShardWithOverrunBeforeGap(t *testing.T, gapDelay int64) *testShard {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, second, hour, mayOverrun, withoutSuspension, withGracePeriod(2*second), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 10*second)
	s.setLinkPlanSetting(&pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + gapDelay}, {Start: s.now + 2*minute, BitsPerSecond: 1e9}}})
	return s
}

func TestTaskThatTakesTheQuotaOfALeaseAwaitsItsSaveAfterAGap(t *testing.T) {
	s := newShardWithOverrunBeforeGap(t, second)

	task := s.submit("task", 800, minute, hour, onPlatform("p1"))

	if signalAt := s.tasks["job"].Eviction.GetSignalAt(); signalAt < s.now+2*minute || task.Decision.WindowStart < signalAt+2*second {
		t.Errorf("signal_at=%d and window_start=%d, expected a save after the contact at %d", signalAt, task.Decision.WindowStart, s.now+2*minute)
	}
}

func TestLeaseThatEndsInAGapSavesBeforeIt(t *testing.T) {
	s := newShardWithOverrunBeforeGap(t, 30*second)

	s.submit("task", 800, minute, hour, onPlatform("p1"), startingAt(s.now+minute))

	s.awaitSave("job", 25*second)
}

// newShardWithSavingOverrun returns a shard whose overrun "job" has just got its signal for the window of "window", which begins 45 s after its submission.
func newShardWithSavingOverrun(t *testing.T, power, memoryBytes int64) *testShard {
	s := newTestShard(t, 3, 1)
	s.submit("job", power, second, hour, mayOverrun, withGracePeriod(30*second), withMemory(memoryBytes), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 10*second)
	s.submit("window", power, minute, hour, withMemory(memoryBytes), onPlatform("p0"), startingAt(s.now+45*second))
	s.awaitSave("job", 20*second)
	return s
}

// newShardWithShortLease is newShardWithSavingOverrun for a job that has always saved at once, and has its signal less than 8 s before the window.
func newShardWithShortLease(t *testing.T, power, memoryBytes int64) *testShard {
	s := newShardWithSavingOverrun(t, power, memoryBytes)
	for s.tasks["window"].Spec.EarliestStart > s.now+8*second {
		s.handOff("job", ledger.EstimateWorkDone(s.tasks["job"], s.now)/s.tasks["job"].Spec.Power)
		s.awaitSave("job", 30*second)
	}
	return s
}

func TestOverrunRestartsOnlyWhereItsLastSaveWouldFit(t *testing.T) {
	s := newShardWithSavingOverrun(t, 100, cellMemory)
	s.advance(s.tasks["window"].Spec.EarliestStart - 7*second - s.now)

	s.handOff("job", 48*second)
	s.advance(6 * second)

	s.expectStatus("job", pb.Status_STATUS_PENDING)
}

func TestRestartedOverrunGetsItsGracePeriodBeforeAWindow(t *testing.T) {
	for name, load := range map[string]struct{ power, memoryBytes int64 }{"memory": {100, cellMemory}, "power": {1500, 0}} {
		t.Run(name, func(t *testing.T) {
			s := newShardWithShortLease(t, load.power, load.memoryBytes)

			for end := s.now + 29*second; s.now < end; s.advance(100) {
				s.expectPowerFor("job", 50)
			}

			s.handOff("job", 75*second)
			s.advance(second)
			s.expectFirstInstanceRunning("window")
		})
	}
}

func TestRestartedOverrunPostponesNoWindowForLessWorkThanItsGracePeriod(t *testing.T) {
	s := newShardWithShortLease(t, 1500, 0)

	expectEqual(t, "version of the window's decision", s.tasks["window"].Decision.Version, 1)
}

func TestWindowsChangeTheirOrderForASave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	job := s.submit("job", 100, 10*second, hour, mayOverrun, withGracePeriod(2*second), withMemory(cellMemory), onPlatform("p0"))
	start := lifecycle.GetReservationEnd(job) + 1200
	s.submit("first", 100, 24*second, 55*second, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
	s.submit("second", 100, 12*second, 48*second, withMemory(cellMemory), onPlatform("p0"), startingAt(start+100))

	s.awaitSave("job", 12*second)

	s.expectPowerFor("job", 1900)
}
