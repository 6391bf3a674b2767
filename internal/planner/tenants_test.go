package planner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCriticalTaskPostponesRatherThanDrops(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("tight", 9, 100, minute, minute+second, asBatch)
	s.submitMany("loose", 9, 100, minute, hour)
	s.submit("critical", 500, 10*second, hour, asCritical)

	s.expectDecision("critical", accepted, "WITHIN_BUDGET")
	expectEqual(t, "power of the tight tasks", s.sumPower("tight"), 900)
	expectEqual(t, "power of the loose tasks", s.sumPower("loose"), 400)
}

func TestOnlyCriticalTaskDropsStartedWork(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("batch", 1800, minute, minute+5*second, asBatch)
	s.advance(second)
	s.submit("standard", 500, 10*second, 20*second)
	s.expectDecision("standard", deferred, "INSUFFICIENT_POWER")

	s.submit("critical", 500, 10*second, 20*second, asCritical)
	s.expectDecision("critical", accepted, "WITHIN_BUDGET")
	s.expectDecision("batch", deferred, "PREEMPTED")
}

func TestCriticalWorkIsSpreadBelowWhatCutLeaves(t *testing.T) {
	s := newTestShard(t, 1, 4)
	s.submit("large", 1000, minute, hour)
	s.submitMany("critical", 24, 100, minute, hour, asCritical)
	for _, cell := range s.planner.fleet.all.members {
		name := cell.name
		if cell.criticalPower > 1100*watt {
			t.Errorf("critical power on %s = %d, expected at most 1100 W", name, cell.criticalPower)
		}
	}
}

func TestRunningPowerQuotaBlocksOnlyItsTenant(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setQuota(&pb.Quota{Tenant: "capped", RunningPower: 300 * watt})
	s.submitMany("capped/", 40, 100, 10*second, hour)
	s.submit("free/0", 100, 10*second, hour)

	s.expectDecision("capped/3", deferred, "QUOTA_EXCEEDED")
	s.expectDecision("free/0", accepted, "WITHIN_BUDGET")
	for range 30 {
		s.advance(second)
		expectEqual(t, "power of the capped tenant", s.sumPower("capped/"), 300)
	}
	s.setQuota(&pb.Quota{Tenant: "capped"})
	expectEqual(t, "power without the quota", s.sumPower("capped/"), 1800)
}

func TestTaskAboveShardShareOfQuotaWaits(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setPolicy(&pb.Policy{ShardCount: 4})
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 400 * watt, LiveTasks: 4})
	s.submit("a", 300, minute, hour)

	s.expectDecision("a", deferred, "QUOTA_EXCEEDED")
	expectEqual(t, "refusal beyond live_tasks", s.tryCommand(newSubmitCommand("b", s.newSpec(1, minute, hour))).Refusal, pb.Refusal_REFUSAL_EXHAUSTED)
}

func TestFloodUsesIdleCapacityAndDoesNotSlowOthers(t *testing.T) {
	for name, option := range map[string]specOption{"batch": asBatch, "critical": asCritical} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 4)
			s.submitMany("flood/", 500, 100, 10*minute, hour, option)
			s.advance(second)
			expectEqual(t, "power of the lone tenant", s.sumPower("flood/"), 4*1800)

			s.submitMany("other/", 10, 100, minute, hour)
			expectEqual(t, "power of the other tenant", s.sumPower("other/"), 1000)
		})
	}
}

func TestBackloggedTenantsSharePowerByWeight(t *testing.T) {
	s := newTestShard(t, 1, 4)
	s.setQuota(&pb.Quota{Tenant: "heavy", Weight: 3})
	s.submitMany("light/", 400, 100, 10*second, hour)
	s.submitMany("heavy/", 400, 100, 10*second, 2*hour)

	// The tasks that light started while it was alone finish first.
	s.advance(31 * second)
	var heavyPower int64
	for range 40 {
		s.advance(second)
		heavyPower += s.sumPower("heavy/")
	}
	if percent := heavyPower * 100 / (40 * 4 * 1800); percent < 70 || percent > 80 {
		t.Errorf("tenant with weight 3 of 4 had %d%% of the power, expected 70 to 80", percent)
	}
}

