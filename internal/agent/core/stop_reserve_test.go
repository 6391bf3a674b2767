package core_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestStopReserveDoesNotDelayTheReportOfAnOverrun(t *testing.T) {
	task := newTask(1, watt, 4*second)
	task.Spec.Exec, task.Spec.MayOverrun, task.Spec.ForbidSuspension, task.Spec.StopGracePeriod = &umbrav1.ExecJob{}, true, true, 30*second
	task.Reservation[0].End += 31 * second
	h := newHarness(t, task, newObject(1, nil))
	h.complete(core.OperationStart, core.Result{})
	h.elapse(4*second + 100)
	takeReport(h, (*pb.Report).GetProgress)
	task.ExtraWork = watt * second
	h.put(task)

	h.elapse(second)

	if progress := takeReport(h, (*pb.Report).GetProgress); progress.WorkDone < watt*5*second {
		t.Errorf("progress = %v, expected 5 s of work", progress)
	}
}
