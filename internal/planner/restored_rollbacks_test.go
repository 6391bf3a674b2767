package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// asClaimed returns version as one that the named cell has captured under a claim, after it restored ancestor, which may be nil.
func asClaimed(version, ancestor *pb.StoredVersion, cell string) *pb.StoredVersion {
	withAncestry(version, 2, ancestor).Checkpoint.Ancestry.ClaimingCell = cell
	return version
}

// sendBranches lists claimed on the first of restoredCells, whose disk was rolled back, and copied on the others.
func (s *testShard) sendBranches(claimed *pb.StoredVersion, copied ...*pb.StoredVersion) {
	s.Helper()
	s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: []*pb.StoredVersion{claimed}})
	for _, cell := range restoredCells[1:] {
		s.sendInventory(cell, &pb.InventoryReport{Versions: copied})
	}
	s.completeRequestedFetches()
}

// restoreFailureAndSuccess returns the status of a job that has failed at exitDelay after the
// restore, and has succeeded under its grant after a rollback. No holder has seen an acknowledgement.
func restoreFailureAndSuccess(t *testing.T, exitDelay int64) pb.Status {
	s, task := newRestoredShard(t, 1)
	failure := withAncestry(newStoredResult(task, 1, 1, 1, &pb.StoredExit{AttemptNumber: 1, ExitCode: 1, ExitedAt: s.now + exitDelay}), 1, nil)
	s.advanceHearing(2 * second)
	s.sendBranches(asClaimed(newStoredResult(task, 2, 9, 1, &pb.StoredExit{AttemptNumber: 1}), nil, restoredCells[0]), failure)
	return s.tasks["job"].Status
}

func TestRestoreKeepsTheSuccessOfARolledBackCellOverAnUnacknowledgedFailure(t *testing.T) {
	var violation error
	if status := restoreFailureAndSuccess(t, -30*second); status != pb.Status_STATUS_SUCCEEDED {
		violation = fmt.Errorf("status = %v, expected the success", status)
	}
	require.ExpectedFailure(t, "restore-discards-unreplicated-work", violation)
}

func TestRestoreKeepsAFailureThatWasAcknowledgedJustBeforeTheServersWereLost(t *testing.T) {
	expectEqual(t, "status", restoreFailureAndSuccess(t, -30*second), pb.Status_STATUS_FAILED)
}

func TestRestorePrefersASuccessToAFailureThatFollowsTheRestore(t *testing.T) {
	expectEqual(t, "status", restoreFailureAndSuccess(t, second), pb.Status_STATUS_SUCCEEDED)
}

func TestRestoreReplacesACopiedCheckpointOnlyByItsDescendant(t *testing.T) {
	for outputCount := range uint64(2) {
		s, task := newRestoredShard(t, 1)

		s.sendBranches(asClaimed(newStoredResult(task, 2, 9, 1, &pb.StoredExit{}), nil, restoredCells[0]), withAncestry(newStoredCheckpoint(task, 1, 1, outputCount), 1, nil))

		s.expectStatus("job", pb.Status_STATUS_PENDING)
		s.expectVersion("checkpoint", s.tasks["job"].Checkpoint, 1, 1)
	}
}

func TestAcknowledgedVersionRefutesAClaimThatSeemsAdopted(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	acknowledged := asAcknowledged(withAncestry(newStoredResult(task, 1, 5, 2, &pb.StoredExit{ExitCode: 1}), 1, nil))
	// The claim has two copies, and its cell lists nothing earlier.
	claimed := asClaimed(newStoredResult(task, 2, 9, 1, &pb.StoredExit{ExitCode: 1}), withAncestry(newStoredCheckpoint(task, 1, 1, 1), 1, nil), restoredCells[0])

	s.sendBranches(claimed, acknowledged, claimed)

	expectEqual(t, "committed outputs", s.tasks["job"].Checkpoint.GetOutputCount(), 2)
}

func TestRefutedClaimRefutesNoOther(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	handoff := withAncestry(newStoredCheckpoint(task, 1, 5, 1), 1, nil)
	repeated := asClaimed(newStoredCheckpoint(task, 2, 9, 2), nil, restoredCells[0])
	continued := asClaimed(newStoredResult(task, 3, 9, 2, &pb.StoredExit{}), handoff, restoredCells[1])

	s.sendBranches(repeated, handoff, continued)

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}

