package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobReportsTheDelayOfItsStartOnceItRuns(t *testing.T) {
	task := newTask(1, 100*watt, hour)
	task.Spec.StateBytes = 1 << 20
	h := newHarness(t, task, newObject(1, nil))
	h.elapse(30 * second)
	first := takeReport(h, (*pb.Report).GetProgress)
	task.WorkTime, task.Reservation[0].End = first.Time, first.Time+hour+200
	h.put(task)

	h.complete(core.OperationStart, core.Result{})
	h.elapse(100)
	if progress := takeReport(h, (*pb.Report).GetProgress); progress.Time < 30*second {
		t.Errorf("progress = %v, expected a time after the start at 30 s", progress)
	}
}
