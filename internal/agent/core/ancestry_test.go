package core_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (h *harness) expectCapturedAncestry(expected *pb.Ancestry) {
	h.Helper()
	h.waitForCapture()
	if actual := h.findOperation(core.OperationCapture).Ancestry; !proto.Equal(actual, expected) {
		h.Fatalf("ancestry of the capture = {%v}, expected {%v}", actual, expected)
	}
}

func TestVersionNamesItsAncestorsBackToTheAcknowledgedOne(t *testing.T) {
	h := newDisconnectedHarness(t, core.Config{BootID: 7})
	task, object := newTask(1, 100*watt, hour), newObject(1, newContent(1, 2))
	task.Epoch, task.Spec.StateBytes, task.CheckpointInterval = 5, 20e6, 100*second
	// An earlier release has recorded both versions.
	task.Checkpoint, task.Recovery = &pb.Checkpoint{Content: object.Content}, &pb.Recovery{Points: []*pb.Checkpoint{{Content: newContent(3, 4)}}}
	object.Replicas[0].Point = newContent(3, 4)
	h.connect(task, object)
	h.complete(core.OperationStart, core.Result{})

	h.expectCapturedAncestry(&pb.Ancestry{
		AcknowledgedEpoch: 1, AcknowledgedSequence: 2, Executions: []*pb.Execution{{Epoch: 1, Sequence: 2}, {Epoch: 3, Sequence: 4}, {Epoch: 5, BootId: 7, Sequence: 5}},
	})
	h.capture(core.PurposePeriodic)
	h.replicate("a", "b")
	task.Checkpoint, task.Recovery = takeReport(h, (*pb.Report).GetCheckpoint).Checkpoint, nil
	h.put(task, newObject(1, task.Checkpoint.Content))

	h.expectCapturedAncestry(&pb.Ancestry{AcknowledgedEpoch: 5, AcknowledgedSequence: 5, Executions: []*pb.Execution{{Epoch: 5, BootId: 7, Sequence: 6}}})
}

func TestClaimedInstanceContinuesOnlyWhatItHasRestored(t *testing.T) {
	_, task, schedule := startGrantedJob(t)
	// The ledger has a point that the disk has lost. The first start fails on it, and the ledger then forgets it.
	lostPoint := &pb.Checkpoint{Content: newContent(1, 1), WorkDone: 100 * watt * second, OutputCount: 1, NewOutputs: []*umbrav1.Output{{Name: "discarded"}}}
	task.Recovery = &pb.Recovery{Points: []*pb.Checkpoint{lostPoint}, LastVersion: lostPoint.Content}
	task.Dispatch.Start = second
	schedule.Tasks[0].Dispatch.Start = task.Dispatch.Start
	h := newDisconnectedHarness(t, core.Config{BootID: 7, Schedule: schedule})
	h.connect(task, newObject(1, nil))
	h.elapse(second)
	h.complete(core.OperationSync, core.Result{})
	h.complete(core.OperationStart, core.Result{Status: core.StatusLost})
	task.Recovery.Points = nil
	h.put(task)
	h.elapse(second)
	h.complete(core.OperationStart, core.Result{})

	h.waitForCapture()

	capture := h.findOperation(core.OperationCapture)
	expected := &pb.Ancestry{ClaimingCell: self, Executions: []*pb.Execution{{Epoch: 2, BootId: 7, Sequence: capture.Content.Sequence}}}
	if capture.OutputCount != 0 || !proto.Equal(capture.Ancestry, expected) {
		t.Errorf("capture has output_count=%d and the ancestry {%v}, expected 0 and {%v}", capture.OutputCount, capture.Ancestry, expected)
	}
}

func TestResultNamesItsClaimUnlessThatWasAdopted(t *testing.T) {
	for isAdopted, expected := range map[bool]string{true: "", false: self} {
		_, task, schedule := startGrantedJob(t)
		task.Spec.Exec, schedule.Tasks[0].Spec.Exec = &umbrav1.ExecJob{}, &umbrav1.ExecJob{}
		h := newDisconnectedHarness(t, core.Config{BootID: 7, Schedule: schedule})
		h.elapse(second)
		h.completeClaim()
		h.complete(core.OperationStart, core.Result{})
		h.cell.NotifyEnd(h.now, 1, 2)

		if isAdopted {
			task.Epoch, task.Dispatch = 2, nil
			h.connect(task, newObject(1, nil))
		} else {
			h.connect(&pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE}, newObject(1, nil))
		}
		h.cell.NotifyExit(h.now, 1, 2, driver.Exit{})
		h.cell.Advance(h.now)

		if cell := h.findOperation(core.OperationCapture).Ancestry.GetClaimingCell(); cell != expected {
			t.Errorf("adopted=%t: claiming_cell = %q, expected %q", isAdopted, cell, expected)
		}
	}
}
