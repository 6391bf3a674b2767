package planner

import (
	"errors"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// offerResult reports the end of a fenced instance, and returns the refusal.
func (s *testShard) offerResult(cell string, taskID, epoch uint64) pb.Refusal {
	offer := &pb.Report{Cell: cell, Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: &pb.Instance{TaskId: taskID, Epoch: epoch}}}}
	return s.tryCommand(&pb.Command{Kind: &pb.Command_Report{Report: offer}}).Refusal
}

func TestRestoreCollectsTheResultOfAnInstanceThatTheBackupLacks(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram, onCell(restoredCells[1]))
	s.restore(minute)
	expectEqual(t, "refusal of the offer", s.offerResult(restoredCells[0], task.Id, 3), pb.Refusal_REFUSAL_CONFLICT)
	expectEqual(t, "refusal of an earlier instance", s.offerResult(restoredCells[2], task.Id, 2), pb.Refusal_REFUSAL_STALE_EPOCH)
	s.sendInventories(newStoredCheckpoint(task, 1, 1, 1), newStoredResult(task, 3, 2, 2, &pb.StoredExit{}))

	s.execute(newFinishCommand(true))

	expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["job"]), true)
	expectEqual(t, "cell", s.tasks["job"].Cell, restoredCells[0])
}

func TestRestoreKeepsAStageThatRanBehindProducersWithoutData(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.submit("first", 100, minute, 10*hour, dependingOn())
	second := s.submit("second", 100, minute, 10*hour, dependingOn("first"))
	stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("second"))
	s.restore(minute)
	result := withAncestry(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), 1, nil)
	result.Checkpoint.Ancestry.ProducerResults = []*pb.ProducerResult{{TaskId: second.Id}}

	s.sendInventories(nil, result)
	s.repeatDueInventories()

	for _, name := range []string{"first", "second", "stage"} {
		s.expectStatus(name, pb.Status_STATUS_SUCCEEDED)
	}
}

func TestRestoredTaskWithoutDataAwaitsItsCell(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.publish("p1-c0", 10)
	s.publish("p2-c0", 10)
	task := s.submit("job", 100, minute, 10*hour)
	s.restore(minute)

	s.sendInventory("p1-c0", &pb.InventoryReport{})
	s.publish("p1-c0", 2000)
	s.advanceHearing(second, "p1-c0")
	s.expectStatus("job", pb.Status_STATUS_PENDING)

	s.offerResult(task.Cell, task.Id, task.Epoch)
	expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["job"]), true)
}

func TestRestoreInfersNoSuccessOfADependencyThatMayHaveFailed(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.submit("optional", 100, minute, 10*hour, dependingOn())
	producer := s.submit("producer", 100, minute, 10*hour, dependingOn("optional"), func(spec *pb.Spec) {
		spec.Pipeline.Tolerance = &pb.FailureTolerance{MaxFailedCount: 1}
	})
	stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("producer"))
	s.restore(minute)
	result := withAncestry(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), 1, nil)
	result.Checkpoint.Ancestry.ProducerResults = []*pb.ProducerResult{{TaskId: producer.Id}}

	s.sendInventories(nil, result)
	s.repeatDueInventories()

	s.expectStatus("stage", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "whether the optional dependency has ended", ledger.IsFinished(s.tasks["optional"]), false)
}

func TestFailureThatARestoreHasCountedUsesNoSecondAttempt(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram, onCell(restoredCells[0]), func(spec *pb.Spec) {
		spec.MaxAttempts, spec.Platforms = 2, []string{"p0"}
	})
	s.restore(minute)
	failure := withAncestry(newStoredResult(task, 1, 1, 0, &pb.StoredExit{AttemptNumber: 1, ExitCode: 1}), 1, nil)
	for _, cell := range restoredCells[1:] {
		s.sendInventory(cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{failure}})
	}
	s.execute(newFinishCommand(true))
	expectEqual(t, "failed attempts after the restore", s.tasks["job"].FailedAttempts, 1)

	// The job's cell has not seen the restore, and offers the same failure.
	s.publish(task.Cell, 10)
	s.register(task.Cell, s.state.Cell(task.Cell).Record.Agent)
	s.offerResult(task.Cell, task.Id, 1)
	expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["job"]), true)
	s.execute(newExitCommand(s.tasks["job"], &pb.ExitReport{ExitCode: 1}))

	s.expectStatus("job", pb.Status_STATUS_PENDING)
	expectEqual(t, "failed attempts", s.tasks["job"].FailedAttempts, 1)
}

