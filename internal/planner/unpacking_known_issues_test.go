package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestReservedWindowHoldsTheStorageOfUnpackedInputs(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("booked", 10, minute, hour, asProgramWithState(1000), func(spec *pb.Spec) {
		spec.Priority, spec.EarliestStart = umbrav1.Priority_PRIORITY_CRITICAL, s.now+10*second
		spec.Inputs = []*pb.Input{{Artifact: "tree", SizeBytes: cellStorage / 32, Form: pb.InputForm_INPUT_FORM_DIRECTORY}}
	})
	s.expectReservedWindow("booked", true)
	s.submit("later", 10, hour, 10*hour, asProgramWithState(cellStorage/3))
	s.advance(11 * second)

	s.execute(newUnpackingCommand(s.tasks["booked"], cellStorage/2))

	var violation error
	if task := s.tasks["booked"]; !ledger.IsStarted(task) {
		violation = fmt.Errorf("the task has lost its window: %v", task.Decision)
	}
	require.ExpectedFailure(t, "window-lacks-unpacked-storage", violation)
}

func TestDrainMovesAJobToACellWithTheSameStorage(t *testing.T) {
	const unitBytes = 1000
	s := newTestShard(t, 3, 1)
	for index := range 3 {
		s.register(fmt.Sprintf("p%d-c0", index), &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 17 * unitBytes, ProtocolVersion: ledger.AgentProtocol})
	}
	task := s.submit("job", 10, 10*minute, hour, asProgramWithState(5*unitBytes), func(spec *pb.Spec) {
		spec.Inputs = []*pb.Input{{Artifact: "tree", SizeBytes: 4 * unitBytes, Form: pb.InputForm_INPUT_FORM_DIRECTORY}}
	})
	s.execute(newUnpackingCommand(task, 6*unitBytes))
	s.expectFirstInstanceRunning("job")

	s.drain(task.Cell)

	var violation error
	if s.tasks["job"].Move.GetTarget() == "" {
		violation = fmt.Errorf("the job stays on %s", task.Cell)
	}
	require.ExpectedFailure(t, "move-needs-more-unpacked-storage", violation)
}
