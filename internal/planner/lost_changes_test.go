package planner

import (
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

// loseCommands executes commands and reverts them. It returns what the first of restoredCells would have kept of them.
func (s *testShard) loseCommands(commands ...*pb.Command) *pb.InventoryReport {
	for _, command := range commands {
		expectEqual(s, "refusal of the lost command", s.planner.Execute(s.now, command).Refusal, pb.Refusal_REFUSAL_NONE)
	}
	inventory := &pb.InventoryReport{PreviousRecord: s.state.Cell(restoredCells[0]).Record}
	for _, change := range slices.Backward(s.planner.committer.TakeChanges()) {
		for index, task := range change.Transaction.Tasks {
			if notice := ledger.NewTaskChangeRecord(change.Transaction.Sequence, change.Tasks[index].Old, task); notice != nil {
				inventory.Notices = append(inventory.Notices, notice)
			}
		}
		s.state.Revert(change)
	}
	s.state.RestoreTimelines(s.now)
	return inventory
}

// finishRestoreWith sends inventory from the first of restoredCells, and its versions from the others.
func (s *testShard) finishRestoreWith(inventory *pb.InventoryReport) {
	s.sendInventory(restoredCells[0], inventory)
	for _, cell := range restoredCells[1:] {
		s.sendInventory(cell, &pb.InventoryReport{Versions: inventory.Versions})
	}
	s.execute(newFinishCommand(false))
	s.advance(10 * second)
}

func newJobCancellation() *pb.Command {
	return &pb.Command{Kind: &pb.Command_Cancel{Cancel: newKey("job")}}
}

func TestLostCancellationKeepsTheOutputsThatPrecededIt(t *testing.T) {
	for _, isStateReleased := range []bool{true, false} {
		s := newTestShard(t, len(restoredCells), 1)
		task := s.submit("job", 100, minute, 10*hour, asProgram)
		inventory := s.loseCommands(newJobCancellation())
		inventory.Versions = []*pb.StoredVersion{newStoredCheckpoint(task, 1, 1, 2)}
		if isStateReleased {
			inventory.Versions[0] = newStoredResult(task, 1, 1, 2, nil)
		}
		// The second version is that of a call which the cancellation has interrupted.
		inventory.Notices[0].LastVersion = &pb.Content{Epoch: 1, Sequence: 1}
		inventory.Versions = append(inventory.Versions, newStoredResult(task, 1, 2, 3, nil))
		s.restore(second)

		s.finishRestoreWith(inventory)

		s.expectStatus("job", pb.Status_STATUS_CANCELLED)
		expectEqual(t, "output count", s.tasks["job"].Checkpoint.GetOutputCount(), 2)
		expectEqual(t, "length of may_run_again", len(s.readRestoreReport().MayRunAgain), 0)
	}
}

func TestLostRejectionOfASyntheticTaskIsRepeated(t *testing.T) {
	for _, isStateReleased := range []bool{true, false} {
		s := newTestShard(t, len(restoredCells), 1)
		task := s.submit("job", 100, minute, 10*hour, func(spec *pb.Spec) { spec.StateBytes = 1 })
		lost, version := lifecycle.CopyTask(task), newStoredCheckpoint(task, 1, 1, 0)
		lost.Checkpoint = version.Checkpoint
		lifecycle.RejectTask(s.now, lost, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_LIMIT_REDUCED})
		if isStateReleased {
			version = newStoredResult(task, 1, 1, 0, nil)
		}
		inventory := &pb.InventoryReport{Versions: []*pb.StoredVersion{version}}
		if notice := ledger.NewTaskChangeRecord(s.state.Sequence()+1, task, lost); notice != nil {
			inventory.Notices = append(inventory.Notices, notice)
		}
		s.restore(second)

		s.finishRestoreWith(inventory)

		s.expectStatus("job", pb.Status_STATUS_REJECTED)
		s.expectDecision("job", umbrav1.Outcome_OUTCOME_REJECTED, "LIMIT_REDUCED")
		expectEqual(t, "length of may_run_again", len(s.readRestoreReport().MayRunAgain), 0)
	}
}

