package core_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startLimitedProgram starts a program whose max_duration is 10 s.
func (h *harness) startLimitedProgram() (*pb.Task, *pb.Object) {
	task, object := newTask(1, 100*watt, 10*second), newObject(1, nil)
	task.Spec.StateBytes, task.Spec.Exec = 20e6, &umbrav1.ExecJob{}
	h.put(task, object)
	h.complete(core.OperationStart, core.Result{})
	return task, object
}

func (h *harness) notifyEnd() {
	h.cell.NotifyEnd(h.now, 1, 1)
	h.cell.Advance(h.now)
}

// expectSuccess reports exit status 0, and returns the exit report that follows the result.
func (h *harness) expectSuccess() *pb.ExitReport {
	h.Helper()
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{})
	h.cell.Advance(h.now)
	h.capture(core.PurposeResult)
	h.replicate("a", "b")
	exit := takeReport(h, (*pb.Report).GetExit)
	if checkpoints := takeReports(h, (*pb.Report).GetCheckpoint); exit.ExitCode != 0 || exit.Failure != "" || len(checkpoints) > 0 {
		h.Fatalf("exit = %v after the checkpoints %v, expected only a success", exit, checkpoints)
	}
	return exit
}

func TestEndIsReportedUntilTheRecordShowsIt(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startLimitedProgram()
	h.elapse(second)
	h.notifyEnd()
	takeReport(h, (*pb.Report).GetJobEnd)
	h.elapse(second)
	takeReport(h, (*pb.Report).GetJobEnd)
	task.Phase = ledger.PhaseExited
	h.put(task)
	if h.elapse(60 * second); len(h.reports) > 0 {
		t.Errorf("reports = %v, expected none", h.reports)
	}
	if exit := h.expectSuccess(); exit.WorkDone != 100*watt*second {
		t.Errorf("work_done = %d, expected that of the second until the end", exit.WorkDone)
	}
}

func TestHandoffThatFindsTheJobEndedIsNotReported(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startLimitedProgram()
	task.Move = newMove(7)
	h.put(task)
	h.capture(core.PurposePrecopy)
	h.replicate("a", "b")
	h.notifyEnd()
	h.capture(core.PurposeHandoff)
	h.expectNoOperation(core.OperationReplicate)
	h.expectSuccess()
}

func TestTimeoutThatFindsTheJobEndedYieldsToItsExit(t *testing.T) {
	h := newHarness(t)
	h.startLimitedProgram()
	h.elapse(11 * second)
	h.notifyEnd()
	h.capture(core.PurposeResult)
	h.expectSuccess()
}

func TestExitSurvivesACrashBeforeItsResultIsStored(t *testing.T) {
	h := newHarness(t)
	task, object := h.startLimitedProgram()
	h.elapse(second)
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{})
	h.cell.Advance(h.now)
	interrupted := h.findOperation(core.OperationCapture)

	restarted := newDisconnectedHarness(t, core.Config{ExitedPrograms: []*core.ExitedProgram{interrupted.ExitedProgram}})
	if retained := restarted.cell.ListRetained(); len(retained) != 1 {
		t.Fatalf("retained = %v, expected the exited instance", retained)
	}
	restarted.connect(task, object)
	restarted.capture(core.PurposeResult)
	restarted.replicate("a", "b")

	exit := takeReport(restarted, (*pb.Report).GetExit)
	if exit.ExitCode != 0 || exit.WorkDone != 100*watt*second || exit.Result.Content.Sequence <= interrupted.Content.Sequence {
		t.Errorf("exit = %v, expected a success after 1 s, with a sequence above %d", exit, interrupted.Content.Sequence)
	}
}

