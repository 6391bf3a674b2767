package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The spec has no unpacked_bytes, like one that was submitted before version 3 of the directory.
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