func TestLostDeadlineStopsATaskThatHasStartedSinceTheRestore(t *testing.T) {
	for name, downtime := range map[string]int64{"passed": 2 * hour, "unreachable": hour} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, len(restoredCells), 1)
			s.submit("job", 100, hour, 10*hour)
			deadline := s.now + 90*minute
			inventory := s.loseCommands(newUpdateCommand("job", &pb.Amendment{Deadline: deadline}))
			s.restore(downtime)
			s.sendInventory(restoredCells[1], &pb.InventoryReport{})
			s.publish(restoredCells[1], 1000)
			s.advance(10 * second)
			s.expectStatus("job", pb.Status_STATUS_STARTED)

			s.finishRestoreWith(inventory)

			expectEqual(t, "deadline", s.tasks["job"].Spec.Deadline, deadline)
			s.expectStatus("job", pb.Status_STATUS_REJECTED)
		})
	}
}

func TestLostChangesReachATaskThatHasStartedSinceTheRestore(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.submit("job", 100, hour, 10*hour)
	s.submit("updated", 100, hour, 10*hour)
	deadline := s.now + 20*hour
	inventory := s.loseCommands(newJobCancellation(), newUpdateCommand("updated", &pb.Amendment{Deadline: deadline}))
	s.restore(second)
	s.sendInventory(restoredCells[1], &pb.InventoryReport{})
	s.advance(5 * second)
	s.expectStatus("job", pb.Status_STATUS_STARTED)

	s.sendInventory(restoredCells[0], inventory)

	s.expectStatus("job", pb.Status_STATUS_CANCELLED)
	expectEqual(t, "deadline", s.tasks["updated"].Spec.Deadline, deadline)
}

func TestRestoreIgnoresTheNoticeOfAnotherTaskWithTheSameID(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.submit("job", 100, minute, 10*hour, asProgram)
	inventory := s.loseCommands(newJobCancellation())
	inventory.Notices[0].RequestDigest = ledger.DigestRequest(&pb.Task{Tenant: "other", RequestId: "job"})
	s.restore(second)
	s.finishRestoreWith(inventory)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
}

func TestUpdateAfterTheBackupSurvivesARestore(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.submit("job", 100, minute, 2*minute, asProgram)
	deadline := s.now + 20*hour
	inventory := s.loseCommands(newUpdateCommand("job", &pb.Amendment{Deadline: deadline + hour}), newUpdateCommand("job", &pb.Amendment{Deadline: deadline}))
	s.restore(3 * minute)

	s.finishRestoreWith(inventory)

	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectEqual(t, "deadline", s.tasks["job"].Spec.Deadline, deadline)
}

func TestNoticeDoesNotUndoALaterUpdate(t *testing.T) {
	for _, isInBackup := range []bool{true, false} {
		s := newTestShard(t, len(restoredCells), 1)
		s.submit("job", 100, minute, 10*hour, asProgram)
		deadline := s.now + 20*hour
		inventory := s.loseCommands(newUpdateCommand("job", &pb.Amendment{Deadline: deadline + hour}))
		if isInBackup {
			s.execute(newUpdateCommand("job", &pb.Amendment{Deadline: deadline}))
		}
		s.restore(second)
		s.execute(newUpdateCommand("job", &pb.Amendment{Deadline: deadline}))

		s.finishRestoreWith(inventory)

		expectEqual(t, "deadline", s.tasks["job"].Spec.Deadline, deadline)
	}
}

func TestForecastAfterTheBackupSurvivesARestore(t *testing.T) {
	for isPublishedAgain, expected := range map[bool]int64{false: 500 * watt, true: 1500 * watt} {
		s := newTestShard(t, len(restoredCells), 1)
		publication, cutTime := s.newPublication(restoredCells[0], 2000), s.now+minute
		publication.Forecast = []*pb.LimitStep{{Start: cutTime, Power: 500 * watt, Heat: 500 * watt}}
		inventory := s.loseCommands(newPublishCommand(publication))
		s.restore(second)
		if isPublishedAgain {
			later := s.newPublication(restoredCells[0], 1500)
			later.Telemetry.Sequence, later.Telemetry.PowerLimit = publication.Telemetry.Sequence+1, expected
			s.execute(newPublishCommand(later))
		}

		s.finishRestoreWith(inventory)

		expectEqual(t, "power limit", telemetry.FindLimit(s.state.Cell(restoredCells[0]).Record.Limits, cutTime).Power, expected)
	}
}

