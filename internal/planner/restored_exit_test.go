package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreDecidesAnExitAsTheLiveLedgerDoes(t *testing.T) {
	const failed, pending = pb.Status_STATUS_FAILED, pb.Status_STATUS_PENDING
	for name, test := range map[string]struct {
		exit           *pb.StoredExit
		lostTime       int64
		status         pb.Status
		failedAttempts uint32
		memoryBytes    int64
	}{
		"success of a later attempt":  {&pb.StoredExit{AttemptNumber: 3}, minute, pb.Status_STATUS_SUCCEEDED, 2, 1_000},
		"exit code in retry_on":       {&pb.StoredExit{AttemptNumber: 1, ExitCode: 75}, minute, pending, 1, 1_000},
		"exit code outside retry_on":  {&pb.StoredExit{AttemptNumber: 1, ExitCode: 1}, minute, failed, 1, 1_000},
		"last attempt":                {&pb.StoredExit{AttemptNumber: 3, ExitCode: 75}, minute, failed, 3, 1_000},
		"no time for another attempt": {&pb.StoredExit{AttemptNumber: 1, ExitCode: 75}, 11 * hour, failed, 1, 1_000},
		"out of memory":               {&pb.StoredExit{AttemptNumber: 1, ExitCode: 137, IsOutOfMemory: true}, minute, pending, 1, 2_000},
		"suspected cell":              {&pb.StoredExit{AttemptNumber: 1, ExitCode: 1, SuspectsCell: true}, minute, pending, 0, 1_000},
		"suspected cell once more":    {&pb.StoredExit{AttemptNumber: 1, ExitCode: 1, SuspectsCell: true, SuspectedRestartCount: 2}, minute, failed, 1, 1_000},
		"timeout at the limit":        {&pb.StoredExit{AttemptNumber: 1, ExitCode: -1, IsTimedOut: true, WorkDone: 100 * watt * minute}, minute, failed, 1, 1_000},
		"timeout at a raised limit":   {&pb.StoredExit{AttemptNumber: 1, ExitCode: -1, IsTimedOut: true, WorkDone: 100 * watt * second}, minute, pending, 0, 1_000},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, len(restoredCells), 1)
			task := s.submit("job", 100, minute, 10*hour, asProgram, withMemory(1_000), func(spec *pb.Spec) {
				spec.MaxAttempts, spec.Retry = 3, &pb.RetryPolicy{ExitCodes: []int32{75}, MaxMemoryBytes: 4_000}
			})
			s.restore(test.lostTime)

			s.sendInventories(withAncestry(newStoredResult(task, 1, 1, 0, test.exit), 1, nil))

			s.expectStatus("job", test.status)
			expectEqual(t, "failed attempts", s.tasks["job"].FailedAttempts, test.failedAttempts)
			s.execute(newFinishCommand(false)) // This repeats the adoption.
			expectEqual(t, "failed attempts at the end", s.tasks["job"].FailedAttempts, test.failedAttempts)
			expectEqual(t, "memory", s.tasks["job"].Spec.MemoryBytes, test.memoryBytes)
		})
	}
}

func TestRestoreFollowsRetryOnForAResultWithoutAncestry(t *testing.T) {
	for exitCode, expected := range map[int32]pb.Status{0: pb.Status_STATUS_FAILED, 1: pb.Status_STATUS_FAILED, 75: pb.Status_STATUS_PENDING} {
		s := newTestShard(t, len(restoredCells), 1)
		task := s.submit("job", 100, minute, 10*hour, asProgram, func(spec *pb.Spec) { spec.MaxAttempts, spec.Retry = 3, &pb.RetryPolicy{ExitCodes: []int32{75}} })
		s.restore(minute)

		s.sendInventories(newStoredResult(task, 1, 1, 0, &pb.StoredExit{AttemptNumber: 1, ExitCode: exitCode, Failure: "a declared output is missing"}))

		s.expectStatus("job", expected)
	}
}

func TestRestoreKeepsTheAttemptsThatTheLostHistoryHadCounted(t *testing.T) {
	withAttempts := func(spec *pb.Spec) { spec.MaxAttempts = 3 }
	lost := newTestShard(t, len(restoredCells), 1)
	lost.submit("job", 100, minute, 10*hour, asProgram, withAttempts)
	for range 2 {
		lost.failTask("job")
		lost.advance(10 * second)
	}
	s, task := newRestoredShard(t, 3)
	inventory := &pb.InventoryReport{}
	for _, logs := range lost.state.Object(task.Id).UnsavedLogs {
		inventory.DiscardedInstances = append(inventory.DiscardedInstances, &pb.DiscardedInstance{TaskId: task.Id, Tenant: task.Tenant, Logs: logs})
	}
	// The attempts of another run of the task do not count.
	inventory.DiscardedInstances = append(inventory.DiscardedInstances,
		&pb.DiscardedInstance{TaskId: task.Id, Tenant: task.Tenant, Logs: &pb.UnsavedLogs{Epoch: 9, Cell: task.Cell, FailedAttempts: 3, RequeueCount: 1}})

	s.finishRestoreWith(inventory)

	expectEqual(t, "failed attempts", s.tasks["job"].FailedAttempts, 2)
}

func TestRestoreRepeatsTheCancellationOfAJobThatUsedItsGrant(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.setLinkPlanSetting(&pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + 20*second}, {Start: s.now + 120*second, BitsPerSecond: 1e9}}})
	s.submit("job", 100, minute, 10*hour, asProgram, onCell("p0-c0"))
	s.advance(19 * second)
	task, cancelledAt := s.tasks["job"], s.now
	expectEqual(t, "reset epoch", ledger.GetDispatch(task).GetResetEpoch(), 2)
	inventory := s.loseCommands(newJobCancellation())
	s.restore(minute)
	inventory.Versions = []*pb.StoredVersion{withAncestry(newStoredResult(task, 2, 1, 1, &pb.StoredExit{AttemptNumber: 1}), 1, nil)}

	s.finishRestoreWith(inventory)

	s.expectStatus("job", pb.Status_STATUS_CANCELLED)
	expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 0)
	expectEqual(t, "finish time", s.tasks["job"].FinishedAt, cancelledAt)
}

func TestRestoredStageIsNotDeferredAfterItsDeadline(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.submit("producer", 100, minute, 10*hour, dependingOn())
	stage := s.submit("stage", 100, minute, 10*minute, asProgram, dependingOn("producer"))
	s.restore(hour)
	s.sendInventories(newStoredCheckpoint(stage, 1, 1, 1))
	version := s.tasks["stage"].Decision.Version

	s.execute(newFinishCommand(false))
	s.advance(10 * second)

	expectEqual(t, "version of the rejection", s.expectDecision("stage", rejected, "LEDGER_RESTORED").Version, version+1)
}
