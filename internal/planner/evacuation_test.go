package planner_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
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

func TestFailingCellSendsOneCopyAndDrainedCellSendsAll(t *testing.T) {
	for name, test := range map[string]struct {
		d           *dataPlane
		isFailing   bool
		chainLength int
	}{
		"failing": {newPointPlane(t), true, 1},
		"drained": {newPointPlane(t), false, 2},
	} {
		d := test.d
		id := d.submit("p0-c0", withLargeState)
		if test.isFailing {
			d.publish("p0-c0", true)
		} else {
			d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0", Draining: true}}}, pb.Refusal_REFUSAL_NONE)
		}
		move := d.state.Task(id).Move
		d.checkpoint(id)
		if task := d.state.Task(id); len(move.GetChain()) != test.chainLength || task.Cell != move.Target {
			t.Errorf("%s: move = %v and then the job is on %s, expected a chain of %d and its target", name, move, task.Cell, test.chainLength)
		}
	}
}

func TestJobThatItsHolderCanTakeMovesBeforeOneThatMustBeSentWhole(t *testing.T) {
	d := newPointPlane(t)
	large := d.submit("p0-c0", func(spec *pb.Spec) { spec.Power, spec.MinPower = 5e5, 5e5 })
	small := d.submit("p0-c0")
	d.advance(minute)
	d.checkpoint(large)
	d.checkpoint(small)
	for _, holder := range d.listHolders(large) {
		if holder != "p0-c0" {
			d.submit(holder, func(spec *pb.Spec) { spec.Power, spec.MinPower, spec.StateBytes = 1.5e6, 1.5e6, 0 })
		}
	}

	d.publish("p0-c0", true)

	first, second := d.state.Task(small).Move, d.state.Task(large).Move
	if first.GetAttempt() >= second.GetAttempt() || !slices.Contains(d.listHolders(small), first.GetTarget()) {
		t.Errorf("moves = %v and %v, expected the first to be earlier, and to one of %v", first, second, d.listHolders(small))
	}
}

func TestJobThatExitsDuringOneCopyMoveCommitsItsResult(t *testing.T) {
	d := newPointPlane(t)
	id := d.submit("p0-c0", withLargeState)
	d.publish("p0-c0", true)
	move := d.state.Task(id).Move
	if len(move.GetChain()) != 1 {
		t.Fatalf("move = %v, expected a chain of 1", move)
	}
	for _, replica := range d.state.Object(id).Replicas {
		if replica.Cell != "p0-c0" && replica.Cell != move.Chain[0] {
			d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_ReplicaFailure{ReplicaFailure: &pb.ReplicaFailureReport{
				ObjectId: id, FailedCell: replica.Cell,
			}}}, pb.Refusal_REFUSAL_NONE)
		}
	}

	// An agent sends a result to every active replica, and never completes the move of an instance that has exited.
	exit := &pb.ExitReport{
		Instance: &pb.Instance{TaskId: id, Epoch: 1},
		Result:   &pb.Checkpoint{Content: &pb.Content{Epoch: 1, Sequence: 1, ResultTree: []byte("result"), ResultBytes: 100}},
	}
	for _, replica := range d.state.Object(id).Replicas {
		if !replica.Retiring {
			exit.Receipts = append(exit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
		}
	}
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: exit}}, pb.Refusal_REFUSAL_NONE)

	if task := d.state.Task(id); ledger.IsStarted(task) || len(d.listHolders(id)) < ledger.RequiredCopies {
		t.Errorf("task = %v with holders %v, expected it to finish with %d copies", task, d.listHolders(id), ledger.RequiredCopies)
	}
}
