package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

func TestCutAndSheddingAreOneTransactionAndSpareCriticalWork(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("critical", 4, 100, minute, hour, asCritical)
	s.submitMany("standard", 7, 100, minute, hour)
	s.submitMany("batch", 7, 100, minute, hour, asBatch)

	s.changes = nil
	s.tryCommand(newPublishCommand(s.newPublication("p0-c0", 1300)))

	expectEqual(t, "transactions", len(s.changes), 1)
	expectEqual(t, "shed tasks", len(s.changes[0].Tasks), 7)
	expectEqual(t, "critical power", s.sumPower("critical"), 400)
	expectEqual(t, "standard power", s.sumPower("standard"), 700)
	s.expectDecision("batch0", acceptedWithChanges, "LIMIT_REDUCED")
	s.advance(3 * minute)
	s.expectStatus("batch0", pb.Status_STATUS_SUCCEEDED)
}

func TestCutDropsLeastWorkAndRejectsOnlyAtLatestStart(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("old", 900, minute, 70*second)
	s.advance(20 * second)
	s.submit("young", 900, minute, 70*second)
	s.advance(second)

	s.publish("p0-c0", 1300)
	expectEqual(t, "power of the old task", s.sumPower("old"), 900)
	s.expectDecision("young", deferred, "LIMIT_REDUCED")
	s.advance(10*second - 1)
	s.expectStatus("young", pb.Status_STATUS_STARTED)
	s.advance(1)
	s.expectDecision("young", rejected, "LIMIT_REDUCED")
}

func TestLimitBelowSafetyShareSuspendsAllUntilRestoredWithHysteresis(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("critical", 900, minute, hour, asCritical)
	s.submit("continuous", 100, minute, hour, withoutSuspension)

	s.publish("p0-c0", 100)
	s.expectDecision("critical", deferred, "LIMIT_REDUCED")
	expectEqual(t, "epoch of the job that cannot be suspended", s.tasks["continuous"].Epoch, 2)
	s.advance(second)
	s.publish("p0-c0", 2000)
	s.advance(estimates.RestoreDelay - second - 1)
	expectEqual(t, "power before the delay", s.sumPower(""), 0)
	s.advance(1)
	expectEqual(t, "power after the delay", s.sumPower(""), 1000)
}

func TestOscillatingLimitCausesOneShedding(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("task", 18, 100, 10*minute, hour)
	for range 20 {
		s.publish("p0-c0", 1300)
		s.advance(second)
		s.publish("p0-c0", 2000)
		s.advance(second)
	}
	for requestID, task := range s.tasks {
		if task.Decision.Version > 2 {
			t.Errorf("%s has %d decisions, expected at most 2", requestID, task.Decision.Version)
		}
	}
}

func TestSlowOscillationSpeedsUpJobsWithoutDecisions(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("task", 18, 100, 10*minute, hour)
	countDecisions := func() (count uint64) {
		for _, task := range s.tasks {
			count += task.Decision.Version
		}
		return count
	}
	var settledCount uint64
	for cycle := range 10 {
		s.publish("p0-c0", 1300)
		if s.advance(10 * second); cycle == 2 {
			settledCount = countDecisions()
		}
		s.publish("p0-c0", 2000)
		s.advance(5 * second)
		expectEqual(t, "power during a rise", s.sumPower("task"), 1800)
		s.advance(5 * second)
	}
	expectEqual(t, "decisions after seven more cycles", countDecisions(), settledCount)

	s.advance(21 * second)
	expectEqual(t, "power after the oscillation", s.sumPower("task"), 1800)
}

func TestLedgerHasPublishedLimitsDuringOscillation(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for _, powerWatts := range []int64{1300, 2000, 1300, 2000, 700, 2000} {
		s.publish("p0-c0", powerWatts)
		for _, delay := range []int64{0, hour} {
			expectEqual(t, "power limit", telemetry.FindLimit(s.state.Cell("p0-c0").Record.Limits, s.now+delay).Power, powerWatts*watt)
		}
		s.advance(second)
	}
}

func TestOscillationKeepsNoTaskWaitingForFreeCell(t *testing.T) {
	for name, test := range map[string]struct {
		otherCount int
		options    []specOption
	}{"critical on a busy cell": {10, []specOption{asCritical}}, "standard": {}, "batch": {0, []specOption{asBatch}}} {
		s := newTestShard(t, 1, 1)
		for range 3 {
			s.advance(20 * second)
			s.publish("p0-c0", 200)
			s.advance(10 * second)
			s.publish("p0-c0", 2000)
		}
		s.submitMany("other", test.otherCount, 100, 10*minute, hour)
		s.submit(name, 500, 10*minute, hour, test.options...)
		expectEqual(t, "power of the task that is "+name, s.sumPower(name), 500)
	}
}

func TestInterruptedJobResumesAtEachRiseOfOscillation(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("a", 1500, 10*minute, hour)
	for range 4 {
		s.advance(20 * second)
		s.publish("p0-c0", 200)
		s.advance(10 * second)
		s.publish("p0-c0", 2000)
		expectEqual(t, "power at a rise", s.sumPower("a"), 1500)
	}
}

