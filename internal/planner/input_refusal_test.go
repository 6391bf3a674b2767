package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestDrainTriesAnotherTargetIfOneCannotStageInputs(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0")
	d.checkpoint(id)
	d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0", Draining: true}}}, pb.Refusal_REFUSAL_NONE)
	d.advance(second)
	firstTarget, report := d.state.Task(id).Move.Target, d.newCheckpointReport(id)
	report.GetCheckpoint().InputRefusal = "no space"

	d.report(report, pb.Refusal_REFUSAL_NONE)
	d.advance(5 * second)

	if task := d.state.Task(id); task.Epoch != 1 || task.Move != nil || task.EngineFault != nil {
		t.Fatalf("task = %v, expected epoch=1, no move and no engine fault", task)
	}
	d.advance(7 * second)
	d.checkpoint(id)
	if task := d.state.Task(id); task.MoveCount != 1 || task.Cell == firstTarget {
		t.Errorf("task = %v, expected a move to another cell than %s", task, firstTarget)
	}
}
