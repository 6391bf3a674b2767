package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// longRunTime is a run time that no job of these tests reaches.
const longRunTime = hour

func TestReclaimedPowerEndsNoLeaseThatNeedsASave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("earlier", 800, 2*second, hour, mayOverrun, onPlatform("p0"))
	s.advanceOverruns(longRunTime, 4*second)
	s.submit("job", 1500, 10*second, hour, mayOverrun, asCrashSafeProgram, withoutSuspension, onPlatform("p0"))
	s.reportNeed("job", 600)
	s.advanceOverruns(longRunTime, 12*second)
	expectEqual(t, "power of the earlier lease", s.sumPower("earlier"), 800)

	s.reportNeed("job", 1500)

	s.expectFirstInstanceRunning("job")
	expectEqual(t, "power of the earlier lease", s.sumPower("earlier"), 0)
}

func TestRenewedLeaseTakesNothingFromALeaseThatNeedsASave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("earlier", 1500, 2*second, hour, mayOverrun, asCrashSafeProgram, withoutSuspension, withMinPower(500), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 4*second)
	s.submit("later", 1000, 2*second, hour, mayOverrun, withGracePeriod(5*second), withoutSuspension, onPlatform("p0"))
	s.advanceOverruns(longRunTime, 4*second)
	s.submit("unrelated", 1, second, hour, onPlatform("p0"))

	s.advanceOverruns(longRunTime, 2*second)

	s.expectFirstInstanceRunning("earlier")
	s.expectFirstInstanceRunning("later")
}

func TestResumedJobWaitsForTheSaveOfTheLeaseWhoseQuotaItTakes(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("suspended", 800, 10*minute, hour, asBatch)
	s.submit("job", 400, 2*second, hour, asCritical, mayOverrun, withoutSuspension, withGracePeriod(2*second))

	s.awaitSave("job", 5*second)

	expectEqual(t, "power of the saving job", s.sumPower("job"), 400)
	expectEqual(t, "power of the suspended job", s.sumPower("suspended"), 0)
	s.advance(10 * second)
	s.expectFirstInstanceRunning("suspended")
}

func TestJobThatBeginsToOverrunAboveALoweredQuotaSavesInItsStopReserve(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("other", 600, 10*minute, hour)
	s.submit("job", 600, 10*second, hour, mayOverrun, withoutSuspension, withGracePeriod(2*second))
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})

	s.awaitSave("job", 12*second)

	expectEqual(t, "power of the saving job", s.sumPower("job"), 600)
}

func TestCriticalTaskWaitsForTheSaveOfAJobThatHasJustRestarted(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, 10*minute, hour, asCrashSafeProgram, withoutSuspension)
	s.advance(5 * second)
	s.submit("first", 800, second, hour, asCritical)
	s.handOff("job", 5*second)
	s.advance(1500)
	expectEqual(t, "whether the job has restarted", ledger.IsStarted(s.tasks["job"]), true)

	s.submit("second", 800, second, hour, asCritical)

	s.expectSave("job")
}

func TestCriticalTaskWaitsUntilAPostponedJobCanHandleItsStopSignal(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, minute, hour, asProgram, asBatch, withGracePeriod(second), withMemory(cellMemory/2), onPlatform("p0"))
	s.advance(10 * second)
	s.submit("other/short", 1500, 3*second, hour, asCritical, onPlatform("p0"))
	expectEqual(t, "power of the postponed job", s.sumPower("job"), 0)

	s.submit("third/large", 100, 10*second, 40*second, asCritical, withMemory(cellMemory), onPlatform("p0"))

	s.awaitSave("job", 15*second)
	s.advance(10 * second)
	s.expectFirstInstanceRunning("third/large")
}

func TestJobSavesOnItsOwnCellWhileMostCellsAreInMaintenance(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 3*second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p0"))
	s.submit("booking", 100, minute, 2*minute+1500, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+minute))
	s.scheduleMaintenance("p1-c0", second, hour)
	s.scheduleMaintenance("p2-c0", second, hour)

	s.awaitSave("job", 58*second)

	expectEqual(t, "receiver", ledger.GetOnlyReceiver(s.tasks["job"]), "p0-c0")
}

