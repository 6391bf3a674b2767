package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// newShardBeforeGap returns one cell that is out of contact from 20 s to 120 s.
func newShardBeforeGap(t *testing.T) *testShard {
	t.Parallel()
	s := newTestShard(t, 1, 1)
	plan := &pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + 20*second}, {Start: s.now + 120*second, BitsPerSecond: 1e9}}}
	s.setLinkPlanSetting(plan)
	return s
}

func (s *testShard) setLinkPlanSetting(plan *pb.LinkPlan) {
	s.execute(&pb.Command{Kind: &pb.Command_PutSettings{PutSettings: &pb.SettingsCommand{Settings: []*pb.Setting{ledger.NewLinkPlanSetting(plan)}}}})
}

func TestGapIsFilledShortlyBeforeItBegins(t *testing.T) {
	s := newShardBeforeGap(t)
	s.submitMany("job", 300, 800, 30*second, hour, asBatch)
	cell := s.state.Cell("p0-c0")
	s.advance(14 * second)
	expectEqual(t, "instances before the horizon opens", cell.JobCount, 2)
	s.advance(5 * second)
	// Two jobs fit at a time, from 0, 30, 60, 90 and 120 s.
	expectEqual(t, "instances at the gap", cell.JobCount, 10)
	for task := range cell.StartedTasks {
		if ledger.AwaitsStart(task, s.now) {
			expectEqual(t, "change", task.Decision.Changes[0].Kind, umbrav1.ChangeKind_CHANGE_KIND_LATER_START)
		}
		expectEqual(t, fmt.Sprint(task.RequestId, " may backfill"), ledger.MayBackfill(task), true)
	}
}

func TestReservedWindowSurvivesAGap(t *testing.T) {
	s := newShardBeforeGap(t)
	start := s.now + 50*second
	s.submit("reserved", 500, 10*second, 70*second, func(spec *pb.Spec) { spec.EarliestStart = start })
	s.submit("later", 500, 10*second, 170*second, func(spec *pb.Spec) { spec.EarliestStart = start + 100*second })
	s.advance(20 * second)
	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(100 * second)

	expectEqual(t, "phase of the window after the gap", s.tasks["later"].Phase, ledger.PhaseReserved)
	task := s.tasks["reserved"]
	expectEqual(t, "decision version", task.Decision.Version, 1)
	s.execute(newExitCommand(task, &pb.ExitReport{WorkDone: ledger.ComputeTotalWork(task), ExitedAt: start + 10*second}))
	s.expectStatus("reserved", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "started_at", s.tasks["reserved"].StartedAt, start)
	expectEqual(t, "finished_at", s.tasks["reserved"].FinishedAt, start+10*second)
}

func TestDispatchedJobStartsEarlyOnFreedPower(t *testing.T) {
	s := newShardBeforeGap(t)
	s.advance(16 * second)
	s.submit("first", 1500, 30*second, hour)
	expectEqual(t, "awaits its start", ledger.AwaitsStart(s.submit("second", 1500, 30*second, hour), s.now), true)
	s.submit("third", 1500, 30*second, hour)

	s.cancel("third")
	s.cancel("first")

	expectEqual(t, "started_at of the cancelled task", s.tasks["third"].StartedAt, 0)
	expectEqual(t, "start", s.tasks["second"].Dispatch.Start, s.now)
	expectEqual(t, "started_at", s.tasks["second"].StartedAt, s.now)
}

func TestLateCriticalTaskDisplacesDispatchedJobs(t *testing.T) {
	s := newShardBeforeGap(t)
	s.submitMany("job", 20, 800, 30*second, hour, asBatch)
	s.advance(19 * second)

	task := s.submit("critical", 1500, 40*second, 60*second, asCritical)

	expectEqual(t, "outcome", task.Decision.Outcome, umbrav1.Outcome_OUTCOME_ACCEPTED)
	expectEqual(t, "status", task.Status, pb.Status_STATUS_STARTED)
}

func TestDispatchedJobsFitInMemoryTogether(t *testing.T) {
	s := newShardBeforeGap(t)
	s.submitMany("job", 20, 800, 30*second, hour, func(spec *pb.Spec) { spec.MemoryBytes = 1 << 28 })
	s.advance(19 * second)
	expectEqual(t, "instances", s.state.Cell("p0-c0").JobCount, 4)
}

func TestTaskThatExpiresInTheGapPostponesJobsWithSlack(t *testing.T) {
	s := newShardBeforeGap(t)
	s.submitMany("flexible", 16, 100, 60*second, hour, asBatch)
	s.submitMany("backlog", 100, 100, 60*second, hour, asBatch)
	s.submitMany("tight", 8, 100, 40*second, 70*second, asBatch)
	s.advance(19 * second)

	for index := range 8 {
		expectEqual(t, "status of a tight task", s.tasks[fmt.Sprint("tight", index)].Status, pb.Status_STATUS_STARTED)
	}
	for task := range s.state.Cell("p0-c0").StartedTasks {
		expectEqual(t, fmt.Sprint("uncovered work of ", task.RequestId), lifecycle.ComputeUncoveredWork(task), 0)
	}
}

func TestNewPlanDispatchesRunningJobsAtOnce(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.submit("job", 100, hour, 2*hour)
	s.advance(second)

	s.setLinkPlanSetting(&pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + 2*second}, {Start: s.now + 60*second, BitsPerSecond: 1e9}}})
	s.advance(second)

	expectEqual(t, "has a partner", ledger.GetPartner(s.tasks["job"]) != "", true)
}

