package planner_test

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newConfirmingDataPlane returns a data plane of two platforms, on which the test answers pending stops.
func newConfirmingDataPlane(t *testing.T) *dataPlane {
	d := newDataPlane(t, 2, 2)
	d.hasManualStops = true
	return d
}

// submitCritical submits a task for p0-c0 that must start at once.
func (d *dataPlane) submitCritical(tenant string, power, memoryBytes int64) {
	task := d.execute(&pb.Command{Kind: &pb.Command_Submit{Submit: &pb.SubmitCommand{Tenant: tenant, RequestId: "critical", Spec: &pb.Spec{
		Power: power, MinPower: power, Heat: 9e4, Duration: hour, MaxDuration: hour, MaxAttempts: 1, Deadline: d.now + hour + second,
		Priority: umbrav1.Priority_PRIORITY_CRITICAL, MemoryBytes: memoryBytes, Platforms: []string{"p0"}, Cells: []string{"p0-c0"},
	}}}}, pb.Refusal_REFUSAL_NONE).Task
	if !ledger.IsStarted(task) {
		d.Fatalf("task = %v, expected it to start", task)
	}
}

// submitStoppableProgram starts a program of 50 s that no cell but p0-c0 can run.
func (d *dataPlane) submitStoppableProgram(slack int64, forbidsSuspension bool, edits ...func(*pb.Spec)) uint64 {
	d.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: "p0-c1"}}, pb.Refusal_REFUSAL_NONE)
	return d.submit("p0-c0", asProgram(1), func(spec *pb.Spec) {
		spec.Duration, spec.MaxDuration, spec.Deadline = 50*second, 50*second, d.now+50*second+slack
		spec.ForbidSuspension, spec.Platforms, spec.MemoryBytes, spec.StateBytes = forbidsSuspension, []string{"p0"}, 3<<58, 1_000
		for _, edit := range edits {
			edit(spec)
		}
	})
}

func (d *dataPlane) reportStop(id uint64) {
	report := &pb.StopReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}}
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Stop{Stop: report}}, pb.Refusal_REFUSAL_NONE)
}

func cutAllPower(d *dataPlane, _ uint64) { d.publishSafetyShare("p0-c0") }

var stopCases = map[string]struct {
	slack             int64
	forbidsSuspension bool
	disturb           func(d *dataPlane, id uint64)
	expectedStatus    pb.Status
}{
	"cut without suspension": {hour, true, cutAllPower, pb.Status_STATUS_PENDING},
	"cut near the deadline": {2 * second, false, func(d *dataPlane, id uint64) {
		d.advance(49*second + second/2)
		d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Progress{Progress: &pb.ProgressReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}, Time: d.now}}}, pb.Refusal_REFUSAL_NONE)
		cutAllPower(d, id)
	}, pb.Status_STATUS_REJECTED},
	"deferral expires": {2 * second, false, func(d *dataPlane, id uint64) {
		cutAllPower(d, id)
		d.advance(3 * second)
	}, pb.Status_STATUS_REJECTED},
	"reservation runs out": {second, false, func(d *dataPlane, id uint64) {
		d.advance(10 * second)
		d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Progress{Progress: &pb.ProgressReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}, Time: d.now}}}, pb.Refusal_REFUSAL_NONE)
		d.advance(41 * second)
	}, pb.Status_STATUS_REJECTED},
	"preemption for power": {hour, true, func(d *dataPlane, _ uint64) { d.submitCritical("other", 175e4, 0) }, pb.Status_STATUS_PENDING},
	"eviction for memory":  {hour, false, func(d *dataPlane, _ uint64) { d.submitCritical("other", 1e5, 3<<58) }, pb.Status_STATUS_PENDING},
	"eviction near the deadline": {5 * second, false, func(d *dataPlane, _ uint64) {
		d.advance(10 * second)
		d.submitCritical("other", 1e5, 3<<58)
	}, pb.Status_STATUS_REJECTED},
	"preemption for quota": {hour, true, func(d *dataPlane, id uint64) {
		tenant := d.state.Task(id).Tenant
		d.execute(&pb.Command{Kind: &pb.Command_SetQuota{SetQuota: &pb.Quota{Tenant: tenant, RunningPower: 1e5}}}, pb.Refusal_REFUSAL_NONE)
		d.submitCritical(tenant, 1e5, 0)
	}, pb.Status_STATUS_PENDING},
}

