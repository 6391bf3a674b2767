package core_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func addInput(task *pb.Task) { task.Spec.Inputs = []*pb.Input{{Artifact: "scene"}} }

func TestJobIsNotSignalledUntilItsTargetHasStagedItsInputs(t *testing.T) {
	h := newHarness(t)
	task := h.startSignalledMove(addInput)
	h.elapse(5 * second)
	takeReport(h, (*pb.Report).GetMoveProgress)
	h.expectNoOperation(core.OperationCapture)
	h.cell.RequestCheckpoint(task.Id, task.Epoch)
	h.cell.Advance(h.now)
	h.capture(core.PurposeRequested)
	h.expectSignalCount(0)

	h.complete(core.OperationAwaitStaging, core.Result{})

	h.expectSignalCount(1)
}

func TestFailedStagingIsReportedUntilTheMoveIsAborted(t *testing.T) {
	for _, status := range []core.Status{core.StatusFailed, core.StatusLost} {
		h := newHarness(t)
		task := h.startSignalledMove(addInput)
		for range 2 {
			h.complete(core.OperationAwaitStaging, core.Result{Status: status})
			report := takeReport(h, (*pb.Report).GetMoveFailure)
			if report.MoveAttempt != task.Move.Attempt || (report.FailedCell == task.Move.Target) != (status == core.StatusFailed) {
				t.Errorf("with status=%v, report = %v", status, report)
			}
			h.elapse(second)
		}
		h.expectSignalCount(0)
		h.expectNoOperation(core.OperationCapture)
	}
}

func TestStagingDoesNotShortenTheGracePeriod(t *testing.T) {
	for name, limit := range map[string]func(*pb.Task){
		"deadline":   func(task *pb.Task) { task.Move.GraceDeadline = 14 * second },
		"suspension": func(task *pb.Task) { task.Reservation[0].End = 14 * second },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			task := h.startSignalledMove(addInput)
			limit(task)
			h.put(task)
			h.elapse(4*second - 1)
			h.expectSignalCount(0)
			h.elapse(1)
			h.expectSignalCount(1)
		})
	}
}

func TestFailingSourceStopsWaitingForStaging(t *testing.T) {
	h := newHarness(t)
	task := h.startSignalledMove(addInput)
	task.Move.SkipsStaging = true
	h.put(task)

	h.expectSignalCount(1)
	operation := h.complete(core.OperationAwaitStaging, core.Result{Status: core.StatusFailed})
	if reports := takeReports(h, (*pb.Report).GetMoveFailure); len(reports) > 0 || !slices.Contains(h.cancelled, operation) {
		t.Errorf("reports = %v, expected a cancelled wait without any", reports)
	}
}