func TestRestoredSuccessCountsTheAttemptThatARollbackHasRepeated(t *testing.T) {
	s, task := newRestoredShard(t, 2)
	discard := &pb.DiscardedInstance{TaskId: task.Id, Tenant: task.Tenant, Logs: &pb.UnsavedLogs{Epoch: 1, Cell: restoredCells[0], FailedAttempts: 1}}
	s.sendInventory(restoredCells[1], &pb.InventoryReport{DiscardedInstances: []*pb.DiscardedInstance{discard}})

	s.sendInventories(asClaimed(newStoredResult(task, 2, 9, 1, &pb.StoredExit{AttemptNumber: 1}), nil, restoredCells[0]))

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "failed attempts", s.tasks["job"].FailedAttempts, 1)
}

// newShardWithLostDispatch returns a restored shard with a task that has not started in the backup, and cannot start for an hour.
func newShardWithLostDispatch(t *testing.T) (*testShard, *pb.Task) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram, func(spec *pb.Spec) { spec.EarliestStart = s.now + hour })
	s.restore(minute)
	return s, task
}

func TestRestoredTaskCollectsFromADiskThatIsRolledBackAfterItsInventory(t *testing.T) {
	s, task := newShardWithLostDispatch(t)
	s.sendInventories(nil)
	s.execute(newFinishCommand(false))

	s.offerResult(restoredCells[0], task.Id, 2) // The lost history had dispatched the task, and granted this epoch.

	expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["job"]), true)
}

func TestRestoredTaskCollectsNoLostInstanceAfterItsOwn(t *testing.T) {
	s, task := newRestoredShard(t, 2)
	s.sendInventories(nil)
	s.execute(newFinishCommand(false))
	s.advanceHearing(5*second, restoredCells...)
	for _, cell := range restoredCells {
		s.publish(cell, 10)
	}
	s.execute(newExitCommand(s.tasks["job"], &pb.ExitReport{ExitCode: 1}))
	s.expectStatus("job", pb.Status_STATUS_PENDING)

	expectEqual(t, "refusal", s.offerResult(restoredCells[0], task.Id, 2), pb.Refusal_REFUSAL_STALE_EPOCH)

	s.expectStatus("job", pb.Status_STATUS_PENDING)
}

func TestRestoredTaskTakesOnlyAPointThatWasSavedSinceTheRestore(t *testing.T) {
	for claimDelay, expectsPoint := range map[int64]bool{second: true, -second: false} {
		s, task := newShardWithLostDispatch(t)
		version := asClaimed(newStoredCheckpoint(task, 2, uint64(s.now+claimDelay-task.SubmittedAt), 0), nil, restoredCells[0])
		s.sendInventories(nil)
		s.execute(newFinishCommand(false))
		contact := &pb.ContactReport{Points: []*pb.CheckpointReport{{
			Instance: &pb.Instance{TaskId: task.Id, Epoch: 2}, Checkpoint: version.Checkpoint, IsRecoveryPoint: true,
			Receipts: []*pb.Receipt{{Cell: restoredCells[0], Grant: task.Id + 100}},
		}}}

		s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: restoredCells[0], Kind: &pb.Report_Contact{Contact: contact}}}})

		expectEqual(t, "whether the task has a resume point", ledger.GetResumePoint(s.tasks["job"]) != nil, expectsPoint)
	}
}

func TestRejectionAwaitsTheSilentCellOfADispatchThatTheBackupLacks(t *testing.T) {
	s := newTestShard(t, 2, 1)
	task := s.submit("job", 100, 2*minute, 5*minute, asProgram, func(spec *pb.Spec) { spec.Platforms, spec.EarliestStart = []string{"p0"}, s.now+30*second })
	s.restore(minute)
	s.sendInventory("p0-c0", &pb.InventoryReport{DispatchedInstances: []*pb.Instance{{TaskId: task.Id, Epoch: 1}}})
	s.sendInventory("p1-c0", &pb.InventoryReport{})
	s.publish("p0-c0", 10)
	s.execute(newFinishCommand(false))

	s.advanceHearing(150*second, "p1-c0") // The other disk may be rolled back meanwhile.

	expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["job"]), true)
}

