package planner

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// withLibrary adds a small archive of 200,000 files.
func withLibrary(spec *pb.Spec) {
	spec.StateBytes, spec.UnpackedBytes = 1_000, 200_000<<12
	spec.Inputs = []*pb.Input{{Artifact: "library", Form: pb.InputForm_INPUT_FORM_DIRECTORY, SizeBytes: 900_000, UnpackedBytes: spec.UnpackedBytes}}
}

func TestPlanIncludesTimeToUnpackInputs(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.submit("urgent", 100, second, 4*second, withLibrary)
	s.expectDecision("urgent", deferred, "DEADLINE_UNREACHABLE")
	s.advance(2 * second)
	suggestedDeadline := s.expectDecision("urgent", rejected, "DEADLINE_UNREACHABLE").SuggestedDeadline

	first := s.submit("later", 100, second, suggestedDeadline-s.now, withLibrary)
	s.expectDecision("later", accepted, "WITHIN_BUDGET")

	s.advance(minute)
	expectEqual(t, "cell with the unpacked input", s.submit("cached", 100, second, 4*second, withLibrary).Cell, first.Cell)
}

func TestConsumerRunsOnHolderOfItsInput(t *testing.T) {
	s := newTestShard(t, 6, 2)
	for index := range 6 {
		producerID, consumerID := fmt.Sprint("producer", index), fmt.Sprint("consumer", index)
		producer := s.submit(producerID, 100, minute, hour, withSmallState, dependingOn(), onPlatform(fmt.Sprint("p", index)))
		s.submit(consumerID, 100, minute, hour, withSmallState, dependingOn(producerID), func(spec *pb.Spec) { spec.Inputs = []*pb.Input{{Task: producerID}} })
		exit := &pb.ExitReport{Result: &pb.Checkpoint{Content: &pb.Content{Epoch: 1, Sequence: 1, ResultTree: []byte("scene"), ResultBytes: 20e6}}}
		for _, replica := range s.state.Object(producer.Id).Replicas {
			exit.Receipts = append(exit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
		}

		s.execute(newExitCommand(producer, exit))

		if consumer, holders := s.tasks[consumerID], s.tasks[producerID].Checkpoint.Holders; !ledger.IsStarted(consumer) || !slices.Contains(holders, consumer.Cell) {
			t.Errorf("%s has status=%v on cell=%q, expected an instance on one of %v", consumerID, consumer.Status, consumer.Cell, holders)
		}
	}
}
