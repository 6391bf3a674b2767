package planner_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestTimeoutAtALimitThatWasRaisedIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		changes         *pb.Amendment
		expectedRefusal pb.Refusal
		expectedStatus  pb.Status
	}{
		"max_duration is raised":      {&pb.Amendment{MaxDuration: hour}, pb.Refusal_REFUSAL_CONFLICT, pb.Status_STATUS_STARTED},
		"only the priority is raised": {&pb.Amendment{Priority: umbrav1.Priority_PRIORITY_CRITICAL}, pb.Refusal_REFUSAL_NONE, pb.Status_STATUS_FAILED},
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
			d.report(report, test.expectedRefusal)
			d.advance(5 * second)

			if task := d.takeLastRecord(id); task.Status != test.expectedStatus || task.Epoch != 1 {
				t.Errorf("task = %v, expected %s under epoch 1", task, test.expectedStatus)
			}
		})
	}
}
