package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func (s *testShard) reportNeed(requestID string, powerWatts int64) {
	s.Helper()
	task := s.tasks[requestID]
	report := &pb.DrawReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, NeededPower: powerWatts * watt}
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Draw{Draw: report}}}})
	s.advance(100)
}

// newLendingShard returns a cell of 1,800 W on which "owner" reserves 1,500 W for ten minutes, and needs 600 W.
func newLendingShard(t *testing.T) *testShard {
	s := newTestShard(t, 1, 1)
	s.submit("owner", 1500, 10*minute, 20*minute)
	s.reportNeed("owner", 600)
	return s
}

func (s *testShard) expectBorrowing(requestID string, expected bool) {
	s.Helper()
	task := s.tasks[requestID]
	if actual := ledger.IsBorrowing(task) && ledger.FindSegment(task.Lease.Segments, s.now) != nil; actual != expected {
		s.Fatalf("task %q runs on borrowed power = %t, expected %t: %v", requestID, actual, expected, task)
	}
}

func TestTaskStartsOnLentPowerAndGetsTheNextReservation(t *testing.T) {
	s := newLendingShard(t)
	borrower := s.submit("borrower", 1000, 20*minute, 60*minute)
	s.expectDecision("borrower", umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES, "INSUFFICIENT_POWER")
	expectEqual(t, "lists the lease", hasChange(borrower, umbrav1.ChangeKind_CHANGE_KIND_LEASED_POWER), true)
	expectEqual(t, "reserved power", s.state.Cell("p0-c0").Timeline.At(s.now).Reserved.Power, 1500*watt)
	s.advance(10*minute + second)
	s.expectDecision("borrower", umbrav1.Outcome_OUTCOME_ACCEPTED, "WITHIN_BUDGET")
	expectEqual(t, "reservation begins after the owner's end", s.tasks["borrower"].Reservation[0].Start >= s.tasks["owner"].FinishedAt, true)
	expectEqual(t, "reserved power", s.state.Cell("p0-c0").Timeline.At(s.now).Reserved.Power, 1000*watt)
	s.advance(10 * minute)
	s.expectStatus("borrower", pb.Status_STATUS_SUCCEEDED)
}

func TestWaiterBorrowsWhatABorrowerLeavesUnused(t *testing.T) {
	s := newLendingShard(t)
	s.submit("first", 1000, minute, 60*minute)
	s.submit("second", 700, minute, 60*minute)
	s.expectBorrowing("second", false)
	s.reportNeed("first", 400)
	s.expectBorrowing("second", true)
}

func TestTaskThatNeedsAGuaranteeDoesNotBorrow(t *testing.T) {
	for name, option := range map[string]specOption{"critical": asCritical, "no suspension": withoutSuspension} {
		s := newLendingShard(t)
		expectEqual(t, name+" has a lease", s.submit("task", 1000, minute, 60*minute, option).Lease != nil, false)
	}
}

func TestBorrowerStaysWithinThePowerQuota(t *testing.T) {
	s := newLendingShard(t)
	s.setQuota(&pb.Quota{Tenant: "a", RunningPower: 700 * watt})
	s.submitMany("a/task", 2, 400, minute, 60*minute)
	s.expectBorrowing("a/task0", true)
	s.expectBorrowing("a/task1", false)
}

func TestBorrowerYieldsAndStillFinishes(t *testing.T) {
	for name, takePower := range map[string]func(*testShard){
		"the owner jumps": func(s *testShard) { s.reportNeed("owner", 1500) },
		"a cut":           func(s *testShard) { s.publish("p0-c0", 1700) },
		"a reservation":   func(s *testShard) { s.submit("critical", 300, minute, 2*minute, asCritical) },
	} {
		for _, timeout := range []int64{14 * minute, 60 * minute} {
			t.Run(name, func(t *testing.T) {
				s := newLendingShard(t)
				s.submit("borrower", 1000, 2*minute, timeout)
				s.advance(minute)
				ownerEnd := lifecycle.GetReservationEnd(s.tasks["owner"])
				takePower(s)
				s.expectBorrowing("borrower", false)
				expectEqual(t, "version of the borrower's decision", s.tasks["borrower"].Decision.Version > 1, true)
				expectEqual(t, "end of the owner", lifecycle.GetReservationEnd(s.tasks["owner"]), ownerEnd)
				s.advance(11 * minute)
				s.expectStatus("borrower", pb.Status_STATUS_SUCCEEDED)
				expectEqual(t, "instances of the borrower", s.tasks["borrower"].Epoch, 1)
			})
		}
	}
}

func TestBorrowerThatOverrunsKeepsItsPower(t *testing.T) {
	s := newLendingShard(t)
	s.submit("borrower", 1000, 10*second, 5*minute, mayOverrun)
	s.advanceEndless("borrower", minute)
	task := s.tasks["borrower"]
	expectEqual(t, "is overrunning", ledger.IsOverrunning(task) && !ledger.IsBorrowing(task), true)
	expectEqual(t, "seconds of run time", ledger.EstimateWorkDone(task, s.now)/task.Spec.Power/second, 60)
}

func TestSuspendedBorrowerResumesOnALaterLease(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("owner", 1500, 10*minute, 10*minute+second, asCritical)
	s.reportNeed("owner", 600)
	s.submit("borrower", 1000, 2*minute, 5*minute)
	s.reportNeed("owner", 1500)
	s.expectDecision("borrower", umbrav1.Outcome_OUTCOME_DEFERRED, "PREEMPTED")
	s.advance(minute)
	s.reportNeed("owner", 600)
	s.expectBorrowing("borrower", true)
	s.advance(3 * minute)
	s.expectStatus("borrower", pb.Status_STATUS_SUCCEEDED)
}

