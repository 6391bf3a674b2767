package core_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newDispatchedTask returns a task that needs most of the cell's power for 10 s from start.
func newDispatchedTask(id uint64, start int64) *pb.Task {
	task := newTask(id, 600*watt, 10*second)
	task.Phase, task.Decision = pb.Phase_PHASE_ACTIVE, &pb.Decision{Outcome: umbrav1.Outcome_OUTCOME_ACCEPTED}
	task.Dispatch = &pb.Dispatch{Epoch: task.Epoch, Start: start}
	task.Reservation[0].Start, task.Reservation[0].End = start, start+task.Reservation[0].End
	return task
}

func TestDispatchedProgramIsStagedAtOnceAndStartedOnTime(t *testing.T) {
	task := newDispatchedTask(1, 60*second)
	task.Spec.EarliestStart, task.Spec.Exec, task.Spec.Inputs = 60*second, &umbrav1.ExecJob{}, []*pb.Input{{Artifact: "scene"}}
	h := newHarness(t, task, newObject(1, nil))
	h.complete(core.OperationPrepare, core.Result{})
	h.disconnect()

	h.elapse(59 * second)
	h.expectNoOperation(core.OperationStart)
	h.elapse(second)

	h.complete(core.OperationStart, core.Result{})
	h.expectPower(600 * watt)
}

func TestBackfillYieldsToAReservation(t *testing.T) {
	reserved, later := newDispatchedTask(1, 5*second), newDispatchedTask(2, 60*second)
	reserved.Spec.EarliestStart = 5 * second
	h := newHarness(t, reserved, later)
	h.expectPower(0)
	h.disconnect()

	for range 20 {
		h.expectPower(600 * watt)
		h.elapse(second)
	}

	for id, expected := range map[uint64]int64{1: 15 * second, 2: 20 * second} {
		if exitedAt := h.savedExits[id].GetExitedAt(); exitedAt != expected {
			t.Errorf("task %d exited at %d, expected %d", id, exitedAt, expected)
		}
	}
}

func TestBackfillEndsAtContactAndIsReported(t *testing.T) {
	task := newDispatchedTask(1, 60*second)
	h := newHarness(t, task)
	h.disconnect()
	h.elapse(4 * second)

	h.connect(task)

	h.expectPower(0)
	if report := takeReport(h, (*pb.Report).GetProgress); report.WorkDone != 600*watt*4*second {
		t.Errorf("report = %v, expected the work of 4 s", report)
	}
}

func TestBackfillPausesForMaintenance(t *testing.T) {
	h := newHarness(t, newDispatchedTask(1, 60*second), &pb.Cell{MaintenanceWindows: []*pb.MaintenanceWindow{{Start: second, End: 2 * second}}})
	h.disconnect()
	for _, power := range []int64{600 * watt, 0, 600 * watt} {
		h.expectPower(power)
		h.elapse(second)
	}
}

func TestJobThatOutlastsItsReservationOutOfContactPrecedesABorrower(t *testing.T) {
	owner, borrower := newDispatchedTask(1, 0), newDispatchedTask(2, 10*second)
	owner.Spec.MayOverrun, owner.Spec.SyntheticUsage = true, &pb.SyntheticUsage{Duration: 15 * second}
	borrower.Lease, borrower.Reservation = &pb.Lease{Segments: borrower.Reservation, IsBorrowed: true}, nil
	h := newHarness(t, owner, borrower)
	h.disconnect()
	for range 25 {
		h.expectPower(600 * watt)
		h.elapse(second)
	}
	for id, expected := range map[uint64]int64{1: 15 * second, 2: 25 * second} {
		if exitedAt := h.savedExits[id].GetExitedAt(); exitedAt != expected {
			t.Errorf("task %d exited at %d, expected %d", id, exitedAt, expected)
		}
	}
}
