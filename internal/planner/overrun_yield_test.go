package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOverrunningJobMakesProgressInLessThanItsGracePeriod(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("booking", 1500, 600*second, 685*second, onPlatform("p0"), startingAt(s.now+75*second))
	s.submit("job", 1500, 4*second, 600*second, mayOverrun, withoutSuspension, onPlatform("p0"), withGracePeriod(90*second))
	s.advanceEndless("job", 7*second)
	s.expectSave("job")
	s.handOff("job", 7*second)

	s.advanceEndless("job", 30*second)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectEqual(t, "move", s.tasks["job"].Move, nil)

	s.advanceEndless("job", 10*second)
	s.expectSave("job")
}

func TestOverrunningJobYieldsQuotaToAWaiterOfAnotherPlatform(t *testing.T) {
	for _, hasCell := range []bool{true, false} {
		s := newTestShard(t, 3, 1)
		s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
		s.submit("job", 800, 2*second, hour, mayOverrun, asCrashSafeProgram, asBatch, onPlatform("p0"))
		s.advanceEndless("job", 4*second)
		s.submit("waiter", 800, 2*second, hour, onPlatform("p1"))
		if !hasCell {
			s.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: "p1-c0"}})
		}

		s.advanceEndless("job", minute)

		if hasCell {
			s.expectStatus("waiter", pb.Status_STATUS_SUCCEEDED)
		}
		if runTime := ledger.EstimateWorkDone(s.tasks["job"], s.now) / (800 * watt); runTime < 55*second {
			t.Errorf("hasCell=%t: the job has run for %d ms, expected at least 55 s", hasCell, runTime)
		}
	}
}

func TestOverrunningJobYieldsAWithheldShare(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setPowerShare(1000)
	s.submit("job", 800, 2*second, hour, mayOverrun, asCrashSafeProgram, asBatch, onPlatform("p0"))
	s.advanceEndless("job", 4*second)

	s.setPowerShare(200)
	s.advanceEndless("job", 10*second)
	expectEqual(t, "has a lease above the share", leasesQuota(s.tasks["job"]), false)

	s.setPowerShare(1000)
	s.advanceEndless("job", 2*second)
	expectEqual(t, "has a lease within the share", leasesQuota(s.tasks["job"]), true)
}

func TestOverrunningJobThatForbidsSuspensionYieldsQuota(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, 2*second, hour, mayOverrun, asCrashSafeProgram, asBatch, withoutSuspension, onPlatform("p0"))
	s.advanceEndless("job", 4*second)
	s.submit("waiter", 800, 2*second, minute, onPlatform("p1"))

	s.advanceEndless("job", minute)

	s.expectStatus("waiter", pb.Status_STATUS_SUCCEEDED)
}

func TestSuspendedOverrunAsksOtherShardsForQuota(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setPowerShare(1000)
	s.submit("job", 800, 2*second, hour, mayOverrun, asCrashSafeProgram, onPlatform("p0"))
	s.setPowerShare(750)
	s.advanceEndless("job", 5*minute)
	if waiters := s.reportQuota().Waiters; len(waiters) != 1 || waiters[0].Amount.Amounts[0] != 800*watt || waiters[0].Priority != 0 {
		t.Errorf("waiters = %v, expected 800 W without a priority", waiters)
	}

	s.setPowerShare(800)
	s.advanceEndless("job", 200)

	expectEqual(t, "has a lease", leasesQuota(s.tasks["job"]), true)
	expectEqual(t, "waiter count", len(s.reportQuota().Waiters), 0)
}

func TestStopReserveLeavesTheNextTaskLikely(t *testing.T) {
	for name, platform := range map[string]string{"power": "p0", "quota": "p1"} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			if name == "quota" {
				s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 2000 * watt})
			}
			s.submit("job", 1500, 15*second, hour, mayOverrun, withoutSuspension, onPlatform("p0"), withGracePeriod(30*second))
			earliestStart := s.now + 20*second

			decision := s.submit("next", 1500, minute, 85*second, onPlatform(platform), startingAt(earliestStart)).Decision

			expectEqual(t, "window_unlikely", decision.WindowUnlikely, false)
			expectEqual(t, "window_start", decision.WindowStart, earliestStart)
			s.advance(21 * second)
			s.expectStatus("next", pb.Status_STATUS_STARTED)
		})
	}
}

func TestTaskThatMustStartBeforeAStopReserveIsUnlikely(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, 15*second, hour, mayOverrun, withoutSuspension, onPlatform("p0"), withGracePeriod(30*second))

	decision := s.submit("next", 1500, minute, 70*second, onPlatform("p0")).Decision

	expectEqual(t, "window_unlikely", decision.WindowUnlikely, true)
}

func TestRestartedOverrunKeepsAGracePeriodThatFits(t *testing.T) {
	const gracePeriod = 30 * second
	s := newTestShard(t, 3, 1)
	bookingStart := s.now + 37_500
	s.submit("cancelled", 1500, second, 37_400, onPlatform("p0"), startingAt(s.now+35_500))
	s.submit("booking", 1500, 600*second, 650*second, onPlatform("p0"), startingAt(bookingStart))
	s.submit("job", 1500, 4*second, 600*second, mayOverrun, withoutSuspension, onPlatform("p0"), withGracePeriod(gracePeriod))
	s.advanceEndless("job", 6*second)
	s.cancel("cancelled")
	s.handOff("job", 6*second)

	s.advanceEndless("job", second)
	expectEqual(t, "move after 1 s", s.tasks["job"].Move, nil)
	s.advanceEndless("job", bookingStart-gracePeriod+100-s.now)

	s.expectSave("job")
}

func TestStopReserveIsNotTakenForAGainInSpeed(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("hot", 100, hour, hour+10*second, asCritical, withHeat(1400))
	s.submit("throttled", 1000, minute, hour, mayOverrun, withoutSuspension, withGracePeriod(30*second), withHeat(1000), withMinPower(100))

	s.submit("short", 1, second, hour, withHeat(0))
	s.advance(20 * second)

	expectEqual(t, "revision", s.tasks["throttled"].Revision, 1)
}