func TestNewAgentProcessOwesAnotherInventory(t *testing.T) {
	s, task := newShardWithLostDispatch(t)
	s.sendInventories(nil)
	agent := ledger.CopyMessage(s.state.Cell(restoredCells[0]).Record.Agent)
	agent.BootId++
	s.advanceHearing(30*second, restoredCells[1:]...)

	s.register(restoredCells[0], agent)
	s.expectRefusal(newFinishCommand(false), pb.Refusal_REFUSAL_WRONG_STATE, "1 cells have sent no inventory")
	s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredCheckpoint(task, 2, 9, 0)}})
	s.execute(newFinishCommand(false))

	expectEqual(t, "sequence of the resume point", ledger.GetResumePoint(s.tasks["job"]).GetContent().GetSequence(), 9)
}

func TestRejectionAfterARestartAwaitsTheAnswerOfTheCell(t *testing.T) {
	for _, hasResult := range []bool{true, false} {
		s := newTestShard(t, 1, 1)
		task := s.submit("job", 100, minute, 62*second)
		s.advance(50 * second)
		agent := s.state.Cell(task.Cell).Record.Agent
		registerProcess := func(retained ...*pb.Instance) {
			agent = ledger.CopyMessage(agent)
			agent.BootId++
			registration := &pb.Registration{Cell: task.Cell, Platform: getPlatformName(task.Cell), Agent: agent, AwaitsSchedule: true, Retained: retained}
			s.execute(&pb.Command{Kind: &pb.Command_Register{Register: registration}})
		}
		s.now = task.Spec.Deadline

		registerProcess() // This process has run on an earlier image of the disk.
		expectEqual(t, "is collecting", ledger.IsCollecting(s.tasks["job"]), true)
		if hasResult {
			s.advanceHearing(5 * second)
			registerProcess(&pb.Instance{TaskId: task.Id, Epoch: task.Epoch})
			expectEqual(t, "whether the result is confirmed", s.tasks["job"].FencedInstance.GetHasExited(), true)
			continue
		}
		missing := &pb.MissingResultReport{TaskId: task.Id, Epoch: s.tasks["job"].Epoch}
		s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_MissingResult{MissingResult: missing}}}})
		s.expectStatus("job", pb.Status_STATUS_REJECTED)
	}
}

func TestCellThatTakesOverAJobAfterItsInventoryOwesAnother(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	partner := restoredCells[1]
	claim := &pb.ClaimReport{Claim: &pb.Claim{Dispatched: &pb.Instance{TaskId: task.Id, Epoch: 1}, Epoch: 3}}
	contact := &pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: partner, Kind: &pb.Report_Contact{Contact: &pb.ContactReport{Claims: []*pb.ClaimReport{claim}}}}}}
	s.sendInventories(nil)

	s.execute(contact)

	s.expectRefusal(newFinishCommand(false), pb.Refusal_REFUSAL_WRONG_STATE, "no inventory")
	s.sendInventory(partner, &pb.InventoryReport{Versions: []*pb.StoredVersion{asClaimed(newStoredCheckpoint(task, 3, 9, 0), nil, partner)}})
	s.execute(contact)
	s.execute(newFinishCommand(false))
	s.expectVersion("resume point", ledger.GetResumePoint(s.tasks["job"]), 3, 9)
}

func TestRestoreKeepsAnAcknowledgedStageWhoseProducerIsCancelledMeanwhile(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	producer := s.submit("job", 100, minute, 10*hour, dependingOn())
	stage := s.submit("stage", 100, minute, 10*hour, asProgram, dependingOn("job"))
	s.restore(minute)
	result := asAcknowledged(withAncestry(newStoredResult(stage, 1, 1, 1, &pb.StoredExit{}), 1, nil))
	result.Checkpoint.Ancestry.ProducerResults = []*pb.ProducerResult{{TaskId: producer.Id}}
	s.execute(newJobCancellation())

	s.sendInventories(result)

	s.expectStatus("stage", pb.Status_STATUS_SUCCEEDED)
}
