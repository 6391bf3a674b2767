package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCriticalTaskClaimsQuotaOnlyIfItHasAPlacement(t *testing.T) {
	s := newTestShard(t, 1, 1)
	share := &pb.Quota{Tenant: "default", RunningPower: 300 * watt, Total: &pb.Quota{RunningPower: 1000 * watt}}
	s.setQuota(share)
	s.submitMany("batch", 3, 100, hour, 10*hour, asBatch)
	s.submit("critical", 800, minute, hour, asCritical)
	s.advance(10 * second)
	expectEqual(t, "claims", len(s.planner.ListCriticalClaims(s.now, "default")), 1)
	s.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: "p0-c0"}})
	expectEqual(t, "claims without a cell", len(s.planner.ListCriticalClaims(s.now, "default")), 0)
	s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0"}}})
	s.advance(10 * second)

	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 900 * watt, Total: share.Total})
	s.advance(100)

	expectEqual(t, "critical and batch power", [2]int64{s.sumPower("critical"), s.sumPower("batch")}, [2]int64{800, 100})
}

func TestReclaimedShareDropsNoMoreThanItNeeds(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.submitMany("batch", 5, 100, hour, 10*hour, asBatch)
	s.submit("standard", 100, hour, 10*hour)
	s.submit("critical", 100, hour, 10*hour, asCritical)

	s.execute(&pb.Command{ReclaimTo: &pb.Quota{RunningPower: 450 * watt}, Kind: &pb.Command_SetQuota{SetQuota: &pb.Quota{Tenant: "default", RunningPower: 1, Total: &pb.Quota{RunningPower: 1000 * watt}}}})

	expectEqual(t, "power by priority", [3]int64{s.sumPower("critical"), s.sumPower("standard"), s.sumPower("batch")}, [3]int64{100, 100, 200})

	s.submit("critical-later", 100, hour, 10*hour, asCritical)

	expectEqual(t, "power after a local claim", [3]int64{s.sumPower("critical"), s.sumPower("standard"), s.sumPower("batch")}, [3]int64{200, 100, 100})
}
