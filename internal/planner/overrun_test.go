package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

func mayOverrun(spec *pb.Spec) {
	asProgram(spec)
	spec.MayOverrun = true
}

// advanceEndless is advance for a shard whose task requestID never exits, and reports its progress instead.
func (s *testShard) advanceEndless(requestID string, duration int64) {
	s.Helper()
	s.hasManualExits = true
	for end := s.now + duration; s.now < end; s.advance(50) {
		for _, task := range s.state.Tasks() {
			switch {
			case !ledger.IsStarted(task) || lifecycle.ComputeRemainingWork(s.now, task) > 0:
			case task.RequestId == requestID:
				s.execute(s.newProgressCommand(task, ledger.EstimateWorkDone(task, s.now)))
			default:
				s.execute(newExitCommand(task, &pb.ExitReport{WorkDone: ledger.ComputeTotalWork(task)}))
			}
		}
	}
}

func TestOverrunContinuesUntilDeadline(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("endless", 1500, 10*second, 10*minute, mayOverrun)
	s.advanceEndless("endless", 10*minute-second)
	task := s.tasks["endless"]
	expectEqual(t, "run time", ledger.EstimateWorkDone(task, s.now)/task.Spec.Power, 10*minute-second)
	if task.Revision > 20 {
		t.Errorf("revision = %d, expected a count that is logarithmic in the run time", task.Revision)
	}
	s.advanceEndless("endless", 2*second)
	s.expectStatus("endless", pb.Status_STATUS_FAILED)
	expectEqual(t, "failure", s.tasks["endless"].Failure, "job did not exit by its deadline")
}

func TestOverrunYieldsToAnyTaskAndResumes(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("a/endless", 1500, 10*second, 10*minute, mayOverrun, asCritical)
	s.advanceEndless("a/endless", 8*minute)

	s.submit("b/batch", 1000, 100*second, hour, asBatch)
	s.expectDecision("b/batch", accepted, "WITHIN_BUDGET")
	s.expectDecision("a/endless", deferred, "PREEMPTED")
	s.advanceEndless("a/endless", 101*second)
	s.expectStatus("b/batch", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "power of the overrunning job", s.sumPower("a/"), 1500)
	expectEqual(t, "epoch", s.tasks["a/endless"].Epoch, 1)
}

func TestOverrunDelaysOnlyALongBacklogUntilItsPrecedenceEnds(t *testing.T) {
	for name, test := range map[string]struct {
		taskCount     int
		priority      specOption
		expectedDelay int64
	}{
		"short backlog":  {minShortBacklog - 1, asBatch, 0},
		"critical tasks": {2 * minShortBacklog, asCritical, 0},
		"long backlog":   {2 * minShortBacklog, asBatch, (maxOverrunFactor - 1) * 10 * second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.submit("endless", 1500, 10*second, hour, mayOverrun, asCritical)
			s.submitMany("waiting", test.taskCount, 1500, 5*second, hour, test.priority)
			s.advanceEndless("endless", 9*second+test.expectedDelay)
			expectEqual(t, "power of the waiting tasks before the end of the delay", s.sumPower("waiting"), 0)
			s.advanceEndless("endless", 3*second+int64(test.taskCount)*5200)
			expectEqual(t, "unfinished tasks", len(s.state.Tasks()), 1)
			expectEqual(t, "power of the overrunning job", s.sumPower("endless"), 1500)
		})
	}
}

func TestCutShedsOverrunFirst(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("endless", 800, 10*second, hour, mayOverrun, asCritical)
	s.submit("batch", 800, 10*minute, hour, asBatch)
	s.advanceEndless("endless", minute)
	s.publish("p0-c0", 1300)
	expectEqual(t, "power of the batch job", s.sumPower("batch"), 800)
	expectEqual(t, "power of the overrunning job", s.sumPower("endless"), 0)
}

func TestEvacuationReclaimsOverrun(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("endless", 1500, 10*second, hour, mayOverrun, onCell("p1-c0"))
	s.submit("evacuated", 1500, 10*minute, 10*minute+2*second, onCell("p0-c0"))
	s.advanceEndless("endless", 5*minute)
	s.drain("p0-c0")
	expectEqual(t, "target", s.tasks["evacuated"].Move.GetTarget(), "p1-c0")
}

func TestPreemptedJobGetsItsGracePeriod(t *testing.T) {
	const gracePeriod = 5 * second
	for name, option := range map[string]specOption{"suspendable": func(*pb.Spec) {}, "forbid_suspension": withoutSuspension} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 2, 2)
			s.submitMany("filler", 3, 1800, hour, hour+second)
			s.advance(10 * minute)
			s.submit("victim", 1800, minute, 80*second, asBatch, asProgram, withGracePeriod(gracePeriod), option)
			s.advance(10 * second)

			start := s.submit("urgent", 1800, 30*second, 45*second, asCritical).Decision.WindowStart
			expectedDelay := int64(gracePeriod)
			if s.tasks["victim"].Spec.ForbidSuspension {
				expectedDelay += preemption.CaptureTime
			}
			expectEqual(t, "delay of the critical task", start-s.now, expectedDelay)
			expectEqual(t, "end of the victim's power", lifecycle.GetReservationEnd(s.tasks["victim"]), start)
			s.advance(gracePeriod - second)
			s.handOff("victim", 14*second)
			expectEqual(t, "saved time", getBilledTime(s.tasks["victim"]), 14*second)
		})
	}
}

func TestGracePeriodDoesNotExcludeCriticalTask(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("victim", 1800, minute, 80*second, asProgram, withGracePeriod(minute))
	s.submit("urgent", 1800, 30*second, 35*second, asCritical)
	s.advance(35 * second)
	s.expectStatus("urgent", pb.Status_STATUS_SUCCEEDED)
}
