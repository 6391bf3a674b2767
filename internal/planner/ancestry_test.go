package planner

import (
	"errors"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// withAncestry returns version as a capture by the process with bootID, whose execution began at ancestor, which may be nil.
func withAncestry(version *pb.StoredVersion, bootID uint64, ancestor *pb.StoredVersion) *pb.StoredVersion {
	content := version.Checkpoint.Content
	version.Checkpoint.Ancestry = &pb.Ancestry{Executions: append(
		append([]*pb.Execution(nil), ancestor.GetCheckpoint().GetAncestry().GetExecutions()...), &pb.Execution{Epoch: content.Epoch, BootId: bootID, Sequence: content.Sequence},
	)}
	return version
}

func withProducerResult(version, result *pb.StoredVersion) *pb.StoredVersion {
	withAncestry(version, 1, nil).Checkpoint.Ancestry.ProducerResults = []*pb.ProducerResult{{TaskId: result.ObjectId, ResultTree: result.Checkpoint.Content.ResultTree}}
	return version
}

// reportVersion reports version with the receipt of every replica: as an exit if it has one, and otherwise as a checkpoint or a recovery point.
func (s *testShard) reportVersion(version *pb.StoredVersion, isRecoveryPoint bool) pb.Refusal {
	task, checkpoint := s.state.Task(version.ObjectId), ledger.CopyMessage(version.Checkpoint)
	for range checkpoint.OutputCount - task.Checkpoint.GetOutputCount() {
		checkpoint.NewOutputs = append(checkpoint.NewOutputs, &umbrav1.Output{})
	}
	var receipts []*pb.Receipt
	for _, replica := range s.state.Object(task.Id).Replicas {
		receipts = append(receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	if version.Exit != nil {
		return s.tryCommand(newExitCommand(task, &pb.ExitReport{Result: checkpoint, Receipts: receipts})).Refusal
	}
	report := &pb.CheckpointReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, Checkpoint: checkpoint, Receipts: receipts, IsRecoveryPoint: isRecoveryPoint}
	return s.tryCommand(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Checkpoint{Checkpoint: report}}}}).Refusal
}

// newShardWithCheckpoint returns a shard whose program "job" has the checkpoint 1/2 with one output, from the process with the boot ID 1.
func newShardWithCheckpoint(t *testing.T) (*testShard, *pb.Task) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	expectEqual(t, "refusal of the first checkpoint", s.reportVersion(withAncestry(newStoredCheckpoint(task, 1, 2, 1), 1, nil), false), pb.Refusal_REFUSAL_NONE)
	return s, s.tasks["job"]
}

func (s *testShard) expectVersion(name string, version *pb.Checkpoint, epoch, sequence uint64) {
	s.Helper()
	expectEqual(s.TB, "version of the "+name, [2]uint64{version.GetContent().GetEpoch(), version.GetContent().GetSequence()}, [2]uint64{epoch, sequence})
}

func TestSecondExecutionOfAnEpochIsFencedAndCommitsNothing(t *testing.T) {
	for _, kind := range []string{"checkpoint", "point", "result"} {
		t.Run(kind, func(t *testing.T) {
			s, task := newShardWithCheckpoint(t)
			version := newStoredCheckpoint(task, 1, 90, 2)
			if kind == "result" {
				version = newStoredResult(task, 1, 90, 2, &pb.StoredExit{})
			}

			expectEqual(t, "refusal", s.reportVersion(withAncestry(version, 2, nil), kind == "point"), pb.Refusal_REFUSAL_STALE_EPOCH)

			s.expectVersion("resume point", ledger.GetResumePoint(s.tasks["job"]), 1, 2)
			expectEqual(t, "whether the instance is fenced", s.tasks["job"].Epoch > task.Epoch, true)
			expectEqual(t, "whether its result can be collected", ledger.MayCollect(s.tasks["job"], task.Cell, task.Epoch), false)
		})
	}
}

