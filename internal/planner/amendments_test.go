package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func newUpdateCommand(requestID string, changes *pb.Amendment) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Update{Update: &pb.AmendCommand{Key: newKey(requestID), Changes: changes}}}
}

func newRequeueCommand(requestID string, changes *pb.Amendment) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Requeue{Requeue: &pb.AmendCommand{Key: newKey(requestID), Changes: changes}}}
}

func newCancelTasksCommand(callID uint64, cancellation *pb.Cancellation) *pb.Command {
	return &pb.Command{Kind: &pb.Command_CancelTasks{CancelTasks: &pb.CancelTasksCommand{CallId: callID, Cancellation: cancellation}}}
}

func TestUpdateIsTheNextDecisionAndKeepsTheSubmissionMatching(t *testing.T) {
	s := newTestShard(t, 1, 1)
	original := s.newSpec(100, 10_000, 60_000)
	s.execute(newSubmitCommand("task", original))
	changes := &pb.Amendment{Deadline: s.now + 120_000, Priority: umbrav1.Priority_PRIORITY_BATCH, MaxDuration: 20_000}
	s.execute(newUpdateCommand("task", changes))
	s.execute(newUpdateCommand("task", changes))
	expectEqual(t, "version", s.expectDecision("task", accepted, "TASK_UPDATED").Version, 2)
	expectEqual(t, "epoch", s.tasks["task"].Epoch, 1)

	amended := ledger.CopyMessage(original)
	ledger.ApplyAmendment(amended, changes)
	for _, spec := range []*pb.Spec{original, amended} {
		expectEqual(t, "deadline", s.execute(newSubmitCommand("task", spec)).Task.Spec.Deadline, changes.Deadline)
	}
	s.expectRefusal(newSubmitCommand("task", s.newSpec(100, 10_000, 90_000)), pb.Refusal_REFUSAL_ALREADY_EXISTS, "another spec")
}

func TestLaterDeadlineSavesAWaitingTask(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("holder", 1_800, 60_000, 61_000, withoutSuspension)
	s.submit("task", 1_800, 10_000, 30_000, asBatch)
	s.execute(newUpdateCommand("task", &pb.Amendment{Deadline: s.now + 600_000}))
	s.advance(80_000)
	s.expectStatus("task", pb.Status_STATUS_SUCCEEDED)
}

func TestUpdateThatCannotBeServedChangesNothing(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("running", 1_800, 60_000, 600_000)
	s.submit("waiting", 1_800, 60_000, 600_000)
	s.submit("cancelled", 1_800, 60_000, 600_000)
	s.cancel("cancelled")
	const wrongState = pb.Refusal_REFUSAL_WRONG_STATE
	s.expectRefusal(newUpdateCommand("running", &pb.Amendment{Deadline: s.now + 30_000}), wrongState, "planned to run until")
	s.expectRefusal(newUpdateCommand("waiting", &pb.Amendment{Deadline: s.now + 30_000}), wrongState, "could not finish")
	s.expectRefusal(newUpdateCommand("running", &pb.Amendment{MaxDuration: 30_000}), wrongState, "max_duration")
	s.expectRefusal(newUpdateCommand("cancelled", &pb.Amendment{Deadline: s.now + 900_000}), wrongState, "cancelled")
	s.expectRefusal(newRequeueCommand("cancelled", nil), wrongState, "expected failed or rejected")
	s.expectRefusal(newRequeueCommand("running", nil), wrongState, "has not finished")
}

func TestRequeueContinuesVersionsAndEpochs(t *testing.T) {
	s := newTestShard(t, 1, 1)
	first := s.submit("producer", 100, 10_000, 20_000, dependingOn())
	s.submit("consumer", 100, 1_000, 600_000, dependingOn("producer"))
	s.execute(newExitCommand(first, &pb.ExitReport{ExitCode: 1}))
	s.advance(15_000)
	s.expectRefusal(newRequeueCommand("consumer", nil), pb.Refusal_REFUSAL_WRONG_STATE, `dependency "producer"`)
	s.expectRefusal(newRequeueCommand("producer", nil), pb.Refusal_REFUSAL_WRONG_STATE, "could not finish")

	requeue := newRequeueCommand("producer", &pb.Amendment{Deadline: s.now + 60_000})
	requeue.TaskCall = &pb.TaskCall{Tenant: "default", Id: 7}
	s.tryWithFinished(requeue)
	expectEqual(t, "version", s.expectDecision("producer", deferred, "TASK_REQUEUED").Version, 2)
	s.tryWithFinished(newRequeueCommand("consumer", nil))
	s.settle()
	expectEqual(t, "id", s.tasks["producer"].Id, first.Id)
	expectEqual(t, "epoch", s.tasks["producer"].Epoch, first.Epoch+1)
	s.expectRefusal(newExitCommand(first, &pb.ExitReport{}), pb.Refusal_REFUSAL_STALE_EPOCH, "")
	s.expectDecision("consumer", deferred, "WAITING_FOR_DEPENDENCIES")

	s.execute(newExitCommand(s.tasks["producer"], &pb.ExitReport{ExitCode: 1}))
	expectEqual(t, "a late attempt of the call is a repeat", s.tryWithFinished(requeue).Repeated, true)
	s.expectStatus("producer", pb.Status_STATUS_FAILED)
}

