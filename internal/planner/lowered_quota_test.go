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
