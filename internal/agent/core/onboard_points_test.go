package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobKeepsItsLastPointsOutOfContact(t *testing.T) {
	h := newHarness(t)
	task, object := h.startJobWithPoints()
	h.disconnect()

	for _, expected := range []uint64{0, 0, 1, 2} {
		h.waitForCapture()
		if sequence := h.findOperation(core.OperationCapture).Obsolete.GetSequence(); sequence != expected {
			t.Errorf("the capture deletes sequence %d, expected %d", sequence, expected)
		}
		h.capture(core.PurposePeriodic)
		h.expectNoOperation(core.OperationReplicate)
	}
	h.connect(task, object)

	if point := takeReport(h, (*pb.Report).GetCheckpoint).Checkpoint; point.Content.Sequence != 4 || len(point.NewOutputs) != 4 {
		t.Errorf("reported point = %v, expected sequence 4 with all four outputs", point)
	}
}

func TestReportedVersionIsNotDeletedOutOfContact(t *testing.T) {
	h := newHarness(t)
	h.startJob(1, hour)
	h.waitForCapture()
	h.capture(core.PurposePeriodic)
	h.replicate("a", "b")
	reported := takeReport(h, (*pb.Report).GetCheckpoint).Checkpoint.Content
	h.disconnect()

	for range 4 {
		h.waitForCapture()
		if h.findOperation(core.OperationCapture).Obsolete.GetSequence() == reported.Sequence {
			t.Fatalf("the capture deletes {%v}, which the ledger may have acknowledged", reported)
		}
		h.capture(core.PurposePeriodic)
	}
}

func TestLocalPointIsAnsweredOutOfContactAndSurvivesARestart(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	h.disconnect()

	for range 2 {
		requestID := h.cell.RequestLocalPoint(task.Id, task.Epoch)
		h.cell.Advance(h.now)
		if h.capture(core.PurposePeriodic); h.answeredUpTo != requestID {
			t.Fatalf("answered request = %d, expected %d", h.answeredUpTo, requestID)
		}
	}

	restarted := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{task.Id}, Exits: []*pb.ExitReport{h.savedExits[task.Id]}}).cell
	if points := restarted.ListSavedPoints(); len(points) != 1 || points[0].Checkpoint.Content.Sequence != 2 || len(restarted.ListRetained()) != 0 {
		t.Errorf("points = %v, retained = %v, expected only the point of sequence 2", points, restarted.ListRetained())
	}
}

func TestFrequentLocalPointsDoNotPostponeTheAcknowledgement(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Recovery = &pb.Recovery{}

	for ; h.now <= task.CheckpointInterval; h.elapse(second) {
		h.cell.RequestLocalPoint(task.Id, task.Epoch)
		h.cell.Advance(h.now)
		if h.capture(core.PurposePeriodic); h.findOperation(core.OperationReplicate) != nil {
			return
		}
		h.recordPoint(task)
	}
	t.Errorf("no version left the cell within checkpoint_interval=%d", task.CheckpointInterval)
}

func TestLaterPointsOutOfContactNeedUnreservedStorage(t *testing.T) {
	for storageBytes, expectsCapture := range map[int64]bool{80e6 - 1: false, 80e6: true} {
		h := newHarness(t)
		_, object := h.startJob(1, hour)
		object.ReservedBytes = 40e6
		h.put(object, &pb.Cell{Agent: &pb.Agent{StorageBytes: storageBytes}})
		h.disconnect()
		h.waitForCapture()
		h.capture(core.PurposePeriodic)

		h.elapse(200 * second)

		if hasCapture := h.findOperation(core.OperationCapture) != nil; hasCapture != expectsCapture {
			t.Errorf("second capture with storageBytes=%d: %t, expected %t", storageBytes, hasCapture, expectsCapture)
		}
	}
}

func TestRequestedLocalPointIsVerifiedWhole(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)

	h.cell.RequestLocalPoint(task.Id, task.Epoch)
	h.cell.Advance(h.now)

	if operation := h.findOperation(core.OperationCapture); operation == nil || operation.IsPoint {
		t.Errorf("capture = %+v, expected one that verifies the stored chunks too", operation)
	}
}
