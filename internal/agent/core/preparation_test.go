package core_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestSlowStartIsReportedUntilTheRecordShowsIt(t *testing.T) {
	task := newTask(1, 100*watt, hour)
	task.Spec.Exec = &umbrav1.ExecJob{}
	h := newHarness(t, task, newObject(1, nil))
	expectReports := func(isPreparing bool, isExpected bool) {
		t.Helper()
		reports := takeReports(h, (*pb.Report).GetPreparation)
		if len(reports) > 0 != isExpected || isExpected && reports[0].IsPreparing != isPreparing {
			t.Errorf("reports = %v at %d ms, expected any = %t with is_preparing=%t", reports, h.now, isExpected, isPreparing)
		}
	}
	h.elapse(second)
	expectReports(true, false)
	h.elapse(2 * second)
	expectReports(true, true)
	task.PreparingEpoch = task.Epoch
	h.put(task)
	h.elapse(30 * second)
	expectReports(true, false)

	h.complete(core.OperationStart, core.Result{})

	expectReports(false, true)
}