func TestRestoreCollectsAStageBehindAProducerThatIsCollected(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	producer := s.submit("producer", 100, minute, 10*hour, asProgram, onCell(restoredCells[0]), dependingOn())
	stage := s.submit("stage", 100, minute, 2*minute+30*second, asProgram, dependingOn("producer"))
	s.restore(2 * minute) // The stage has no time to run again.
	produced := newStoredResult(producer, 1, 2, 2, &pb.StoredExit{})
	s.offerResult(producer.Cell, producer.Id, 1)
	s.offerResult(producer.Cell, stage.Id, 1)
	s.sendInventories(newStoredCheckpoint(producer, 1, 1, 1), produced, withProducerResult(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), produced))

	s.execute(newFinishCommand(true)) // The producer's result has not been copied.
	s.settle()
	expectEqual(t, "whether the stage is collecting", ledger.IsCollecting(s.tasks["stage"]), true)
	s.reportVersion(newStoredResult(producer, s.tasks["producer"].Epoch, 2, 2, &pb.StoredExit{}), false)
	s.settle()
	s.reportVersion(withProducerResult(newStoredResult(stage, s.tasks["stage"].Epoch, 1, 1, &pb.StoredExit{}), produced), false)

	s.expectStatus("stage", pb.Status_STATUS_SUCCEEDED)
}

func TestRestoredDispatchRunsAgainIfTheCellWithItsResultDies(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.setLinkPlanSetting(&pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + 20*second}, {Start: s.now + 40*second, BitsPerSecond: 1e9}}})
	s.submit("job", 100, hour, 10*hour, asProgram, func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })
	s.advance(19 * second)
	task := s.tasks["job"]
	expectEqual(t, "epoch of the dispatch", ledger.GetDispatch(task).GetEpoch(), 1)
	s.restore(minute)
	s.offerResult(task.Cell, task.Id, 1)
	survivors := slices.DeleteFunc([]string{"p0-c0", "p0-c1", "p1-c0", "p1-c1"}, func(cell string) bool { return cell == task.Cell })
	for _, cell := range survivors {
		s.sendInventory(cell, &pb.InventoryReport{})
	}

	s.execute(newFinishCommand(true))
	s.advanceHearing(10*minute, survivors...)

	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["job"]), false)
}

func TestRejectionAwaitsTheSilentCellOfARestoredDispatch(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.setLinkPlanSetting(&pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + 20*second}, {Start: s.now + 40*second, BitsPerSecond: 1e9}}})
	s.submit("job", 100, 2*minute, 5*minute, asProgram, func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })
	s.advance(19 * second)
	s.restore(minute)
	s.sendInventory("p0-c0", &pb.InventoryReport{})
	s.sendInventory("p1-c0", &pb.InventoryReport{})
	s.publish("p0-c0", 10)
	s.execute(newFinishCommand(false))
	s.advanceHearing(30*second, "p0-c0", "p1-c0") // The cell has stopped the job.

	s.advanceHearing(2*minute, "p1-c0") // Its disk may be rolled back meanwhile.

	expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["job"]), true)
}

func TestRestoreKeepsThePointOfAStageBehindAProducerThatIsCollected(t *testing.T) {
	for name, test := range map[string]struct {
		committedSequence uint64
		expectsPoint      bool
	}{"result that the stage has read": {2, true}, "another result": {3, false}} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, len(restoredCells), 1)
			producer := s.submit("producer", 100, minute, 10*hour, asProgram, onCell(restoredCells[0]), dependingOn())
			stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("producer"))
			s.restore(minute)
			produced := newStoredResult(producer, 1, 2, 2, &pb.StoredExit{})
			s.offerResult(producer.Cell, producer.Id, 1)
			s.sendInventories(newStoredCheckpoint(producer, 1, 1, 1), produced, withProducerResult(newStoredCheckpoint(stage, 1, 1, 0), produced))

			s.execute(newFinishCommand(true)) // The producer's result has not been copied.
			expectEqual(t, "whether the stage is blocked", ledger.IsBlocked(s.tasks["stage"]), true)
			committed := newStoredResult(producer, s.tasks["producer"].Epoch, test.committedSequence, 2, &pb.StoredExit{})
			expectEqual(t, "refusal of the producer", s.reportVersion(committed, false), pb.Refusal_REFUSAL_NONE)
			s.advanceHearing(5*second, restoredCells...)

			s.expectStatus("stage", pb.Status_STATUS_STARTED)
			expectEqual(t, "whether the stage has a resume point", ledger.GetResumePoint(s.tasks["stage"]) != nil, test.expectsPoint)
		})
	}
}

