package planner

import (
	"fmt"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCriticalTaskTakesQuotaFromItsTenantsBatchTasks(t *testing.T) {
	for _, isQuotaSetFirst := range []bool{true, false} {
		s := newTestShard(t, 1, 2)
		quota := &pb.Quota{Tenant: "default", RunningPower: 1000 * watt}
		if isQuotaSetFirst {
			s.setQuota(quota)
		}
		s.submitMany("batch", 10, 100, minute, hour, asBatch)
		s.setQuota(quota)

		s.submit("critical", 800, 5*second, 10*second, asCritical)

		expectEqual(t, "critical and batch power", [2]int64{s.sumPower("critical"), s.sumPower("batch")}, [2]int64{800, 200})
		s.advance(6 * second)
		s.expectStatus("critical", pb.Status_STATUS_SUCCEEDED)
		expectEqual(t, "batch power after the exit", s.sumPower("batch"), 1000)
	}
}

func TestLowerPrioritiesDoNotOvertakeATaskThatWaitsForQuota(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	for index := range 100 {
		s.submit(fmt.Sprint("batch", index), 100, 3*second, hour, asBatch)
		if index == 20 {
			s.submit("standard", 800, second, 15*second)
		}
		s.advance(200)
	}

	s.expectStatus("standard", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "batch power", s.sumPower("batch"), 1000)
}

func TestCancellingAQuotaWaiterReleasesLowerPriorities(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("running", 500, hour, 2*hour)
	s.submit("standard", 800, second, hour)
	s.submit("batch", 100, minute, hour, asBatch)
	s.expectDecision("batch", deferred, "QUOTA_EXCEEDED")

	s.cancel("standard")

	s.expectStatus("batch", pb.Status_STATUS_STARTED)
}

func TestJobThatLosesItsQuotaAfterItsEstimatedEndIsDecidedBeforeItsDeadline(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.hasManualExits = true
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	silent := s.submit("silent", 800, 5*second, 9*second)
	s.advance(5*second + 100)
	s.submit("critical", 800, minute, 2*minute, asCritical)
	s.expectDecision("silent", deferred, "QUOTA_EXCEEDED")

	for s.now < silent.Spec.Deadline {
		s.advance(100)
		s.checkDeferrals()
	}
}

func TestCriticalTaskTakesNoQuotaFromAJobOnASilentCell(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 200 * watt})
	s.submit("silent", 200, minute, hour, onPlatform("p0"))
	s.advanceHearing(10*second, "p1-c0", "p2-c0")

	s.submit("critical", 200, minute, hour, asCritical, onPlatform("p1"))
	s.advanceHearing(second, "p1-c0", "p2-c0")
	expectEqual(t, "power of the silent job", s.sumPower("silent"), 200)
	expectEqual(t, "power of the critical task", s.sumPower("critical"), 0)
}