func TestResultThatPrecedesThePointOfAnotherExecutionIsCollected(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	expectEqual(t, "refusal of the point", s.reportVersion(withAncestry(newStoredCheckpoint(task, 1, 90, 1), 2, nil), true), pb.Refusal_REFUSAL_NONE)

	expectEqual(t, "refusal", s.reportVersion(withAncestry(newStoredResult(task, 1, 50, 1, &pb.StoredExit{}), 1, nil), false), pb.Refusal_REFUSAL_STALE_EPOCH)

	collected := newStoredResult(task, s.tasks["job"].Epoch, 51, 1, &pb.StoredExit{})
	collected.Checkpoint.Ancestry = &pb.Ancestry{Executions: []*pb.Execution{{Epoch: 1, BootId: 1, Sequence: 50}}}
	expectEqual(t, "refusal of the collection", s.reportVersion(collected, false), pb.Refusal_REFUSAL_NONE)
	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}

func TestLateReportOfTheSameExecutionFencesNothing(t *testing.T) {
	s, task := newShardWithCheckpoint(t)

	expectEqual(t, "refusal", s.reportVersion(withAncestry(newStoredCheckpoint(task, 1, 1, 1), 1, nil), false), pb.Refusal_REFUSAL_CONFLICT)

	expectEqual(t, "refusal of the next version", s.reportVersion(withAncestry(newStoredCheckpoint(task, 1, 3, 1), 1, nil), false), pb.Refusal_REFUSAL_NONE)
}

func TestLedgerRefusesAnotherBranchDuringAReconciliation(t *testing.T) {
	s, task := newShardWithCheckpoint(t)
	s.restore(minute)
	next := lifecycle.CopyTask(s.state.Task(task.Id))
	next.Checkpoint, next.Phase = withAncestry(newStoredCheckpoint(task, 1, 90, 1), 2, nil).Checkpoint, ledger.ComputePhase(next)

	if _, err := s.state.Apply(s.planner.committer.NewTransaction(s.now, next)); !errors.Is(err, ledger.ErrVersionMismatch) {
		t.Errorf("error = %v, expected %v", err, ledger.ErrVersionMismatch)
	}
}

func TestRestoreDoesNotJoinTwoAttempts(t *testing.T) {
	s, task := newRestoredShard(t, 2)
	// The first attempt has copied a version with an output, and has failed before its acknowledgement.
	discarded, point := withAncestry(newStoredCheckpoint(task, 1, 1, 1), 1, nil), withAncestry(newStoredCheckpoint(task, 3, 2, 1), 1, nil)

	s.sendInventories(discarded, point)
	s.repeatDueInventories(point)
	s.execute(newFinishCommand(true))

	s.expectVersion("checkpoint", s.tasks["job"].Checkpoint, 3, 2)
}

func TestRestoreKeepsAnAncestorWithMoreCopiesAsTheCheckpoint(t *testing.T) {
	s, task := newRestoredShard(t, 2)
	ancestor := withAncestry(newStoredCheckpoint(task, 1, 1, 1), 1, nil)

	s.sendInventories(ancestor, withAncestry(newStoredCheckpoint(task, 3, 2, 1), 1, ancestor))

	s.expectVersion("checkpoint", s.tasks["job"].Checkpoint, 1, 1)
	s.expectVersion("resume point", ledger.GetResumePoint(s.tasks["job"]), 3, 2)
}

func TestRestoreIgnoresAClaimThatDoesNotContinueACopiedVersion(t *testing.T) {
	for name, exit := range map[string]*pb.StoredExit{"checkpoint": nil, "success": {}, "failure": {ExitCode: 1}} {
		for _, isClaimCopied := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				s, task := newRestoredShard(t, 1)
				acknowledged, claimed := withAncestry(newStoredCheckpoint(task, 2, 10, 1), 1, nil), withAncestry(newStoredResult(task, 2, 90, 1, &pb.StoredExit{}), 2, nil)
				acknowledged.Exit, claimed.Checkpoint.Ancestry.ClaimingCell = exit, restoredCells[0]

				// The disk of the first cell is from before that acknowledgement.
				s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: []*pb.StoredVersion{claimed}})
				for _, cell := range restoredCells[1:] {
					inventory := &pb.InventoryReport{Versions: []*pb.StoredVersion{acknowledged}}
					if isClaimCopied {
						inventory.Versions = append(inventory.Versions, claimed)
					}
					s.sendInventory(cell, inventory)
				}
				s.repeatDueInventories()

				s.expectVersion("resume point", ledger.GetResumePoint(s.tasks["job"]), 2, 10)
			})
		}
	}
}

