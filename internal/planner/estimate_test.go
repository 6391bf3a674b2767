package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (s *testShard) explain(requestID string) *pb.Decision {
	return s.execute(&pb.Command{Kind: &pb.Command_Explain{Explain: newKey(requestID)}}).Task.Decision
}

func TestEstimatedWindowsHoldAndMatchExplanations(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		quota   *pb.Quota
		options []specOption
	}{
		"fleet":    {},
		"platform": {options: []specOption{onPlatform("p1")}},
		"batch":    {options: []specOption{asBatch}},
		"quota":    {quota: &pb.Quota{Tenant: "default", RunningPower: 1200 * watt}},
	} {
		t.Run(name, func(t *testing.T) {
			const taskCount = 400
			s := newTestShard(t, 2, 1)
			if test.quota != nil {
				s.setQuota(test.quota)
			}
			s.submitMany("task", taskCount, 300, 4*second, hour, test.options...)
			began, waits := s.now, map[string]int64{}
			for index := 100; index < taskCount; index += 23 {
				requestID := fmt.Sprint("task", index)
				decision := s.tasks[requestID].Decision
				waits[requestID] = decision.WindowStart - began
				if explained := s.explain(requestID).WindowStart - began; max(explained-waits[requestID], waits[requestID]-explained) > explained/10 {
					t.Errorf("explained wait of %s = %d, expected that of its deferral, %d", requestID, explained, waits[requestID])
				}
			}

			s.advance(8 * minute)
			for requestID, wait := range waits {
				if actual := s.tasks[requestID].StartedAt - began; max(actual-wait, wait-actual) > wait/4 {
					t.Errorf("wait of %s = %d, expected within a quarter of the estimate %d", requestID, actual, wait)
				}
			}
		})
	}
}

func TestFirstDecisionWarnsOfLikelyRejection(t *testing.T) {
	const taskCount = 300
	s := newTestShard(t, 1, 2)
	isWarned := map[string]bool{}
	for index := range taskCount {
		requestID := fmt.Sprint("task", index)
		isWarned[requestID] = s.submit(requestID, 300, 10*second, 2*minute).Decision.WindowUnlikely
	}
	expectEqual(t, "explanation of the last task is unlikely", s.explain(fmt.Sprint("task", taskCount-1)).WindowUnlikely, true)

	s.advance(2 * minute)
	wrongCount, rejectedCount := 0, 0
	for requestID, task := range s.tasks {
		isRejected := task.Status == pb.Status_STATUS_REJECTED
		if isRejected {
			rejectedCount++
		}
		if isRejected != isWarned[requestID] {
			wrongCount++
		}
	}
	if rejectedCount < taskCount/2 || wrongCount > taskCount/20 {
		t.Errorf("%d tasks were rejected and %d first decisions were wrong, expected at least half and at most a twentieth of %d", rejectedCount, wrongCount, taskCount)
	}
}

func TestBatchTaskIsWarnedUnderStandardOverloadAndRunsAfterIt(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for index := range 120 {
		s.submitMany(fmt.Sprint("tenant", index%40, "/", index, "-"), 3, 100, 10*second, minute)
		s.advance(second)
		if index == 60 {
			expectEqual(t, "unlikely", s.submit("during", 100, 10*second, 55*second, asBatch).Decision.WindowUnlikely, true)
			s.submit("after", 100, 10*second, 3*minute, asBatch)
		}
	}
	s.advance(2 * minute)
	s.expectStatus("during", pb.Status_STATUS_REJECTED)
	s.expectStatus("after", pb.Status_STATUS_SUCCEEDED)
}

