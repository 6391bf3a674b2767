package core_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// checkpoint takes a periodic checkpoint up to its report.
func (h *harness) checkpoint() *pb.CheckpointReport {
	h.Helper()
	h.elapse(100 * second)
	h.capture(core.PurposePeriodic)
	h.replicate("a", "b")
	return takeReport(h, (*pb.Report).GetCheckpoint)
}

func (h *harness) refuseLastReport() {
	h.cell.ApplyRefusal(h.now, h.lastNumber, pb.Refusal_REFUSAL_INSUFFICIENT_COPIES)
	h.cell.Advance(h.now)
}

func TestCheckpointsExtendAcknowledgedOutputs(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	first := h.checkpoint()
	h.elapse(9 * second)
	h.expectNoOperation(core.OperationCapture)
	if len(first.Receipts) != 3 || first.Receipts[0].Cell != self {
		t.Errorf("receipts = %v, expected this cell's and two more", first.Receipts)
	}
	task.Checkpoint = first.Checkpoint
	h.put(task)
	if second := h.checkpoint().Checkpoint; second.OutputCount != 2 || len(second.NewOutputs) != 1 || second.NewOutputs[0].Name != "output-2" {
		t.Errorf("second checkpoint = %v, expected it to add output-2 alone", second)
	}
}

func TestRefusedCheckpointGoesToNewReplicasWithoutNewCapture(t *testing.T) {
	h := newHarness(t)
	_, object := h.startJob(1, hour)
	h.elapse(100 * second)
	h.capture(core.PurposePeriodic)
	for range 2 {
		h.replicate("a")
		h.refuseLastReport()
		h.elapse(200)
	}
	if failure := takeReport(h, (*pb.Report).GetReplicaFailure); failure.FailedCell != "b" {
		t.Fatalf("failure = %v, expected one of cell b", failure)
	}
	object.Replicas[2].Retiring = true
	object.Replicas = append(object.Replicas, &pb.Replica{Cell: "c", Grant: 1})
	h.put(object)
	if len(h.cancelled) != 1 {
		t.Fatalf("cancelled = %v, expected the replication that waits for b", h.cancelled)
	}
	h.complete(core.OperationReplicate, core.Result{Status: core.StatusFailed})
	if operation := h.findOperation(core.OperationReplicate); !slices.Equal(operation.Cells, []string{"a", "c"}) || operation.Content.Sequence != 1 {
		t.Errorf("replication = %+v, expected sequence 1 to a and c", operation)
	}
}

func TestRequestIsAnsweredOnlyByLaterCapture(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Checkpoint = h.checkpoint().Checkpoint
	periodicNumber := h.lastNumber
	requestID := h.cell.RequestCheckpoint(1, 1)
	if h.put(task); h.answeredUpTo != 0 {
		t.Fatal("a checkpoint that preceded the request answered it")
	}
	h.cell.ApplyResult(h.now, periodicNumber)
	h.capture(core.PurposeRequested)
	h.replicate("a", "b")
	task.Checkpoint = takeReport(h, (*pb.Report).GetCheckpoint).Checkpoint
	if h.put(task); h.answeredUpTo != requestID {
		t.Errorf("answered requestID = %d, expected %d", h.answeredUpTo, requestID)
	}
}

func TestPeriodicCheckpointYieldsToEvacuation(t *testing.T) {
	h := newHarness(t)
	h.startJob(1, hour)
	h.apply(&agentpb.ScheduleUpdate{Flags: &agentpb.ScheduleFlags{PlatformEvacuating: true}})
	h.elapse(300 * second)
	h.expectNoOperation(core.OperationCapture)
	h.apply(&agentpb.ScheduleUpdate{Flags: &agentpb.ScheduleFlags{}})
	h.capture(core.PurposePeriodic)
}

func TestSavedExitIsReportedAfterRestartWithoutCommittedOutputs(t *testing.T) {
	h := newHarness(t)
	task, object := h.startJob(1, 101*second)
	unanswered := h.checkpoint()
	h.disconnect()
	h.elapse(second)
	h.capture(core.PurposeResult)

	restarted := newDisconnectedHarness(t, core.Config{Exits: slices.Collect(maps.Values(h.savedExits)), StoredObjects: []uint64{1}})
	if retained := restarted.cell.ListRetained(); len(retained) != 1 || retained[0].Epoch != 1 {
		t.Fatalf("retained = %v, expected epoch 1 of task 1", retained)
	}
	task.Checkpoint = unanswered.Checkpoint
	restarted.connect(task, object)
	restarted.expectNoOperation(core.OperationStart)
	restarted.replicate("a", "b")
	if result := takeReport(restarted, (*pb.Report).GetExit).Result; result.OutputCount != 2 || len(result.NewOutputs) != 1 {
		t.Errorf("result = %v, expected it to add one output to the checkpoint's", result)
	}
}