func TestRestorePrefersAClaimOnlyIfItsCellHasLearnedOfItsAcknowledgement(t *testing.T) {
	for hasDeletedResumePoint, expectedEpoch := range map[bool]uint64{false: 1, true: 2} {
		s, task := newRestoredShard(t, 1)
		resumePoint, other := withAncestry(newStoredCheckpoint(task, 1, 4, 1), 1, nil), withAncestry(newStoredResult(task, 1, 6, 2, &pb.StoredExit{}), 1, nil)
		claimed := withAncestry(newStoredResult(task, 2, 90, 2, &pb.StoredExit{}), 2, resumePoint)
		claimed.Checkpoint.Ancestry.ClaimingCell = restoredCells[0]
		ownVersions := []*pb.StoredVersion{claimed}
		if !hasDeletedResumePoint {
			ownVersions = append(ownVersions, resumePoint)
		}

		s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: ownVersions})
		s.sendInventory(restoredCells[1], &pb.InventoryReport{Versions: []*pb.StoredVersion{claimed}})
		s.sendInventory(restoredCells[2], &pb.InventoryReport{Versions: []*pb.StoredVersion{other, claimed}})
		s.completeRequestedFetches()

		expectEqual(t, "epoch of the result", s.tasks["job"].Checkpoint.GetContent().GetEpoch(), expectedEpoch)
	}
}

func TestRestorePrefersACollectedClaimToTheSuccessBeforeARollback(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	other, collected := withAncestry(newStoredResult(task, 1, 6, 2, &pb.StoredExit{}), 1, nil), withAncestry(newStoredResult(task, 4, 91, 2, &pb.StoredExit{}), 2, nil)
	ancestry := collected.Checkpoint.Ancestry
	ancestry.ClaimingCell, ancestry.Executions[0].Epoch = restoredCells[0], 2

	s.sendInventory(restoredCells[0], &pb.InventoryReport{})
	for _, cell := range restoredCells[1:] {
		s.sendInventory(cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{other, collected}})
	}
	s.repeatDueInventories()

	expectEqual(t, "epoch of the result", s.tasks["job"].Checkpoint.GetContent().GetEpoch(), 4)
}

func TestRestoreTakesNoVersionOfAGrantedEpochForARequeue(t *testing.T) {
	s := newShardBeforeGap(t)
	s.submit("job", 100, minute, 10*hour, asProgram)
	s.advance(19 * second)
	s.failTask("job")
	s.restore(minute)
	version := newStoredCheckpoint(s.tasks["job"], s.tasks["job"].GrantedEpoch, 90, 1)

	s.planner.RepeatLostRequeue(s.now, s.tasks["job"], version, func(string) *pb.Task { return nil })

	expectEqual(t, "whether the task is live", s.state.HasTask(version.ObjectId), false)
}

func TestRestoreDropsAPointOfTheBackupThatTheNewestVersionDoesNotContinue(t *testing.T) {
	s, task := newShardWithCheckpoint(t)
	checkpoint, discarded := withAncestry(newStoredCheckpoint(task, 1, 2, 1), 1, nil), withAncestry(newStoredCheckpoint(task, 1, 3, 1), 1, nil)
	expectEqual(t, "refusal of the point", s.reportVersion(discarded, true), pb.Refusal_REFUSAL_NONE)
	s.restore(minute)

	s.sendInventories(checkpoint, discarded, withAncestry(newStoredCheckpoint(task, 3, 4, 1), 1, checkpoint))

	expectEqual(t, "point count", len(ledger.GetPoints(s.tasks["job"])), 1)
	s.expectVersion("resume point", ledger.GetResumePoint(s.tasks["job"]), 3, 4)
}