func TestSmallTenantsArrayRunsAheadOfBatchWorkAndFloods(t *testing.T) {
	if testing.Short() {
		t.Skip("takes several seconds")
	}
	t.Parallel()
	for name, option := range map[string]specOption{"batch": asBatch, "standard": func(*pb.Spec) {}} {
		t.Run(name, func(t *testing.T) {
			const arraySize = 77
			s := newTestShard(t, 2, 4)
			for tenant := range 16 {
				s.submitMany(fmt.Sprint("large", tenant, "/"), 300, 100, int64(3+tenant%8)*second, 80*second, option)
			}
			s.submitMany("small/", arraySize, 50, 10*second, 90*second)

			s.advance(90 * second)
			for index := range arraySize {
				s.expectStatus(fmt.Sprint("small/", index), pb.Status_STATUS_SUCCEEDED)
			}
		})
	}
}

func TestBatchTasksLeaveSmallPiecesToAStandardTaskUntilItLeaves(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 1500, minute, minute+second)
	s.submit("standard", 400, minute, 90*second)
	s.submit("batch", 100, 10*second, hour, asBatch)
	s.expectStatus("batch", pb.Status_STATUS_PENDING)

	s.cancel("standard")
	s.advance(maxVisitDelay)
	expectEqual(t, "batch task has started", s.tasks["batch"].StartedAt != 0, true)
}

func TestBatchTasksThatWouldExpireOvertakeStandardTasksWithTime(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 1800, 10*second, 11*second)
	s.submitMany("standard", 100, 300, 10*second, hour)
	s.submitMany("batch", 12, 300, 10*second, 90*second, asBatch)

	s.advance(4 * minute)
	for requestID := range s.tasks {
		s.expectStatus(requestID, pb.Status_STATUS_SUCCEEDED)
	}
}

// expectAccurateWindows ends the test unless four fifths of the first estimates, by request ID, were within their tolerance.
func (s *testShard) expectAccurateWindows(decisions map[string]*pb.Decision) {
	s.Helper()
	accurateCount := 0
	for requestID, decision := range decisions {
		if delay := s.tasks[requestID].StartedAt - decision.WindowStart; max(delay, -delay) <= getWindowTolerance(decision) {
			accurateCount++
		}
	}
	if len(decisions) < 100 || 5*accurateCount < 4*len(decisions) {
		s.Fatalf("%d of %d estimates were accurate, expected four fifths of at least 100", accurateCount, len(decisions))
	}
}

func TestEstimatesOfAGrowingBacklogCountOnlyArrivalsThatOvertake(t *testing.T) {
	t.Parallel()
	for name, getTimeout := range map[string]func(index int64) int64{
		"equal timeouts":   func(int64) int64 { return hour },
		"varied deadlines": func(index int64) int64 { return []int64{15 * second, 15 * second, 2 * minute}[index%3] },
	} {
		t.Run(name, func(t *testing.T) {
			// The fleet serves about 14 tasks a second, and 20 arrive.
			s, decisions := newTestShard(t, 1, 4), map[string]*pb.Decision{}
			for index := range int64(3_400) {
				requestID := fmt.Sprint("task", index)
				decision := s.submit(requestID, 100, 3*second+index*37%4_000, getTimeout(index)).Decision
				if 500 <= index && index < 900 && index%3 == 2 && !decision.WindowUnlikely {
					decisions[requestID] = decision
				}
				s.advance(50)
			}
			s.expectAccurateWindows(decisions)
		})
	}
}

func TestExplanationRepeatsTheDeferralsWindowUntilThatIsWrong(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("task", 200, 300, 4*second, hour)
	deferral := s.tasks["task199"].Decision
	for range 5 {
		expectEqual(t, "explained start", s.explain("task199").WindowStart, deferral.WindowStart)
		s.advance(7 * second)
	}

	s.publish("p0-c0", 800)
	if start := s.explain("task199").WindowStart; start <= getOverdueTime(s.tasks["task199"]) {
		t.Errorf("explained start after a cut = %d, expected one well after the deferral's %d", start, deferral.WindowStart)
	}
}

