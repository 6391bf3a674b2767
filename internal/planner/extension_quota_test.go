package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestShortestExtensionStaysWithinTheEnergyQuota(t *testing.T) {
	const quotaWork = 1000 * watt * second / 2
	s := newTestShard(t, 1, 1)
	s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: quotaWork})
	s.submit("endless", 1000, second/2, hour, withLongMaxDuration)
	for range 60 {
		s.advanceEndless("endless", 50)
		held := s.getHeldQuota()
		expectEqual(t, "excess work", max(0, held.ReservedWork-quotaWork), 0)
	}
	s.expectFirstInstanceRunning("endless")
}

func TestPaddingAfterLateStartsTakesOnlyTheFreeEnergyQuota(t *testing.T) {
	const jobCount, jobWork = 3, 1000 * watt * second
	for _, quotaWork := range []int64{jobWork, 7 * jobWork} {
		s := newTestShard(t, jobCount, 1)
		s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: quotaWork})
		late := &pb.Task{Status: pb.Status_STATUS_STARTED, Spec: s.newSpec(1000, second, hour, withLongMaxDuration), WorkDone: jobWork}
		for range 1000 {
			s.planner.margins.ObserveExit(s.now, late, &pb.ExitReport{ExitedAt: s.now})
		}
		expectEqual(t, "padding exceeds a second", s.planner.margins.GetExtraPadding(late.Spec) > second, true)
		s.submitMany("job", jobCount, 1000, second, hour, withLongMaxDuration)
		for range 100 {
			var chargedWork int64
			for _, task := range s.planner.state.Tasks() {
				chargedWork += max(0, ledger.SumWork(task.Reservation, s.now, Never)-task.Spec.Power*ledger.UnchargedPadding)
			}
			if held := s.getHeldQuota().ReservedWork; chargedWork > held || held > quotaWork {
				t.Fatalf("the reservations have work=%d and hold %d, expected at most the quota of %d", chargedWork, held, quotaWork)
			}
			s.advanceEndless("job0", 100)
		}
		s.expectFirstInstanceRunning("job0")
	}
}

func TestExtensionWaitsForTheEnergyQuota(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("endless", 1000, second, hour, withLongMaxDuration)
	s.submit("other", 100, 10*second, hour)
	s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: 1000 * watt * second})
	s.advanceEndless("endless", 5*second)
	s.expectDecision("endless", umbrav1.Outcome_OUTCOME_DEFERRED, "QUOTA_EXCEEDED")
	s.advanceEndless("endless", 6*second)
	s.expectFirstInstanceRunning("endless")
}

func withLongMaxDuration(spec *pb.Spec) {
	asProgram(spec)
	spec.MaxDuration = 10 * minute
}

func TestEnergyQuotaDoesNotLimitALease(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: 1000 * watt * second})
	s.submit("endless", 1000, second, hour, mayOverrun)
	s.advanceEndless("endless", minute)

	s.submit("other", 100, 10*second, hour)

	s.expectFirstInstanceRunning("endless")
	s.expectFirstInstanceRunning("other")
}

func TestTimeToPrepareAJobStaysWithinTheEnergyQuota(t *testing.T) {
	const quotaWork = 1000 * watt * second
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: quotaWork})

	s.submit("job", 1000, second, hour, func(spec *pb.Spec) { spec.StateBytes = 1 << 30 })

	var violation error
	if held := s.getHeldQuota().ReservedWork; held > quotaWork {
		violation = fmt.Errorf("the tenant holds work=%d, expected at most %d", held, quotaWork)
	}
	require.ExpectedFailure(t, "preparation-exceeds-energy-quota", violation)
}

func TestTaskWaitsForTheEnergyToPrepareItsJob(t *testing.T) {
	const quotaWork = 1000 * watt * 20 * second
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: quotaWork})
	s.submit("holder", 1000, 15*second, hour)

	s.submit("job", 1000, second, hour, func(spec *pb.Spec) { spec.StateBytes = 1 << 30 })

	s.expectDecision("job", deferred, "QUOTA_EXCEEDED")
	s.advance(15*second + 500)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
}

func TestCriticalTaskTakesTheEnergyOfAStopReserve(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: 1000 * watt * 20 * second})
	s.submit("holder", 1000, 2*second, hour, asProgram, mayOverrun, withoutSuspension, withGracePeriod(15*second), startingAt(s.now+minute))

	s.submit("critical", 1000, 10*second, 20*second, asCritical)

	s.expectFirstInstanceRunning("critical")
}
