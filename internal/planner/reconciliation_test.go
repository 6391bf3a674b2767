package planner

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

var restoredCells = []string{"p0-c0", "p1-c0", "p2-c0"}

func newStoredCheckpoint(task *pb.Task, epoch, sequence, outputCount uint64) *pb.StoredVersion {
	tree := bytes.Repeat([]byte{byte(sequence)}, 32)
	content := &pb.Content{Epoch: epoch, Sequence: sequence, StateTree: tree, StateBytes: 1, ResultTree: tree, ResultBytes: 1}
	return &pb.StoredVersion{ObjectId: task.Id, Tenant: task.Tenant, RequestId: task.RequestId, Checkpoint: &pb.Checkpoint{Content: content, OutputCount: outputCount}}
}

func newStoredResult(task *pb.Task, epoch, sequence, outputCount uint64, exit *pb.StoredExit) *pb.StoredVersion {
	version := newStoredCheckpoint(task, epoch, sequence, outputCount)
	version.Checkpoint.Content.StateTree, version.Exit = nil, exit
	return version
}

func (s *testShard) sendInventory(cell string, inventory *pb.InventoryReport) {
	s.Helper()
	s.register(cell, s.state.Cell(cell).Record.Agent)
	inventory.IsLast = true
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: cell, Kind: &pb.Report_Inventory{Inventory: inventory}}}})
}

// sendInventories lists replicated on each of restoredCells, and local too on the first.
func (s *testShard) sendInventories(replicated *pb.StoredVersion, local ...*pb.StoredVersion) {
	s.Helper()
	for _, cell := range restoredCells {
		if replicated != nil {
			local = slices.Insert(local, 0, replicated)
		}
		s.sendInventory(cell, &pb.InventoryReport{Versions: local})
		local = nil
	}
}

func (s *testShard) readRestoreReport() *umbrav1.RestoreReport {
	parts := slices.DeleteFunc(slices.Collect(s.state.Settings("")), func(setting *pb.Setting) bool { return !strings.HasPrefix(setting.Key, ledger.RestoreListPrefix) })
	return require.Value(replication.MergeRestoreReport(append(parts, s.state.Setting(ledger.RestoreReportKey))))
}

func newFinishCommand(isForced bool) *pb.Command {
	return &pb.Command{Kind: &pb.Command_FinishRestore{FinishRestore: &pb.FinishRestoreCommand{Force: isForced}}}
}

// newRestoredShard returns a shard whose backup has the started program "job".
func newRestoredShard(t *testing.T, maxAttempts uint32) (*testShard, *pb.Task) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram, func(spec *pb.Spec) { spec.MaxAttempts = maxAttempts })
	s.restore(minute)
	return s, task
}

func TestRestoreIgnoresVersionsOfAnotherTaskWithTheSameID(t *testing.T) {
	for _, other := range []*pb.Task{{Tenant: "other", RequestId: "job"}, {Tenant: "default", RequestId: "other"}} {
		s, task := newRestoredShard(t, 1)
		other.Id = task.Id

		s.sendInventories(newStoredResult(other, 1, 1, 1, nil))

		s.expectStatus("job", pb.Status_STATUS_PENDING)
		expectEqual(t, "output count", s.state.Task(task.Id).GetCheckpoint().GetOutputCount(), 0)
		expectEqual(t, "unknown task count", len(s.readRestoreReport().UnknownTasks), 1)
	}
}