func TestJobThatForbidsSuspensionSavesAfterACutHasStoppedIt(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1000, minute, hour, asCrashSafeProgram, withoutSuspension, onPlatform("p0"))
	s.advance(30 * second)

	s.publish("p0-c0", 500)

	s.expectSave("job")
	s.publish("p0-c0", 2000)
	s.advance(2 * second)
	expectEqual(t, "power of the frozen job", s.sumPower("job"), 0)
	s.execute(newMoveFailureCommand(s.tasks["job"]))
	s.advance(preemption.CaptureTime - 2*second)
	s.expectSave("job")
	s.execute(newMoveFailureCommand(s.tasks["job"]))
	s.advance(second)
	expectEqual(t, "whether the instance has ended after its save time", s.tasks["job"].Epoch > 1, true)
}

func newMoveFailureCommand(task *pb.Task) *pb.Command {
	report := &pb.MoveFailureReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, MoveAttempt: task.Move.Attempt}
	return &pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_MoveFailure{MoveFailure: report}}}}
}

func TestMovingJobSavesFirstIfItsTargetEvictsAJob(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("other/victim", 100, 10*minute, hour, asBatch, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p1"))
	s.submit("job", 1000, 20*second, 35*second, asCritical, asCrashSafeProgram, withMemory(cellMemory), func(spec *pb.Spec) { spec.Platforms = []string{"p0", "p1"} })
	s.advance(10 * second)

	s.publish("p0-c0", 500)

	s.awaitSave("job", 3*second)
	s.expectFirstInstanceRunning("other/victim")
}

func TestWaitingOverrunReservesNoWindowThatEvictsAnotherOverrun(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for _, requestID := range []string{"first", "second"} {
		s.submit(requestID, 100, second, hour, mayOverrun, withMemory(cellMemory), func(spec *pb.Spec) { spec.MaxAttempts = 2 })
		s.advanceEndless(requestID, 3*second)
		s.saveProgress(requestID)
	}
	s.submit("other", 100, 5*second, hour, withMemory(cellMemory))
	s.advanceEndless("", 6*second)
	epochSum := s.tasks["first"].Epoch + s.tasks["second"].Epoch

	s.advanceOverruns(longRunTime, 30*second)

	expectEqual(t, "sum of the epochs", s.tasks["first"].Epoch+s.tasks["second"].Epoch, epochSum)
	expectEqual(t, "power", s.sumPower(""), 100)
}

func TestWindowWithSlackMovesBehindAnotherForTheSaveOfAnOverrun(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory/2), onPlatform("p0"))
	start := s.now + 11500
	s.submit("window", 100, 2*second, hour, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
	s.submit("next", 100, minute, hour, withMemory(cellMemory/2), onPlatform("p0"), startingAt(start+3*second))

	s.advanceEndless("job", 13*second)

	s.expectFirstInstanceRunning("job")
}

func TestJobGetsItsGracePeriodAlthoughAPostponedJobResumesAsItBeginsToOverrun(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("postponed", 1500, 10*minute, hour, asBatch, onPlatform("p0"))
	s.submit("other/job", 1500, 10*second, hour, asCritical, mayOverrun, withoutSuspension, withGracePeriod(2*second), onPlatform("p0"))

	s.awaitSave("other/job", 12*second)

	if task := s.tasks["other/job"]; lifecycle.GetReservationEnd(task) < task.Move.StartedAt+task.Spec.StopGracePeriod {
		t.Errorf("task = %v, expected power for its grace period", task)
	}
}

func TestTaskThatFitsOnlyALittleLaterWaitsThatLongForASave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("window", 1700, hour, hour+11300, onPlatform("p0"), startingAt(s.now+11*second))

	s.submit("waiter", 1000, 10*second, minute, withMemory(cellMemory), onPlatform("p0"))

	s.expectSave("job")
	s.advance(second)
	s.expectFirstInstanceRunning("waiter")
}