func TestRestoreAdoptsAStageOnlyBehindTheResultThatItHasRead(t *testing.T) {
	for name, test := range map[string]struct {
		// producerSequence is that of the producer's listed result, or 0. The stage has read that of sequence 1.
		producerSequence           uint64
		isCancelled, isStageCopied bool
		isAdopted, failsToFetch    bool
	}{
		"producer has that result":                      {producerSequence: 1, isAdopted: true},
		"producer has another result":                   {producerSequence: 2},
		"producer has another result, stage has copies": {producerSequence: 2, isStageCopied: true},
		"producer has another result with one copy":     {producerSequence: 2, isStageCopied: true, failsToFetch: true},
		"producer runs again":                           {},
		"producer was cancelled":                        {producerSequence: 1, isCancelled: true},
		"producer's result has expired":                 {isStageCopied: true, isAdopted: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, len(restoredCells), 1)
			// The producer's id follows the stage's in the order of strings.
			for s.state.Sequence() < 98 {
				s.setPolicy(&pb.Policy{})
			}
			producer := s.submit("job", 100, minute, 10*hour, asProgram, dependingOn())
			stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("job"))
			inventory := &pb.InventoryReport{}
			if test.isCancelled {
				inventory = s.loseCommands(newJobCancellation())
			}
			s.restore(minute)
			if test.producerSequence != 0 {
				inventory.Versions = append(inventory.Versions, withAncestry(newStoredResult(producer, 1, test.producerSequence, 1, &pb.StoredExit{}), 1, nil))
			}
			result := withProducerResult(newStoredResult(stage, 1, 7, 1, &pb.StoredExit{}), newStoredResult(producer, 1, 1, 1, nil))
			inventory.Versions = append(inventory.Versions, result)

			s.sendInventory(restoredCells[0], inventory)
			for _, cell := range restoredCells[1:] {
				if inventory = new(pb.InventoryReport); test.isStageCopied {
					inventory.Versions = []*pb.StoredVersion{result}
				}
				s.sendInventory(cell, inventory)
			}
			if test.failsToFetch {
				s.repeatDueInventories()
			}
			s.completeRequestedFetches()
			expectEqual(t, "whether the stage has outputs at the last inventory", s.tasks["stage"].Checkpoint != nil, test.isAdopted)
			s.execute(newFinishCommand(false))

			expectEqual(t, "whether the stage has succeeded", s.tasks["stage"].Status == pb.Status_STATUS_SUCCEEDED, test.isAdopted)
		})
	}
}

func TestStageIsFencedIfItHasReadAnotherResultThanTheCommittedOne(t *testing.T) {
	for readSequence, expected := range map[uint64]pb.Refusal{1: pb.Refusal_REFUSAL_NONE, 2: pb.Refusal_REFUSAL_STALE_EPOCH} {
		s := newTestShard(t, len(restoredCells), 1)
		producer := s.submit("producer", 100, minute, 10*hour, asProgram, dependingOn())
		s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("producer"))
		expectEqual(t, "refusal of the producer", s.reportVersion(newStoredResult(producer, 1, 1, 1, &pb.StoredExit{}), false), pb.Refusal_REFUSAL_NONE)
		s.advance(second)

		result := withProducerResult(newStoredResult(s.tasks["stage"], 1, 1, 1, &pb.StoredExit{}), newStoredResult(producer, 1, readSequence, 1, nil))

		expectEqual(t, "refusal of the stage", s.reportVersion(result, false), expected)
	}
}

func TestStageFollowsAProducerWhoseNextInstanceOnlyDeliversItsResult(t *testing.T) {
	s := newShardWithDispatchedStages(t)
	stage := s.tasks["stage1"]
	s.advance(70 * second)
	producer := lifecycle.CopyTask(s.tasks["stage0"])

	s.planner.adoptInstance(s.now, producer, producer.Cell, &pb.ClaimReport{Claim: &pb.Claim{Epoch: producer.Dispatch.ResetEpoch}, HasJobEnded: true})
	s.execute(newExitCommand(s.commitTask(producer), &pb.ExitReport{}))
	s.settle()

	s.execute(newExitCommand(stage, &pb.ExitReport{}))
	s.expectStatus("stage1", pb.Status_STATUS_SUCCEEDED)
}

func (s *testShard) commitTask(task *pb.Task) *pb.Task {
	s.Helper()
	if err := s.planner.committer.CommitTasks(s.now, task); err != nil {
		s.Fatal(err)
	}
	s.collectChanges()
	return task
}
