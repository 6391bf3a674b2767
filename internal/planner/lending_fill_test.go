package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// submitNonBorrowers submits count tasks of powerWatts that cannot borrow, whose latest starts are a second apart.
func (s *testShard) submitNonBorrowers(count int, powerWatts int64) {
	for index := range count {
		s.submit(fmt.Sprintf("tenant%d/rigid%d", index, powerWatts), powerWatts, minute, hour+int64(index)*second, withoutSuspension)
	}
}

func TestLentPowerReachesAWaiterBehindManyThatCannotBorrow(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("owner", 1800, 10*minute, 10*minute+second)
	s.submitNonBorrowers(100, 500)
	s.submit("other/borrower", 500, minute, 2*hour)

	s.reportNeed("owner", 1200)

	s.expectBorrowing("other/borrower", true)
}

func TestLentPowerIsNotHeldForSuspendedJobsOfOtherCells(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("owner", 1800, hour, hour+second, asCritical, onPlatform("p0"))
	s.submit("suspended", 200, 10*minute, hour)
	s.publish("p1-c0", 300)
	s.submit("batch", 500, minute, hour, asBatch)
	s.advance(second)
	s.expectDecision("suspended", deferred, "LIMIT_REDUCED")

	s.reportNeed("owner", 1200)

	s.expectBorrowing("batch", true)
}

func TestGapIsLentToBatchTasksBehindStandardOnesThatCannotBorrow(t *testing.T) {
	s := newShardBeforeGap(t)
	s.submit("owner", 1800, 10*minute, 10*minute+second)
	for _, powerWatts := range []int64{20, 40, 80, 160, 320, 640} {
		s.submitNonBorrowers(130, powerWatts)
	}
	s.submitMany("batch", 4, 1000, 30*second, hour, asBatch)
	s.reportNeed("owner", 700)
	s.submit("short", 100, 18*second, 19*second) // Its end is a time in which the gap is filled.

	s.advance(19 * second)

	expectEqual(t, "a batch task is dispatched", ledger.IsBorrowing(s.tasks["batch0"]), true)
}
