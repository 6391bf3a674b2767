package planner_test

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

func TestTaskOnSilentPlatformEndsAtItsDeadline(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(10*second, false)
	d.silencePlatform("p0")

	d.advance(2 * minute)

	var violation error
	if task := d.state.Task(id); task != nil {
		violation = fmt.Errorf("outcome=%v a minute after the deadline, expected a final one", task.Decision.Outcome)
	}
	if d.advance(liveness.ResultTimeout); d.state.Task(id) != nil {
		t.Fatalf("task = %v, expected a rejection at the result timeout", d.state.Task(id))
	}
	require.ExpectedFailure(t, "silent-platform-outlasts-deadline", violation)
}

func TestJobEndCountsIfItsPlatformReturnsAfterTheDeadline(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(10*second, false)
	d.silencePlatform("p0")
	d.advance(2 * minute)

	clear(d.silent)
	d.advance(second)
	report := &pb.JobEndReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}}
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_JobEnd{JobEnd: report}}, pb.Refusal_REFUSAL_NONE)

	if task := d.state.Task(id); !ledger.HasJobExited(task) {
		t.Errorf("task = %v, expected an instance whose job has ended", task)
	}
}
