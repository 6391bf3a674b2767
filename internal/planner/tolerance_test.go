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

func formatInputPaths(task *pb.Task) string {
	var paths []string
	for _, input := range task.Spec.Inputs {
		paths = append(paths, input.Path)
	}
	return fmt.Sprint(paths)
}

func (s *testShard) expectInputs(requestID, expected string) {
	s.Helper()
	expectEqual(s.TB, "status of "+requestID, s.tasks[requestID].Status, pb.Status_STATUS_SUCCEEDED)
	expectEqual(s.TB, "inputs of "+requestID, formatInputPaths(s.tasks[requestID]), expected)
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

// submitTilePrograms submits three programs, and a consumer that tolerates the failure of one.
func submitTilePrograms(t *testing.T) *testShard {
	s := newTestShard(t, 3, 2)
	for _, requestID := range listRequestIDs("tile", 3) {
		s.submit(requestID, 100, minute, 10*hour, asProgram, dependingOn())
	}
	s.submit("consumer", 100, minute, 10*hour, asProgram, readingTiles(1))
	return s
}

// saveConsumer lets each running tile succeed, and the consumer then save its state.
func (m *restoreModel) saveConsumer() {
	m.finishTiles()
	m.expectStatus("consumer", pb.Status_STATUS_STARTED)
	m.storeVersion(m.tasks["consumer"], nil)
}

func (m *restoreModel) finishTiles() {
	for _, requestID := range listRequestIDs("tile", 3) {
		if ledger.IsStarted(m.tasks[requestID]) {
			m.storeVersion(m.tasks[requestID], &pb.StoredExit{})
		}
	}
	m.advance(second)
}

func (m *restoreModel) expectResumedConsumer(expectedPaths string) {
	m.Helper()
	m.expectStatus("consumer", pb.Status_STATUS_STARTED)
	expectEqual(m.TB, "consumer has a resume point", ledger.GetResumePoint(m.tasks["consumer"]) != nil, true)
	expectEqual(m.TB, "inputs of consumer", formatInputPaths(m.tasks["consumer"]), expectedPaths)
}

func TestRestoredConsumerResumesWithTheInputsOfItsCheckpoint(t *testing.T) {
	for failedID, expectedPaths := range map[string]string{"tile0": "[tile1 tile2]", "tile2": "[tile0 tile1]"} {
		m := newRestoreModel(submitTilePrograms(t), 0)
		m.failTask(failedID)
		m.saveConsumer()

		m.restoreBackup()
		m.finishRestore(true)
		m.advance(second)

		m.expectResumedConsumer(expectedPaths)
		m.expectStatus(failedID, pb.Status_STATUS_STARTED)
		m.finishTiles()
		m.expectResumedConsumer(expectedPaths)
	}
}

func TestRestoredConsumerKeepsTheInputOfARequeuedDependency(t *testing.T) {
	s := submitTilePrograms(t)
	s.hasManualExits = true
	s.failTask("tile0")
	m := newRestoreModel(s, 0)
	m.tryWithFinished(newRequeueCommand("tile0", &pb.Amendment{}))
	m.advance(second)
	m.saveConsumer()

	m.restoreBackup()
	m.finishRestore(true)
	m.advance(second)

	m.expectResumedConsumer("[tile0 tile1 tile2]")
}

func TestRestoredConsumerIsRejectedIfAnInputOfItsCheckpointFails(t *testing.T) {
	m := newRestoreModel(submitTilePrograms(t), 0)
	m.saveConsumer()
	m.updateInventories()
	delete(m.tasks, "tile0") // No inventory then lists its result.
	m.restoreBackup()
	m.finishRestore(true)
	m.advance(second)

	m.failTask("tile0")

	m.expectDecision("consumer", rejected, "DEPENDENCY_FAILED")
}

func TestConsumerWaitsForARequeuedDependencyThatHadFailedBeforeItsSubmission(t *testing.T) {
	for isRequeued, expectedPaths := range map[bool]string{false: "[tile1 tile2]", true: "[tile0 tile1 tile2]"} {
		s := newTestShard(t, 1, 2)
		for _, requestID := range listRequestIDs("tile", 3) {
			s.submit(requestID, 100, 20*second, hour, dependingOn())
		}
		s.failTask("tile0")
		s.tryWithFinished(newSubmitCommand("mosaic", s.newSpec(100, second, hour, readingTiles(1))))
		s.advance(10 * second)
		s.restartPlanner()

		if isRequeued {
			expectEqual(t, "refusal of the requeue", s.tryWithFinished(newRequeueCommand("tile0", &pb.Amendment{})).Refusal, pb.Refusal_REFUSAL_NONE)
		}
		s.advance(minute)

		s.expectInputs("mosaic", expectedPaths)
	}
}

func TestToleratedFailureExpiresAfterItsConsumer(t *testing.T) {
	m := newRestoreModel(submitTilePrograms(t), 0)
	m.setPolicy(&pb.Policy{ObjectRetention: 5 * second})
	failed := m.tasks["tile0"]
	m.storeVersion(failed, nil)
	m.failTask("tile0")
	m.finishTiles()
	m.storeVersion(m.tasks["consumer"], &pb.StoredExit{})
	m.expectStatus("consumer", pb.Status_STATUS_SUCCEEDED)

	m.advance(minute)

	expectEqual(t, "the failed task's object exists", m.state.Object(failed.Id) != nil, false)
}

func TestFailuresInAWidePipelineStarveNoLaterStage(t *testing.T) {
	const tileCount, consumerCount, tickCount = 1000, 100, 100
	s := newTestShard(t, 1, 1)
	tileIDs := listRequestIDs("tile", tileCount)
	s.submitMany("tile", tileCount, 100, minute, 24*hour, dependingOn(), startingAt(s.now+hour))
	s.submitMany("mosaic", consumerCount, 100, minute, 24*hour, dependingOn(tileIDs...), func(spec *pb.Spec) {
		spec.Pipeline.Tolerance = &pb.FailureTolerance{MaxFailedCount: tileCount / 2}
	})
	s.submitChain("other/stage", 2, 100, minute, hour)
	s.advance(5 * second)
	s.tryCommand(newExitCommand(s.tasks["other/stage0"], &pb.ExitReport{}))
	s.expectStatus("other/stage0", pb.Status_STATUS_SUCCEEDED)

	for _, requestID := range tileIDs[:tickCount] {
		s.tryCommand(&pb.Command{Kind: &pb.Command_Cancel{Cancel: newKey(requestID)}})
		s.now++
		s.planner.Tick(s.now)
		s.collectChanges()
	}

	require.NoError(t, s.checkStatus("other/stage1", pb.Status_STATUS_STARTED))
}