func TestRestoreKeepsTheCheckpointBehindAVersionWithOneCopy(t *testing.T) {
	for _, addedOutputCount := range []uint64{0, 1} {
		s, task := newRestoredShard(t, 1)
		s.sendInventories(newStoredCheckpoint(task, 1, 1, 1), newStoredCheckpoint(task, 1, 2, 1+addedOutputCount))
		for _, cell := range restoredCells[1 : 1+2*addedOutputCount] { // Their fetches have failed.
			s.sendInventory(cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredCheckpoint(task, 1, 1, 1)}})
		}
		expectEqual(t, "sequence of the resume point", ledger.GetResumePoint(s.tasks["job"]).Content.Sequence, 2-addedOutputCount)

		s.register(restoredCells[0], &pb.Agent{DiskId: 2, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
		s.execute(newFinishCommand(false))
		s.advance(10 * second)

		s.expectStatus("job", pb.Status_STATUS_STARTED)
		expectEqual(t, "sequence after the loss of the disk", ledger.GetResumePoint(s.tasks["job"]).Content.Sequence, 1)
	}
}

func TestRestoreKeepsTheLastCopyOfCommittedOutputs(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	for index, sequence := range []uint64{2, 1, 1} {
		s.sendInventory(restoredCells[index], &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredCheckpoint(task, 1, sequence, sequence)}})
	}
	expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 2)
}

func TestRestoreGivesATaskTheOutcomeOfItsLastResult(t *testing.T) {
	failure := &pb.StoredExit{ExitCode: 3}
	for name, test := range map[string]struct {
		exit        *pb.StoredExit
		epoch       uint64
		maxAttempts uint32
		expected    pb.Status
	}{
		"success":                {&pb.StoredExit{}, 1, 3, pb.Status_STATUS_SUCCEEDED},
		"only attempt":           {failure, 1, 1, pb.Status_STATUS_FAILED},
		"second attempt of 3":    {failure, 3, 3, pb.Status_STATUS_PENDING},
		"third attempt of 3":     {failure, 5, 3, pb.Status_STATUS_FAILED},
		"failure after restarts": {&pb.StoredExit{ExitCode: 3, AttemptNumber: 1}, 5, 2, pb.Status_STATUS_PENDING},
		"last numbered attempt":  {&pb.StoredExit{ExitCode: 3, AttemptNumber: 2}, 5, 2, pb.Status_STATUS_FAILED},
		"unrecorded outcome":     {nil, 1, 3, pb.Status_STATUS_FAILED},
	} {
		t.Run(name, func(t *testing.T) {
			s, task := newRestoredShard(t, test.maxAttempts)
			s.sendInventories(newStoredResult(task, test.epoch, 1, 0, test.exit))
			s.expectStatus("job", test.expected)
		})
	}
}

func TestRestoreIgnoresTheResultOfAnAttemptThatTheBackupHasRetried(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	first := s.submit("job", 100, minute, 10*hour, asProgram, func(spec *pb.Spec) { spec.MaxAttempts = 2 })
	s.execute(newExitCommand(first, &pb.ExitReport{ExitCode: 1}))
	s.restore(minute)

	s.sendInventories(newStoredResult(first, first.Epoch, 1, 1, nil))

	s.expectStatus("job", pb.Status_STATUS_PENDING)
}

func TestRestoreEndsNoTaskBeforeTheLastInventory(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	s.sendInventory(restoredCells[0], &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredResult(task, 1, 1, 0, nil)}})
	s.restartPlanner()
	for _, cell := range restoredCells[1:] {
		s.sendInventory(cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredCheckpoint(task, 3, 1, 4)}})
	}
	s.expectStatus("job", pb.Status_STATUS_PENDING)
	expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 4)
}

func TestRepeatedRecoveryStillAdoptsCheckpoints(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	s.restore(second)
	s.sendInventories(newStoredCheckpoint(task, 1, 1, 4))
	expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 4)
}

func TestRestoreRepeatsALostRequeue(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	s.execute(newResultCommand(task, 1, s.state.Object(task.Id).Replicas))
	s.expectStatus("job", pb.Status_STATUS_FAILED)
	s.restore(minute)
	result := newStoredResult(task, task.Epoch+1, 9, 2, &pb.StoredExit{})

	s.planner.RepeatLostRequeue(s.now, s.tasks["job"], result, nil)
	s.sendInventories(result)

	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "sequence of the object", s.state.Object(task.Id).Content.Sequence, 9)
}

