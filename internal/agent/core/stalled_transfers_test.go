package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRequestReplacesPeriodicTransferThatReceiverHoldsBack(t *testing.T) {
	h := newHarness(t)
	h.startJob(1, hour)
	h.elapse(100 * second)
	h.capture(core.PurposePeriodic)
	h.elapse(second)

	h.cell.RequestCheckpoint(1, 1)
	h.cell.Advance(h.now)

	if len(h.cancelled) != 1 {
		t.Fatalf("cancelled operations = %v, expected the periodic transfer", h.cancelled)
	}
	h.complete(core.OperationReplicate, core.Result{Status: core.StatusFailed})
	h.capture(core.PurposeRequested)
}

func TestSlowCopyIsReportedLessOftenAsItWaits(t *testing.T) {
	h := newHarness(t)
	h.startJob(1, hour)
	h.elapse(second)
	h.cell.RequestCheckpoint(1, 1)
	h.cell.Advance(h.now)
	h.capture(core.PurposeRequested)

	for _, period := range []struct{ seconds, minCount, maxCount int }{{4, 8, 8}, {56, 20, 30}, {60, 12, 12}} {
		for range 10 * period.seconds {
			h.elapse(100)
		}
		if count := len(takeReports(h, (*pb.Report).GetReplicaFailure)); count < period.minCount || count > period.maxCount {
			t.Errorf("%d reports in the period %+v", count, period)
		}
	}
}

func TestFailedCopyIsReportedWithTheCongestionOfItsLink(t *testing.T) {
	h := newHarness(t)
	h.startJob(1, hour)
	h.elapse(100 * second)
	h.capture(core.PurposePeriodic)
	for range 2 {
		h.complete(core.OperationReplicate, core.Result{CongestedCells: []string{"b"}})
		h.refuseLastReport()
		h.elapse(200)
	}

	reports := takeReports(h, (*pb.Report).GetReplicaFailure)
	if len(reports) != 2 || reports[0].IsCongested || !reports[1].IsCongested || reports[1].FailedCell != "b" {
		t.Errorf("reports = %v, expected a failure of a, and a congested one of b", reports)
	}
}

func TestCellThatReachesNoHolderAsksToBeReplaced(t *testing.T) {
	object := newObject(1, newContent(1, 3))
	object.Replicas[0].Verified, object.Replicas[0].Fetching = false, true
	h := newHarness(t, object)
	h.complete(core.OperationCheck, core.Result{Status: core.StatusLost})

	for range 3 {
		if reports := takeReports(h, (*pb.Report).GetReplicaFailure); len(reports) > 0 {
			t.Fatalf("reports = %v after %d ms, expected none yet", reports, h.now)
		}
		h.complete(core.OperationFetch, core.Result{Status: core.StatusLost})
		h.elapse(3 * second)
	}

	if report := takeReport(h, (*pb.Report).GetReplicaFailure); report.FailedCell != self {
		t.Errorf("report = %v, expected it to name %s", report, self)
	}
}

func TestInstanceThatMustMoveReportsThatItHasNotStarted(t *testing.T) {
	task := newTask(1, watt, hour)
	task.Spec.StateBytes, task.Move = 1, &pb.Move{Attempt: 1, Target: "a", Chain: []string{"a", "b"}}
	h := newHarness(t, task, newObject(1, nil))

	h.elapse(second)

	if len(takeReports(h, (*pb.Report).GetRestoreWait)) == 0 {
		t.Errorf("reports = %v, expected a wait", h.reports)
	}
}

func TestSourceReportsLongTransferOfMove(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Move = &pb.Move{Attempt: 7, Target: "a", Chain: []string{"a", "b"}}
	h.put(task)
	h.capture(core.PurposePrecopy)

	h.elapse(6 * second)

	if report := takeReport(h, (*pb.Report).GetMoveProgress); report.MoveAttempt != 7 {
		t.Errorf("report = %v, expected move_attempt=7", report)
	}
}

func TestCellSendsBeforeItsFirstReading(t *testing.T) {
	h := &harness{TB: t}
	h.cell = core.NewCell(core.Config{Name: self}, h)

	h.setReading(core.Reading{})

	if h.draw.SendRate == 0 {
		t.Errorf("draw = %+v, expected a send rate", h.draw)
	}
}

func TestSourceReportsLongCaptureOfMove(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Move = &pb.Move{Attempt: 7, Target: "a", Chain: []string{"a", "b"}}
	h.put(task)

	h.elapse(6 * second)

	if len(takeReports(h, (*pb.Report).GetMoveProgress)) == 0 {
		t.Error("no progress was reported during the capture")
	}
}
