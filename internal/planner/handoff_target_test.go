package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestHandoffCommitsOnADrainingTargetOnlyFromAFailingSource(t *testing.T) {
	for name, isSourceFailing := range map[string]bool{"drained source": false, "failing source": true} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 3, 2)
			id := d.submit("p0-c0", func(spec *pb.Spec) { spec.StateBytes, spec.DirtyMillionths = 0, 0 })
			if isSourceFailing {
				d.publish("p0-c0", true)
			} else {
				d.drainHolder("p0-c0")
			}
			move := d.state.Task(id).Move
			handoff := &pb.CheckpointReport{
				Instance: &pb.Instance{TaskId: id, Epoch: 1}, MoveAttempt: move.Attempt, Checkpoint: &pb.Checkpoint{Content: &pb.Content{Epoch: 1, Sequence: 1}},
			}

			// No tick separates the two commands.
			d.planner.Execute(d.now, &pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: move.Target, Draining: true}}})
			d.planner.Execute(d.now, &pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Checkpoint{Checkpoint: handoff}}}})

			if task := d.state.Task(id); (task.Cell == move.Target) != isSourceFailing || task.Move != nil {
				t.Errorf("task = %v, expected no move, and an instance on %s: %t", task, move.Target, isSourceFailing)
			}
			if d.advance(second); d.state.Task(id).Move.GetTarget() == "" {
				t.Errorf("task = %v, expected a move to another cell", d.state.Task(id))
			}
		})
	}
}
