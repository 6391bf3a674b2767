package planner_test

import (
	"slices"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (d *dataPlane) listMovingTasks() []*pb.Task {
	return slices.DeleteFunc(d.state.Tasks(), func(task *pb.Task) bool { return task.Move == nil })
}

func TestEvacuationUsesManyReceiversWhenEachIsShortOfHeat(t *testing.T) {
	d := newDataPlane(t, 4, 8)
	for cell := range d.state.Cells("") {
		if cell.Name != "p0-c0" { // It keeps 17 W, of which a move's job takes 2, and the link needs 150.
			d.submit(cell.Name, func(spec *pb.Spec) { spec.Heat, spec.StateBytes = 1.683e6, 0 })
		}
	}
	for range 30 {
		d.submit("p0-c0", func(spec *pb.Spec) { spec.Power, spec.MinPower, spec.Heat = 2e3, 2e3, 2e3 })
	}

	d.publish("p0-c0", true)

	targets := map[string]bool{}
	for _, task := range d.listMovingTasks() {
		targets[task.Move.Target] = true
	}
	if moveCount := len(d.listMovingTasks()); moveCount < 20 || len(targets) != moveCount {
		t.Errorf("%d moves go to %d cells, expected at least 20 to one cell each", moveCount, len(targets))
	}
}