func TestRestoreAdoptsTheLastCopyOfAResultThatItsCellHasLost(t *testing.T) {
	for exitCode, expected := range map[int32]pb.Status{0: pb.Status_STATUS_SUCCEEDED, 1: pb.Status_STATUS_FAILED} {
		s := newTestShard(t, len(restoredCells), 1)
		task := s.submit("job", 100, minute, 10*hour, asProgram, onCell(restoredCells[0]))
		s.restore(minute)
		checkpoint := withAncestry(newStoredCheckpoint(task, 1, 1, 1), 7, nil)
		result := withAncestry(newStoredResult(task, 1, 2, 2, &pb.StoredExit{ExitCode: exitCode}), 7, nil)
		// The job's cell was rolled back, and the other holder has missed the acknowledgement. It is in a gap at the last inventory.
		s.sendInventory(restoredCells[1], &pb.InventoryReport{Versions: []*pb.StoredVersion{checkpoint, result}})
		s.advanceHearing(30 * second)
		for _, cell := range []string{restoredCells[0], restoredCells[2]} {
			s.sendInventory(cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{checkpoint}})
		}

		s.expectRefusal(newFinishCommand(false), pb.Refusal_REFUSAL_WRONG_STATE, "is not connected")
		s.register(restoredCells[1], s.state.Cell(restoredCells[1]).Record.Agent)
		s.execute(newFinishCommand(false))

		s.expectStatus("job", expected)
	}
}

func TestLedgerRequiresAStageBehindARestoredTaskWithoutData(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	unrelated := s.submit("unrelated", 100, minute, 10*hour, dependingOn())
	first := s.submit("first", 100, minute, 10*hour, dependingOn())
	second := s.submit("second", 100, minute, 10*hour, dependingOn("first"))
	stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("second"))
	s.restore(minute)
	result := withAncestry(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), 1, nil)
	result.Checkpoint.Ancestry.ProducerResults = []*pb.ProducerResult{{TaskId: second.Id}}
	s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: []*pb.StoredVersion{result}})
	commitSuccess := func(id uint64, consumerIDs ...uint64) error {
		task := lifecycle.CopyTask(s.state.Task(id))
		task.Status, task.Reservation = pb.Status_STATUS_SUCCEEDED, nil
		transaction := s.planner.committer.NewTransaction(s.now, task)
		transaction.ConsumerIds = consumerIDs
		defer s.planner.TakeErrors()
		return s.planner.committer.Commit(transaction)
	}

	for name, err := range map[string]error{
		"no consumer":                    commitSuccess(first.Id),
		"a stage that has not read it":   commitSuccess(first.Id, stage.Id),
		"a consumer without a version":   commitSuccess(first.Id, second.Id),
		"a consumer that needs no other": commitSuccess(unrelated.Id, stage.Id, second.Id),
	} {
		if !errors.Is(err, ledger.ErrEpochMismatch) {
			t.Errorf("%s: error = %v, expected %v", name, err, ledger.ErrEpochMismatch)
		}
	}
	require.NoError(t, commitSuccess(first.Id, stage.Id, second.Id))
}

// repeatDueInventories has each cell that was asked to fetch a version list versions.
func (s *testShard) repeatDueInventories(versions ...*pb.StoredVersion) {
	s.Helper()
	for _, cell := range restoredCells {
		if s.state.Cell(cell).Record.Reconciliation == pb.Reconciliation_RECONCILIATION_INVENTORY_DUE {
			s.sendInventory(cell, &pb.InventoryReport{Versions: versions})
		}
	}
}

func TestRestoreCopiesTheResultOfAStageBeforeItSucceeds(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	producer := s.submit("producer", 100, minute, 10*hour, dependingOn())
	stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("producer"))
	s.restore(minute)
	result := withAncestry(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), 1, nil)
	result.Checkpoint.Ancestry.ProducerResults = []*pb.ProducerResult{{TaskId: producer.Id}}

	s.sendInventories(nil, result)
	s.repeatDueInventories(result)

	s.expectStatus("stage", pb.Status_STATUS_SUCCEEDED)
	copies := slices.DeleteFunc(slices.Clone(s.state.Object(stage.Id).Replicas), func(replica *pb.Replica) bool { return !replica.Verified })
	expectEqual(t, "copies of the result", len(copies), ledger.RequiredCopies)
}

func TestRestoreCommitsNoResultOfAStageThatItCouldNotCopy(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	producer := s.submit("producer", 100, minute, 10*hour, dependingOn())
	stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("producer"))
	s.restore(minute)
	result := withAncestry(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), 1, nil)
	result.Checkpoint.Ancestry.ProducerResults = []*pb.ProducerResult{{TaskId: producer.Id}}

	s.sendInventories(nil, result)
	s.repeatDueInventories()

	var violation error
	if s.tasks["stage"].Status == pb.Status_STATUS_SUCCEEDED {
		violation = errors.New("the stage has succeeded with one copy of its result")
	}
	require.ExpectedFailure(t, "restore-commits-sole-copy", violation)
}