func TestDrainKeepsAJobThatBackfillHasEndedBeforeItsStart(t *testing.T) {
	s := newShardBeforeGap(t)
	s.submitMany("job", 4, 800, 30*second, hour, asBatch)
	s.advance(19 * second)
	task := s.tasks["job3"]
	expectEqual(t, "awaits its start", ledger.AwaitsStart(task, s.now), true)
	s.execute(newAnswerCommand(task, true))

	s.drain("p0-c0")
	s.advance(second)

	expectEqual(t, "epoch", s.tasks["job3"].Epoch, task.Epoch)
}

func TestOverdueWindowIsNotDispatchedIntoTheMemoryOfTheNext(t *testing.T) {
	s := newTestShard(t, 1, 1)
	overdue := s.submit("overdue", 100, 10*second, hour, withMemory(cellMemory), startingAt(s.now+12*second))
	s.submit("next", 100, 10*second, hour, withMemory(cellMemory), startingAt(overdue.Reservation[0].End))
	s.advance(11 * second)
	s.now += 6 * second
	plan := &pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + 2*second}, {Start: s.now + 2*minute, BitsPerSecond: 1e9}}}
	s.tryCommand(&pb.Command{Kind: &pb.Command_PutSettings{PutSettings: &pb.SettingsCommand{Settings: []*pb.Setting{ledger.NewLinkPlanSetting(plan)}}}})

	s.planner.dispatchCellTasks(s.now, s.planner.fleet.cells.Get("p0-c0"))
	s.collectChanges()

	s.expectStatus("overdue", pb.Status_STATUS_PENDING)
}

func TestDispatchedOverrunKeepsALeaseThatEndsBeforeItsDeadline(t *testing.T) {
	for name, option := range map[string]specOption{"suspendable": asProgram, "no suspension": withoutSuspension} {
		t.Run(name, func(t *testing.T) {
			s := newShardBeforeGap(t)
			s.submit("overrun", 1000, second, hour, mayOverrun, option)
			s.advanceEndless("overrun", 3*second)
			s.saveProgress("overrun")
			s.submit("first", 1800, 30*second, 33*second, asCritical)
			if task := s.tasks["overrun"]; ledger.IsStarted(task) {
				s.execute(newExitCommand(task, &pb.ExitReport{Interrupted: true}))
			}
			s.submit("second", 1800, 30*second, 2*minute, asCritical, startingAt(s.now+80*second))

			s.advance(16 * second)

			task := s.tasks["overrun"]
			expectEqual(t, "whether the job awaits its start", ledger.AwaitsStart(task, s.now), true)
			expectEqual(t, "end of the lease", lifecycle.GetReservationEnd(task), s.tasks["second"].Reservation[0].Start)
			expectEqual(t, "whether it has been recalled", task.FencedInstance.GetEpoch() > 1, false)
		})
	}
}

func TestNoInstanceStartsOnACellThatIsEnteringAGap(t *testing.T) {
	for _, submittedAt := range []int64{19_800, 20_050} {
		s := newTestShard(t, 1, 1)
		s.planGap(20*second, 120*second)
		s.advance(19_800)
		s.silentCells = map[string]bool{"p0-c0": true}
		s.advance(submittedAt - 19_800)
		expectEqual(t, fmt.Sprint("a task of the time ", submittedAt, " has an instance"), ledger.IsStarted(s.submit("late", 100, 10*second, hour)), false)
	}
}

func TestInstanceStartsInAPlannedGapThatHeartbeatsContradict(t *testing.T) {
	s := newShardBeforeGap(t)
	s.advance(30 * second)
	expectEqual(t, "the task has an instance", ledger.IsStarted(s.submit("task", 100, 10*second, hour)), true)
}

func TestNewLeaderStartsNoJobInAPlannedGap(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.planGap(second, 2*minute)
	s.advance(900)
	s.silentCells = map[string]bool{"p0-c0": true}
	s.now += 1500 // The shard has no leader as the gap begins.
	s.restartPlanner()
	s.advance(100)
	expectEqual(t, "p0 is in contact", s.state.IsInPlannedContact("p0", s.now), false)

	s.submit("job", 100, 10*second, hour, onPlatform("p0"))

	require.NoError(t, s.checkStatus("job", pb.Status_STATUS_PENDING))
}

func TestPauseOfAdmissionRecallsADispatchedTask(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.planGap(10*minute, 7*hour)
	s.submit("job", 100, minute, hour, startingAt(s.now+8*second))
	s.advance(second)
	expectEqual(t, "is dispatched", ledger.GetDispatch(s.tasks["job"]) != nil, true)

	s.setPolicy(&pb.Policy{AdmissionPaused: true})
	s.advance(15 * second)

	require.NoError(t, checkEqual("power during the pause", s.sumPower("job"), 0))
}

// The earlier parts of a visit may use the whole cost limit of each tick.
func TestGapFillProgressesBeyondTheCostLimit(t *testing.T) {
	s := newShardBeforeGap(t)
	s.submit("owner", 900, hour, 2*hour)
	s.reportNeed("owner", 400)
	s.submitMany("job", 100, 400, 30*second, hour, asBatch)
	s.submitMany("expiring", 50, 400, 30*second, 100*second, asBatch)
	s.advance(14 * second)
	cell := s.planner.fleet.cells.Get("p0-c0")
	jobCount := cell.JobCount
	s.planner.committer.SetCostLimit(0)

	for callCount := 1; !s.planner.fillGap(s.now+4*second, cell); callCount++ {
		if callCount == 1000 {
			t.Fatalf("the pass is at %+v after %d calls, expected its end", cell.gapFill, callCount)
		}
	}

	expectEqual(t, "has dispatched a waiter", cell.JobCount > jobCount, true)
}