func TestCutThatOvertakesTheReportOfAJobsEndKeepsItsResult(t *testing.T) {
	for name, test := range stopCases {
		t.Run(name, func(t *testing.T) {
			d := newConfirmingDataPlane(t)
			id := d.submitStoppableProgram(test.slack, test.forbidsSuspension)
			test.disturb(d, id)
			d.advance(2 * second)
			if task := d.state.Task(id); !ledger.IsStarted(task) || task.Epoch != 1 || len(task.Reservation) > 0 {
				t.Fatalf("task = %v, expected its first instance without a reservation", task)
			}

			d.reportJobEnd(id)
			d.reportStop(id) // An earlier answer arrives late.

			if d.advance(minute); !ledger.HasJobExited(d.state.Task(id)) {
				t.Errorf("task = %v, expected it to await its result", d.state.Task(id))
			}
		})
	}
}

func TestConfirmedStopEndsTheInstance(t *testing.T) {
	for name, test := range stopCases {
		t.Run(name, func(t *testing.T) {
			d := newConfirmingDataPlane(t)
			id := d.submitStoppableProgram(test.slack, test.forbidsSuspension)
			test.disturb(d, id)
			expectedReason := d.state.Task(id).GetEviction().GetReason()
			d.planner.TakeChanges()

			d.reportStop(id)

			task := d.planner.TakeChanges()[0].Transaction.Tasks[0]
			if task.Status != test.expectedStatus || ledger.IsStopping(task) || task.Status == pb.Status_STATUS_PENDING && task.Decision.Reason != expectedReason {
				t.Errorf("task = %v, expected status=%v and reason=%v", task, test.expectedStatus, expectedReason)
			}
		})
	}
}

func TestJobThatHasWorkedOutOfContactIsNotRejectedByItsEstimate(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(20*second, false)
	cutAllPower(d, id)
	d.advance(21 * second)
	if task := d.state.Task(id); !ledger.IsStopping(task) {
		t.Fatalf("task = %v, expected a pending stop at its latest start", task)
	}

	report := &pb.StopReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}, WorkDone: 1e5 * 20 * second}
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Stop{Stop: report}}, pb.Refusal_REFUSAL_NONE)
	d.publish("p0-c0", false)
	d.advance(2 * second)

	if task := d.state.Task(id); task.GetEpoch() != 1 || len(task.Reservation) == 0 {
		t.Errorf("task = %v, expected its instance to continue", task)
	}
}

func TestJobThatForbidsSuspensionDoesNotResumeFromAPendingStop(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(hour, true)
	cutAllPower(d, id)

	d.publish("p0-c0", false)
	d.advance(minute)

	if task := d.state.Task(id); !ledger.IsStopping(task) || len(task.Reservation) > 0 {
		t.Fatalf("task = %v, expected a pending stop and no reservation", task)
	}
	if d.reportStop(id); !ledger.IsStarted(d.state.Task(id)) || d.state.Task(id).Epoch != 3 {
		t.Errorf("task = %v, expected a new instance", d.state.Task(id))
	}
}

func TestStopOnSilentCellEndsWithoutAnAnswer(t *testing.T) {
	t.Run("the cell is lost", func(t *testing.T) {
		d := newConfirmingDataPlane(t)
		id := d.submitStoppableProgram(hour, true)
		d.silent["p0-c0"] = true
		cutAllPower(d, id)

		if d.advance(9 * second); ledger.IsStarted(d.state.Task(id)) {
			t.Errorf("task = %v, expected no instance", d.state.Task(id))
		}
	})
	t.Run("a deferral nears its deadline", func(t *testing.T) {
		d := newConfirmingDataPlane(t)
		id := d.submitStoppableProgram(10*second, false)
		d.silencePlatform("p0")
		cutAllPower(d, id)

		if d.advance(56 * second); !ledger.IsStopping(d.state.Task(id)) {
			t.Fatalf("task = %v, expected a pending stop 4 s before its deadline", d.state.Task(id))
		}
		d.advance(second)
		d.expectCollecting(id)
	})
}

func TestStoppedJobOnSilentPlatformIsDecidedInTime(t *testing.T) {
	// startSilentStop leaves a job of 50 s with a pending stop on a platform that has just become silent.
	startSilentStop := func(t *testing.T, slack int64, platforms ...string) (*dataPlane, uint64) {
		d := newConfirmingDataPlane(t)
		id := d.submitStoppableProgram(slack, true, func(spec *pb.Spec) { spec.Platforms = platforms })
		cutAllPower(d, id)
		d.silencePlatform("p0")
		return d, id
	}
	for _, slack := range []int64{6 * second, hour} {
		t.Run(fmt.Sprint("another platform can take it with slack=", slack), func(t *testing.T) {
			d, id := startSilentStop(t, slack)

			d.advance(4 * second)

			if task := d.state.Task(id); !ledger.IsStarted(task) || task.Cell[:2] != "p1" {
				t.Errorf("task = %v, expected an instance on p1", task)
			}
		})
	}
	t.Run("no other platform can take it", func(t *testing.T) {
		d, id := startSilentStop(t, 10*second, "p0")

		if d.advance(56 * second); !ledger.IsStopping(d.state.Task(id)) {
			t.Fatalf("task = %v, expected a pending stop 4 s before its deadline", d.state.Task(id))
		}
		d.advance(second)
		d.expectCollecting(id)
	})
	t.Run("another platform returns to service", func(t *testing.T) {
		d, id := startSilentStop(t, hour)
		for _, cell := range []string{"p1-c0", "p1-c1"} {
			d.publishSafetyShare(cell)
		}
		if d.advance(20 * second); d.state.Task(id).Epoch != 1 {
			t.Fatalf("task = %v, expected its first instance while no cell has power", d.state.Task(id))
		}

		d.publish("p1-c0", false)

		if d.advance(15 * second); d.state.Task(id).Cell != "p1-c0" {
			t.Errorf("task = %v, expected an instance on p1-c0", d.state.Task(id))
		}
	})
}

