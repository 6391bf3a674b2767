package planner_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// waitInCall passes duration with the reports of a job that is stopped in a checkpoint call before it has done any work.
func (d *dataPlane) waitInCall(id uint64, duration int64) {
	d.Helper()
	instance := &pb.Instance{TaskId: id, Epoch: 1}
	for waitTime, nextReportTime := int64(0), int64(second); waitTime < duration; waitTime += second / 4 {
		if d.state.Task(id) == nil {
			d.Fatalf("the task ended after %d ms of its call", waitTime)
		}
		if waitTime%second == 0 {
			d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Progress{Progress: &pb.ProgressReport{Instance: instance, Time: d.now}}}, pb.Refusal_REFUSAL_NONE)
		}
		if waitTime >= nextReportTime {
			d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_CallWait{CallWait: &pb.CallWaitReport{Instance: instance, WaitTime: waitTime}}}, pb.Refusal_REFUSAL_NONE)
			nextReportTime = waitTime + max(second, waitTime/2)
		}
		d.advance(second / 4)
	}
}

func (d *dataPlane) submitShortProgram(timeToDeadline int64) uint64 {
	return d.submit("p0-c0", asProgram(1), func(spec *pb.Spec) {
		spec.Duration, spec.MaxDuration, spec.Deadline = 10*second, 10*second, d.now+timeToDeadline
	})
}

func TestJobThatWaitsForSilentPlatformIsNotRejected(t *testing.T) {
	for _, outageTime := range []int64{50 * second, 10 * minute} {
		d := newDataPlane(t, 2, 3)
		id := d.submitShortProgram(35 * second)
		submitted := d.state.Task(id)
		d.silencePlatform("p1")

		d.waitInCall(id, outageTime)

		task := d.state.Task(id)
		if task.GetEpoch() != 1 || task.Checkpoint != nil || task.Spec.Deadline < d.now+20*second || task.Spec.Deadline > d.now+outageTime+20*second {
			t.Fatalf("task = %v at %d, expected its first instance, no checkpoint, and time for its work", task, d.now)
		}
		if result := ledger.AnswerResubmission(task, submitted.Spec); result.Refusal != pb.Refusal_REFUSAL_NONE {
			t.Errorf("result = %v, expected the original request to return the task", result)
		}
	}
}

func TestWaitInACallExtendsNoOtherDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		platformCount  int
		timeToDeadline int64
		hasVersion3    bool
	}{
		"a third platform":  {3, 35 * second, true},
		"enough slack":      {2, hour, true},
		"during an upgrade": {2, 35 * second, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, test.platformCount, 3)
			d.planner.SetVersion3Check(func() bool { return test.hasVersion3 })
			id := d.submitShortProgram(test.timeToDeadline)
			expected := d.state.Task(id).Spec.Deadline
			d.silencePlatform("p1")

			d.waitInCall(id, 20*second)

			if deadline := d.state.Task(id).Spec.Deadline; deadline != expected {
				t.Errorf("deadline = %d, expected %d", deadline, expected)
			}
		})
	}
}
