package planner

import (
	"fmt"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

const (
	declaredTime = 600_000
	trueTime     = 100_000
)

// finishPrograms runs count programs of 1,000 W that declare declaredTime, and exit after trueTime at half of that power.
func (s *testShard) finishPrograms(prefix string, count int, options ...specOption) {
	s.Helper()
	for index := range count {
		task := s.submit(fmt.Sprint(prefix, index), 1000, declaredTime, 10*declaredTime, append(options, mayOverrun)...)
		s.execute(newExitCommand(task, &pb.ExitReport{WorkDone: 1000 * watt * trueTime, Usage: &pb.Usage{Energy: 500 * watt * trueTime}}))
		s.expectStatus(task.RequestId, pb.Status_STATUS_SUCCEEDED)
	}
}

func (s *testShard) expectReservedTime(task *pb.Task, expected int64) {
	s.Helper()
	if actual := lifecycle.GetReservationEnd(task) - s.now; actual < expected || actual > expected+2_000 {
		s.Errorf("task %q is reserved for %d ms, expected %d and its padding", task.RequestId, actual, expected)
	}
}

func hasChange(task *pb.Task, kind umbrav1.ChangeKind) bool {
	return slices.ContainsFunc(task.Decision.Changes, func(change *pb.DecisionChange) bool { return change.Kind == kind })
}

func withoutPrediction(spec *pb.Spec) { spec.DisablePrediction = true }

func TestOnlyADeclarationThatMissesItsDeadlineIsShortened(t *testing.T) {
	const timeout = 3 * trueTime
	for name, test := range map[string]struct {
		option            specOption
		timeout, expected int64
	}{
		"feasible":        {mayOverrun, 10 * declaredTime, declaredTime},
		"similar jobs":    {mayOverrun, timeout, trueTime * 143 / 100},
		"another command": {func(spec *pb.Spec) { spec.Exec = &umbrav1.ExecJob{Command: []string{"other"}} }, timeout, trueTime * 21 / 10},
		"critical":        {asCritical, timeout, timeout - 4_000},
		"no suspension":   {withoutSuspension, timeout, timeout - 4_000},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.finishPrograms("earlier", 3)
			task := s.submit("next", 1000, declaredTime, test.timeout, mayOverrun, test.option)
			s.expectReservedTime(task, test.expected-1)
			expectEqual(t, "has similar jobs", task.Prediction.SimilarJobCount == 3, name != "another command")
			expectEqual(t, "predicted seconds", (ledger.GetExpectedDuration(task)+500)/1000, trueTime/1000)
			expectEqual(t, "predicted power", ledger.GetExpectedPower(task), 500*watt)
		})
	}
}

func TestPredictionAdmitsADeclarationThatMissesItsDeadline(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.finishPrograms("a/earlier", 1)
	s.submit("b/without-history", 100, declaredTime, 2*trueTime, mayOverrun)
	s.submit("a/disabled", 100, declaredTime, 2*trueTime, mayOverrun, withoutPrediction)
	s.submit("a/too-late", 100, declaredTime, trueTime/2, mayOverrun)
	for _, requestID := range []string{"b/without-history", "a/disabled", "a/too-late"} {
		s.expectDecision(requestID, umbrav1.Outcome_OUTCOME_REJECTED, "DEADLINE_UNREACHABLE")
	}
	task := s.submit("a/predicted", 100, declaredTime, 2*trueTime, mayOverrun)
	s.expectDecision("a/predicted", umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES, "WITHIN_BUDGET")
	expectEqual(t, "lists the shorter duration", hasChange(task, umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION), true)
}

func TestJobThatOutlastsItsPredictionKeepsItsRank(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.finishPrograms("earlier", 3)
	s.submit("long", 1000, declaredTime, 5*trueTime, mayOverrun)
	for elapsed := int64(second); elapsed <= 4*trueTime; elapsed += second {
		s.advanceEndless("long", second)
		task := s.tasks["long"]
		if runTime := ledger.EstimateWorkDone(task, s.now) / task.Spec.Power; runTime < elapsed-5*second || task.Lease != nil || ledger.GetRank(task) != ledger.RankStandard {
			t.Fatalf("run time = %d ms with rank %v and lease %v, expected about %d with a standard reservation", runTime, ledger.GetRank(task), task.Lease, elapsed)
		}
	}
}

