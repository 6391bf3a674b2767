package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestTaskAboveALoweredQuotaBlocksNoOther(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("first", 400, 10*minute, hour)
	s.submit("large", 800, 10*second, 24*hour)
	s.advance(5 * minute)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 500 * watt})
	s.expectDecision("large", rejected, "QUOTA_EXCEEDED")
	s.submit("small", 10, 2*second, 20*second, asBatch)
	s.expectStatus("small", pb.Status_STATUS_STARTED)
}

func TestFutureCriticalBookingsDemoteNoOtherTenant(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("other/booking", 1500, second, 48*hour, asCritical, startingAt(s.now+24*hour))
	s.submit("third/batch", 1600, 10*minute, 10*minute+5*second, asBatch)
	s.submit("critical", 1600, 10*second, 20*second, asCritical)
	s.expectStatus("critical", pb.Status_STATUS_STARTED)
}

func TestCriticalTaskPreemptsAtTheEndOfAPause(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("batch", 1600, hour, 3*hour, asBatch)
	s.setPolicy(&pb.Policy{AdmissionPaused: true})
	s.submit("critical", 500, 10*second, hour, asCritical)
	s.submit("other/pinned", 500, 10*second, hour, asCritical, onPlatform("p0"))
	s.advance(45 * second)
	s.setPolicy(&pb.Policy{})
	s.expectStatus("critical", pb.Status_STATUS_STARTED)
	s.expectStatus("other/pinned", pb.Status_STATUS_STARTED)
}

func TestInterruptedCriticalJobTakesItsQuotaBack(t *testing.T) {
	for _, risingCell := range []string{"p0-c0", "p0-c1"} {
		s := newTestShard(t, 2, 2)
		s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
		s.publish("p0-c1", 300)
		s.submit("critical", 1000, 20*second, minute, asCritical, onPlatform("p0"))
		s.submit("batch", 1000, 10*minute, hour, asBatch, onPlatform("p1"))
		s.publish("p0-c0", 300)
		s.advance(4 * second)
		s.expectStatus("batch", pb.Status_STATUS_STARTED)
		s.publish(risingCell, 2000)
		s.advance(20 * second)
		if task := s.tasks["critical"]; !holdsReservation(task) {
			t.Errorf("task = %v after a rise on %s, expected a reservation", task, risingCell)
		}
	}
}

func TestFreedQuotaStartsSmallerTasksBehindALargeOne(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("holder", 500, 10*minute, hour)
	s.submit("large", 800, 10*second, hour)
	s.submitMany("small", 60, 100, second, 2*hour)
	s.advance(15 * second)
	expectEqual(t, "live task count", len(s.state.Tasks()), 2)
}

func TestTasksThatWaitForMemoryBlockNoQueue(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("holder", 10, 10*minute, hour, withMemory(cellMemory))
	s.submitMany("memory", 20, 400, 10*second, hour, withMemory(cellMemory))
	s.submitMany("small", 40, 400, second, 2*hour)
	s.advance(15 * second)
	expectEqual(t, "live task count", len(s.state.Tasks()), 21)
}

func TestSmallerTasksDoNotDelayTheQuotaOfALargeOne(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("long", 100, 10*minute, hour)
	s.submit("first", 400, minute, hour)
	s.submit("second", 500, minute+second, hour)
	s.submit("large", 800, 10*second, hour)
	s.submit("small", 200, minute, 2*hour)
	s.advance(minute + 2*second)
	s.expectStatus("large", pb.Status_STATUS_STARTED)
}

func TestOverrunningJobYieldsItsQuota(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("endless", 1000, 3*second, hour, mayOverrun, asBatch)
	s.submit("waiting", 1000, 5*second, 30*second)
	s.advanceEndless("endless", 30*second)
	s.expectStatus("waiting", pb.Status_STATUS_SUCCEEDED)
	s.expectFirstInstanceRunning("endless")
}

func TestOverrunningJobYieldsItsMemoryToAReservedWindow(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("endless", 100, 5*second, hour, mayOverrun, asBatch, withMemory(cellMemory))
	s.submit("waiting", 100, 5*second, hour, withMemory(cellMemory))
	s.advanceEndless("endless", 30*second)
	s.expectStatus("waiting", pb.Status_STATUS_SUCCEEDED)
}

func TestExtensionsStayWithinTheEnergyQuota(t *testing.T) {
	const quotaWork = 1000 * watt * 4 * second
	s := newTestShard(t, 1, 1)
	s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: quotaWork})
	s.submit("endless", 1000, second, hour, withLongMaxDuration)
	for range 60 {
		s.advanceEndless("endless", second)
		if held := s.getHeldQuota(); held.ReservedWork > quotaWork {
			t.Fatalf("reserved work = %d, expected at most %d", held.ReservedWork, quotaWork)
		}
		if remainingTime := lifecycle.GetReservationEnd(s.tasks["endless"]) - s.now; remainingTime > 4*second+lifecycle.ProfilePadding {
			t.Fatalf("the reservation lasts %d ms more, expected at most the quota's 4 s and the padding", remainingTime)
		}
	}
	s.expectFirstInstanceRunning("endless")
}

func TestRequeuedTaskEvictsNoJobOfItsRank(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("requeued", 100, 10*minute, hour, withMemory(cellMemory*3/5), onPlatform("p0"))
	s.advance(9 * minute)
	s.saveProgress("requeued")
	s.execute(newExitCommand(s.tasks["requeued"], &pb.ExitReport{ExitCode: 1, WorkDone: 100 * watt * 9 * minute}))
	s.submit("job", 100, 10*minute, hour, withMemory(cellMemory*3/5), onPlatform("p0"))
	s.submitMany("other/large", 2, 1500, 10*minute, hour)
	s.advance(second)

	requeue := newRequeueCommand("requeued", &pb.Amendment{Deadline: s.now + 2*minute})
	expectEqual(t, "refusal", s.tryWithFinished(requeue).Refusal, pb.Refusal_REFUSAL_NONE)
	s.advance(2 * minute)

	s.expectFirstInstanceRunning("job")
}
