package planner

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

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
	s.repeatDueInventories(result)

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
	s.repeatDueInventories(result)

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

// completeRequestedFetches has each cell that was asked to fetch versions list them.
func (s *testShard) completeRequestedFetches() {
	s.Helper()
	for _, cell := range restoredCells {
		inventory := &pb.InventoryReport{}
		for _, task := range s.state.Tasks() {
			listed := &pb.ListedVersions{}
			require.NoError(s, proto.Unmarshal(s.state.Setting(ledger.MakeListedVersionsKey(task.Id)).GetValue(), listed))
			for _, version := range listed.Versions {
				if ledger.CompareVersions(ledger.FindReplica(s.state.Object(task.Id), cell).GetFetchingResult(), version.Checkpoint.Content) == 0 {
					inventory.Versions = append(inventory.Versions, &pb.StoredVersion{ObjectId: task.Id, Tenant: task.Tenant, RequestId: task.RequestId, Checkpoint: version.Checkpoint})
				}
			}
		}
		if s.state.Cell(cell).Record.Reconciliation == pb.Reconciliation_RECONCILIATION_INVENTORY_DUE {
			s.sendInventory(cell, inventory)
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

func TestRestoreCollectsTheResultOfAStageThatItCouldNotCopy(t *testing.T) {
	for name, isDisconnected := range map[string]bool{"fetches fail": false, "cell is disconnected": true} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, len(restoredCells), 1)
			producer := s.submit("producer", 100, minute, 10*hour, dependingOn())
			stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("producer"))
			s.restore(minute)
			result := withAncestry(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), 1, nil)
			result.Checkpoint.Ancestry.ProducerResults = []*pb.ProducerResult{{TaskId: producer.Id}}
			s.offerResult(restoredCells[0], stage.Id, 1)

			s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: []*pb.StoredVersion{result}})
			if isDisconnected {
				s.advanceHearing(30 * second)
			}
			for _, cell := range restoredCells[1:] {
				s.sendInventory(cell, &pb.InventoryReport{})
			}
			s.repeatDueInventories()
			s.execute(newFinishCommand(false))

			expectEqual(t, "committed outputs", s.tasks["stage"].Checkpoint.GetOutputCount(), 0)
			s.register(restoredCells[0], s.state.Cell(restoredCells[0]).Record.Agent)
			s.offerResult(restoredCells[0], stage.Id, 1)
			expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["stage"]), true)
		})
	}
}

func TestRestoreCommitsTheFirstOutputsOfAJobOnlyWithTheirCopies(t *testing.T) {
	for name, test := range map[string]struct {
		holderCount                 int
		failsToFetch                bool
		expectedHolders, pointCount int
	}{
		"one copy":                  {holderCount: 1, expectedHolders: ledger.RequiredCopies},
		"two copies":                {holderCount: 2, expectedHolders: ledger.RequiredCopies},
		"one copy, fetches fail":    {holderCount: 1, failsToFetch: true, pointCount: 1},
		"two copies, a fetch fails": {holderCount: 2, failsToFetch: true, expectedHolders: 2},
	} {
		t.Run(name, func(t *testing.T) {
			s, task := newRestoredShard(t, 1)
			version := withAncestry(withOutputs(newStoredCheckpoint(task, 1, 1, 1), "first"), 1, nil)

			for index, cell := range restoredCells {
				inventory := &pb.InventoryReport{}
				if index < test.holderCount {
					inventory.Versions = []*pb.StoredVersion{version}
				}
				s.sendInventory(cell, inventory)
			}
			if test.failsToFetch {
				s.repeatDueInventories()
			}
			s.completeRequestedFetches()

			expectEqual(t, "holders of the checkpoint", len(s.tasks["job"].Checkpoint.GetHolders()), test.expectedHolders)
			expectEqual(t, "point count", len(ledger.GetPoints(s.tasks["job"])), test.pointCount)
		})
	}
}

func TestCopyThatARestoreRequestsShowsNoSuccessOfAProducer(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	producer := s.submit("producer", 100, minute, 10*hour, asProgram, dependingOn())
	stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("producer"))
	s.restore(minute)
	result := withProducerResult(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), newStoredResult(producer, 1, 1, 1, nil))

	s.sendInventories(nil, result)
	s.completeRequestedFetches()
	s.execute(newFinishCommand(false))

	expectEqual(t, "whether the stage is blocked", ledger.IsBlocked(s.tasks["stage"]), true)
	s.expectStatus("stage", pb.Status_STATUS_PENDING)
}

func TestRestoreKeepsAResultThatACellHasStoredAgainWithOneCopy(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	result, repeated := withAncestry(newStoredResult(task, 1, 5, 1, &pb.StoredExit{}), 1, nil), newStoredResult(task, 3, 6, 1, &pb.StoredExit{})
	repeated.Checkpoint.Ancestry = result.Checkpoint.Ancestry

	s.sendInventories(result, repeated)
	s.repeatDueInventories()

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "holders of the result", len(s.tasks["job"].Checkpoint.Holders), ledger.RequiredCopies)
}