func TestBorrowerTakesNoReservationThatEndsALeaseWithoutASave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 600, second, hour, mayOverrun, withoutSuspension, withGracePeriod(second), onPlatform("p0"))
	s.submit("owner", 1200, 10*second, hour, onPlatform("p0"))
	s.reportNeed("owner", 400)
	s.submit("borrower", 1500, minute, 90*second, withMinPower(500), onPlatform("p0"))
	s.expectBorrowing("borrower", true)

	s.advanceEndless("job", 11*second)

	s.expectFirstInstanceRunning("job")
}

func TestCriticalTaskWithSlackWaitsUntilAJobThatLacksQuotaCanHandleItsStopSignal(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, 10*minute, hour, asProgram, withGracePeriod(second), withMemory(cellMemory), onPlatform("p0"))
	s.advance(minute)
	s.submit("short", 800, 5*second, hour, asCritical, onPlatform("p1"))

	s.submit("other/large", 100, 10*second, 2*minute, asCritical, withMemory(cellMemory), onPlatform("p0"))

	s.awaitSave("job", 6*second)
	s.handOff("job", minute)
	s.advance(second)
	s.expectFirstInstanceRunning("other/large")
}

func TestStartWaitsForTheSaveOfALeaseWhileAJobOutlastsItsReservation(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory/10*4), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("late", 100, second, hour, asProgram, withMemory(cellMemory/10*4), onPlatform("p0"))
	s.advance(2 * second)

	s.submit("waiter", 100, minute, hour, withMemory(cellMemory/10*4), onPlatform("p0"))

	s.expectFirstInstanceRunning("job")
}

func TestOverrunLeavesBeforeAMaintenanceOfMostCells(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 3*second, hour, mayOverrun, asCrashSafeProgram, withoutSuspension, onCell("p0-c0"))
	s.scheduleMaintenance("p1-c0", second, hour)
	s.advanceEndless("job", 5*second)
	s.scheduleMaintenance("p0-c0", minute, hour)

	for end := s.now + 59*second; s.now < end && s.tasks["job"].Move == nil; {
		s.advanceEndless("job", 50)
	}

	expectEqual(t, "receiver", ledger.GetOnlyReceiver(s.tasks["job"]), "p2-c0")
}

func TestCriticalWindowIsNotAdvancedIntoTheMemoryOfASuspendedOverrun(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 1000, second, hour, mayOverrun, withGracePeriod(second), withMemory(cellMemory))
	s.advanceEndless("job", 5*second)
	s.publish("p0-c0", 200, s.newStep(30*second, 2000))
	s.submit("other/window", 100, 10*second, hour, asCritical, withMemory(cellMemory))
	s.expectReservedWindow("other/window", true)

	s.publish("p0-c0", 500, s.newStep(30*second, 2000))
	s.advance(10 * second)

	expectEqual(t, "epoch of the suspended job", s.tasks["job"].Epoch, 1)
}

func TestDispatchWaitsForTheSaveOfTheLeaseWhoseQuotaItTakes(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, second, hour, mayOverrun, withGracePeriod(3*second), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("other/window", 1800, minute, hour, onPlatform("p0"))
	s.expectSave("job")
	s.setLinkPlanSetting(&pb.LinkPlan{Platform: "p1", GroundLink: []*pb.LinkStep{{Start: s.now + 4*second}, {Start: s.now + 2*minute, BitsPerSecond: 1e9}}})

	s.submit("dispatched", 800, minute, hour, onPlatform("p1"), startingAt(s.now+30*second))
	s.advance(second)

	expectEqual(t, "power of the saving job", s.sumPower("job"), 800)
	s.handOff("job", 5*second)
	s.advance(2500)
	expectEqual(t, "whether the task is dispatched before the gap", ledger.AwaitsStart(s.tasks["dispatched"], s.now), true)
}

func TestStartOfAWindowEndsOnlyTheLeaseWhoseQuotaItHasAwaited(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1700 * watt})
	s.submit("job", 800, second, hour, mayOverrun, withGracePeriod(5*second), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 3*second)
	s.submit("later", 800, second, hour, mayOverrun, onPlatform("p1"))
	s.advanceOverruns(longRunTime, 3*second)
	s.submit("window", 800, minute, hour, onPlatform("p2"), startingAt(s.now+2*second))
	s.advance(1850)
	s.submit("other/large", 1800, minute, hour, onPlatform("p0"))
	s.expectSave("job")

	s.advance(second)

	s.expectFirstInstanceRunning("window")
	expectEqual(t, "power of the saving job", s.sumPower("job"), 800)
}