func TestNewEpochStartsOnlyAfterPredecessorHasStopped(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	h.elapse(100 * second)
	task.Epoch = 2
	h.put(task)
	h.expectPower(0)
	h.complete(core.OperationCapture, core.Result{Content: newContent(1, 1), Outputs: []*umbrav1.Output{{Name: "staged"}}})
	h.expectNoOperation(core.OperationStart)
	h.complete(core.OperationStop, core.Result{})
	h.complete(core.OperationStart, core.Result{})
	if checkpoint := h.checkpoint().Checkpoint; checkpoint.Content.Epoch != 2 || checkpoint.OutputCount != 1 {
		t.Errorf("checkpoint = %v, expected epoch 2 without the predecessor's output", checkpoint)
	}
}

func TestOlderScheduleIsIgnored(t *testing.T) {
	h := newHarness(t)
	h.put()
	h.cell.ApplyUpdate(&agentpb.ScheduleUpdate{Full: true, Sequence: h.sequence - 1, Tasks: []*pb.Task{newTask(1, watt, hour)}})
	h.cell.Advance(h.now)
	h.expectPower(0)
}

func TestInstanceThatCannotWriteItsDiskIsInterrupted(t *testing.T) {
	task := newTask(1, watt, hour)
	task.Spec.StateBytes = 1
	h := newHarness(t, task, newObject(1, nil))
	for h.findOperation(core.OperationStart) != nil {
		h.complete(core.OperationStart, core.Result{Status: core.StatusFailed})
		h.elapse(second)
	}
	if exit := takeReport(h, (*pb.Report).GetExit); !exit.Interrupted || exit.Result != nil {
		t.Errorf("exit = %v, expected an interruption without a result", exit)
	}
}

func TestOverrunningProgramIsEndedWithItsResult(t *testing.T) {
	task := newTask(1, watt, 10*second)
	task.Spec.Exec = &umbrav1.ExecJob{}
	h := newHarness(t, task, newObject(1, nil))
	h.complete(core.OperationStart, core.Result{})
	h.elapse(10*second + 100)
	takeReport(h, (*pb.Report).GetProgress)
	h.expectPower(watt)
	h.elapse(100)
	h.capture(core.PurposeResult)
	h.replicate("a", "b")
	if exit := takeReport(h, (*pb.Report).GetExit); !strings.Contains(exit.Failure, "max_duration=10s") || !exit.IsTimedOut || exit.Result == nil {
		t.Errorf("exit = %v, expected an overrun with a result", exit)
	}
}

func TestFailureOnFaultyDiskIsInterruption(t *testing.T) {
	h := newHarness(t)
	h.startJob(1, hour)
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{Code: 1})
	h.cell.Advance(h.now)
	if operation := h.complete(core.OperationCapture, core.Result{Status: core.StatusDiskAtFault}); !operation.HasFailed {
		t.Errorf("capture = %+v, expected it to know of the failure", operation)
	}
	if exit := takeReport(h, (*pb.Report).GetExit); !exit.Interrupted || takeReport(h, (*pb.Report).GetReplicaFailure).FailedCell != self {
		t.Errorf("exit = %v, expected an interruption and a failure of this cell", exit)
	}
}

func TestInterruptedInstanceCommitsNothing(t *testing.T) {
	h := newHarness(t)
	h.startJob(1, hour)
	h.elapse(100 * second)
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{Interrupted: true})
	h.capture(core.PurposePeriodic)
	if exit := takeReport(h, (*pb.Report).GetExit); !exit.Interrupted || exit.Result != nil || len(h.operations) != 0 {
		t.Errorf("exit = %v with operations %v, expected only an interruption", exit, h.operations)
	}
}

func TestWaitingForCheckpointIsNotRunTime(t *testing.T) {
	task, object := newTask(1, watt, 12*second), newObject(1, nil)
	task.Spec.Exec = &umbrav1.ExecJob{}
	h := newHarness(t, task, object)
	h.complete(core.OperationStart, core.Result{})
	h.disconnect()
	h.elapse(2 * second)
	h.cell.RequestCheckpoint(1, 1)
	h.cell.Advance(h.now)
	h.capture(core.PurposeRequested)
	h.replicate("a", "b")
	h.elapse(60 * second)
	h.connect(task, object)
	if progress := takeReport(h, (*pb.Report).GetProgress); progress.WorkDone != watt*2*second || len(h.operations) != 0 {
		t.Errorf("progress = %v with operations %v, expected 2 s of work and no exit", progress, h.operations)
	}
}

func TestJobThatKeepsFallingBehindReportsRarely(t *testing.T) {
	h := newHarness(t, newTask(1, watt, 1_000*second))
	h.setReading(core.Reading{})
	h.elapse(999 * second)
	if count := len(takeReports(h, (*pb.Report).GetProgress)); count < 2 || count > 12 {
		t.Errorf("progress reports = %d, expected 2 to 12", count)
	}
}

func TestCaptureWaitsForDeletionUnderEarlierGrant(t *testing.T) {
	h := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{1}})
	h.connect()
	h.startJob(1, hour)
	h.elapse(100 * second)
	h.expectNoOperation(core.OperationCapture)
	h.complete(core.OperationDelete, core.Result{})
	h.capture(core.PurposePeriodic)
}