func TestUpdateMayNotEndABorrowerBeforeItsLease(t *testing.T) {
	s := newLendingShard(t)
	s.submit("borrower", 1000, 2*minute, 60*minute)
	update := func(timeout int64) pb.Refusal {
		return s.tryCommand(&pb.Command{Kind: &pb.Command_Update{Update: &pb.AmendCommand{Key: newKey("borrower"), Changes: &pb.Amendment{Deadline: s.now + timeout}}}}).Refusal
	}
	expectEqual(t, "refusal of a deadline within the lease", update(minute), pb.Refusal_REFUSAL_WRONG_STATE)
	expectEqual(t, "refusal of a deadline after the lease", update(3*minute), pb.Refusal_REFUSAL_NONE)
	s.expectBorrowing("borrower", true)
	s.advance(3 * minute)
	s.expectStatus("borrower", pb.Status_STATUS_SUCCEEDED)
}

func TestBorrowerWhoseLongerLeaseBeginsLaterGetsANewDecision(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("owner", 1700, 8*minute, 9*minute)
	s.reportNeed("owner", 1400)
	old := s.submit("borrower", 1000, 100*second, 20*minute, withMinPower(350))
	s.expectBorrowing("borrower", true)
	// Its lease has 400 W. Any new one has the whole need, which is spare only after the owner.
	s.reportNeed("borrower", 600)
	s.advance(20 * second)
	s.execute(s.newProgressCommand(s.tasks["borrower"], 0))

	s.expectBorrowing("borrower", false)
	task := s.tasks["borrower"]
	expectEqual(t, "decision version", task.Decision.Version, old.Decision.Version+1)
	expectEqual(t, "window_start", task.Decision.WindowStart, ledger.GetProfile(task)[0].Start)
	expectEqual(t, "reason", task.Decision.Reason, umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_POWER)
}

func TestBorrowerWithTheMostSlackYieldsFirst(t *testing.T) {
	s := newLendingShard(t)
	s.submit("earlier", 500, 2*minute, 60*minute)
	s.submit("urgent", 500, 2*minute, 2*minute+10*second)
	s.expectBorrowing("earlier", true)
	s.expectBorrowing("urgent", true)

	s.reportNeed("owner", 1200)

	s.expectBorrowing("earlier", false)
	s.expectBorrowing("urgent", true)
	s.advance(5 * minute)
	s.expectStatus("earlier", pb.Status_STATUS_SUCCEEDED)
	s.expectStatus("urgent", pb.Status_STATUS_SUCCEEDED)
}

func TestSuspendedJobDisplacesOnlyABorrowerWithMuchMoreSlack(t *testing.T) {
	for timeout, isDisplaced := range map[int64]bool{60 * minute: true, 5*minute + 40*second: false} {
		s := newTestShard(t, 1, 1)
		s.submit("owner", 1000, 10*minute, 11*minute, asCritical)
		s.submit("dropped", 700, 5*minute, 5*minute+30*second)
		s.reportNeed("owner", 400)
		s.submit("borrower", 600, 5*minute, timeout)
		s.expectBorrowing("borrower", true)

		// The cut leaves 1,200 W, so only one of the two can run beside the owner.
		s.publish("p0-c0", 1400)
		s.advance(second)

		s.expectBorrowing("dropped", isDisplaced)
		s.expectBorrowing("borrower", !isDisplaced)
		s.advance(10 * minute)
		expectEqual(t, "dropped job has succeeded", s.tasks["dropped"].Status == pb.Status_STATUS_SUCCEEDED, isDisplaced)
		s.expectStatus("borrower", pb.Status_STATUS_SUCCEEDED)
	}
}

func TestBorrowerAboveALoweredQuotaLosesItsPower(t *testing.T) {
	s := newLendingShard(t)
	s.submit("other/borrower", 1000, 20*minute, 60*minute)
	s.expectBorrowing("other/borrower", true)

	s.setQuota(&pb.Quota{Tenant: "other", RunningPower: 500 * watt})
	s.advance(10 * second)

	s.expectDecision("other/borrower", deferred, "QUOTA_EXCEEDED")
	s.expectBorrowing("other/borrower", false)
}

func TestUpdateToCriticalInterruptsNoBorrower(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("other/lender", 1500, 10*minute, 10*minute+10*second, asCritical)
	s.reportNeed("other/lender", 500)
	s.submit("borrower", 800, 20*second, 40*second)
	s.advance(10 * second)
	s.expectBorrowing("borrower", true)

	s.execute(newUpdateCommand("borrower", &pb.Amendment{Priority: umbrav1.Priority_PRIORITY_CRITICAL}))
	s.advance(30 * second)

	s.expectStatus("borrower", pb.Status_STATUS_SUCCEEDED)
}

func TestTimeLimitThatWouldSuspendAnOverrunOnLentPowerIsRefused(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 800, second, hour, mayOverrun)
	s.advanceOverruns(longRunTime, 3*second)
	s.submit("other/lender", 1500, 10*minute, 10*minute+10*second, asCritical)
	s.reportNeed("other/lender", 500)
	s.advanceOverruns(longRunTime, 3*second)

	result := s.tryCommand(newUpdateCommand("job", &pb.Amendment{MaxDuration: minute}))

	expectEqual(t, "refusal", result.Refusal, pb.Refusal_REFUSAL_WRONG_STATE)
	expectEqual(t, "power of the lease", ledger.FindSegment(ledger.GetProfile(s.tasks["job"]), s.now).GetPower(), 800*watt)
}
