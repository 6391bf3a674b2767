package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startJobWithPoints starts a job that takes a point every 100 s, and copies every third to the cell "a".
func (h *harness) startJobWithPoints() (*pb.Task, *pb.Object) {
	task, object := newTask(1, 100*watt, hour), newObject(1, nil)
	task.Spec.StateBytes, task.CheckpointInterval = 20e6, 2*hour
	task.Recovery = &pb.Recovery{LocalInterval: 100 * second, PartnerInterval: 300 * second}
	object.Replicas[1].IsPartner = true
	h.put(task, object)
	h.complete(core.OperationStart, core.Result{})
	return task, object
}

// recordPoint puts the point of the next checkpoint report in the task's record, and returns that report.
func (h *harness) recordPoint(task *pb.Task) *pb.CheckpointReport {
	h.Helper()
	report := takeReport(h, (*pb.Report).GetCheckpoint)
	task.Recovery.Points, task.Recovery.LastVersion = []*pb.Checkpoint{report.Checkpoint}, report.Checkpoint.Content
	h.put(task)
	h.cell.ApplyResult(h.now, h.lastNumber)
	return report
}

func (h *harness) waitForCapture() {
	for h.findOperation(core.OperationCapture) == nil {
		h.elapse(second)
	}
}

func TestPointsStayLocalUntilThePartnerIsDue(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJobWithPoints()

	for h.waitForCapture(); h.now < 250*second; h.waitForCapture() {
		h.capture(core.PurposePeriodic)
		h.expectNoOperation(core.OperationReplicate)
		if report := h.recordPoint(task); !report.IsRecoveryPoint || len(report.Receipts) != 1 {
			t.Fatalf("report = %v, expected a recovery point with the cell's own receipt", report)
		}
	}
	h.capture(core.PurposePeriodic)

	if operation := h.findOperation(core.OperationReplicate); operation == nil || len(operation.Cells) != 1 || operation.Cells[0] != "a" {
		t.Errorf("replication = %+v, expected one to the partner alone", operation)
	}
}

func TestPointDoesNotAnswerRequest(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJobWithPoints()
	h.waitForCapture()
	h.complete(core.OperationCapture, core.Result{Status: core.StatusFailed})
	h.cell.RequestCheckpoint(task.Id, task.Epoch)
	h.waitForCapture()
	h.capture(core.PurposePeriodic)

	h.recordPoint(task)

	if h.answeredUpTo != 0 {
		t.Errorf("answered request = %d, expected none before an acknowledgement", h.answeredUpTo)
	}
	h.capture(core.PurposeRequested)
	if operation := h.findOperation(core.OperationReplicate); operation == nil || len(operation.Cells) != 2 {
		t.Errorf("replication = %+v, expected one to both other replicas", operation)
	}
}
