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