func TestJobThatOutlastsItsPredictionPrecedesALaterTask(t *testing.T) {
	const timeout, neededTime = 3 * trueTime, trueTime * 25 / 10
	s := newTestShard(t, 1, 1)
	s.finishPrograms("earlier", 3)
	s.submit("long", 1000, declaredTime, timeout, mayOverrun)
	s.submit("window", 1500, trueTime, 10*hour, startingAt(s.now+trueTime*12/10))
	s.expectDecision("window", deferred, "INSUFFICIENT_POWER")

	s.advanceEndless("long", timeout)

	var violation error
	if runTime := ledger.EstimateWorkDone(s.tasks["long"], s.now) / (1000 * watt); runTime < neededTime {
		violation = fmt.Errorf("run time = %d ms at the deadline, expected at least %d", runTime, neededTime)
	}
	require.NoError(t, violation)
}

func TestTenantWithoutAFeasibleDeclarationGetsTrials(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("element", 5, 100, declaredTime, 2*trueTime, mayOverrun, func(spec *pb.Spec) { spec.Array = &umbrav1.ArrayElement{Size: 5} })
	expectEqual(t, "power of the array", s.sumPower("element"), 0)
	s.submitMany("task", 9, 100, declaredTime, 2*trueTime, mayOverrun)
	for index := range 9 {
		expectEqual(t, fmt.Sprint("task", index, " has started"), ledger.IsStarted(s.tasks[fmt.Sprint("task", index)]), index >= 3)
	}
	s.execute(newExitCommand(s.tasks["task3"], &pb.ExitReport{WorkDone: 100 * watt * trueTime}))
	s.submit("next", 100, declaredTime, 2*trueTime, mayOverrun)
	s.expectStatus("next", pb.Status_STATUS_STARTED)
}

func TestFailedTrialConfirmsTheDeclaration(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("task", 4, 100, declaredTime, 2*trueTime, mayOverrun)
	s.execute(newExitCommand(s.tasks["task3"], &pb.ExitReport{WorkDone: 100 * watt * 2 * trueTime, ExitCode: -1, Failure: "timeout"}))
	s.advance(2 * trueTime)
	s.submitMany("later", 9, 100, declaredTime, 3*trueTime, mayOverrun)
	expectEqual(t, "power of the later tasks", s.sumPower("later"), 0)
}

func TestProfilesOfATenantAreBounded(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for index := range 1000 {
		s.finishPrograms(fmt.Sprint(index, "-"), 1, func(spec *pb.Spec) { spec.MemoryBytes = int64(index) })
	}
	byteCount := 0
	for setting := range s.state.Settings("") {
		byteCount += len(setting.Value)
	}
	if byteCount == 0 || byteCount > 4096 {
		t.Errorf("the settings have %d bytes, expected 1 to 4096", byteCount)
	}
}

func TestExtendedDeadlineRestoresTheDeclaredDuration(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.finishPrograms("earlier", 3)
	s.submit("busy", 1500, 10*second, 13*second)
	s.submit("job", 1000, declaredTime, 3*trueTime, mayOverrun)
	expectEqual(t, "outcome before the update", s.tasks["job"].Decision.Outcome, deferred)

	s.execute(newUpdateCommand("job", &pb.Amendment{Deadline: s.now + 10*declaredTime}))
	s.advance(15 * second)

	s.expectStatus("job", pb.Status_STATUS_STARTED)
	var violation error
	if plannedTime := ledger.ComputeTotalWork(s.tasks["job"]) / (1000 * watt); plannedTime < declaredTime {
		violation = fmt.Errorf("planned time = %d ms, expected %d", plannedTime, declaredTime)
	}
	require.NoError(t, violation)
}

func TestStageThatIsShortenedLateListsTheChange(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.finishPrograms("earlier", 3)
	s.submit("calibrate", 100, 20*second, 32*second, dependingOn())
	s.submit("render", 100, 20*second, 32*second, mayOverrun, dependingOn("calibrate"))

	s.advance(22 * second)

	s.expectStatus("calibrate", pb.Status_STATUS_SUCCEEDED)
	if task := s.tasks["render"]; task.Decision.Outcome != rejected && !hasChange(task, umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION) {
		t.Errorf("decision = %v, expected a rejection or a shorter duration", task.Decision)
	}
}

