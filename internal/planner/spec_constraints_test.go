package planner

import (
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// expectCommitError fails unless the commit of task fails with expected.
func (s *testShard) expectCommitError(task *pb.Task, expected error) {
	s.Helper()
	if err := s.planner.committer.CommitTasks(s.now, task); !errors.Is(err, expected) {
		s.Errorf("commit error = %v, expected %v", err, expected)
	}
	s.planner.TakeErrors()
}

func TestStageIsNotDispatchedOutsideItsPlatforms(t *testing.T) {
	s := newShardBeforeGap(t)
	s.register("p1-c0", &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	s.publish("p1-c0", 2000)
	s.submit("capture", 100, 30*second, hour, dependingOn(), onPlatform("p0"))
	s.submit("analyze", 100, 5*second, hour, dependingOn("capture"), onPlatform("p1"))

	s.advance(3 * minute)

	s.expectStatus("analyze", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "cell", s.tasks["analyze"].Cell, "p1-c0")
}

func TestLedgerRefusesWhatASpecForbids(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.hasManualExits = true
	s.submit("window", 100, second, hour, onPlatform("p0"), startingAt(s.now+minute))
	s.submit("producer", 100, 5*second, hour, dependingOn(), withoutSuspension)
	s.submit("consumer", 100, second, hour, dependingOn("producer"))
	s.advance(10 * second)

	window := lifecycle.CopyTask(s.tasks["window"])
	window.Cell = "p1-c0"
	s.expectCommitError(window, ledger.ErrMalformed)

	consumer := lifecycle.CopyTask(s.tasks["consumer"])
	s.planner.dependencies.UnblockTask(consumer)
	s.expectCommitError(consumer, ledger.ErrMalformed)

	producer := lifecycle.CopyTask(s.tasks["producer"])
	lifecycle.ReplaceProfile(s.now, producer, []timeline.Grant{{Start: s.now, End: s.now + second, Load: lifecycle.GetLoad(producer.Spec)}})
	s.expectCommitError(producer, ledger.ErrMalformed)
}

func TestJobThatForbidsSuspensionRestartsIfItsExtensionDoesNotFit(t *testing.T) {
	for name, option := range map[string]specOption{"max_duration": withLongMaxDuration, "overrun": mayOverrun} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1).enableStops()
			end := lifecycle.GetReservationEnd(s.submit("job", 1000, 5*second, hour, option, withoutSuspension))
			s.submit("next", 1500, 9*second, 16*second, asCritical, withoutSuspension, startingAt(end))

			s.advanceOverruns(9*second, minute)

			s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
			expectEqual(t, "epoch of its second instance", s.tasks["job"].Epoch, 3)
		})
	}
}

func TestJobThatForbidsSuspensionRestartsAfterALateRequestForAnExtension(t *testing.T) {
	for delay, expectedEpoch := range map[int64]uint64{second: 1, 10 * second: 3} {
		s := newTestShard(t, 1, 1)
		s.hasManualExits = true
		job := s.submit("job", 1000, 5*second, hour, withLongMaxDuration, withoutSuspension)
		s.advance(5*second + delay)

		s.execute(s.newProgressCommand(job, ledger.ComputeTotalWork(job)))
		s.advance(second)

		s.expectStatus("job", pb.Status_STATUS_STARTED)
		expectEqual(t, "epoch", s.tasks["job"].Epoch, expectedEpoch)
	}
}

func TestJobThatForbidsSuspensionSavesBeforeItLosesItsPower(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	job := s.submit("job", 1000, 5*second, hour, asProgram, withLongMaxDuration, withoutSuspension, withGracePeriod(2*second))
	end := lifecycle.GetReservationEnd(job)
	s.submit("next", 1500, 9*second, 19*second, asCritical, withoutSuspension, startingAt(end))
	s.advance(5 * second)

	s.execute(s.newProgressCommand(job, ledger.ComputeTotalWork(job)))
	s.advance(end - 2*second - s.now)

	expectEqual(t, "phase a grace period before the end of its profile", s.tasks["job"].Phase, ledger.PhaseSaving)
}

func TestExtensionLeavesAJobThatForbidsSuspensionItsGracePeriod(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	job := s.submit("job", 1000, 5*second, hour, asProgram, withLongMaxDuration, withoutSuspension, withGracePeriod(2*second))
	end := s.now + 10_500
	s.submit("next", 1500, 9*second, 21*second, asCritical, withoutSuspension, startingAt(end))

	for s.now < end-2*second && s.tasks["job"].Move == nil {
		if s.advance(50); lifecycle.ComputeRemainingWork(s.now, s.tasks["job"]) == 0 {
			s.execute(s.newProgressCommand(job, ledger.ComputeTotalWork(s.tasks["job"])))
		}
	}

	expectEqual(t, "has an extension", s.tasks["job"].ExtraWork > 0 && lifecycle.GetReservationEnd(s.tasks["job"]) == end, true)
	expectEqual(t, "phase a grace period before the end of its profile", s.tasks["job"].Phase, ledger.PhaseSaving)
}

func TestSavedJobThatForbidsSuspensionRestartsWithTwiceItsRunTime(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	job := s.submit("job", 1000, 5*second, hour, withLongMaxDuration, withoutSuspension)
	s.submit("next", 1500, 9*second, 16*second, asCritical, withoutSuspension, startingAt(lifecycle.GetReservationEnd(job)))
	s.advance(5 * second)
	s.saveProgress("job")

	s.execute(s.newProgressCommand(job, ledger.ComputeTotalWork(job)))
	s.advance(second)

	expectEqual(t, "estimated_duration", s.tasks["job"].EstimatedDuration, 2*(5*second+ledger.OverrunGrace))
}

func TestJobThatForbidsSuspensionKeepsItsReservationAlthoughItIsBehind(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	job := s.submit("job", 1000, 20*second, 45*second, asProgram, withoutSuspension, withGracePeriod(10*second))
	s.submit("next", 1500, 30*second, 52*second, asCritical, withoutSuspension, startingAt(lifecycle.GetReservationEnd(job)))
	s.advance(5 * second)

	s.execute(s.newProgressCommand(job, job.Spec.Power*4*second))
	s.advance(14 * second)

	expectEqual(t, "phase", s.tasks["job"].Phase, ledger.PhaseActive)
	expectEqual(t, "epoch", s.tasks["job"].Epoch, 1)
}

func TestRepeatedDecisionIsRefused(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("producer", 100, minute, hour, dependingOn())
	task := lifecycle.CopyTask(s.submit("consumer", 100, second, hour, dependingOn("producer")))
	s.advance(second)
	task.Decision = ledger.CopyMessage(task.Decision)
	task.Decision.Version, task.Decision.DecidedAt = task.Decision.Version+1, s.now

	s.expectCommitError(task, commit.ErrRepeatedDecision)
}