func TestRampHeadroomBindsOnlyLongJobsWithoutSlack(t *testing.T) {
	for name, job := range map[string]struct {
		duration, timeout int64
		isStarted         bool
	}{"long": {minute, minute + 5*second, false}, "short": {second, 2 * second, true}, "with slack": {minute, hour, true}} {
		s := newTestShard(t, 1, 1)
		s.submitMany("task", 13, 100, 10*minute, hour)
		for _, powerWatts := range []int64{1900, 1800} {
			s.advance(second)
			s.publish("p0-c0", powerWatts)
		}
		expectEqual(t, "start of the job "+name, s.submit(name, 100, job.duration, job.timeout).StartedAt != 0, job.isStarted)
	}
}

func TestRampRedecidesFewTasks(t *testing.T) {
	const taskCount = 60
	s := newTestShard(t, 1, 1)
	s.submitMany("task", taskCount, 30, 10*minute, hour)
	for step := range int64(90) {
		s.advance(second)
		s.publish("p0-c0", 2000-700*(step+1)/90)
	}
	var versionCount uint64
	for _, task := range s.tasks {
		versionCount += task.Decision.Version - 1
	}
	if versionCount > taskCount/2 {
		t.Errorf("ramp caused %d decisions, expected at most %d", versionCount, taskCount/2)
	}
}

func TestStrandedTaskMovesToCellThatMakesRoom(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.submit("large", 1800, minute, 70*second, onCell("p0-c0"))
	s.submitMany("small", 18, 100, minute, hour)
	s.advance(30 * second)

	s.publish("p0-c0", 1300)
	expectEqual(t, "move target", s.tasks["large"].Move.GetTarget(), "p0-c1")
	s.execute(s.newHandoffCommand(s.tasks["large"]))
	s.advance(2 * minute)
	s.expectStatus("large", pb.Status_STATUS_SUCCEEDED)
	s.expectStatus("small0", pb.Status_STATUS_SUCCEEDED)
}

func TestOlderPublicationIsDropped(t *testing.T) {
	s := newTestShard(t, 1, 1)
	older := s.newPublication("p0-c0", 2000)
	s.publish("p0-c0", 1300)
	sequence := s.state.Sequence()

	s.execute(newPublishCommand(older))
	expectEqual(t, "sequence", s.state.Sequence(), sequence)
}

func TestObservationBelowForecastIsCutUnlessItPrecedesTheStep(t *testing.T) {
	s := newTestShard(t, 1, 1)
	rise := s.newStep(10*second, 2000)
	s.publish("p0-c0", 200, rise)
	revision := s.submit("a", 1000, minute, hour).Revision

	s.advance(10*second + 5)
	s.publish("p0-c0", 200, rise)
	expectEqual(t, "revision after a publication that was in transit", s.tasks["a"].Revision, revision)
	s.advance(telemetry.MaxObservationAge)
	s.publish("p0-c0", 200, rise)
	s.advance(ledger.RiseDelay)
	expectEqual(t, "power after a later publication", s.sumPower("a"), 0)
}

func TestStaleTelemetryFallsBackButNotAtElection(t *testing.T) {
	s := newTestShard(t, 1, 1)
	publication := s.newPublication("p0-c0", 2000)
	publication.Telemetry.ValidUntil = s.now + 10*second
	s.execute(newPublishCommand(publication))
	s.submitMany("task", 18, 100, 10*minute, hour)

	s.now += 20 * second
	s.planner.BecomeLeader(s.now)
	s.advance(stalenessGrace - 1)
	expectEqual(t, "power within the grace period", s.sumPower("task"), 1800)
	s.advance(1)
	expectEqual(t, "power after it", s.sumPower("task"), 1100)
	s.publish("p0-c0", 2000)
	expectEqual(t, "power after a publication", s.sumPower("task"), 1800)
}

func TestFallingHeatLimitDoesNotDelayRiseOfPower(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.publish("p0-c0", 200)
	s.submit("a", 1000, minute, hour)
	for step, powerWatts := range []int64{200, 200, 200, 2000} {
		s.advance(second)
		publication := s.newPublication("p0-c0", powerWatts)
		publication.Telemetry.HeatLimit -= int64(step) * watt
		s.execute(newPublishCommand(publication))
	}
	expectEqual(t, "power", s.sumPower("a"), 1000)
}

func TestStrandedTaskWithStateWaitsForCutToEndBeforeMoving(t *testing.T) {
	const wireTime = 8 * second
	s := newTestShard(t, 2, 2)
	s.submit("a", 1800, 10*minute, hour, onCell("p0-c0"), func(spec *pb.Spec) { spec.StateBytes = 100e6 })
	s.advance(second)

	s.publish("p0-c0", 1300)
	s.advance(moveDelayFactor * wireTime * 9 / 10)
	expectEqual(t, "move before the delay", s.tasks["a"].Move, nil)
	s.advance(moveDelayFactor * wireTime * 3 / 2)
	if move := s.tasks["a"].Move; move == nil || move.Reservation[0].Start < move.StartedAt+wireTime {
		t.Errorf("move = %v, expected one whose reservation starts after the transfer", move)
	}
}
