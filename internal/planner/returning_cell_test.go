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
