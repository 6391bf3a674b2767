package planner_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func asProgram(maxAttempts uint32) func(*pb.Spec) {
	return func(spec *pb.Spec) {
		spec.Exec, spec.MaxAttempts = &umbrav1.ExecJob{Command: []string{"true"}}, maxAttempts
	}
}

// checkpointProgram acknowledges a checkpoint of the given state tree, with logs.
func (d *dataPlane) checkpointProgram(id uint64, stateTree string, outputCount uint64) {
	report := d.newCheckpointReport(id)
	checkpoint := report.GetCheckpoint().Checkpoint
	checkpoint.Content.StateTree, checkpoint.Content.ResultTree, checkpoint.OutputCount = []byte(stateTree), []byte("result"), outputCount
	for range outputCount - d.state.Task(id).Checkpoint.GetOutputCount() {
		checkpoint.NewOutputs = append(checkpoint.NewOutputs, &umbrav1.Output{})
	}
	d.report(report, pb.Refusal_REFUSAL_NONE)
}

func (d *dataPlane) failAttempt(id uint64) {
	task := d.state.Task(id)
	exit := &pb.ExitReport{Instance: &pb.Instance{TaskId: id, Epoch: task.Epoch}, ExitCode: 1}
	d.report(&pb.Report{Cell: task.Cell, Kind: &pb.Report_Exit{Exit: exit}}, pb.Refusal_REFUSAL_NONE)
}

func TestFailedAttemptsNeverAbandonTheCheckpoint(t *testing.T) {
	const maxAttempts = 5
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0", asProgram(maxAttempts), func(spec *pb.Spec) { spec.Deadline = d.now + 10*hour })
	for attempt := 1; attempt < maxAttempts; attempt++ {
		d.advance(60_000)
		d.checkpointProgram(id, "state", 0)
		savedWork := d.state.Task(id).Checkpoint.WorkDone

		d.failAttempt(id)

		if task := d.state.Task(id); task.Checkpoint.IsStateAbandoned || task.WorkDone != savedWork || savedWork == 0 {
			t.Fatalf("after attempt %d, work_done = %d and checkpoint = %v, expected work_done=%d", attempt, task.WorkDone, task.Checkpoint, savedWork)
		}
	}
}

func TestOnlyAFailedProgramKeepsItsState(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	programID, syntheticID := d.submit("p0-c0", asProgram(1)), d.submit("p0-c1")
	for _, id := range []uint64{programID, syntheticID} {
		d.checkpointProgram(id, "state", 0)
		d.failAttempt(id)
		d.advance(10_000)
		if object := d.state.Object(id); (len(object.Content.StateTree) > 0) != (id == programID) || object.ExpiresAt == 0 {
			t.Errorf("object = %v, expected it to expire, and only object %d to have a state", object, programID)
		}
	}
}

func TestDrainedCellKeepsUnsavedLogsWithoutACopy(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submit("p0-c0", asProgram(1))
	task := d.state.Task(id)
	d.execute(&pb.Command{Kind: &pb.Command_Cancel{Cancel: &pb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}}}, pb.Refusal_REFUSAL_NONE)
	d.publish("p0-c0", true)
	d.advance(10_000)

	cell := d.state.Cell("p0-c0")
	if scheduled := cell.ListScheduledObjects(); cell.ObjectCount() != 0 || len(scheduled) != 1 || !ledger.HasUnsavedLogs(scheduled[0], "p0-c0") {
		t.Fatalf("copy count = %d, scheduled objects = %v, expected only logs", cell.ObjectCount(), scheduled)
	}
	// One step of a week would pause expiry, as a possible error of the clocks.
	for end := d.now + 7*24*hour; d.now < end; d.now += 5 * minute {
		d.publish("p0-c0", true)
	}
	if d.advance(1_000); len(cell.ListScheduledObjects()) != 0 {
		t.Errorf("scheduled objects = %v, expected none after the retention", cell.ListScheduledObjects())
	}
}
