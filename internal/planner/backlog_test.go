package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestDeferredTaskKeepsItsReservedWindow(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	s.submit("first", 1800, 10*second, hour)
	s.submit("second", 1000, minute, hour)

	decision := s.expectDecision("second", deferred, "INSUFFICIENT_POWER")
	expectEqual(t, "reserved", decision.WindowReserved, true)
	s.advance(decision.WindowStart - s.now - lifecycle.StartLead)
	expectEqual(t, "start", s.expectDecision("second", accepted, "WITHIN_BUDGET").WindowStart, decision.WindowStart)
}

func TestFreedCapacityStartsWaitingWork(t *testing.T) {
	for name, release := range map[string]func(*testShard){
		"cancellation": func(s *testShard) { s.cancel("first") },
		"early exit":   func(s *testShard) { s.execute(newExitCommand(s.tasks["first"], &pb.ExitReport{})) },
		"higher limit": func(s *testShard) { s.publish("p0-c0", 2400) },
		"new cell": func(s *testShard) {
			s.publish("p1-c0", 2000)
			s.register("p1-c0", &pb.Agent{DiskId: 1, BootId: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.submit("first", 1800, minute, minute+second)
			s.submit("booked", 200, minute, hour)
			s.submit("waitlisted", 200, minute, 90*second)
			s.advance(second)
			expectEqual(t, "booked task has a reservation", s.tasks["booked"].Decision.WindowReserved, true)
			expectEqual(t, "waitlisted task has a reservation", s.tasks["waitlisted"].Decision.WindowReserved, false)

			release(s)
			s.expectDecision("booked", accepted, "WITHIN_BUDGET")
			s.expectDecision("waitlisted", accepted, "WITHIN_BUDGET")
		})
	}
}

func TestWaitlistedTaskIsRejectedAtItsLatestStartOrMargin(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 200)
	began := s.now
	s.submit("long", 100, 20*second, 30*second)
	s.submit("short", 100, 100, 30*second)
	s.submit("immediate", 100, 100, lifecycle.RejectionMargin)

	s.expectDecision("immediate", rejected, "INSUFFICIENT_POWER")
	s.advance(30 * second)
	expectEqual(t, "rejection of the long task", s.expectDecision("long", rejected, "INSUFFICIENT_POWER").DecidedAt-began, 10*second-lifecycle.ProfilePadding-lifecycle.MinFinishMargin)
	expectEqual(t, "rejection of the short task", s.expectDecision("short", rejected, "INSUFFICIENT_POWER").DecidedAt-began, 30*second-lifecycle.RejectionMargin)
}

func TestLongBacklogServesUrgentTaskBeforeEarlierOnes(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("distant", 200, 100, 10*second, hour)
	s.advance(5 * second)
	s.submit("urgent", 100, 10*second, 20*second)

	s.advance(20 * second)
	s.expectStatus("urgent", pb.Status_STATUS_SUCCEEDED)
}

func TestStandardTaskStartsBeforeEarlierBatchTask(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 1800, 10*second, 11*second)
	s.submit("batch", 1000, 10*second, hour, asBatch)
	s.submit("standard", 1000, 10*second, hour)

	s.advance(11 * second)
	s.expectStatus("standard", pb.Status_STATUS_STARTED)
	s.expectStatus("batch", pb.Status_STATUS_PENDING)
}

func TestWholeCellTaskDoesNotStarveBehindSmallOnes(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("early", 100, 100, 7*second, 10*minute)
	s.submit("large", 1800, 10*second, 40*second)
	for index := range 40 {
		s.submitMany(fmt.Sprint("late", index, "-"), 3, 100, int64(3+index%7)*second, 30*second)
		s.advance(second)
	}
	s.expectStatus("large", pb.Status_STATUS_SUCCEEDED)
}