func TestPendingStopEndsWithItsInstance(t *testing.T) {
	for name, test := range stopCases {
		for _, event := range []string{"agent restart", "cancellation"} {
			t.Run(name+"/"+event, func(t *testing.T) {
				d := newConfirmingDataPlane(t)
				id := d.submitStoppableProgram(test.slack, test.forbidsSuspension)
				test.disturb(d, id)
				old := d.state.Task(id)
				command := &pb.Command{Kind: &pb.Command_Cancel{Cancel: &pb.TaskKey{Tenant: old.Tenant, RequestId: old.RequestId}}}
				if event == "agent restart" { // The new agent confirms no stop.
					command.Kind = &pb.Command_Register{Register: &pb.Registration{Cell: "p0-c0", Platform: "p0", Agent: &pb.Agent{DiskId: 1, BootId: 2, StorageBytes: 1 << 40}}}
				}

				d.execute(command, pb.Refusal_REFUSAL_NONE)

				if d.advance(second); !ledger.IsStopping(old) || ledger.IsStopping(d.state.Task(id)) {
					t.Errorf("task = %v after %v, expected a pending stop to end", d.state.Task(id), old)
				}
			})
		}
	}
}

func TestDeferralShortlyBeforeItsRejectionAwaitsTheCell(t *testing.T) {
	// preemptLate takes the power of a program with 1 s of work left, 4 s before its deadline.
	preemptLate := func(t *testing.T) (*dataPlane, uint64) {
		d := newConfirmingDataPlane(t)
		id := d.submitStoppableProgram(3*second, false)
		d.advance(49 * second)
		d.submitCritical("other", 175e4, 0)
		return d, id
	}
	t.Run("the job has ended", func(t *testing.T) {
		d, id := preemptLate(t)
		if d.advance(2 * second); !ledger.IsStarted(d.state.Task(id)) {
			t.Fatalf("task = %v, expected its instance until the cell answers", d.state.Task(id))
		}
		if d.reportJobEnd(id); !ledger.HasJobExited(d.state.Task(id)) {
			t.Errorf("task = %v, expected it to await its result", d.state.Task(id))
		}
	})
	t.Run("the job is suspended, and the power returns", func(t *testing.T) {
		d, id := preemptLate(t)
		if d.reportStop(id); d.state.Task(id).Decision.Outcome != umbrav1.Outcome_OUTCOME_DEFERRED {
			t.Fatalf("task = %v, expected a deferral", d.state.Task(id))
		}
		d.execute(&pb.Command{Kind: &pb.Command_Cancel{Cancel: &pb.TaskKey{Tenant: "other", RequestId: "critical"}}}, pb.Refusal_REFUSAL_NONE)
		if d.advance(second / 2); d.state.Task(id).Epoch != 1 || len(d.state.Task(id).Reservation) == 0 {
			t.Errorf("task = %v, expected its first instance to continue", d.state.Task(id))
		}
	})
}

func TestJobThatEndsOnASilentPlatformKeepsItsResultAfterACut(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(10*second, false)
	d.silencePlatform("p0")
	cutAllPower(d, id)
	d.advance(58 * second)

	clear(d.silent)
	d.register("p0-c0", 1, 1, &pb.Instance{TaskId: id, Epoch: 1})
	d.advance(second)

	d.report(d.newSuccessReport(id, 2), pb.Refusal_REFUSAL_NONE)
}

func TestSuspendedProgramThatEndsOnASilentPlatformKeepsItsResult(t *testing.T) {
	d := newConfirmingDataPlane(t)
	id := d.submitStoppableProgram(hour, false)
	cutAllPower(d, id)
	d.advance(hour - minute)
	d.silencePlatform("p0")
	d.advance(2 * minute)

	d.expectCollecting(id)
}
