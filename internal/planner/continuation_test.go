package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestStrandedJobTakesFreedLoadBeforeWaitingTasks(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("other", 1800, minute, minute+second, onPlatform("p1"), asCritical)
	s.submit("stranded", 1800, minute, minute+20*second)
	s.submitMany("waiting", 20, 1800, minute, minute+15*second)
	s.publish("p0-c0", 1300)
	s.advance(second)
	s.cancel("other")

	expectEqual(t, "target of the stranded job's move", s.tasks["stranded"].Move.GetTarget(), "p1-c0")
}

func TestJobCutJustBeforeItsDeadlineMoves(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("a", 1800, minute, minute+second, onCell("p0-c0"))
	s.advance(minute - second)
	s.publish("p0-c0", 1300)
	s.execute(s.newHandoffCommand(s.tasks["a"]))
	s.advance(2 * second)

	s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
}

func TestWholeCellTaskRelocatesSmallJobs(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.submit("small0", 100, hour, hour+5*second, onCell("p0-c0"))
	s.submit("small1", 100, hour, hour+5*second, onCell("p0-c1"))
	s.submit("whole", 1800, minute, minute+10*second)

	s.expectDecision("whole", accepted, "WITHIN_BUDGET")
	for _, name := range []string{"small0", "small1"} {
		if task := s.tasks[name]; task.Move != nil {
			s.execute(s.newHandoffCommand(task))
		}
	}
	expectEqual(t, "power of the small jobs", s.sumPower("small"), 200)
}

func TestJobWithLargeStateIsNotRelocated(t *testing.T) {
	s := newTestShard(t, 1, 2)
	withState := func(spec *pb.Spec) { spec.StateBytes = 20e6 }
	s.submit("small0", 100, hour, hour+5*second, onCell("p0-c0"), withState)
	s.submit("small1", 100, hour, hour+5*second, onCell("p0-c1"), withState)
	s.submit("whole", 1800, minute, minute+10*second)

	s.expectDecision("whole", deferred, "INSUFFICIENT_POWER")
}

// A profile that left the job uncovered would be extended and sped up in turn, without end.
func TestSpeedupOfAStagingJobStillCoversIt(t *testing.T) {
	s := newTestShard(t, 1, 1)
	task := lifecycle.CopyTask(s.submit("a", 100, minute, hour))
	task.WorkTime = s.now + 10*second
	task.Reservation = []*pb.Segment{{Start: task.WorkTime, End: task.WorkTime + minute, Power: 100 * watt}}
	cell := s.planner.fleet.cells.Get("p0-c0")

	demand := s.planner.newCellDemand(s.now, task, cell)
	profile, _ := cell.Timeline.Fit(&demand, nil)
	lifecycle.ReplaceProfile(s.now, task, profile)

	expectEqual(t, "uncovered work", lifecycle.ComputeUncoveredWork(task), 0)
}
