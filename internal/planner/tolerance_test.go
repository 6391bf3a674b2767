package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// readingTiles makes each of tile0, tile1 and tile2 an input, of which maxFailedCount may fail.
func readingTiles(maxFailedCount uint32) specOption {
	return func(spec *pb.Spec) {
		spec.Pipeline = &pb.Pipeline{Group: "group", Tolerance: &pb.FailureTolerance{MaxFailedCount: maxFailedCount}}
		for _, requestID := range listRequestIDs("tile", 3) {
			spec.Inputs = append(spec.Inputs, &pb.Input{Task: requestID, Path: requestID})
		}
	}
}

func (s *testShard) failTask(requestID string) {
	s.execute(newExitCommand(s.tasks[requestID], &pb.ExitReport{ExitCode: 1}))
	s.settle()
}

func (s *testShard) expectInputs(requestID, expected string) {
	s.Helper()
	var paths []string
	for _, input := range s.tasks[requestID].Spec.Inputs {
		paths = append(paths, input.Path)
	}
	expectEqual(s.TB, "status of "+requestID, s.tasks[requestID].Status, pb.Status_STATUS_SUCCEEDED)
	expectEqual(s.TB, "inputs of "+requestID, fmt.Sprint(paths), expected)
}

func TestConsumerToleratesAShareOfFailures(t *testing.T) {
	s := newTestShard(t, 1, 2)
	for _, requestID := range listRequestIDs("tile", 3) {
		s.submit(requestID, 100, 20_000, 600_000, dependingOn())
	}
	s.submit("most", 100, 1_000, 600_000, readingTiles(1))
	s.submit("any", 100, 1_000, 600_000, readingTiles(3))
	s.advance(3_000)

	s.failTask("tile0")
	s.expectDecision("most", deferred, "WAITING_FOR_DEPENDENCIES")
	s.restartPlanner()
	s.failTask("tile2")
	s.expectDecision("most", rejected, "DEPENDENCY_FAILED")
	requeue := &pb.Command{Kind: &pb.Command_Requeue{Requeue: &pb.AmendCommand{Key: newKey("tile2")}}}
	expectEqual(t, "refusal of the requeue", s.tryWithFinished(requeue).Refusal, pb.Refusal_REFUSAL_NONE)
	s.advance(19_000)
	s.expectDecision("any", deferred, "WAITING_FOR_DEPENDENCIES")
	s.advance(20_000)

	s.expectInputs("any", "[tile1 tile2]")
	submitted := ledger.CopyMessage(s.tasks["any"].Spec)
	submitted.Inputs = nil
	if readingTiles(3)(submitted); !ledger.IsSameSpec(s.tasks["any"].Spec, submitted) {
		t.Errorf("spec = {%v}, expected it to repeat {%v}", s.tasks["any"].Spec, submitted)
	}
	requeue.GetRequeue().Key = newKey("most")
	s.tryWithFinished(requeue)
	s.advance(10_000)
	s.expectInputs("most", "[tile1 tile2]")
}

func TestRestoredConsumerResumesWithTheInputsOfItsCheckpoint(t *testing.T) {
	s := newTestShard(t, 3, 2)
	tileIDs := listRequestIDs("tile", 3)
	for _, requestID := range tileIDs {
		s.submit(requestID, 100, minute, 10*hour, asProgram, dependingOn())
	}
	s.submit("consumer", 100, minute, 10*hour, asProgram, readingTiles(1))
	m := newRestoreModel(s, 0)
	s.failTask("tile0")
	for _, requestID := range tileIDs[1:] {
		m.storeVersion(s.tasks[requestID], &pb.StoredExit{})
	}
	s.advance(second)
	s.expectStatus("consumer", pb.Status_STATUS_STARTED)
	m.storeVersion(s.tasks["consumer"], nil)
	savedInputCount := len(s.tasks["consumer"].Spec.Inputs)

	m.restoreBackup()
	m.finishRestore(true)
	if tile := s.tasks["tile0"]; ledger.IsStarted(tile) {
		m.storeVersion(tile, &pb.StoredExit{})
	}
	s.advance(second)

	s.expectStatus("consumer", pb.Status_STATUS_STARTED)
	var violation error
	if consumer := s.tasks["consumer"]; ledger.GetResumePoint(consumer) != nil && len(consumer.Spec.Inputs) != savedInputCount {
		violation = fmt.Errorf("the consumer resumes with %d inputs, expected the %d of its checkpoint", len(consumer.Spec.Inputs), savedInputCount)
	}
	require.ExpectedFailure(t, "restore-adds-input-to-stage", violation)
}
