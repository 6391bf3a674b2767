package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestFreedLoadReachesATaskBehindManyThatWaitForMemory(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("holder", 10, 10*minute, hour, withMemory(cellMemory))
	s.submit("running", 1700, 10*minute, hour)
	s.submitMany("memory", 2*maxBackfillCount, 400, second, hour, withMemory(cellMemory))
	s.submitMany("small", 5, 400, minute, 2*hour)
	s.advance(5 * second)
	expectEqual(t, "power", s.sumPower("small"), 0)
	s.cancel("running")
	s.advance(second)
	expectEqual(t, "power", s.sumPower("small"), 1600)
}

func TestFreedQuotaReachesATaskBehindManyThatWaitForMore(t *testing.T) {
	for name, c := range map[string]struct {
		quota                     *pb.Quota
		largeWatts, largeDuration int64
	}{
		"power":  {&pb.Quota{Tenant: "default", RunningPower: 600 * watt}, 400, minute},
		"energy": {&pb.Quota{Tenant: "default", ReservedWork: 600 * watt * 10 * minute}, 50, 40 * minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.setQuota(c.quota)
			s.submit("holder", 500, 10*minute, hour)
			s.submit("running", 100, 10*minute, hour)
			s.submitMany("large", 2*maxBackfillCount, c.largeWatts, c.largeDuration, hour)
			s.submit("small", 100, minute, 2*hour)
			s.advance(5 * second)
			s.expectStatus("small", pb.Status_STATUS_PENDING)
			s.cancel("running")
			s.advance(second)
			s.expectStatus("small", pb.Status_STATUS_STARTED)
		})
	}
}
