package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestBorrowerIsDecidedOnlyForANewKindOfChange(t *testing.T) {
	s := newLendingShard(t)
	s.submit("borrower", 1000, 5*minute, hour)
	for index, requestID := range []string{"first", "second"} {
		end := lifecycle.GetReservationEnd(s.tasks["borrower"])

		s.submit(requestID, 300, 20*second, hour, asCritical, func(spec *pb.Spec) { spec.EarliestStart = s.now + int64(index+1)*minute })

		expectEqual(t, "lease ends later after "+requestID, lifecycle.GetReservationEnd(s.tasks["borrower"]) > end, true)
		expectEqual(t, "decision version after "+requestID, s.tasks["borrower"].Decision.Version, 2)
	}
}
