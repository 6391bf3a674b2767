package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// submitCriticalBesideUnpackedInputs returns a shard on each of whose cells a job's unpacked inputs leave no storage for the task "critical".
func submitCriticalBesideUnpackedInputs(t *testing.T, editOccupant func(*pb.Spec)) *testShard {
	s := newTestShard(t, 3, 1)
	for index := range 3 {
		task := s.submit(fmt.Sprint("occupant", index), 10, hour, 10*hour, asProgramWithState(1000), onCell(fmt.Sprintf("p%d-c0", index)), editOccupant)
		s.execute(newUnpackingCommand(task, cellStorage*3/5))
	}
	s.advance(minute)
	s.submit("critical", 10, minute, 3*minute, asProgramWithState(cellStorage/4), asCritical)
	return s
}

func TestCriticalTaskEvictsUnpackedInputsFromTheCellsOfItsCopies(t *testing.T) {
	for _, canSave := range []bool{false, true} {
		s := submitCriticalBesideUnpackedInputs(t, func(spec *pb.Spec) {
			if canSave {
				withGracePeriod(3 * second)(spec)
			}
		})
		s.restartPlanner()
		s.advance(3 * second)
		if canSave {
			for index := range 3 {
				s.expectSave(fmt.Sprint("occupant", index))
			}
		}
		s.advance(30 * second)

		s.expectStatus("critical", pb.Status_STATUS_STARTED)
		expectEqual(t, "replicas", len(s.state.Object(s.tasks["critical"].Id).Replicas), ledger.RequiredCopies)
		s.checkTimelines()
	}
}

func TestCriticalTaskEvictsNothingIfTooFewCellsCouldStoreItsCopies(t *testing.T) {
	s := submitCriticalBesideUnpackedInputs(t, func(spec *pb.Spec) {
		if spec.Cells[0] == "p2-c0" {
			spec.Priority = umbrav1.Priority_PRIORITY_CRITICAL
		}
	})
	s.advance(30 * second)

	s.expectReservedWindow("critical", false)
	for index := range 3 {
		task := s.tasks[fmt.Sprint("occupant", index)]
		expectEqual(t, "the first instance of "+task.RequestId+" runs", ledger.IsStarted(task) && task.Epoch == 1, true)
	}
}