func TestRestoreOfANewerBackupAfterAnOlderOneRaisesEveryCounter(t *testing.T) {
	listCounters := func(backupDelay, lostTime int64) []uint64 {
		s := newTestShard(t, 1, 1)
		s.now += backupDelay
		id := s.submit("job", 100, minute, 10*hour).Id
		s.restore(lostTime)
		task := s.state.Task(id)
		return []uint64{s.state.Sequence(), task.Epoch, task.Revision, task.Decision.Version}
	}
	earlier, later := listCounters(0, 2*hour), listCounters(hour, hour+minute)
	for index := range earlier {
		if later[index] < earlier[index]+minute {
			t.Errorf("counter %d is %d after the first restore, and %d after one a minute later", index, earlier[index], later[index])
		}
	}
}

func TestRestoreKeepsTheCountOfDecisions(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	expectEqual(t, "decision count", ledger.CountDecisions(s.state.Task(task.Id).Decision.Version), task.Decision.Version+1)
}

func TestRestoreWaitsForAPlatformThatTheBackupLacks(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.restore(minute, "p0", "p1", "p2", "p3")
	s.sendInventories(nil)
	expectEqual(t, "cells without inventory", s.readRestoreReport().CellsWithoutInventory, 1)
	s.expectRefusal(newFinishCommand(false), pb.Refusal_REFUSAL_WRONG_STATE, "no inventory")

	s.register("p3-c0", &pb.Agent{DiskId: 1, BootId: 1})
	s.sendInventory("p3-c0", &pb.InventoryReport{})
	s.execute(newFinishCommand(false))
}

func TestCellWithoutInventoryHoldsNoDurableCopyAfterAForcedFinish(t *testing.T) {
	s, _ := newRestoredShard(t, 1)
	s.execute(newFinishCommand(true))
	expectEqual(t, "IsDurable", ledger.IsDurable(s.state.Cell(restoredCells[0]).Record), false)
}

func TestRestoreHoldsACellToTheLimitThatItSenses(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.restore(second)
	s.sendInventory("p0-c0", &pb.InventoryReport{SensedLimit: &pb.LimitStep{Power: 500 * watt, Heat: 2000 * watt}})
	s.execute(newFinishCommand(false))

	s.submit("large", 1000, minute, 10*hour)
	s.expectStatus("large", pb.Status_STATUS_PENDING)
	s.publish("p0-c0", 2000)
	s.advance(5 * second)
	s.expectStatus("large", pb.Status_STATUS_STARTED)
}

func TestRestoreNamesTheLogsOfFencedInstances(t *testing.T) {
	s, task := newRestoredShard(t, 1)
	fenced := newStoredCheckpoint(task, 0, 0, 0)
	fenced.Checkpoint.Content = &pb.Content{Epoch: 3}

	s.sendInventories(nil, fenced)

	if logs := s.state.Object(task.Id).UnsavedLogs; len(logs) != 2 || logs[0].Epoch != task.Epoch || logs[0].Cell != task.Cell || logs[1].Epoch != 3 {
		t.Errorf("unsaved_logs = %v, expected the backup's instance and that of epoch 3", logs)
	}
}

func TestUploadReplacesAnArtifactWithoutCopies(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	newCommand := func(artifact *pb.ArtifactCommand) *pb.Command {
		artifact.Tenant, artifact.Name = "default", "input"
		return &pb.Command{Kind: &pb.Command_Artifact{Artifact: artifact}}
	}
	create := newCommand(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 1, Digest: "00"}}})
	old := s.execute(create).Object
	upload := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: make([]byte, 32), ResultBytes: 1}}
	for _, replica := range old.Replicas {
		upload.Receipts = append(upload.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	s.execute(newCommand(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: upload}}))
	pinnedUntil := s.execute(newCommand(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_PinUntil{PinUntil: s.now + hour}})).Object.PinnedUntil
	s.restore(minute)
	s.expectRefusal(create, pb.Refusal_REFUSAL_EXHAUSTED, "being restored")
	s.sendInventories(nil)
	for _, replica := range old.Replicas {
		loss := &pb.CopyReport{ObjectId: old.Id, Grant: replica.Grant, Sequence: 1}
		s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: replica.Cell, Kind: &pb.Report_Copy{Copy: loss}}}})
	}

	if object := s.execute(create).Object; object.Content != nil || object.PinnedUntil != pinnedUntil {
		t.Errorf("artifact = %v, expected an incomplete one with pinned_until=%d", object, pinnedUntil)
	}
	expectEqual(t, "creation time", s.state.FindArtifact("default", "input").CreatedAt, old.CreatedAt)
}

