package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// newShardWithDispatchedStages returns a chain of three tasks of 30 s, whose last two follow the first in the gap.
func newShardWithDispatchedStages(t *testing.T) *testShard {
	s := newShardBeforeGap(t)
	s.hasManualExits = true
	s.submitChain("stage", 3, 100, 30*second, hour, func(spec *pb.Spec) { spec.MaxAttempts = 2 })
	s.advance(19 * second)
	for _, requestID := range []string{"stage1", "stage2"} {
		expectEqual(t, "producers of "+requestID, len(ledger.GetProducers(s.tasks[requestID])), 1)
	}
	return s
}

func TestStageCommitsOnlyAfterItsProducer(t *testing.T) {
	s := newShardWithDispatchedStages(t)
	stage := s.tasks["stage1"]
	s.advance(70 * second)

	expectEqual(t, "refusal before the producer's success", s.tryCommand(newExitCommand(stage, &pb.ExitReport{})).Refusal, pb.Refusal_REFUSAL_CONFLICT)

	s.execute(newExitCommand(s.tasks["stage0"], &pb.ExitReport{}))
	s.settle()
	s.execute(newExitCommand(stage, &pb.ExitReport{}))
	expectEqual(t, "status after it", s.tasks["stage1"].Status, pb.Status_STATUS_SUCCEEDED)
}

func TestStagesAreRecalledIfTheirProducerRunsAgain(t *testing.T) {
	s := newShardWithDispatchedStages(t)
	s.advance(70 * second)

	s.failTask("stage0")

	expectEqual(t, "producer is finished", ledger.IsFinished(s.tasks["stage0"]), false)
	for _, requestID := range []string{"stage1", "stage2"} {
		expectEqual(t, "status of "+requestID, s.tasks[requestID].Status, pb.Status_STATUS_PENDING)
	}
}

func TestStageThatForbidsSuspensionIsRecalledBehindALateProducer(t *testing.T) {
	s := newShardBeforeGap(t)
	s.hasManualExits = true
	s.submitChain("stage", 2, 100, 30*second, hour, withoutSuspension)
	s.advance(19 * second)
	s.advance(s.tasks["stage1"].Dispatch.Start + second - s.now)
	producer := lifecycle.CopyTask(s.tasks["stage0"])
	lifecycle.ReplaceProfile(s.now, producer, nil)
	producer.WorkDone = 0

	require.NoError(t, s.planner.committer.CommitTasks(s.now, producer))
	s.collectChanges()

	s.expectStatus("stage1", pb.Status_STATUS_PENDING)
	expectEqual(t, "work of the stage", s.tasks["stage1"].WorkDone, 0)
}

func TestProducerCommitsAlthoughItsStageNamesAnotherEpoch(t *testing.T) {
	s := newShardWithDispatchedStages(t)
	stage := lifecycle.CopyTask(s.tasks["stage1"])
	gaps.EditDispatch(stage).Producers = []*pb.Producer{{TaskId: s.tasks["stage0"].Id, Epoch: s.tasks["stage0"].Epoch + 2}}
	require.NoError(t, s.planner.committer.CommitTasks(s.now, stage))
	s.advance(70 * second)

	s.execute(newExitCommand(s.tasks["stage0"], &pb.ExitReport{}))

	s.expectStatus("stage0", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "whether the stage has lost its epoch", s.tasks["stage1"].Epoch > stage.Epoch, true)
}

func TestStageIsNotDispatchedByATransactionThatEndsItsProducer(t *testing.T) {
	s := newShardWithDispatchedStages(t)
	profile := lifecycle.AppendGrants(nil, s.tasks["stage2"].Reservation, s.now)
	requeueTask := func(requestID string) *pb.Task {
		return s.planner.Requeue(s.now, s.tasks[requestID], umbrav1.ReasonCode_REASON_CODE_REBALANCED)
	}
	require.NoError(t, s.planner.committer.CommitTasks(s.now, requeueTask("stage2")))
	s.collectChanges()
	stage := lifecycle.CopyTask(s.tasks["stage2"])
	s.planner.applyNomination(s.now, stage, &nomination{cell: s.planner.fleet.cells.Get("p0-c0"), profile: profile, cause: taskUpdated})

	require.NoError(t, s.planner.committer.CommitTasks(s.now, requeueTask("stage0"), stage))
	s.collectChanges()

	s.expectStatus("stage1", pb.Status_STATUS_PENDING)
	s.expectStatus("stage2", pb.Status_STATUS_PENDING)
}

func TestStagesOfACellThatIsLostAtContactCollectTheirResultsInOrder(t *testing.T) {
	s := newShardBeforeGap(t)
	s.hasManualExits = true
	s.submitChain("stage", 3, 100, 30*second, 115*second)
	s.advance(20 * second)
	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(100 * second)

	s.execute(&pb.Command{Kind: &pb.Command_FenceCell{FenceCell: "p0-c0"}})
	s.advance(10 * second)

	s.silentCells = nil
	expectEqual(t, "refusal before the producer's success", s.tryCommand(newExitCommand(s.tasks["stage1"], &pb.ExitReport{})).Refusal, pb.Refusal_REFUSAL_CONFLICT)
	for _, requestID := range []string{"stage0", "stage1", "stage2"} {
		s.advance(second)
		expectEqual(t, requestID+" is collecting", ledger.IsCollecting(s.tasks[requestID]), true)
		s.execute(newExitCommand(s.tasks[requestID], &pb.ExitReport{}))
		s.expectStatus(requestID, pb.Status_STATUS_SUCCEEDED)
	}
}

func TestEvacuationSkipsAStageThatTheMoveOfItsProducerHasRecalled(t *testing.T) {
	s := newShardWithDispatchedStages(t)
	s.register("p1-c0", &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	s.publish("p1-c0", 2000)
	s.advance(s.tasks["stage1"].Dispatch.Start + second - s.now)
	// The next revision of a producer fences a stage that names another of its epochs.
	stage := lifecycle.CopyTask(s.tasks["stage1"])
	gaps.EditDispatch(stage).Producers = []*pb.Producer{{TaskId: s.tasks["stage0"].Id, Epoch: s.tasks["stage0"].Epoch + 2}}
	require.NoError(t, s.planner.committer.CommitTasks(s.now, stage))

	s.publishEdited(func(telemetry *pb.Telemetry) { telemetry.Degraded = true })
	s.advance(second)

	expectEqual(t, "target of the producer", s.tasks["stage0"].Move.GetTarget(), "p1-c0")
	s.expectStatus("stage1", pb.Status_STATUS_PENDING)
}

func TestCollectingStageWithALaterDeadlineWaitsAsLongAsItsProducer(t *testing.T) {
	s := newShardBeforeGap(t)
	s.hasManualExits = true
	s.submit("producer", 100, 30*second, hour, dependingOn())
	s.submit("stage", 100, 5*second, 50*second, dependingOn("producer"))
	s.advance(20 * second)
	s.silentCells = map[string]bool{"p0-c0": true}
	s.publish("p0-c0", 200) // The stage loses its reservation, which its cell does not learn.
	s.advance(28 * second)
	expectEqual(t, "whether the stage collects", ledger.IsCollecting(s.tasks["stage"]), true)

	key := &pb.TaskKey{Tenant: s.tasks["stage"].Tenant, RequestId: "stage"}
	s.execute(&pb.Command{Kind: &pb.Command_Update{Update: &pb.AmendCommand{Key: key, Changes: &pb.Amendment{Deadline: s.now + minute}}}})
	s.advance(70 * second)

	expectEqual(t, "whether the stage collects at contact", ledger.IsCollecting(s.tasks["stage"]), true)
}