func TestRestoreWaitsForAsManyCellsAsTheAgentsRemember(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	s.restore(minute, "p0", "p1", "p2", "p3")
	s.sendInventories(nil)
	for _, cell := range []string{"p3-c0", "p3-c1"} {
		s.expectRefusal(newFinishCommand(false), pb.Refusal_REFUSAL_WRONG_STATE, "1 cells have sent no inventory")
		s.register(cell, &pb.Agent{DiskId: 1, BootId: 1})
		s.sendInventory(cell, &pb.InventoryReport{PreviousCellCount: 5, CellCountTime: s.now - second})
	}
	s.execute(newFinishCommand(false))
}

func TestFinishedTaskOfTheBackupExpiresOnlyAfterTheReconciliation(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	task := s.submit("job", 100, minute, 10*hour, asProgram)
	s.execute(newResultCommand(task, 1, s.state.Object(task.Id).Replicas))
	hasExpired := func() bool { return s.state.ComputeRetention(s.now).ComputeCutoffs().HasExpired(s.tasks["job"]) }

	s.restore(ledger.DefaultTaskRetention + hour)

	expectEqual(t, "HasExpired before the inventories", hasExpired(), false)
	s.execute(newFinishCommand(true))
	expectEqual(t, "HasExpired after the finish", hasExpired(), true)
}

func TestStageDoesNotResumeWithAnEarlierProducerThanItHasRead(t *testing.T) {
	for _, expected := range []pb.Status{pb.Status_STATUS_FAILED, pb.Status_STATUS_SUCCEEDED} {
		s, producer, consumer := newRestoredPipeline(t)
		version := newStoredCheckpoint(consumer, 1, 1, 2)
		if expected == pb.Status_STATUS_SUCCEEDED {
			version = newStoredResult(consumer, 1, 1, 2, &pb.StoredExit{})
		}
		version.LastProducerId = consumer.Id + 1000

		s.planner.RepeatLostRequeue(s.now, consumer, version, func(requestID string) *pb.Task { return s.tasks[requestID] })
		s.finishRestoreWith(&pb.InventoryReport{Versions: []*pb.StoredVersion{version}})

		s.expectStatus("consumer", expected)
		expectEqual(t, "output count", s.tasks["consumer"].Checkpoint.GetOutputCount(), 2)
		expectEqual(t, "revision of the earlier producer", s.tasks["producer"].Revision, producer.Revision)
	}
}

func TestLiveStageResumesOnlyWithTheProducerThatItHasRead(t *testing.T) {
	for idOffset, expected := range map[uint64]pb.Status{0: pb.Status_STATUS_STARTED, 1000: pb.Status_STATUS_FAILED} {
		s := newTestShard(t, len(restoredCells), 1)
		producer := s.submit("producer", 100, minute, 10*hour, asProgram, dependingOn())
		consumer := s.submit("consumer", 100, minute, 10*hour, asProgram, dependingOn(), func(spec *pb.Spec) { spec.Inputs = []*pb.Input{{Task: "producer", Path: "producer"}} })
		s.restore(minute)
		version := newStoredCheckpoint(consumer, 1, 1, 0)
		version.LastProducerId = producer.Id + idOffset

		s.finishRestoreWith(&pb.InventoryReport{Versions: []*pb.StoredVersion{newStoredResult(producer, 1, 1, 1, &pb.StoredExit{}), version}})

		s.expectStatus("consumer", expected)
	}
}

func TestStageWithARetriedResultDoesNotRunWithoutItsInput(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	producer := s.submit("producer", 100, minute, 10*hour, asProgram, dependingOn())
	s.submit("consumer", 100, minute, 10*hour, asProgram, dependingOn(), func(spec *pb.Spec) {
		spec.Inputs, spec.MaxAttempts = []*pb.Input{{Task: "producer", Path: "producer"}}, 3
	})
	s.execute(newResultCommand(producer, 1, s.state.Object(producer.Id).Replicas))
	s.advance(10 * second)
	expiry := s.planner.committer.NewTransaction(s.now)
	expiry.Objects = []*pb.Object{{Id: producer.Id, Tenant: producer.Tenant, Deleted: true}}
	if err := s.planner.committer.Commit(expiry); err != nil {
		t.Fatal(err)
	}
	s.collectChanges()
	s.restore(minute)
	version := newStoredResult(s.tasks["consumer"], 1, 1, 0, &pb.StoredExit{ExitCode: 1})

	s.planner.RepeatLostRequeue(s.now, s.tasks["consumer"], version, func(string) *pb.Task { return nil })
	s.finishRestoreWith(&pb.InventoryReport{Versions: []*pb.StoredVersion{version}})

	s.expectStatus("consumer", pb.Status_STATUS_FAILED)
}