func TestRestoreReportListsEveryTaskOnce(t *testing.T) {
	t.Parallel()
	const taskCount = 1_200
	s := newTestShard(t, len(restoredCells), 1)
	ended := s.submit("ended", 100, minute, 10*hour, asProgram)
	s.submitMany("waiting", taskCount, 1, second, 10*hour)
	s.restore(minute)
	s.restore(minute)

	s.sendInventories(newStoredResult(ended, 1, 1, 1, &pb.StoredExit{}))

	report := s.readRestoreReport()
	expectEqual(t, "length of may_run_again", len(report.MayRunAgain), taskCount)
	expectEqual(t, "length of ended_tasks", len(report.EndedTasks), 1)
}

func TestRestoreDoesNotEndARequeuedTaskWithItsEarlierResult(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	command := newResultCommand(task, 1, s.state.Object(task.Id).Replicas)
	result := command.GetReport().GetExit().Result
	result.OutputCount, result.NewOutputs = 0, nil
	s.execute(command)
	expectEqual(t, "refusal of the requeue", s.tryWithFinished(newRequeueCommand("job", &pb.Amendment{})).Refusal, pb.Refusal_REFUSAL_NONE)
	s.restore(minute)

	s.sendInventories(&pb.StoredVersion{ObjectId: task.Id, Tenant: task.Tenant, RequestId: task.RequestId, Checkpoint: result, Exit: &pb.StoredExit{ExitCode: 1}})

	s.expectStatus("job", pb.Status_STATUS_PENDING)
}

// restoreWithout restores a backup that lacks only command, and finishes the restore.
func (s *testShard) restoreWithout(command *pb.Command) {
	inventory := s.loseCommands(command)
	s.restore(second)
	s.finishRestoreWith(inventory)
}

func TestTaskThatWasCancelledAfterTheBackupDoesNotRunAgain(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.submit("job", 100, minute, 10*hour, asProgram)
	s.restoreWithout(&pb.Command{Kind: &pb.Command_Cancel{Cancel: newKey("job")}})
	s.expectStatus("job", pb.Status_STATUS_CANCELLED)
}

func TestCellThatWasDegradedAfterTheBackupGetsNoWork(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	publication := s.newPublication(restoredCells[0], 2000)
	publication.Telemetry.Degraded = true
	s.restoreWithout(newPublishCommand(publication))
	s.submit("job", 100, minute, 10*hour, onCell(restoredCells[0]))
	expectEqual(t, "the job is on the degraded cell that it prefers", s.tasks["job"].Cell == restoredCells[0], false)
}

func TestRestoredStageWithACheckpointDoesNotDependOnItsProducerAgain(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	producer := s.submit("producer", 100, minute, 10*hour, asProgram, dependingOn())
	consumer := s.submit("consumer", 100, minute, 10*hour, asProgram, dependingOn("producer"))
	s.restore(minute)
	for _, cell := range restoredCells {
		s.sendInventory(cell, &pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredResult(producer, 1, 1, 1, nil), newStoredCheckpoint(consumer, 1, 1, 0)}})
	}

	s.execute(newFinishCommand(false))
	s.advance(10 * second)

	s.expectStatus("consumer", pb.Status_STATUS_STARTED)
}