func TestWindowWithSlackWaitsForTheSaveOfALeaseThatAnExtensionDisplaces(t *testing.T) {
	const memory = cellMemory / 10 * 4
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, asCrashSafeProgram, withMemory(memory), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 5*second)
	extended := s.submit("extended", 100, 10*second, hour, withLongMaxDuration, withMemory(memory), onPlatform("p0"))
	s.submit("window", 100, minute, hour, withMemory(memory), onPlatform("p0"), startingAt(extended.Reservation[0].End))

	s.advanceOverruns(longRunTime, 11*second)

	s.expectFirstInstanceRunning("job")
	s.expectSave("job")
}

func TestLaterWindowsShiftWithTheOneThatWaitsForASave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p0"))
	start := s.now + 11500
	s.submit("window", 100, 10*second, minute, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
	s.submit("next", 100, 10*minute, hour, withMemory(cellMemory), onPlatform("p0"), startingAt(start+11*second))

	s.advanceEndless("job", 15*second)

	s.expectFirstInstanceRunning("job")
	s.expectReservedWindow("window", true)
	s.expectReservedWindow("next", true)
}

func TestWindowAwaitsItsPredecessorInsteadOfEvictingALease(t *testing.T) {
	const memory = cellMemory / 10 * 4
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, asCrashSafeProgram, withMemory(memory), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	end := s.submit("predecessor", 100, 10*second, hour, asProgram, withMemory(memory), onPlatform("p0")).Reservation[0].End
	s.submit("window", 100, minute, hour, withMemory(memory), onPlatform("p0"), startingAt(end))
	s.advance(end - s.now)

	s.advanceEndless("job", second)

	s.expectFirstInstanceRunning("job")
	s.expectFirstInstanceRunning("window")
}

func TestRenewedLeaseTakesNoQuotaFromALeaseThatNeedsASave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("earlier", 450, second, hour, mayOverrun, onPlatform("p0"))
	s.advanceOverruns(longRunTime, 4*second)
	s.submit("job", 800, 2*second, hour, mayOverrun, withoutSuspension, withGracePeriod(2*second), onPlatform("p1"))

	s.advanceOverruns(longRunTime, 10*second)

	s.expectFirstInstanceRunning("job")
}

func TestExtendedJobThatForbidsSuspensionIsThrottledWhileItsVictimSaves(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1000, 10*minute, hour, asBatch, asProgram, withoutSuspension, withGracePeriod(2*second), onPlatform("p0"))
	s.submit("unable-to-save", 600, 10*minute, hour, asBatch, withoutSuspension, onPlatform("p0"))
	s.submit("other/extended", 1500, second, 22*second, asCritical, withLongMaxDuration, withoutSuspension, withMinPower(100), onPlatform("p0"))

	for end := s.now + 15*second; s.now < end && s.tasks["job"].Move == nil; {
		s.advanceOverruns(longRunTime, 50)
	}

	s.expectSave("job")
	expectEqual(t, "power of the saving job", s.sumPower("job"), 1000)
}

func TestCriticalWindowEvictsNoJobForALaterWindow(t *testing.T) {
	const memory = cellMemory / 10 * 4
	s := newTestShard(t, 1, 1)
	end := s.submit("job", 100, 10*second, hour, asBatch, withLongMaxDuration, withMemory(memory)).Reservation[0].End
	s.submit("critical", 100, minute, 73*second, asCritical, withMemory(memory), startingAt(end+second))
	s.submit("later", 100, minute, hour, withMemory(memory), startingAt(end+3*second))

	s.advanceOverruns(longRunTime, 12*second)

	s.expectFirstInstanceRunning("critical")
	s.expectFirstInstanceRunning("job")
}

