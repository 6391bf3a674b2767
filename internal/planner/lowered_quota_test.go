package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestSuspendedJobAboveALoweredQuotaBlocksNoOther(t *testing.T) {
	for _, wattsBeforeCut := range []int64{500, 1000} {
		s := newTestShard(t, 2, 1)
		s.submit("large", 800, 10*minute, 24*hour, onPlatform("p0"))
		s.setQuota(&pb.Quota{Tenant: "default", RunningPower: wattsBeforeCut * watt})
		s.publish("p0-c0", 200)
		s.advance(4 * second)
		s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 500 * watt})
		s.publish("p0-c0", 2000)
		s.advance(minute)
		s.submit("first", 400, 2*second, 20*second, asBatch)
		s.submit("second", 400, 2*second, hour, asBatch)
		s.advance(6 * second)
		s.expectStatus("first", pb.Status_STATUS_SUCCEEDED)
		s.expectStatus("second", pb.Status_STATUS_SUCCEEDED)
		s.expectDecision("large", deferred, "QUOTA_EXCEEDED")
		s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
		s.expectFirstInstanceRunning("large")
	}
}

func TestFinishedJobAboveALoweredQuotaOnASilentCellIsDecidedOnce(t *testing.T) {
	s := newTestShard(t, 2, 1)
	end := s.submit("job", 1500, 6*second, hour, onPlatform("p1")).Reservation[0].End
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.advance(5 * second)
	s.silentCells = map[string]bool{"p1-c0": true}
	s.advance(end + 100 - s.now)

	s.submit("critical", 500, minute, hour, onPlatform("p0"), asCritical)
	s.advance(15 * second)

	expectEqual(t, "version", s.expectDecision("job", deferred, "QUOTA_EXCEEDED").Version, 2)
}
