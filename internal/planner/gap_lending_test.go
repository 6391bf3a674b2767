package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// planGap makes the platform p0 lose contact from start to end, which are relative to now.
func (s *testShard) planGap(start, end int64) {
	s.setLinkPlanSetting(&pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + start}, {Start: s.now + end, BitsPerSecond: 1e9}}})
}

func TestGapIsOverbookedByTheTimeThatARunningJobIsPredictedToLeave(t *testing.T) {
	for name, test := range map[string]struct {
		option     specOption
		isExpected bool
	}{"predicted": {mayOverrun, true}, "prediction disabled": {withoutPrediction, false}} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.finishPrograms("earlier", 3)
			s.planGap(20*second, 220*second)
			s.submit("owner", 1700, declaredTime, 10*declaredTime, mayOverrun, test.option)
			s.reportNeed("owner", 1200)
			s.submit("waiter", 1000, minute, hour, asBatch)
			s.advance(5 * second)
			expectEqual(t, "waiter has an instance before the fill", ledger.IsStarted(s.tasks["waiter"]), false)

			s.advance(10 * second)
			s.reportNeed("owner", 1200) // The agent repeats a need that exceeds the recorded one.
			expectEqual(t, "waiter may backfill", ledger.MayBackfill(s.tasks["waiter"]), test.isExpected)
			expectEqual(t, "owner's need is discounted", s.tasks["owner"].NeededPower < 1200*watt, test.isExpected)
			expectEqual(t, "owner's reserved power", ledger.FindSegment(s.tasks["owner"].Reservation, s.now).Power, 1700*watt)

			s.advance(210 * second)
			s.reportNeed("owner", 1200)
			expectEqual(t, "owner's need after the gap", s.tasks["owner"].NeededPower, 1200*watt)
		})
	}
}

func TestSpareLoadOfAGapIsHeldOnlyFromNewBatchPipelines(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.planGap(20*second, 220*second)
	s.submit("owner", 1700, hour, 2*hour)
	s.reportNeed("owner", 600)
	// These cannot borrow, and keep batch tasks from the cell's load.
	s.submitMany("urgent", 20, 400, 30*minute, 100*minute, withoutSuspension)
	s.submit("short", 100, 30*second, hour, withoutSuspension)
	s.submit("single", 300, minute, hour, asBatch)
	s.submit("first", 300, minute, hour, asBatch, dependingOn())
	s.submit("second", 300, minute, hour, asBatch, dependingOn("first"))
	s.advance(5 * second)
	expectEqual(t, "single has an instance before the fill", ledger.IsStarted(s.tasks["single"]), false)
	s.advance(14 * second)
	expectEqual(t, "single has an instance", ledger.IsStarted(s.tasks["single"]), true)
	expectEqual(t, "first has an instance", ledger.IsStarted(s.tasks["first"]), false)
}

func TestTaskThatIsPredictedToOverrunIsNotDispatched(t *testing.T) {
	s := newTestShard(t, 1, 1)
	earlier := s.submit("earlier", 1000, 10*second, hour, mayOverrun)
	s.execute(newExitCommand(s.tasks["earlier"], &pb.ExitReport{WorkDone: 2 * ledger.ComputeTotalWork(earlier)}))
	s.planGap(20*second, 220*second)
	s.submit("owner", 1700, minute, 70*second, withoutPrediction)
	s.submit("underdeclared", 800, 10*second, hour, asBatch, mayOverrun)
	s.submit("unpredicted", 800, 10*second, hour, asBatch, mayOverrun, withoutPrediction)
	s.advance(19 * second)
	expectEqual(t, "underdeclared has an instance", ledger.IsStarted(s.tasks["underdeclared"]), false)
	expectEqual(t, "unpredicted has an instance", ledger.IsStarted(s.tasks["unpredicted"]), true)
}

func TestGapIsOverbookedForANewTenantByTheFirstJobsOfOthers(t *testing.T) {
	for name, test := range map[string]struct {
		tenantCount int
		isExpected  bool
	}{"eight tenants": {8, true}, "one tenant": {1, false}} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			for index := range 8 {
				s.finishPrograms(fmt.Sprint("tenant", index%test.tenantCount, "/earlier", index, "-"), 1)
			}
			s.planGap(20*second, 220*second)
			s.submit("owner", 1700, declaredTime, 10*declaredTime, mayOverrun)
			s.submit("waiter", 1000, minute, hour, asBatch)
			s.advance(19 * second)
			expectEqual(t, "waiter may backfill", ledger.MayBackfill(s.tasks["waiter"]), test.isExpected)
			expectEqual(t, "owner's reserved power", ledger.FindSegment(s.tasks["owner"].Reservation, s.now).Power, 1700*watt)
		})
	}
}