func TestOpeningIsFilledInBoundedTicks(t *testing.T) {
	t.Parallel()
	const cellCount, tasksPerCell = 64, 60
	s := newTestShard(t, 4, cellCount/4)
	for cell := range s.state.Cells("") {
		s.publish(cell.Record.Name, 200)
	}
	s.submitMany("task", 2*cellCount*tasksPerCell, 30, minute, hour)
	s.advance(estimates.RestoreDelay)
	for cell := range s.state.Cells("") {
		s.tryCommand(newPublishCommand(s.newPublication(cell.Record.Name, 2000)))
	}

	s.planner.Tick(s.now)
	if count := len(s.planner.committer.ListChanges()); count == 0 || count > commit.TickCost/commit.RecordCost {
		t.Errorf("one Tick committed %d transactions, expected 1 to %d", count, commit.TickCost/commit.RecordCost)
	}
	s.settle()
	expectEqual(t, "power", s.sumPower("task"), cellCount*1800)
}

func TestRareTicksStillRejectBeforeTheDeadline(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 200)
	s.submitMany("task", 3000, 100, second, 10*second)
	for deadline := s.now + 10*second; s.now < deadline; s.now += 400 {
		s.planner.Tick(s.now)
		s.collectChanges()
	}
	expectEqual(t, "waiting tasks", s.state.TaskCount(), 0)
}

func TestReservationMissedWithoutLeaderIsExtendedOrRejected(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 200, s.newStep(second, 2000))
	s.submit("loose", 100, 10*second, minute)
	s.submit("tight", 100, 10*second, 12*second+ledger.RiseDelay)

	s.now += 4*second + ledger.RiseDelay
	s.planner.BecomeLeader(s.now)
	s.publish("p0-c0", 2000)
	s.advance(11 * second)
	s.expectStatus("loose", pb.Status_STATUS_SUCCEEDED)
	s.expectDecision("tight", rejected, "DEADLINE_UNREACHABLE")
}

func TestPausedAdmissionDefersUntilResumed(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setPolicy(&pb.Policy{AdmissionPaused: true})
	s.submit("a", 100, minute, hour)
	s.advance(15 * second)

	s.expectDecision("a", deferred, "ADMISSION_PAUSED")
	s.setPolicy(&pb.Policy{})
	s.expectDecision("a", accepted, "WITHIN_BUDGET")
}

func TestPausedAdmissionStartsNoBookedTask(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("booked", 100, minute, hour, func(spec *pb.Spec) { spec.EarliestStart = s.now + 5*second })
	s.setPolicy(&pb.Policy{AdmissionPaused: true})
	s.advance(15 * second)

	s.expectDecision("booked", deferred, "ADMISSION_PAUSED")
	expectEqual(t, "epoch", s.tasks["booked"].Epoch, 0)
	s.setPolicy(&pb.Policy{})
	s.expectStatus("booked", pb.Status_STATUS_STARTED)
}

func TestReservationAfterEarliestStartIsPulledForward(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 1800, minute, minute+second)
	s.submit("later", 100, minute, hour, func(spec *pb.Spec) { spec.EarliestStart = s.now + 5*second })
	s.advance(10 * second)

	s.cancel("first")
	s.expectStatus("later", pb.Status_STATUS_STARTED)
}

func TestRejectionsForOneDeadlineAreSpread(t *testing.T) {
	const taskCount = 100 * rejectionsPerMillisecond
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 200)
	s.submitMany("task", taskCount, 100, second, 10*second)

	s.advance(10*second - lifecycle.RejectionMargin - 51)
	expectEqual(t, "tasks left 51 ms before the margin", s.state.TaskCount(), 51*rejectionsPerMillisecond)
	s.advance(51)
	expectEqual(t, "tasks left at the margin", s.state.TaskCount(), 0)
}

func TestWaitersForHeatHoldBackNoTaskThatFits(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("long", 100, hour, hour+3*second, withHeat(1450))
	s.submit("blocker", 100, hour, hour+3*second, withHeat(250))
	s.submitMany("hot", 20, 300, minute, 3*hour, withHeat(300))
	s.submitMany("cool", 4, 300, minute, 6*hour, withHeat(100))
	s.advance(2 * minute)
	s.expectDecision("hot0", deferred, "INSUFFICIENT_HEAT")
	s.expectDecision("cool0", deferred, "INSUFFICIENT_HEAT")

	s.cancel("blocker")
	s.advance(second)

	require.NoError(t, checkEqual("power of the tasks that fit", s.sumPower("cool"), 600))
}
