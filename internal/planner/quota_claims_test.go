package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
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

func TestReclaimOfADeviceDropsNoJobWithoutOne(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.setQuota(&pb.Quota{Tenant: "default", Devices: 1000, RunningPower: 3000 * watt})
	s.submit("training", 100, hour, 10*hour, withDevices(1000))
	s.submit("batch", 100, hour, 10*hour, asBatch)
	limit := ledger.QuotaAmount{ledger.QuotaPower: 100 * watt, ledger.QuotaWork: ledger.UnlimitedQuota}

	s.planner.reclaimQuota(s.now, s.planner.getTenant("default"), limit, umbrav1.Priority_PRIORITY_STANDARD, 0)
	s.collectChanges()

	expectEqual(t, "power of training and batch", [2]int64{s.sumPower("training"), s.sumPower("batch")}, [2]int64{0, 100})
}
