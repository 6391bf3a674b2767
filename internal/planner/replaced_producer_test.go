package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRequeueIsRefusedIfTheProducerIsAnotherTask(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.hasManualExits = true
	for cell := range s.state.Cells("") {
		s.register(cell.Name, &pb.Agent{DiskId: 1, BootId: 2, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	}
	runTask := func(requestID string, exitCode int32, inputs ...*pb.Input) {
		spec := s.newSpec(100, minute, hour, asProgramWithState(1_000), dependingOn())
		spec.Inputs = inputs
		task := s.tryWithFinished(newSubmitCommand(requestID, spec)).Task
		s.execute(newResultCommand(task, exitCode, s.state.Object(task.Id).Replicas))
	}
	runTask("producer", 0)
	runTask("consumer", 1, &pb.Input{Task: "producer", Path: "producer"})
	s.expectStatus("consumer", pb.Status_STATUS_FAILED)

	delete(s.tasks, "producer") // Its retention has ended.
	runTask("producer", 0)

	s.expectRefusal(newRequeueCommand("consumer", &pb.Amendment{}), pb.Refusal_REFUSAL_WRONG_STATE, "submitted again")
}
