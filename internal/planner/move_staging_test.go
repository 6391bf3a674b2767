package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOnlyAMoveFromAFailingCellSkipsStaging(t *testing.T) {
	for _, isDrainedFirst := range []bool{false, true} {
		d := newDataPlane(t, 2, 2)
		id := d.submit("p0-c0", func(spec *pb.Spec) { spec.Inputs = []*pb.Input{{Artifact: "scene"}} })
		if isDrainedFirst {
			d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0", Draining: true}}}, pb.Refusal_REFUSAL_NONE)
			d.advance(second)
			if move := d.state.Task(id).Move; move == nil || move.SkipsStaging {
				t.Fatalf("move = %v, expected one that waits for the inputs", move)
			}
		}

		d.publish("p0-c0", true)
		d.advance(second)

		if move := d.state.Task(id).Move; !move.GetSkipsStaging() {
			t.Errorf("with isDrainedFirst=%t, move = %v, expected skips_staging", isDrainedFirst, move)
		}
	}
}
