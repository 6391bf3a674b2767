package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobWithoutPowerAvoidsATargetThatFailedToStageItsInputs(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0", func(spec *pb.Spec) { spec.Inputs = []*pb.Input{{Artifact: "scene"}} })
	d.checkpoint(id)
	d.publishSafetyShare("p0-c0")
	awaitMove := func() *pb.Move {
		for end := d.now + 20*second; d.state.Task(id).Move == nil; d.advance(100) {
			if d.now > end {
				t.Fatalf("task = %v, expected a move", d.state.Task(id))
			}
		}
		return d.state.Task(id).Move
	}
	first := awaitMove()

	failure := &pb.MoveFailureReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}, MoveAttempt: first.Attempt, FailedCell: first.Target}
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_MoveFailure{MoveFailure: failure}}, pb.Refusal_REFUSAL_NONE)

	if next := awaitMove(); next.Target == first.Target || next.Target == "" {
		t.Errorf("move = %v, expected another target than %s", next, first.Target)
	}
}

func TestFailedMoveExcludesItsTargetForNoOtherJobAndNoEvacuation(t *testing.T) {
	for _, isEvacuation := range []bool{false, true} {
		d := newDataPlane(t, 2, 1)
		withInput := func(spec *pb.Spec) { spec.Inputs = []*pb.Input{{Artifact: "scene"}} }
		id, otherID := d.submit("p0-c0", withInput), d.submit("p0-c0", withInput)
		d.publishSafetyShare("p0-c0")
		for end := d.now + 20*second; d.state.Task(id).Move == nil && d.now < end; {
			d.advance(100)
		}
		for failedID, cell := range map[uint64]string{id: "p1-c0", otherID: ""} {
			failure := &pb.MoveFailureReport{Instance: &pb.Instance{TaskId: failedID, Epoch: 1}, MoveAttempt: d.state.Task(failedID).Move.Attempt, FailedCell: cell}
			d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_MoveFailure{MoveFailure: failure}}, pb.Refusal_REFUSAL_NONE)
		}

		movingID := otherID
		if isEvacuation {
			movingID = id
			d.publish("p0-c0", true)
		}
		d.advance(5 * second)

		if task := d.state.Task(movingID); task.Move.GetTarget() != "p1-c0" {
			t.Errorf("with isEvacuation=%t, task = %v, expected a move to p1-c0", isEvacuation, task)
		}
	}
}