func TestReturnOfTheCellWithItsPointDoesNotStartABlockedStage(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	producer := s.submit("producer", 100, minute, 10*hour, asProgram, onCell(restoredCells[0]), dependingOn())
	stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("producer"))
	s.restore(minute)
	produced := newStoredResult(producer, 1, 2, 2, &pb.StoredExit{})
	s.offerResult(producer.Cell, producer.Id, 1)
	point := withProducerResult(newStoredCheckpoint(stage, 1, 1, 0), produced)
	point.Checkpoint.WorkDone = 100 * watt * 30 * second
	s.sendInventories(newStoredCheckpoint(producer, 1, 1, 1), produced, point)
	s.execute(newFinishCommand(true))

	s.advanceHearing(30*second, restoredCells[1:]...)
	s.register(restoredCells[0], s.state.Cell(restoredCells[0]).Record.Agent)
	s.advanceHearing(second, restoredCells...)

	s.expectStatus("stage", pb.Status_STATUS_PENDING)
	expectEqual(t, "point count", len(ledger.GetPoints(s.tasks["stage"])), 1)
}

func TestLostUpdateOfADeadlineKeepsAJobThatHasExitedSinceTheRestore(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, 10*second, 10*hour, func(spec *pb.Spec) { spec.EarliestStart = s.now + 5*second })
	deadline := s.now + 40*second
	inventory := s.loseCommands(newUpdateCommand("job", &pb.Amendment{Deadline: deadline}))
	s.restore(second)
	s.sendInventory(restoredCells[1], &pb.InventoryReport{})
	s.advanceHearing(10*second, restoredCells[1])
	s.expectStatus("job", pb.Status_STATUS_STARTED)
	epoch := s.tasks["job"].Epoch
	s.advanceHearing(5*second, restoredCells[1])
	s.offerResult(restoredCells[1], task.Id, epoch)
	s.advanceHearing(30*second, restoredCells[1])

	s.sendInventory(restoredCells[0], inventory)
	s.sendInventory(restoredCells[2], &pb.InventoryReport{})

	expectEqual(t, "deadline", s.tasks["job"].Spec.Deadline, deadline)
	expectEqual(t, "epoch", s.tasks["job"].Epoch, epoch)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
}

func TestRestoreCommitsTheLastCopyOfAFirstCheckpointThatItsCellHasLost(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram, onCell(restoredCells[1]))
	s.restore(minute)

	s.sendInventories(nil, withAncestry(withOutputs(newStoredCheckpoint(task, 1, 1, 1), "first"), 7, nil))
	s.repeatDueInventories()

	expectEqual(t, "committed outputs", s.tasks["job"].Checkpoint.GetOutputCount(), 1)
}

func TestRestoreKeepsTheEndOfATaskWithoutData(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour)
	inventory := s.loseCommands(newExitCommand(task, &pb.ExitReport{}))
	s.restore(minute)

	s.finishRestoreWith(inventory)

	var violation error
	if status := s.tasks["job"].Status; status != pb.Status_STATUS_SUCCEEDED {
		violation = fmt.Errorf("status = %v, expected the success", status)
	}
	require.ExpectedFailure(t, "restore-forgets-later-work", violation)
}

func TestRestoreCollectsTheUncopiedResultOfAStageThatHasToleratedAFailure(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.submit("optional", 100, minute, 10*hour, asProgram, dependingOn())
	stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("optional"), func(spec *pb.Spec) {
		spec.Pipeline.Tolerance = &pb.FailureTolerance{MaxFailedCount: 1}
	})
	s.restore(minute)
	result := withAncestry(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), 1, nil)
	result.FailedDependencyMask = []byte{1}
	s.offerResult(restoredCells[0], stage.Id, 1)
	s.sendInventories(nil, result)
	s.repeatDueInventories()

	s.execute(newFinishCommand(false))

	expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["stage"]), true)
	expectEqual(t, "whether the stage is blocked", ledger.IsBlocked(s.tasks["stage"]), false)
}

func TestRestoreCommitsASingleCopyIfOnlyTwoCellsAreInService(t *testing.T) {
	s := newTestShard(t, 2, 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	s.restore(minute)

	s.sendInventory("p0-c0", &pb.InventoryReport{Versions: []*pb.StoredVersion{withAncestry(withOutputs(newStoredCheckpoint(task, 1, 1, 1), "first"), 1, nil)}})
	s.sendInventory("p1-c0", &pb.InventoryReport{})
	s.execute(newFinishCommand(true))

	expectEqual(t, "committed outputs", s.tasks["job"].Checkpoint.GetOutputCount(), 1)
}

func TestCellKeepsTheResultOfAFinishedTaskUntilItsInventory(t *testing.T) {
	s, producer, _ := newRestoredPipeline(t)

	expectEqual(t, "refusal before the inventory", s.offerResult(restoredCells[0], producer.Id, producer.Epoch+1), pb.Refusal_REFUSAL_CONFLICT)
	s.sendInventory(restoredCells[0], &pb.InventoryReport{})
	expectEqual(t, "refusal after it", s.offerResult(restoredCells[0], producer.Id, producer.Epoch+1), pb.Refusal_REFUSAL_STALE_EPOCH)
}
