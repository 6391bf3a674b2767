package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newShardWithOverrun returns a shard on whose platform p0 "job" has held 800 W of a quota of 1,000 W for runTime. Its duration is 2 s.
func newShardWithOverrun(t *testing.T, runTime int64, options ...specOption) *testShard {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, 2*second, hour, append(options, mayOverrun, asCrashSafeProgram, onPlatform("p0"))...)
	s.advanceEndless("job", runTime)
	return s
}

func TestOverrunOfAnyPrioritySavesForABatchTaskAndResumes(t *testing.T) {
	t.Parallel()
	for name, priority := range map[string]specOption{"batch": asBatch, "standard": func(*pb.Spec) {}, "critical": asCritical} {
		for _, runTime := range []int64{4 * second, 50 * minute} {
			t.Run(name, func(t *testing.T) {
				s := newShardWithOverrun(t, runTime, withoutSuspension, priority)
				s.submit("waiter", 800, 2*second, hour, asBatch, onPlatform("p1"))

				s.advanceEndless("job", 3*second)
				s.expectSave("job")
				s.expectStatus("waiter", pb.Status_STATUS_PENDING)
				s.handOff("job", runTime+3*second)

				s.expectStatus("waiter", pb.Status_STATUS_STARTED)
				s.expectDecision("job", deferred, "QUOTA_EXCEEDED")
				s.advanceEndless("job", 3*second)
				s.expectStatus("job", pb.Status_STATUS_STARTED)
			})
		}
	}
}

func TestOverrunIsSuspendedForAWaiterBeforeItsExtensionEnds(t *testing.T) {
	s := newShardWithOverrun(t, 50*minute)

	s.submit("waiter", 800, 2*second, 10*second, onPlatform("p1"))

	s.expectStatus("waiter", pb.Status_STATUS_STARTED)
	s.advanceEndless("job", 3*second)
	expectEqual(t, "power of the job", s.sumPower("job"), 800)
	expectEqual(t, "epoch", s.tasks["job"].Epoch, 1)
}

func TestOverrunKeepsItsQuotaUntilTheWaiterHasACell(t *testing.T) {
	s := newShardWithOverrun(t, 10*minute, withoutSuspension)
	s.submit("other/filler", 1500, hour, hour+second, onPlatform("p1"))
	s.submit("waiter", 800, 2*second, 2*minute, onPlatform("p1"))
	s.advanceEndless("job", minute)
	expectEqual(t, "move", s.tasks["job"].Move, nil)
	expectEqual(t, "epoch", s.tasks["job"].Epoch, 1)

	s.cancel("other/filler")

	for s.tasks["job"].Move == nil && s.tasks["waiter"].Status == pb.Status_STATUS_PENDING {
		s.advanceEndless("job", 100)
	}
	s.expectSave("job")
	s.handOff("job", 11*minute)
	s.expectStatus("waiter", pb.Status_STATUS_STARTED)
}

func TestOverrunYieldsOnlyOnceThatFreesEnoughQuota(t *testing.T) {
	s := newShardWithOverrun(t, 10*minute, withoutSuspension)
	s.submit("batch", 200, hour, 2*hour, asBatch)
	s.submit("waiter", 900, 2*second, hour, onPlatform("p1"))
	s.advanceEndless("job", 20*second)
	expectEqual(t, "move", s.tasks["job"].Move, nil)
	expectEqual(t, "power of the batch job", s.sumPower("batch"), 200)

	s.cancel("batch")

	s.advanceEndless("job", second)
	s.expectSave("job")
}

func TestReclaimOfOverrunsSparesOtherJobs(t *testing.T) {
	s := newShardWithOverrun(t, 10*second)
	s.submit("batch", 200, hour, 2*hour, asBatch)

	s.giveQuota(&pb.GiveQuotaCommand{Reclaim: &pb.QuotaReclaim{}, Ceilings: []*pb.QuotaCeiling{{}}})

	expectEqual(t, "power of the overrunning job", s.sumPower("job"), 0)
	expectEqual(t, "power of the batch job", s.sumPower("batch"), 200)
}

func TestJobThatWasStoppedBeforeItsOverrunTakesTheQuotaOfAnOverrun(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("stopped", 800, minute, hour, mayOverrun, withoutSuspension, onPlatform("p1"))
	s.submit("critical", 800, 2*second, hour, asCritical, mayOverrun, withoutSuspension, onPlatform("p0"))
	s.expectDecision("stopped", deferred, "QUOTA_EXCEEDED")

	s.execute(newUpdateCommand("critical", &pb.Amendment{Priority: umbrav1.Priority_PRIORITY_STANDARD}))
	s.advanceEndless("critical", 10*second)

	expectEqual(t, "power of the stopped job", s.sumPower("stopped"), 800)
	s.expectDecision("critical", deferred, "QUOTA_EXCEEDED")
}

func TestOverrunKeepsItsQuotaUntilTheWindowOfTheWaiterIsNear(t *testing.T) {
	for name, slack := range map[string]int64{"long slack": hour, "short slack": 10*minute + 4*second} {
		t.Run(name, func(t *testing.T) {
			s := newShardWithOverrun(t, 10*second, withoutSuspension)
			s.submit("other/filler", 1500, 10*minute, 10*minute+second, withoutSuspension, onPlatform("p1"))
			s.submit("waiter", 800, 2*second, slack+2*second, onPlatform("p1"))

			s.advanceEndless("job", 10*minute-10*second)
			expectEqual(t, "move", s.tasks["job"].Move, nil)
			expectEqual(t, "epoch", s.tasks["job"].Epoch, 1)
			s.expectReservedWindow("waiter", true)

			s.advanceEndless("job", 7*second)
			s.expectSave("job")
			s.handOff("job", 10*minute)
			s.advanceEndless("job", 4*second)
			s.expectStatus("waiter", pb.Status_STATUS_STARTED)
		})
	}
}

func TestWaiterTakesTheQuotaOfAnOverrunWhileAnotherSavesForIt(t *testing.T) {
	s := newShardWithOverrun(t, 10*second)
	s.submit("other/job", 1500, second, hour, mayOverrun, withGracePeriod(30*second), onPlatform("p1"))
	s.advance(second)
	s.execute(s.newProgressCommand(s.tasks["other/job"], 3*second*1500*watt))

	s.submit("waiter", 800, 2*second, hour, onPlatform("p1"))

	s.expectReservedWindow("waiter", true)
}

func TestRequeuedCriticalTaskTakesQuotaAfterARunBeyondItsDuration(t *testing.T) {
	s := newShardWithOverrun(t, 2500, asCritical)
	s.execute(newExitCommand(s.tasks["job"], &pb.ExitReport{ExitCode: 1}))
	s.expectStatus("job", pb.Status_STATUS_FAILED)
	s.submit("batch", 800, hour, 2*hour, asBatch)

	s.tryWithFinished(newRequeueCommand("job", nil))
	s.advance(second)

	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectEqual(t, "power of the batch job", s.sumPower("batch"), 0)
}