func TestSmallTaskThatUsesGapsIsToldSoAtAnyTimeScale(t *testing.T) {
	t.Parallel()
	for _, unit := range []int64{second, 5 * minute} {
		s := newTestShard(t, 1, 1)
		s.submitMany("later", minShortBacklog, 30, unit, 3000*unit, func(spec *pb.Spec) { spec.EarliestStart = s.now + 2000*unit })
		// One job exits in each unit of time, and a small task takes its load before enough is free for a larger one.
		for index := range int64(56) {
			s.submit(fmt.Sprint("job", index), 32, (1+index)*unit, hour+60*unit, withoutSuspension)
		}
		s.submitMany("larger", 10, 400, 56*unit, 600*unit)
		for index := range 30 {
			s.advance(unit / 2)
			decision := s.submit(fmt.Sprint("small", index), 32, 56*unit, 1000*unit, withoutSuspension).Decision
			if wait := decision.WindowStart - s.now; index >= 10 && (decision.WindowUnlikely || wait > 2*unit) {
				t.Fatalf("stated wait of task %d = %d, expected at most two units of %d", index, wait, unit)
			}
			s.advance(unit / 2)
			s.expectStatus(fmt.Sprint("small", index), pb.Status_STATUS_STARTED)
		}
	}
}

func TestEstimateCountsTheFreePowerOfAPlatformInAGap(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.planGap(0, 30*second)
	contactTime := s.now + 30*second
	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(10 * second)

	decision := s.submit("job", 100, 10*minute, 24*hour).Decision

	expectEqual(t, "outcome", decision.Outcome, deferred)
	var violation error
	if decision.WindowUnlikely || decision.WindowStart > contactTime+10*second {
		violation = fmt.Errorf("decision = %v, expected a likely start at %d", decision, contactTime)
	}
	require.NoError(t, violation)
}

func TestEstimateOfARetryIsTheEndOfItsBackoff(t *testing.T) {
	const backoff = 10 * second
	s := newTestShard(t, 1, 1)
	task := s.submit("job", 100, minute, 6*hour, asProgram, dependingOn(), func(spec *pb.Spec) {
		spec.MaxAttempts, spec.Retry = 2, &pb.RetryPolicy{Backoff: backoff}
	})

	s.execute(newExitCommand(task, newFailedExit()))

	decision := s.tasks["job"].Decision
	expectEqual(t, "outcome", decision.Outcome, deferred)
	var violation error
	if delay := decision.WindowStart - s.now; delay > 2*backoff {
		violation = fmt.Errorf("the window starts in %d ms, expected about %d", delay, backoff)
	}
	require.NoError(t, violation)
	s.advance(second)
	explained := s.explain("job")
	expectEqual(t, "explained start", explained.WindowStart, decision.DecidedAt+backoff)
	expectEqual(t, "explained reason", explained.Reason, decision.Reason)
	expectEqual(t, "a dependent stage is unlikely", s.submit("stage", 100, minute, 3*hour, dependingOn("job")).Decision.WindowUnlikely, false)
}

func TestTasksBeyondTheFreePowerOfAPlatformInAGapWaitForTheFirstOnes(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.planGap(0, 30*second)
	contactTime := s.now + 30*second
	s.silentCells = map[string]bool{"p0-c0": true}
	s.advance(10 * second)

	s.submitMany("task", 4, 900, 10*minute, 24*hour)

	expectEqual(t, "start of the second task", s.tasks["task1"].Decision.WindowStart, contactTime)
	if last := s.tasks["task3"].Decision; last.WindowUnlikely || last.WindowStart < contactTime+9*minute || last.WindowStart > contactTime+12*minute {
		t.Errorf("decision = %v, expected a start about 10 minutes after %d", last, contactTime)
	}
}

func TestDroppedJobIsUnlikelyUnlessAnotherCellHasRoom(t *testing.T) {
	for _, cellCount := range []int{1, 2} {
		s := newTestShard(t, 1, cellCount)
		s.submit("job", 1500, 10*minute, hour, onCell("p0-c0"))
		s.advance(minute)

		s.publish("p0-c0", 500)

		decision := s.tasks["job"].Decision
		expectEqual(t, "outcome", decision.Outcome, deferred)
		expectEqual(t, "unlikely", decision.WindowUnlikely, cellCount == 1)
		expectEqual(t, "starts now", decision.WindowStart == s.now, cellCount == 2)
	}
}