func TestSavedFailureKeepsTheWorkOfItsState(t *testing.T) {
	h := newHarness(t)
	task, object := h.startLimitedProgram()
	h.elapse(5 * second)
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{})
	h.cell.Advance(h.now)
	h.complete(core.OperationCapture, core.Result{
		Content: newContent(1, 1), UnsavedWork: 100 * watt * 3 * second, Failure: "missing", Outputs: []*umbrav1.Output{{}}, OutputsAheadCount: 1,
	})

	restarted := newDisconnectedHarness(t, core.Config{Exits: []*pb.ExitReport{h.savedExits[1]}})
	restarted.connect(task, object)
	restarted.replicate("a", "b")

	exit := takeReport(restarted, (*pb.Report).GetExit)
	if exit.Failure != "missing" || exit.Result.WorkDone != 100*watt*2*second || exit.Result.OutputsAheadCount != 1 || !exit.CountsOutputsAhead {
		t.Errorf("exit = %v, expected a failure whose result has 2 s of work and one output ahead", exit)
	}
}

func TestSavedFailureOfAnEarlierReleaseIsReportedWithoutACount(t *testing.T) {
	h := newHarness(t)
	task, object := h.startLimitedProgram()
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{Code: 1})
	h.cell.Advance(h.now)
	h.complete(core.OperationCapture, core.Result{Content: newContent(1, 1)})
	h.savedExits[1].CountsOutputsAhead = false

	restarted := newDisconnectedHarness(t, core.Config{Exits: []*pb.ExitReport{h.savedExits[1]}})
	restarted.connect(task, object)
	restarted.replicate("a", "b")

	if exit := takeReport(restarted, (*pb.Report).GetExit); exit.Result == nil || exit.CountsOutputsAhead {
		t.Errorf("exit = %v, expected a result without counts_outputs_ahead", exit)
	}
}

func TestPendingStopIsConfirmedOnlyWhileTheJobHasNotEnded(t *testing.T) {
	h := newHarness(t)
	task, object := h.startLimitedProgram()
	h.elapse(second / 10)
	task.Reservation, task.Phase, task.Eviction = nil, ledger.PhaseStopping, &pb.Eviction{}
	h.put(task)
	h.expectPower(0)
	if reports := takeReports(h, (*pb.Report).GetStop); len(reports) > 0 || h.haltCount != 1 {
		t.Fatalf("reports = %v, haltCount = %d, expected one halt, and no report before that has taken effect", reports, h.haltCount)
	}
	h.elapse(second / 2)
	if stop := takeReport(h, (*pb.Report).GetStop); stop.WorkDone != task.Spec.Power*second/10 {
		t.Errorf("report = %v, expected the work of 100 ms", stop)
	}
	h.disconnect()
	h.elapse(5 * second)
	h.connect(task, object)
	takeReport(h, (*pb.Report).GetStop)

	h.notifyEnd()

	if h.elapse(5 * second); len(takeReports(h, (*pb.Report).GetStop)) > 0 || len(takeReports(h, (*pb.Report).GetJobEnd)) == 0 {
		t.Error("expected reports of the job's end, and none of a stop")
	}
}

func TestEvictedInstanceIsStoppedWithoutASession(t *testing.T) {
	h := newHarness(t)
	task, object := h.startLimitedProgram()
	task.Reservation, task.Phase, task.Eviction = nil, ledger.PhaseStopping, &pb.Eviction{Cause: pb.EvictionCause_EVICTION_CAUSE_LIMIT, TakesFootprint: true}
	h.put(task)
	h.expectNoOperation(core.OperationStop)
	h.disconnect()

	h.elapse(second / 2)

	if stop := h.complete(core.OperationStop, core.Result{}); !stop.KeepsLogs {
		t.Error("KeepsLogs = false, expected the logs to await the fence")
	}
	h.elapse(5 * second)
	h.connect(task, object)
	h.expectNoOperation(core.OperationStart)
	takeReport(h, (*pb.Report).GetStop)
}

func TestEvictedInstanceWhoseJobHasEndedDeliversItsResult(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startLimitedProgram()
	task.Reservation, task.Phase, task.Eviction = nil, ledger.PhaseStopping, &pb.Eviction{Cause: pb.EvictionCause_EVICTION_CAUSE_LIMIT, TakesFootprint: true}
	h.put(task)

	h.notifyEnd()

	h.elapse(2 * second)
	h.expectNoOperation(core.OperationStop)
	h.expectSuccess()
}