func TestLargeSpecsCountAsSeveralLiveTasks(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setQuota(&pb.Quota{Tenant: "default", LiveTasks: 10})
	s.submit("a", 1, minute, hour, func(spec *pb.Spec) { spec.Labels = map[string]string{"key": strings.Repeat("x", 9*1024)} })

	expectEqual(t, "refusal", s.tryCommand(newSubmitCommand("b", s.newSpec(1, minute, hour))).Refusal, pb.Refusal_REFUSAL_EXHAUSTED)
	s.cancel("a")
	s.submit("b", 1, minute, hour)
}

func TestTenantThatBooksTheFutureYieldsItToOthers(t *testing.T) {
	s := newTestShard(t, 1, 4)
	start := s.now + minute
	s.submitMany("flood/", 200, 300, 10*minute, 2*hour, func(spec *pb.Spec) { spec.EarliestStart = start })
	s.advance(30 * second)
	s.submitMany("other/", 12, 300, 5*minute, 6*minute, withoutSuspension)

	s.advance(2 * minute)
	expectEqual(t, "power of the other tenant", s.sumPower("other/"), 2*1800)
	expectEqual(t, "power of the tenant that booked first", s.sumPower("flood/"), 2*1800)
}

func TestSeveralFloodsLeaveSmallTenantsTheirPower(t *testing.T) {
	t.Parallel()
	for name, option := range map[string]specOption{"standard": func(*pb.Spec) {}, "critical": asCritical} {
		t.Run(name, func(t *testing.T) {
			const smallTenantCount = 36
			s := newTestShard(t, 1, 4)
			for flood := range 5 {
				s.submitMany(fmt.Sprint("flood", flood, "/"), 200, 100, 10*second, 10*minute, option)
			}
			for tenant := range smallTenantCount {
				s.submitMany(fmt.Sprint("small", tenant, "/"), 1, 100, 5*minute, hour, asBatch)
			}
			s.advance(minute)

			expectEqual(t, "power of the small tenants", s.sumPower("small"), smallTenantCount*100)
			expectEqual(t, "power of the floods", s.sumPower("flood"), 4*1800-smallTenantCount*100)
		})
	}
}

func TestMovingTaskWithoutSourceReservationCountsAgainstQuota(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1600 * watt})
	s.submit("moving", 1500, minute, minute+10*second, onCell("p0-c0"))
	s.publish("p0-c0", 1300)
	expectEqual(t, "target of the move", s.tasks["moving"].Move.GetTarget(), "p0-c1")

	s.submit("next", 500, minute, hour)
	s.expectDecision("next", deferred, "QUOTA_EXCEEDED")
}

func TestCutMakesNoTenantDominant(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for _, tenant := range []string{"a", "b", "c", "d", "e"} {
		s.submitMany(tenant+"/job", 4, 90, hour, 24*hour)
	}

	s.publish("p0-c0", 1300)

	expectEqual(t, "a new tenant has precedence", s.planner.isBelowFairShare(s.newSpec(100, minute, hour), s.planner.getTenant("new")), false)
}

func TestFreedQuotaStartsTasksBehindWaitersBeyondTheShare(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.setQuota(&pb.Quota{Tenant: "a", RunningPower: 1000 * watt})
	s.submit("b/neighbor", 100, hour, 24*hour, onPlatform("p0"))
	s.setDraining("p1-c0", true)
	s.submitMany("a/pinned", 6, 500, minute, 30*minute, onPlatform("p1"))
	s.submitMany("a/short", 40, 500, 10*second, hour)
	expectEqual(t, "outcome of a/pinned0", s.tasks["a/pinned0"].Decision.Outcome, deferred)
	s.expectDecision("a/short39", deferred, "QUOTA_EXCEEDED")

	var idleSeconds, maxIdleSeconds int
	for range 180 {
		if s.advance(second); s.sumPower("a/") == 1000 {
			idleSeconds = 0
		} else {
			idleSeconds++
		}
		maxIdleSeconds = max(maxIdleSeconds, idleSeconds)
	}

	var violation error
	if maxIdleSeconds > 1 {
		violation = fmt.Errorf("quota was unused for %d consecutive seconds, expected at most 1", maxIdleSeconds)
	}
	require.NoError(t, violation)
}