func TestOverrunStartsOnlyWhereItsFirmLeaseCanContinue(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, second, hour, mayOverrun, withGracePeriod(second), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 4*second)
	s.submit("lessee", 600, second, hour, mayOverrun, withoutSuspension, onPlatform("p0"))
	s.handOff("job", 3*second)
	s.reportNeed("lessee", 300)

	s.advanceOverruns(longRunTime, 10*second)

	s.expectFirstInstanceRunning("lessee")
	expectEqual(t, "epoch of the waiting overrun", s.tasks["job"].Epoch, 2)
}

func TestJobThatForbidsSuspensionSavesOnItsStopSignalAfterACut(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1000, minute, hour, asProgram, withoutSuspension, withGracePeriod(second), onPlatform("p0"))
	s.advance(30 * second)

	s.publish("p0-c0", 500)

	var violation error
	if task := s.tasks["job"]; task.Move == nil {
		violation = fmt.Errorf("task = %v, expected a save", task)
	}
	require.ExpectedFailure(t, "stop-signal-needs-power", violation)
}

func TestRenewalOfALeasePostponesNoReservation(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, second, hour, mayOverrun, withGracePeriod(2*second), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	start := s.now + 10*second
	s.submit("window", 1500, minute, hour, onPlatform("p0"), startingAt(start))
	s.advance(7500)

	s.planner.renewLeases(start-second, s.tasks["job"])
	s.settle()

	expectEqual(t, "start of the window", s.tasks["window"].Reservation[0].Start, start)
}

func TestOverrunRestartsOnlyOnALeaseThatHasItsGracePeriod(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, second, hour, mayOverrun, withGracePeriod(4*second), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("window", 1500, minute, hour, onPlatform("p0"), startingAt(s.now+10*second))
	s.awaitSave("job", 7*second)

	s.handOff("job", 10*second)
	s.advance(100)

	s.expectStatus("job", pb.Status_STATUS_PENDING)
}

func TestWindowWaitsForTheSaveOfAJobThatOverrunsBeforeItsReport(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p0"))
	s.submit("window", 100, minute, hour, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+12*second))
	s.advanceEndless("job", 10500)
	s.advance(550)
	task := lifecycle.CopyTask(s.tasks["job"])
	lifecycle.ReplaceProfile(s.now, task, lifecycle.AppendGrants(nil, task.Reservation, s.now))
	require.NoError(t, s.planner.committer.CommitTasks(s.now, task))

	s.advance(3 * second)

	s.expectSave("job")
}

func TestSuspendedJobGetsThePowerForItsStopSignalFromAJobWithSlack(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, 10*minute, 15*minute, asProgram, asBatch, withGracePeriod(second), withMemory(cellMemory), onPlatform("p0"))
	s.advance(minute)
	s.publish("p0-c0", 1400)
	s.submit("other/long", 1000, 10*minute, 11*minute, asCritical, onPlatform("p0"))
	s.publish("p0-c0", 2000)
	s.advance(5 * second)
	expectEqual(t, "power of the dropped job", s.sumPower("job"), 0)

	s.submit("third/large", 100, 10*second, 2*minute, asCritical, withMemory(cellMemory), onPlatform("p0"))

	s.awaitSave("job", second)
	s.handOff("job", minute)
	s.advance(2 * second)
	s.expectFirstInstanceRunning("other/long")
	s.expectFirstInstanceRunning("third/large")
}

func TestCriticalTaskDoesNotWaitForAJobWhoseQuotaItTakes(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, 10*minute, hour, asProgram, withGracePeriod(second), withMemory(cellMemory), onPlatform("p0"))
	s.advance(minute)
	s.submit("short", 700, 5*second, hour, asCritical, onPlatform("p1"))

	s.submit("large", 300, 10*second, 2*minute, asCritical, withMemory(cellMemory), onPlatform("p0"))

	s.expectFirstInstanceRunning("large")
}

func TestNewWindowShiftsALaterOneInsteadOfShorteningASave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("later", 1700, hour, 2*hour, onPlatform("p0"), startingAt(s.now+11*second))

	waiter := s.submit("waiter", 1000, 10*second, minute, withMemory(cellMemory), onPlatform("p0"))

	expectEqual(t, "version of the first decision", waiter.Decision.Version, 1)
	expectEqual(t, "start in the first decision", waiter.Decision.WindowStart, s.now+s.planner.estimateSaveTime(s.tasks["job"]))
	s.expectReservedWindow("later", true)
}

