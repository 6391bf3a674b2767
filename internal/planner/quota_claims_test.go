package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCriticalTaskClaimsQuotaOnlyIfItHasAPlacement(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setPowerShare(300)
	s.submitMany("batch", 3, 100, hour, 10*hour, asBatch)
	s.submit("critical", 800, minute, hour, asCritical)
	s.advance(10 * second)
	expectEqual(t, "has_placement", s.reportQuota().Waiters[0].HasPlacement, true)

	s.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: "p0-c0"}})

	expectEqual(t, "has_placement without a cell", s.reportQuota().Waiters[0].HasPlacement, false)
}

func TestReclaimedShareDropsNoMoreThanItNeeds(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setPowerShare(1000)
	s.submitMany("batch", 5, 100, hour, 10*hour, asBatch)
	s.submit("standard", 100, hour, 10*hour)
	s.submit("critical", 100, hour, 10*hour, asCritical)

	s.reclaimShare(450, 0)
	s.advance(second)

	expectEqual(t, "power by priority", [3]int64{s.sumPower("critical"), s.sumPower("standard"), s.sumPower("batch")}, [3]int64{100, 100, 200})
}
