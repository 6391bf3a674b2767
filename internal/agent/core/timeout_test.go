package core_test

import (
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startProgram starts a program that has a duration of 10 s, and the spec that editSpec leaves.
func startProgram(t *testing.T, editSpec func(*pb.Spec)) (*harness, *pb.Task) {
	task := newTask(1, watt, 10*second)
	task.Spec.Exec, task.CheckpointInterval = &umbrav1.ExecJob{}, hour
	editSpec(task.Spec)
	h := newHarness(t, task, newObject(1, nil))
	h.complete(core.OperationStart, core.Result{})
	return h, task
}

// extendReservation gives the task's job power for duration from now on.
func (h *harness) extendReservation(task *pb.Task, duration int64) {
	task.Reservation = []*pb.Segment{{Start: h.now, End: h.now + duration, Power: watt, Heat: watt}}
	h.put(task)
}

func TestProgramWhoseReservationEndsIsEndedOnlyAtItsDeadline(t *testing.T) {
	const deadline = 11 * second
	h, task := startProgram(t, func(spec *pb.Spec) { spec.MayOverrun, spec.Deadline = true, deadline })
	h.elapse(deadline - 500)
	h.extendReservation(task, 300)
	h.expectPower(watt)
	h.disconnect()

	h.elapse(499)
	h.expectNoOperation(core.OperationCapture)
	h.elapse(1)

	if operation := h.findOperation(core.OperationCapture); operation == nil || operation.Exit.GetExitedAt() != deadline {
		t.Errorf("capture = %+v, expected that of a timeout at %d ms", operation, deadline)
	}
}

func TestDriverKnowsWhenItsProgramTimesOut(t *testing.T) {
	h, task := startProgram(t, func(spec *pb.Spec) { spec.MaxDuration, spec.MinPower = 20*second, watt/2 })
	expectLimit := func(description string, expected int64) {
		t.Helper()
		if h.timeLimit != expected {
			t.Errorf("%s: time limit = %d ms, expected %d", description, h.timeLimit, expected)
		}
	}
	expectLimit("at the start", 21*second)

	h.elapse(second)
	task.Reservation = []*pb.Segment{{Start: h.now, End: 5 * second, Power: watt / 2, Heat: watt / 2}}
	h.put(task)
	expectLimit("at half power", 41*second)

	task.Spec.Deadline = 30 * second
	h.put(task)
	expectLimit("with an earlier deadline", 30*second)

	h.elapse(4 * second)
	expectLimit("without power", core.Never)

	h.extendReservation(task, 26*second)
	expectLimit("with power beyond the limit", 31*second)

	h.elapse(27 * second)
	expectLimit("after the timeout", 31*second)
}

func TestRaisedLimitRevokesATimeout(t *testing.T) {
	steps := []func(*harness){
		func(*harness) {},
		func(h *harness) { h.capture(core.PurposeResult) },
		func(h *harness) { h.replicate("a", "b") },
	}
	for name, limit := range map[string]struct{ set, raise func(*pb.Spec) }{
		"max_duration": {func(*pb.Spec) {}, func(spec *pb.Spec) { spec.MaxDuration = hour }},
		"deadline":     {func(spec *pb.Spec) { spec.MayOverrun, spec.Deadline = true, 11*second }, func(spec *pb.Spec) { spec.Deadline = hour }},
	} {
		for index, stepName := range []string{"capture", "replication", "report"} {
			t.Run(name+" during the "+stepName, func(t *testing.T) {
				h, task := startProgram(t, limit.set)
				h.elapse(12 * second)
				for _, step := range steps[:index+1] {
					step(h)
				}
				h.reports = nil

				limit.raise(task.Spec)
				h.extendReservation(task, hour)

				h.expectPower(watt)
				if progress := takeReport(h, (*pb.Report).GetProgress); progress.WorkDone != 10_200*watt || progress.Instance.Epoch != 1 {
					t.Errorf("progress = %v, expected all work of epoch 1", progress)
				}
				for _, operation := range h.cancelled {
					h.complete(operation.Kind, core.Result{Status: core.StatusFailed})
				}
				h.capture(core.PurposePeriodic)
				if record := h.savedExits[task.Id]; record != nil && record.Point == nil || slices.Contains(h.eventKinds, umbrav1.JobEventKind_JOB_EVENT_KIND_EXITED) {
					t.Errorf("saved exits = %v, events = %v, expected no exit", h.savedExits, h.eventKinds)
				}
			})
		}
	}
}

func TestTimeoutOutlastsAnUpdateThatRaisesNoLimit(t *testing.T) {
	h, task := startProgram(t, func(*pb.Spec) {})
	h.elapse(12 * second)
	h.capture(core.PurposeResult)

	task.Spec.Priority = umbrav1.Priority_PRIORITY_CRITICAL
	h.put(task)

	h.replicate("a", "b")
	if exit := takeReport(h, (*pb.Report).GetExit); !exit.IsTimedOut {
		t.Errorf("exit = %v, expected a timeout", exit)
	}
}

func TestRevokedTimeoutOfAnEarlierProcessIsAnInterruption(t *testing.T) {
	h, task := startProgram(t, func(*pb.Spec) {})
	h.elapse(12 * second)
	h.capture(core.PurposeResult)
	task.Spec.MaxDuration = hour

	restarted := newDisconnectedHarness(t, core.Config{Exits: []*pb.ExitReport{h.savedExits[1]}})
	restarted.connect(task, newObject(1, nil))

	if exit := takeReport(restarted, (*pb.Report).GetExit); exit.IsTimedOut || !exit.Interrupted || !exit.IsPlanned || exit.Result != nil {
		t.Errorf("exit = %v, expected a planned interruption without a result", exit)
	}
}
