package planner_test

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobRunsAgainIfItsCellEnforcedALimitThatWasRaised(t *testing.T) {
	for name, test := range map[string]struct {
		changes  *pb.Amendment
		expected pb.Status
	}{
		"max_duration is raised":      {&pb.Amendment{MaxDuration: hour}, pb.Status_STATUS_STARTED},
		"only the priority is raised": {&pb.Amendment{Priority: umbrav1.Priority_PRIORITY_CRITICAL}, pb.Status_STATUS_FAILED},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 2, 2)
			id := d.submitStoppableProgram(hour, false)
			old := d.state.Task(id)
			d.silencePlatform("p0")
			d.execute(&pb.Command{Kind: &pb.Command_Update{Update: &pb.AmendCommand{Key: &pb.TaskKey{Tenant: old.Tenant, RequestId: old.RequestId}, Changes: test.changes}}}, pb.Refusal_REFUSAL_NONE)
			d.advance(minute)
			clear(d.silent)
			d.advance(second)

			report := d.newSuccessReport(id, 1)
			exit := report.GetExit()
			exit.ExitCode, exit.Failure, exit.IsTimedOut, exit.WorkDone = -1, ledger.DescribeTimeout(old.Spec), true, old.Spec.Power*old.Spec.MaxDuration
			d.report(report, pb.Refusal_REFUSAL_NONE)
			d.advance(5 * second)

			if task := d.takeLastRecord(id); task.Status != test.expected || task.Status == pb.Status_STATUS_STARTED && (task.Epoch == 1 || task.FailedAttempts > 0) {
				t.Errorf("task = %v, expected %s, and no counted attempt for a restart", task, test.expected)
			}
		})
	}
}

func TestJobThatItsCellEndedAtARaisedLimitResumesFromItsLastState(t *testing.T) {
	d := newDataPlane(t, 2, 2)
	id := d.submitStoppableProgram(hour, false, func(spec *pb.Spec) { spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC })
	old := d.state.Task(id)
	d.advance(50 * second)
	d.execute(&pb.Command{Kind: &pb.Command_Update{Update: &pb.AmendCommand{
		Key: &pb.TaskKey{Tenant: old.Tenant, RequestId: old.RequestId}, Changes: &pb.Amendment{MaxDuration: hour},
	}}}, pb.Refusal_REFUSAL_NONE)
	report := d.newSuccessReport(id, 1)
	exit := report.GetExit()
	exit.ExitCode, exit.Failure, exit.IsTimedOut, exit.WorkDone = -1, ledger.DescribeTimeout(old.Spec), true, old.Spec.Power*old.Spec.MaxDuration
	exit.Result.Content.StateTree, exit.Result.WorkDone = []byte("state"), exit.WorkDone

	d.report(report, pb.Refusal_REFUSAL_NONE)

	var violation error
	if task := d.state.Task(id); task.WorkDone < exit.WorkDone {
		violation = fmt.Errorf("work_done = %d, expected the %d of the state in the exit report", task.WorkDone, exit.WorkDone)
	}
	require.ExpectedFailure(t, "raised-limit-repeats-work", violation)
}
