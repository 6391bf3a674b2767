package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestProgramThatUsesUpItsWorkInItsLastSecondIsNotEnded(t *testing.T) {
	for name, test := range map[string]struct {
		slack      int64
		isExtended bool
	}{"an extension fits": {600, true}, "no extension fits": {50, false}} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			old := s.submit("job", 1000, minute, minute+second, asProgram, withLongMaxDuration)
			s.hasManualExits = true
			s.advance(old.Spec.Deadline - test.slack - s.now)

			s.execute(s.newProgressCommand(old, ledger.EstimateWorkDone(old, s.now)))

			task := s.tasks["job"]
			expectEqual(t, "status", task.Status, pb.Status_STATUS_STARTED)
			expectEqual(t, "is extended", lifecycle.GetReservationEnd(task) > lifecycle.GetReservationEnd(old), test.isExtended)
		})
	}
}

// newExtendedShard returns a cell whose "job" has outlasted its minute, and is extended up to its deadline at 90 s.
func newExtendedShard(t *testing.T) *testShard {
	s := newTestShard(t, 1, 1)
	s.submit("job", 1000, minute, 90*second, withLongMaxDuration, asBatch)
	s.advanceEndless("job", 61*second)
	return s
}

func (s *testShard) getRunTime(requestID string) int64 {
	task := s.tasks[requestID]
	return ledger.EstimateWorkDone(task, s.now) / task.Spec.Power
}

func TestSuspendedJobResumesAlthoughItsExtensionReachedItsDeadline(t *testing.T) {
	s := newExtendedShard(t)

	s.submit("other/critical", 1000, 2*second, 5*second, asCritical)
	s.advanceEndless("job", 28*second)

	s.expectStatus("other/critical", pb.Status_STATUS_SUCCEEDED)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
	if runTime := s.getRunTime("job"); runTime < 86*second {
		t.Errorf("run time = %d ms after 89 s, expected all but the 2 s of the critical task", runTime)
	}
}

func TestExtensionThatDoesNotFitIsHalved(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 1000, 4*minute, 9*minute, withLongMaxDuration, asBatch)
	s.submit("other/window", 1000, 4*minute, 9*minute+5*second, asCritical, startingAt(s.now+5*minute))

	s.advanceEndless("job", 5*minute)

	if runTime, version := s.getRunTime("job"), s.tasks["job"].Decision.Version; runTime < 5*minute-2*second || version > 12 {
		t.Errorf("run time = %d ms after %d decisions, expected the 5 minutes before the window after at most 12", runTime, version)
	}
}

func TestFencedJobIsNotRejectedForTheExtensionThatItHasNotUsed(t *testing.T) {
	s := newExtendedShard(t)
	task := lifecycle.CopyTask(s.tasks["job"])
	task.Checkpoint = &pb.Checkpoint{WorkDone: task.Spec.Power * 55 * second}
	expectEqual(t, "has time for a restart", lifecycle.ComputeRestartExpiry(task, task.Checkpoint) > s.now, true)

	lifecycle.ReleaseCell(s.now, task)

	expectEqual(t, "time to repeat and continue", lifecycle.ComputeRemainingWork(s.now, task)/task.Spec.Power, 6*second+lifecycle.MinOverrunStep)
}
