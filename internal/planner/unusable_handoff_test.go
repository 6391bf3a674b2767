package planner_test

import (
	"strings"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// reportUnusableHandoff ends the task's move with a checkpoint of stateTree whose image has a failure.
func (d *dataPlane) reportUnusableHandoff(id uint64, stateTree string) *pb.Task {
	d.Helper()
	if d.state.Task(id).Move == nil {
		d.Fatalf("task = %v, expected a move", d.state.Task(id))
	}
	report := d.newCheckpointReport(id)
	content := report.GetCheckpoint().Checkpoint.Content
	content.StateTree, content.Image = []byte(stateTree), &pb.Image{EngineId: 1, Failure: "the cause"}
	d.report(report, pb.Refusal_REFUSAL_NONE)
	return d.state.Task(id)
}

func TestDrainWithoutAUsableImageLeavesTheSourceRunning(t *testing.T) {
	for name, stateTree := range map[string]string{"failed save": "state", "image refused by the target": "new state"} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 2, 2)
			id := d.submit("p0-c0")
			d.checkpoint(id)
			d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0", Draining: true}}}, pb.Refusal_REFUSAL_NONE)

			for range 4 {
				d.advance(12 * second)
				if task := d.reportUnusableHandoff(id, stateTree); task.Epoch != 1 || task.Move != nil || !strings.Contains(task.EngineFault.GetReason(), "the cause") {
					t.Fatalf("task = %v, expected epoch=1, no move, and the reason", task)
				}
			}

			d.advance(12 * second)
			if d.checkpoint(id); d.state.Task(id).MoveCount != 1 {
				t.Errorf("task = %v, expected a move once the image is usable", d.state.Task(id))
			}
		})
	}
}

func TestJobLeavesAFailingCellEvenWithoutAnImage(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0")
	d.checkpoint(id)
	d.publish("p0-c0", true)

	if task := d.reportUnusableHandoff(id, "state"); task.MoveCount != 1 {
		t.Errorf("task = %v, expected the move to commit", task)
	}
}