func TestTaskWithSlackDoesNotTakeTheTimeOfASaveInProgress(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("window", 100, hour, hour+9*second, withMemory(cellMemory), onPlatform("p0"))
	s.expectSave("job")

	s.submit("short", 100, s.tasks["window"].Reservation[0].Start-s.now-150, minute, withMemory(cellMemory), onPlatform("p0"))
	s.advance(2 * second)

	s.expectSave("job")
	s.handOff("job", 5*second)
}

func TestRestartedCriticalTaskLetsTheJobWhoseQuotaItTookSave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, 10*minute, hour, asProgram, withGracePeriod(second), withMemory(cellMemory), onPlatform("p0"))
	s.advance(minute)
	s.submit("critical", 800, 5*second, 2*minute, asCritical, asProgram, withMemory(cellMemory), func(spec *pb.Spec) { spec.MaxAttempts, spec.Platforms = 2, []string{"p0", "p1"} })
	s.publish("p1-c0", 1100)
	s.submit("other/holder", 1, hour, 2*hour, asCritical, withMemory(cellMemory), onPlatform("p1"))

	s.execute(newExitCommand(s.tasks["critical"], &pb.ExitReport{ExitCode: 1}))

	s.awaitSave("job", 5*second)
}

func TestUpdateLeavesASavingLeaseItsGracePeriod(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, second, hour, mayOverrun, withGracePeriod(5*second), withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("window", 100, minute, hour, withMemory(cellMemory), onPlatform("p0"))
	s.expectSave("job")

	s.execute(newUpdateCommand("job", &pb.Amendment{MaxDuration: 30 * minute}))

	expectEqual(t, "end of the job's power", lifecycle.GetReservationEnd(s.tasks["job"]), s.now+5*second)
}

func TestCriticalWindowThatHasAwaitedItsPredecessorRevokesALaterOne(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	end := s.submit("predecessor", 100, 5*second, hour, asCritical, asProgram, withMemory(cellMemory)).Reservation[0].End
	s.submit("other/critical", 100, 3*second, 10700, asCritical, withMemory(cellMemory))
	s.submit("third/later", 100, minute, hour, asBatch, withMemory(cellMemory), startingAt(lifecycle.GetReservationEnd(s.tasks["other/critical"])))
	s.advance(end - s.now + 700)

	s.execute(newExitCommand(s.tasks["predecessor"], &pb.ExitReport{}))
	s.advance(100)

	s.expectFirstInstanceRunning("other/critical")
}

func TestJobThatForbidsSuspensionDoesNotAwaitEnergyQuotaOnItsCell(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.hasManualExits = true
	s.publishDistantCut("p0-c0")
	s.submit("other/window", 1500, minute, 71*second, asCritical, withoutSuspension, onPlatform("p0"), startingAt(s.now+10300))
	job := s.submit("job", 1500, 10*second, hour, asProgram, withLongMaxDuration, withoutSuspension, withGracePeriod(2*second), onPlatform("p0"))
	s.submit("holder", 100, hour, 2*hour, onPlatform("p1"))
	s.setQuota(&pb.Quota{Tenant: "default", ReservedWork: 1800 * watt * second / 1000})
	s.advance(11 * second)

	s.execute(s.newProgressCommand(job, ledger.ComputeTotalWork(job)))

	expectEqual(t, "phase", s.tasks["job"].Phase, ledger.PhaseWaiting)
	expectEqual(t, "epoch", s.tasks["job"].Epoch, 2)
}