func TestTaskThatOutlastsEveryRiseIsUnlikely(t *testing.T) {
	for name, test := range map[string]struct {
		duration, timeout int64
		option            specOption
		isUnlikely        bool
	}{
		"fits one rise":        {30 * minute, 4 * hour, withoutSuspension, false},
		"outlasts each rise":   {80 * minute, 4 * hour, withoutSuspension, true},
		"may be suspended":     {80 * minute, 4 * hour, func(*pb.Spec) {}, false},
		"outlasts their total": {150 * minute, 4 * hour, func(*pb.Spec) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 2)
			for _, cell := range []string{"p0-c0", "p0-c1"} {
				s.publish(cell, 1300, s.newStep(20*minute, 2000), s.newStep(80*minute, 1300), s.newStep(110*minute, 2000), s.newStep(170*minute, 1300))
			}

			decision := s.submit("job", 1500, test.duration, test.timeout, test.option).Decision

			expectEqual(t, "outcome", decision.Outcome, deferred)
			expectEqual(t, "unlikely", decision.WindowUnlikely, test.isUnlikely)
		})
	}
}

func TestTaskWithSimilarJobsIsUnlikelyOnlyIfItsShorterPlanIs(t *testing.T) {
	for busyTime, isUnlikely := range map[int64]bool{4 * trueTime: false, 20 * trueTime: true} {
		s := newTestShard(t, 1, 1)
		s.finishPrograms("earlier", 3)
		s.submit("busy", 1500, busyTime, busyTime+second, asCritical)

		first := s.submit("job", 1000, declaredTime, declaredTime+trueTime, mayOverrun).Decision
		s.advance(2 * trueTime)

		expectEqual(t, "the first decision is unlikely", first.WindowUnlikely, isUnlikely)
		expectEqual(t, "the window ends by the deadline", first.WindowEnd <= s.tasks["job"].Spec.Deadline, true)
		expectEqual(t, "the task has a shorter plan", s.tasks["job"].Prediction.InitialDuration != 0, true)
		expectEqual(t, "the decision of the shorter plan is unlikely", s.tasks["job"].Decision.WindowUnlikely, isUnlikely)
	}
}

func TestSuggestedPowerFitsTheQuota(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("busy", 1500, 10*minute, 10*minute+3*second)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1500 * watt})
	s.submit("waiting", 900, minute, hour)

	expectEqual(t, "power for a deferral", s.explain("waiting").SuggestedPower, 0)
	expectEqual(t, "power for a rejection", s.submit("large", 5000, minute, hour).Decision.SuggestedPower, 0)
}

func TestExplanationSuggestsTheDeadlineOfTheBestCell(t *testing.T) {
	const cellCount = 8
	s := newTestShard(t, 1, cellCount)
	for index := range int64(cellCount) {
		duration := hour + index*20*minute
		s.submit(fmt.Sprint("busy", index), 1700, duration, duration+3*second)
	}
	bestEnd := s.now + hour + 30*minute
	s.submit("job", 1500, 30*minute, 80*minute)

	for range 20 {
		s.advance(second)
		if excess := s.explain("job").SuggestedDeadline - bestEnd; excess < 0 || excess > minute {
			t.Fatalf("the suggested deadline is %d ms after the earliest finish, expected at most a minute", excess)
		}
	}
}

func TestEstimateCountsThePowerThatBorrowersPassOn(t *testing.T) {
	s := newLendingShard(t)
	s.submit("first", 1000, minute, 60*minute)
	s.expectBorrowing("first", true)

	decision := s.submit("second", 1000, minute, 6*minute).Decision
	s.advance(2 * minute)

	expectEqual(t, "has started", s.tasks["second"].StartedAt != 0, true)
	var violation error
	if decision.WindowUnlikely {
		violation = fmt.Errorf("decision = %v, expected a likely start at the end of the first borrower", decision)
	}
	require.ExpectedFailure(t, "estimates-mislead", violation)
}
