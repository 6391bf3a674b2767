package planner_test

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// completePointFetches completes the fetches of the task's recovery points, including those that each one leads to.
func (d *dataPlane) completePointFetches(id uint64) {
	for range ledger.RequiredCopies {
		d.advance(3 * second)
		for _, replica := range d.state.Object(id).Replicas {
			if point := ledger.FindReplica(d.state.Object(id), replica.Cell).GetFetchingPoint(); point != nil {
				d.report(&pb.Report{Cell: replica.Cell, Kind: &pb.Report_Copy{Copy: &pb.CopyReport{
					ObjectId: id, Grant: replica.Grant, Epoch: point.Epoch, Sequence: point.Sequence, Verified: true,
				}}}, pb.Refusal_REFUSAL_NONE)
			}
		}
	}
}

// handOffFromDegradedCell returns a data plane of five platforms, a program that has left p0-c0, and its last version there, which has one output.
func handOffFromDegradedCell(t *testing.T, edits ...func(*pb.Spec)) (*dataPlane, uint64, *pb.Checkpoint) {
	d := newDataPlane(t, 5, 1)
	for index := range 5 {
		d.registerWithPoints(fmt.Sprintf("p%d-c0", index), 1, 1)
	}
	id := d.submit("p0-c0", append(edits, asProgram(1), func(spec *pb.Spec) { spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC })...)
	d.advance(minute)
	d.publish("p0-c0", true)
	report := d.newCheckpointReport(id)
	handoff := report.GetCheckpoint().Checkpoint
	handoff.Content.ResultTree, handoff.OutputCount, handoff.NewOutputs = []byte("result"), 1, []*umbrav1.Output{{Name: "tile"}}
	d.report(report, pb.Refusal_REFUSAL_NONE)
	return d, id, handoff
}

func withoutTarget(spec *pb.Spec) { spec.Platforms = []string{"p0"} }

// checkResumeAfterLossOfSourceAndTarget returns an error unless the job then resumes from handoff.
func (d *dataPlane) checkResumeAfterLossOfSourceAndTarget(id uint64, handoff *pb.Checkpoint) error {
	d.replaceDisks("p0-c0", d.state.Task(id).Cell)
	if actual := ledger.GetResumePoint(d.state.Task(id)); actual.GetWorkDone() != handoff.WorkDone || len(d.listHolders(id)) == 0 {
		return fmt.Errorf("resume point = %v with holders=%v, expected work_done=%d", actual, d.listHolders(id), handoff.WorkDone)
	}
	return nil
}

func TestMoveFromDegradedCellSurvivesLossOfSourceAndTarget(t *testing.T) {
	d, id, handoff := handOffFromDegradedCell(t)

	require.NoError(t, d.checkResumeAfterLossOfSourceAndTarget(id, handoff))
}

func TestMoveOfLargeStateSurvivesImmediateLossOfSourceAndTarget(t *testing.T) {
	d, id, handoff := handOffFromDegradedCell(t, withLargeState)

	require.ExpectedFailure(t, "large-handoff-has-one-copy", d.checkResumeAfterLossOfSourceAndTarget(id, handoff))
}

func TestHandoffPointIsAcknowledgedOnceItHasItsCopies(t *testing.T) {
	for name, edit := range map[string]func(*pb.Spec){"moved": func(*pb.Spec) {}, "deferred": withoutTarget} {
		t.Run(name, func(t *testing.T) {
			d, id, handoff := handOffFromDegradedCell(t, withLargeState, edit)
			if task := d.state.Task(id); task.Checkpoint != nil || ledger.IsStarted(task) != (name == "moved") {
				t.Fatalf("task = %v, expected it to be %s without a checkpoint", task, name)
			}

			d.completePointFetches(id)

			task, object := d.state.Task(id), d.state.Object(id)
			if task.Checkpoint.GetWorkDone() != handoff.WorkDone || task.Checkpoint.GetOutputCount() != 1 || len(ledger.GetPoints(task)) > 0 {
				t.Errorf("task = %v, expected the checkpoint %v and no point", task, handoff)
			}
			if len(d.listHolders(id)) != ledger.RequiredCopies || ledger.IsScheduledOn(object, "p0-c0") {
				t.Errorf("object = %v, expected three copies and nothing on the source", object)
			}
		})
	}
}

func TestDegradedCellKeepsLogsOfTaskCancelledBeforeItsHandoffIsAcknowledged(t *testing.T) {
	d, id, _ := handOffFromDegradedCell(t, withLargeState, withoutTarget)
	task := d.state.Task(id)

	d.execute(&pb.Command{Kind: &pb.Command_Cancel{Cancel: &pb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}}}, pb.Refusal_REFUSAL_NONE)

	if object := d.state.Object(id); !ledger.HasUnsavedLogs(object, "p0-c0") {
		t.Errorf("object = %v, expected the logs on p0-c0", object)
	}
}

// The agents know no recovery points, so the handoff cannot commit as one.
func TestMoveWhoseChainHasBecomeTooShortIsRepeatedWithAFullChain(t *testing.T) {
	d := newDataPlane(t, 2, 1)
	id := d.submit("p0-c0")
	d.publish("p0-c0", true)
	d.register("p2-c0", 1, 1)
	d.publish("p2-c0", false)
	d.register("p3-c0", 1, 1)
	d.publish("p3-c0", false)
	if chain := d.state.Task(id).Move.GetChain(); len(chain) != 1 {
		t.Fatalf("chain = %v, expected the one cell that existed at the start of the move", chain)
	}

	d.checkpoint(id)
	d.advance(5 * second)
	d.checkpoint(id)

	if task := d.state.Task(id); task.MoveCount != 1 || len(task.Checkpoint.GetHolders()) != ledger.RequiredCopies {
		t.Errorf("task = %v, expected one move with an acknowledged checkpoint", task)
	}
}
