package planner_test

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// stopWithoutAnswer takes all power of a job with the given slack, and lets 5 s pass without its cell's StopReport.
func stopWithoutAnswer(t *testing.T, slack int64) (d *dataPlane, id uint64, violation error) {
	d = newConfirmingDataPlane(t)
	id = d.submitStoppableProgram(slack, true, func(spec *pb.Spec) {
		spec.Duration, spec.MaxDuration, spec.Deadline = 20*second, 20*second, d.now+20*second+slack
	})
	accepted := d.state.Task(id).Decision.Version
	cutAllPower(d, id)
	d.advance(5 * second)
	task := d.state.Task(id)
	if !ledger.IsStopping(task) {
		t.Fatalf("task = %v, expected it to await its StopReport", task)
	}
	if task.Decision.Version == accepted {
		violation = fmt.Errorf("decision = %v, expected a new one within 5 s of the loss of power", task.Decision)
	}
	return d, id, violation
}

func TestStoppedJobIsDecidedAlthoughItsReportWaitsInTheQueue(t *testing.T) {
	d, id, violation := stopWithoutAnswer(t, hour)
	require.NoError(t, violation)

	d.reportStop(id)

	if task := d.state.Task(id); task.Status != pb.Status_STATUS_PENDING {
		t.Errorf("task = %v, expected the late report to end its instance", task)
	}
}

func TestDeferralOfAStoppedJobKeepsItsLateResult(t *testing.T) {
	d, id, violation := stopWithoutAnswer(t, hour)
	require.NoError(t, violation)

	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}}}}, pb.Refusal_REFUSAL_NONE)
	d.advance(5 * second)

	if task := d.state.Task(id); !ledger.HasJobExited(task) || task.Epoch != 1 {
		t.Errorf("task = %v, expected it to await the result of epoch 1", task)
	}
}

func TestStoppedJobNearItsDeadlineIsDecidedAlthoughItsReportWaits(t *testing.T) {
	d, id, violation := stopWithoutAnswer(t, 5*second)
	require.NoError(t, violation)
	decision := d.state.Task(id).Decision

	d.advance(25 * second)
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}}}}, pb.Refusal_REFUSAL_NONE)

	if task := d.state.Task(id); !ledger.HasJobExited(task) || task.Decision.Version != decision.Version || len(decision.Changes) != 1 {
		t.Errorf("task = %v, expected one decision with a suspension, and its result to count after the deadline", task)
	}
}

func TestStoppedJobIsDecidedAheadOfOverdueRetries(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(hour, true, func(spec *pb.Spec) { spec.Duration, spec.MaxDuration = 30*minute, 30*minute })
	for index := range 1_000 {
		d.submit(fmt.Sprint("p1-c", index%2), func(spec *pb.Spec) {
			spec.Power, spec.MinPower, spec.Heat, spec.StateBytes, spec.Platforms = 3_000, 3_000, 3_000, 0, []string{"p1"}
		})
	}
	d.publishSafetyShare("p1-c1")
	d.publishSafetyShare("p1-c0")
	skipTime := func(duration int64) {
		d.now += duration
		for cell := range d.state.Cells("") {
			d.planner.RecordHeartbeat(d.now, cell.Record.Name)
		}
	}
	skipTime(15 * minute) // As in an outage, after which the retry of every suspended job is due.
	d.planner.Execute(d.now, d.newSafetyShareCommand("p0-c0"))
	accepted := d.state.Task(id).Decision.Version

	skipTime(3 * second)
	d.planner.Tick(d.now)

	if task := d.state.Task(id); !ledger.IsStopping(task) || task.Decision.Version == accepted {
		t.Errorf("task = %v, expected a deferral while it awaits its StopReport", task)
	}
}
