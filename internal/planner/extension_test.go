package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestProgramThatUsesUpItsWorkInItsLastSecondIsNotEnded(t *testing.T) {
	for name, test := range map[string]struct {
		slack      int64
		isExtended bool
	}{"an extension fits": {600, true}, "no extension fits": {50, false}} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			old := s.submit("job", 1000, minute, minute+second, asProgram, withLongMaxDuration)
			s.hasManualExits = true
			s.advance(old.Spec.Deadline - test.slack - s.now)

			s.execute(s.newProgressCommand(old, ledger.EstimateWorkDone(old, s.now)))

			task := s.tasks["job"]
			expectEqual(t, "status", task.Status, pb.Status_STATUS_STARTED)
			expectEqual(t, "is extended", lifecycle.GetReservationEnd(task) > lifecycle.GetReservationEnd(old), test.isExtended)
		})
	}
}