func TestExtendedJobThatForbidsSuspensionIsThrottledForTheSaveTimeOfALease(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("extended", 1500, 10*second, hour, withLongMaxDuration, withoutSuspension, withMinPower(500), onPlatform("p0"))
	s.submit("job", 300, second, hour, mayOverrun, withoutSuspension, withGracePeriod(2*second), onPlatform("p0"))
	s.advanceOverruns(longRunTime, 5*second)
	s.publish("p0-c0", 2000, s.newStep(5200, 1800))
	s.advanceOverruns(longRunTime, 4900)

	s.advanceOverruns(longRunTime, second)

	s.expectFirstInstanceRunning("job")
	expectEqual(t, "power of the extended job", s.sumPower("extended"), 1300)
}

func TestTaskWithSlackDoesNotTakeTheTimeOfAnImminentSave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, mayOverrun, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("window", 100, hour, hour+7*second, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+6*second))

	s.submit("short", 100, 5*second, minute, withMemory(cellMemory), onPlatform("p0"))
	s.advance(2 * second)

	s.expectSave("job")
}

func TestExtendedJobBehindTwoCriticalWindowsGetsItsStopSignal(t *testing.T) {
	for timeout := int64(24 * second); timeout <= 38*second; timeout += 2 * second {
		t.Run(fmt.Sprint("timeout=", timeout), func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("job", 600, 15*second, hour, withLongMaxDuration, withGracePeriod(6*second), withMemory(cellMemory), onPlatform("p0"))
			s.advance(11 * second)
			s.submit("second/first", 1500, 7*second, 30*second, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+4200))
			s.submit("third/second", 1500, 6*second, timeout, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+4200))

			for end := s.now + 25*second; s.now < end && s.tasks["job"].Move == nil; {
				s.advanceOverruns(longRunTime, 50)
			}

			s.expectSave("job")
			expectEqual(t, "epoch", s.tasks["job"].Epoch, 1)
		})
	}
}

func TestWindowDoesNotEvictAJobThatWasExpectedToFinishWithoutASave(t *testing.T) {
	s := newTestShard(t, 3, 1)
	job := s.submit("job", 100, 10*second, hour, asBatch, withLongMaxDuration, asCrashSafeProgram, withMemory(cellMemory), onPlatform("p0"))
	window := s.submit("window", 100, minute, hour, withMemory(cellMemory), onPlatform("p0"), startingAt(job.Reservation[0].End))
	evicted := lifecycle.CopyTask(job)
	preemption.ScheduleEviction(evicted, preemption.Claim{Cause: preemption.CausePreemption, BeneficiaryID: window.Id})
	require.NoError(t, s.planner.committer.CommitTasks(s.now, evicted))

	s.advanceOverruns(longRunTime, 17*second)

	expectEqual(t, "epoch", s.tasks["job"].Epoch, 1)
}

func TestLeaseKeepsItsPowerInTheSaveThatALoweredQuotaBegins(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("other", 600, 10*minute, hour)
	s.submit("job", 600, second, hour, mayOverrun, withoutSuspension, withGracePeriod(2*second))
	s.advanceEndless("job", 5*second)

	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.advance(second)

	s.expectSave("job")
	expectEqual(t, "power of the saving job", s.sumPower("job"), 600)
}

func TestBookingWithSlackWaitsForTheGracePeriodOfAMovingExtension(t *testing.T) {
	s := newTestShard(t, 3, 1)
	job := s.submit("job", 1500, 20*second, hour, withLongMaxDuration, withGracePeriod(2*second))
	s.submit("booking", 1500, 10*minute, hour, asCritical, onPlatform(s.state.Cell(job.Cell).Record.Platform), startingAt(job.Reservation[0].End))
	s.execute(newUpdateCommand("job", &pb.Amendment{Deadline: s.now + 5*minute}))

	for end := s.now + 21*second; s.now < end && s.tasks["job"].Move == nil; {
		s.advanceEndless("job", 50)
	}

	expectEqual(t, "move", s.describeMove("job"), savingMove)
	if job = s.tasks["job"]; lifecycle.GetReservationEnd(job) < job.Move.StartedAt+job.Spec.StopGracePeriod {
		t.Errorf("task = %v, expected power for its grace period", job)
	}
}

func TestExtensionThatEndsShortlyBeforeABookingLeavesTheGracePeriod(t *testing.T) {
	require.NoError(t, newTestShard(t, 3, 1).checkGracePeriodBeforeBooking(152*second))
}