func TestTaskThatHasWaitedTooLongForItsDeclarationIsPlannedFromSimilarJobs(t *testing.T) {
	for name, test := range map[string]struct {
		option   specOption
		busyTime int64
		expected pb.Status
	}{
		"similar jobs":    {mayOverrun, 5 * trueTime, pb.Status_STATUS_STARTED},
		"too late":        {mayOverrun, 6 * trueTime, pb.Status_STATUS_REJECTED},
		"another command": {func(spec *pb.Spec) { spec.Exec = &umbrav1.ExecJob{Command: []string{"other"}} }, 4 * trueTime, pb.Status_STATUS_REJECTED},
		"no suspension":   {withoutSuspension, 5 * trueTime, pb.Status_STATUS_REJECTED},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.finishPrograms("earlier", 3)
			s.submit("busy", 1500, test.busyTime, test.busyTime+second, asCritical)
			s.submit("job", 1000, declaredTime, declaredTime+trueTime, mayOverrun, test.option)

			s.advance(test.busyTime + second)

			s.expectStatus("job", test.expected)
			expectEqual(t, "lists the shorter duration", hasChange(s.tasks["job"], umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION), test.expected == pb.Status_STATUS_STARTED)
		})
	}
}

func TestJobThatMayOutlastItsPlanIsNotPostponedToItsDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		option   specOption
		expected pb.Status
	}{"predicted": {mayOverrun, pb.Status_STATUS_REJECTED}, "prediction disabled": {withoutPrediction, pb.Status_STATUS_SUCCEEDED}} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.finishPrograms("earlier", 3, func(spec *pb.Spec) { spec.Duration = trueTime })
			s.submit("job", 1000, trueTime, 2*trueTime, mayOverrun, test.option)
			s.submit("urgent", 1000, trueTime/2, trueTime)

			s.advance(trueTime)

			s.expectStatus("urgent", test.expected)
		})
	}
}

func TestStageOfATenantWithoutAProfileWaitsOnAsATrial(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("calibrate", 100, 40*second, 100*second, dependingOn())
	s.submit("render", 100, 80*second, 100*second, mayOverrun, dependingOn("calibrate"))

	s.advance(41 * second)

	s.expectStatus("render", pb.Status_STATUS_STARTED)
	expectEqual(t, "lists the shorter duration", hasChange(s.tasks["render"], umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION), true)
}

func TestPredictionIsMadeAgainAtTheStart(t *testing.T) {
	s := newTestShard(t, 1, 1)
	earlier := s.submit("earlier", 1000, declaredTime, declaredTime+second, mayOverrun)
	expectEqual(t, "predicted duration at the submission", s.submit("job", 1000, declaredTime, hour, mayOverrun).Prediction.GetDuration(), 0)

	s.execute(newExitCommand(earlier, &pb.ExitReport{WorkDone: 1000 * watt * trueTime}))
	s.advance(second)

	expectEqual(t, "predicted seconds", (ledger.GetExpectedDuration(s.tasks["job"])+500)/1000, trueTime/1000)
	expectEqual(t, "planned duration", ledger.GetInitialDuration(s.tasks["job"]), declaredTime)
}

func TestExtendedDeadlineRestoresTheDeclarationOfAWindowAJobAndARequeue(t *testing.T) {
	for name, test := range map[string]struct{ busyTime, waitTime int64 }{"job": {0, second}, "window": {10 * second, 0}, "requeue": {hour, 4 * trueTime}} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.finishPrograms("earlier", 3)
			if test.busyTime > 0 {
				s.submit("busy", 1500, test.busyTime, test.busyTime+3*second)
			}
			s.submit("job", 1000, declaredTime, 3*trueTime, mayOverrun)
			s.advance(test.waitTime)
			command := newUpdateCommand("job", &pb.Amendment{Deadline: s.now + 10*hour})

			if name == "requeue" {
				s.expectStatus("job", pb.Status_STATUS_REJECTED)
				s.tryWithFinished(newRequeueCommand("job", command.GetUpdate().Changes))
			} else {
				s.execute(command)
			}

			task := s.tasks["job"]
			expectEqual(t, "reserved work covers the declaration", task.WorkDone+ledger.SumWork(task.Reservation, task.WorkTime, Never) >= 1000*watt*declaredTime, true)
			expectEqual(t, "lists a shorter duration", hasChange(task, umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION), false)
		})
	}
}
