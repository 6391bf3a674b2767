package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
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