func TestRequeuedTaskIsAdmittedLikeANewOne(t *testing.T) {
	startShard := func(t *testing.T) *testShard {
		s := newTestShard(t, 1, 1)
		s.execute(newExitCommand(s.submit("failed", 1_800, 60_000, 100_000, asBatch), &pb.ExitReport{ExitCode: 1}))
		return s
	}
	requeue := func(s *testShard) {
		expectEqual(s, "refusal", s.tryWithFinished(newRequeueCommand("failed", nil)).Refusal, pb.Refusal_REFUSAL_NONE)
		s.advance(1_000)
	}
	t.Run("admission is paused", func(t *testing.T) {
		s := startShard(t)
		s.setPolicy(&pb.Policy{AdmissionPaused: true})
		requeue(s)
		s.expectStatus("failed", pb.Status_STATUS_PENDING)
	})
	t.Run("it needs an approval", func(t *testing.T) {
		s := startShard(t)
		s.setPolicy(&pb.Policy{ApprovalThreshold: 500 * watt})
		requeue(s)
		s.expectDecision("failed", umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL, "APPROVAL_REQUIRED")
		s.execute(newApproveCommand("failed", true))
		s.expectStatus("failed", pb.Status_STATUS_STARTED)

		s.execute(newExitCommand(s.tasks["failed"], &pb.ExitReport{ExitCode: 1}))
		requeue(s)
		s.expectDecision("failed", umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL, "APPROVAL_REQUIRED")
		expectEqual(t, "verdict", s.tasks["failed"].Verdict, nil)
	})
	t.Run("a standard task has the window", func(t *testing.T) {
		s := startShard(t)
		s.submit("running", 1_800, 20_000, 21_000, withoutSuspension)
		s.submit("reserved", 1_800, 60_000, 85_000)
		requeue(s)
		s.advance(90_000)
		s.expectStatus("reserved", pb.Status_STATUS_SUCCEEDED)
	})
}

func TestCancelledBatchStartsNothingMore(t *testing.T) {
	t.Parallel()
	const taskCount = 5_000
	s := newTestShard(t, 1, 2)
	labelled := func(spec *pb.Spec) { spec.Labels = map[string]string{"batch": "x"} }
	s.submitMany("task", taskCount, 800, 60_000, 172_800_000, labelled, dependingOn())
	s.submit("consumer", 100, 60_000, 172_800_000, labelled, dependingOn("task0"))
	s.submit("unlabelled", 100, 60_000, 172_800_000)
	s.submit("other/labelled", 100, 60_000, 172_800_000, labelled)
	s.changes = nil
	s.tryCommand(newCancelTasksCommand(1, &pb.Cancellation{Tenant: "default", Labels: []string{"batch", "x"}}))
	s.tryCommand(newSubmitCommand("later", s.newSpec(100, 60_000, 172_800_000, labelled)))
	s.tryCommand(&pb.Command{Kind: &pb.Command_Cancel{Cancel: newKey("task0")}})
	for range 5 {
		s.planner.Tick(s.now)
		s.collectChanges()
	}
	s.restartPlanner()
	s.settle()
	for _, change := range s.changes {
		for _, task := range change.Tasks {
			if ledger.IsStarted(task.New) && !ledger.IsStarted(task.Old) && task.New.Spec.Pipeline != nil {
				t.Errorf("%s started after the cancellation", task.New.RequestId)
			}
		}
	}
	s.expectStatus("consumer", pb.Status_STATUS_CANCELLED)
	expectEqual(t, "live tasks", s.state.TaskCount(), 3)
	key, record := ledger.MakeCancellationKey("default", 1), &pb.Cancellation{}
	expectEqual(t, "decoding error", record.UnmarshalVT(s.state.Setting(key).Value), nil)
	expectEqual(t, "cancelled count", record.CancelledCount, taskCount+1)
	s.advance(61_000)
	expectEqual(t, "setting", s.state.Setting(key), nil)
}

// A cell that has not yet learned of the failure would delete the copy of its receipt when it does.
func TestRequeueVoidsTheReceiptsOfCellsThatDoNotKnowOfIt(t *testing.T) {
	s := newTestShard(t, 2, 2)
	first := s.submit("task", 100, 60_000, 600_000, asProgramWithState(1_000))
	earlierReplicas := s.state.Object(first.Id).Replicas
	s.execute(newResultCommand(first, 1, earlierReplicas))
	s.tryWithFinished(newRequeueCommand("task", nil))
	s.settle()
	s.expectRefusal(newResultCommand(s.tasks["task"], 0, earlierReplicas), pb.Refusal_REFUSAL_INSUFFICIENT_COPIES, "")
	s.execute(newResultCommand(s.tasks["task"], 0, s.state.Object(first.Id).Replicas))
	s.expectStatus("task", pb.Status_STATUS_SUCCEEDED)
}

func TestUpdateThatPrecedesTheRejectionOfAnOverdueWindowIsRefused(t *testing.T) {
	s := newTestShard(t, 1, 1)
	task := s.submit("task", 100, 10*second, 2*minute, func(spec *pb.Spec) { spec.EarliestStart = s.now + 30*second })
	expectEqual(t, "has an advance reservation", ledger.HasAdvanceReservation(task), true)
	s.now += 10 * minute
	s.restartPlanner()

	s.expectRefusal(newUpdateCommand("task", &pb.Amendment{Deadline: task.Spec.Deadline + minute}), pb.Refusal_REFUSAL_WRONG_STATE, "could not finish")
}
