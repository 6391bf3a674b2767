package planner

import (
	"strings"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestTenantThatItsOwnShareHoldsBackIsListedWhileItWaits(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setPolicy(&pb.Policy{ShardCount: 2})
	s.setQuota(&pb.Quota{Tenant: "default", LiveTasks: 1, Total: &pb.Quota{Tenant: "default", LiveTasks: 100}})
	s.submit("a", 1, minute, hour)
	expectEqual(t, "short tenants within the share", len(s.planner.ListQuotaLimitedTenants()), 0)

	expectEqual(t, "refusal", s.tryCommand(newSubmitCommand("b", s.newSpec(1, minute, hour))).Refusal, pb.Refusal_REFUSAL_EXHAUSTED)

	expectEqual(t, "short tenants", strings.Join(s.planner.ListQuotaLimitedTenants(), ","), "default")
	_, waiting := s.planner.MeasureTenant("default")
	expectEqual(t, "waiting tasks", waiting.LiveTasks, 1)
	s.advance(shortfallLifetime)
	s.cancel("a")
	s.planner.ListQuotaLimitedTenants()
	expectEqual(t, "short tenants after the refusal has expired", len(s.planner.ListQuotaLimitedTenants()), 0)
}
