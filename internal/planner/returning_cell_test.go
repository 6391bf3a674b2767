package planner_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

func TestTaskAwaitsTheReportsOfACellThatHasNotAcknowledgedItsSchedule(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(10*second, false)
	d.silencePlatform("p0")
	d.publishSafetyShare("p0-c0")

	for range 120 {
		d.planner.RecordLinkStatus(d.now, "p0-c0", liveness.LinkStatus{AwaitsSchedule: true})
		d.advance(second)
	}

	if task := d.state.Task(id); !ledger.IsStarted(task) || task.Status == pb.Status_STATUS_REJECTED {
		t.Errorf("task = %v, expected it to await its cell's reports", task)
	}
}

func TestProgressReportThatArrivesAfterTheDeadlineFailsNoTask(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(30*second, false, func(spec *pb.Spec) { spec.MayOverrun = true })
	d.advance(45 * second)
	d.silencePlatform("p0")
	d.advance(7 * second)
	task := d.state.Task(id)
	delayed := &pb.ProgressReport{Instance: &pb.Instance{TaskId: id, Epoch: task.Epoch}, WorkDone: 52 * second * task.Spec.Power, Time: d.now}
	d.advance(minute)

	d.report(&pb.Report{Cell: task.Cell, Kind: &pb.Report_Progress{Progress: delayed}}, pb.Refusal_REFUSAL_NONE)

	if d.state.Task(id) == nil {
		t.Fatalf("task = %v, expected it to await the report of its exit", d.takeLastRecord(id))
	}
	d.report(d.newSuccessReport(id, task.Epoch), pb.Refusal_REFUSAL_NONE)
	if status := d.takeLastRecord(id).Status; status != pb.Status_STATUS_SUCCEEDED {
		t.Errorf("status = %v, expected a success", status)
	}
}
