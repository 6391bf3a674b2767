package planner

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// expectSave fails unless the task's instance has been asked to save its state, without a target.
func (s *testShard) expectSave(requestID string) {
	s.Helper()
	if task := s.tasks[requestID]; task.Move == nil || task.Move.Target != "" {
		s.Fatalf("task = %v, expected a move without a target", task)
	}
}

func TestEvictionForAMovingTaskLeavesAGracePeriod(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("job", 100, 10*minute, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"), withGracePeriod(3*second))
	critical := s.submit("critical", 100, minute, 5*minute, asCritical, withMemory(cellMemory), onPlatform("p0"))
	s.advance(5 * second)
	s.publish(critical.Cell, 200)
	s.advance(second)
	s.expectFirstInstanceRunning("job")

	s.handOff("critical", 5*second)
	s.advance(3 * second)
	s.expectFirstInstanceRunning("job")
	s.expectSave("job")
	s.advance(70 * second)
	s.expectStatus("critical", pb.Status_STATUS_SUCCEEDED)
}

func TestEvictionForATaskWithLittleSlackLeavesAShorterSaveTime(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*minute, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"), withGracePeriod(minute))
	s.advance(5 * second)
	s.submit("critical", 100, 10*second, 20*second, asCritical, withMemory(cellMemory), onPlatform("p0"))
	s.advance(4 * second)
	s.expectFirstInstanceRunning("job")
	s.expectSave("job")
	s.advance(16 * second)
	s.expectStatus("critical", pb.Status_STATUS_SUCCEEDED)
}

func TestVictimGetsItsSaveTimeBesideAJobThatNeedsNone(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*minute, hour, asProgram, asBatch, withMemory(cellMemory/2), onPlatform("p0"), withGracePeriod(3*second))
	s.submit("synthetic", 100, 10*minute, hour, withMemory(cellMemory/2), onPlatform("p0"))
	s.advance(5 * second)
	s.submit("critical", 100, 10*second, minute, asCritical, withMemory(cellMemory/2), onPlatform("p0"))
	s.advance(3 * second)
	s.expectSave("job")
}

func TestEvictionForAJobSlotLeavesASaveTime(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1, 10*minute, hour, asProgram, asBatch, onPlatform("p0"), withGracePeriod(3*second))
	s.submitMany("other", ledger.MaxTasksPerCell-1, 1, 10*minute, hour, onPlatform("p0"))
	s.advance(second)
	s.submit("critical", 100, 5*second, minute, asCritical, withMemory(1), onPlatform("p0"))
	s.advance(3 * second)
	s.expectFirstInstanceRunning("job")
	s.expectSave("job")
	s.restartPlanner()
	s.advance(6 * second)
	s.expectFirstInstanceRunning("critical")
	expectEqual(t, "jobs", s.state.Cell("p0-c0").JobCount, ledger.MaxTasksPerCell)
}

func TestScheduledEvictionOutlastsARestartOfTheAgent(t *testing.T) {
	s := newShardWithCriticalBooking(t, withGracePeriod(3*second))
	agent := ledger.CopyMessage(s.state.Cell("p0-c0").Record.Agent)
	agent.BootId++
	s.register("p0-c0", agent)
	expectEqual(t, "epoch", s.tasks["job"].Epoch, 2)
	s.advance(58 * second)
	s.expectSave("job")
	s.advance(15 * second)
	s.expectStatus("other/booking", pb.Status_STATUS_SUCCEEDED)
}

func TestOverrunningJobResumesAfterACutUntilItsEviction(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, second, hour, asProgram, mayOverrun, withMemory(cellMemory), onPlatform("p0"), withGracePeriod(3*second))
	s.advanceEndless("job", 3*minute)
	s.submit("other/booking", 100, 10*second, 41*second, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+30*second))
	s.expectReservedWindow("other/booking", true)
	s.publish("p0-c0", 200, s.newStep(29*second, 2000))
	s.advanceEndless("job", 2*second)
	s.publish("p0-c0", 2000)
	s.advanceEndless("job", 8*second)
	s.expectFirstInstanceRunning("job")
	s.advanceEndless("job", 18*second)
	s.expectSave("job")
	s.advanceEndless("job", 13*second)
	s.expectStatus("other/booking", pb.Status_STATUS_SUCCEEDED)
}

func TestSaveTimeCoversAllVictimsThatShareABackplane(t *testing.T) {
	const jobCount, stateBytes = 4, 50_000_000
	for _, bookingDelay := range []int64{0, 5 * minute} {
		s := newTestShard(t, 3, 1)
		s.submitMany("job", jobCount, 100, 20*hour, 24*hour, asCrashSafeProgram, asBatch, withMemory(cellMemory/jobCount), onPlatform("p0"),
			func(spec *pb.Spec) { spec.StateBytes = stateBytes })
		s.advance(5 * second)
		start := s.submit("critical", 100, second, 10*hour, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+bookingDelay)).Decision.WindowStart
		saveStart := start - preemption.CaptureTime - drainLeadFactor*s.planner.replicas.EstimateTransferTime("p0-c0", jobCount*stateBytes)
		if saveStart < s.now {
			t.Errorf("the window starts %d ms before the end of the saves", s.now-saveStart)
		}
		s.advance(saveStart + 100 - s.now)
		for _, requestID := range listRequestIDs("job", jobCount) {
			s.expectSave(requestID)
		}
	}
}

// checkCriticalTaskDuringSave submits a critical task of tenant, with 15 s of slack, for the power of "job". It returns an error unless that task succeeds.
func (s *testShard) checkCriticalTaskDuringSave(tenant string) error {
	s.Helper()
	s.expectSave("job")
	command := newSubmitCommand("urgent", s.newSpec(1300, 5*second, 20*second, asCritical, onPlatform("p0")))
	command.GetSubmit().Tenant = tenant
	s.execute(command)
	s.advanceEndless("job", 21*second)
	if status := s.tasks["urgent"].Status; status != pb.Status_STATUS_SUCCEEDED {
		return fmt.Errorf("the critical task has status=%v, expected a success", status)
	}
	return nil
}

func TestCriticalTaskPreemptsAJobThatSavesForAPreemption(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, 600*second, 620*second, asProgram, asBatch, withoutSuspension, withGracePeriod(40*second), onPlatform("p0"))
	s.advance(5 * second)
	s.submit("first", 1000, 30*second, 2*minute, asCritical, onPlatform("p0"))
	s.advance(2 * second)

	require.NoError(t, s.checkCriticalTaskDuringSave("default"))
}

func TestCriticalTaskPreemptsAnOverrunThatSavesForTheQuotaOfAnotherTenant(t *testing.T) {
	s := newShardWithOverrun(t, 10*minute, asBatch, withMemory(cellMemory), withGracePeriod(minute), withSmallState)
	s.submit("waiter", 300, 5*second, 100*second, asCritical, withMemory(cellMemory), onPlatform("p0"))

	require.NoError(t, s.checkCriticalTaskDuringSave("other"))
}

func TestJobWithoutATargetSavesBeforeAMaintenanceEndsItsLease(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 20*second, hour, asProgram, mayOverrun, withoutSuspension, onPlatform("p0"), func(spec *pb.Spec) {
		spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
	})
	s.scheduleMaintenance("p0-c0", 40*second, minute)
	s.advanceEndless("job", 39*second)
	s.expectSave("job")
}
