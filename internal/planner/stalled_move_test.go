package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// cutDuringSignalledMove drains task "a", which saves on its stop signal, and cuts its source for cutTime.
func (s *testShard) cutDuringSignalledMove(gracePeriod, cutTime int64) {
	s.Helper()
	s.submit("a", 1500, 10*minute, hour, asProgram, withGracePeriod(gracePeriod), onCell("p0-c0"))
	s.drain("p0-c0")
	s.advance(100)
	s.publish("p0-c0", 100)
	s.advance(cutTime)
	s.publish("p0-c0", 2000)
	s.advance(3 * second)
	expectEqual(s, "has a move", s.tasks["a"].Move != nil, true)
}

// transferUntil advances to end, while the source of the task's move reports that it transfers.
func (s *testShard) transferUntil(requestID string, end int64) {
	s.Helper()
	task := s.tasks[requestID]
	progress := &pb.MoveProgressReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, MoveAttempt: task.Move.Attempt}
	for s.now < end {
		s.tryCommand(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_MoveProgress{MoveProgress: progress}}}})
		s.advance(min(second, end-s.now))
	}
}

func TestSignalledJobContinuesAfterAShortCutDuringItsMove(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.cutDuringSignalledMove(minute, second)
	expectEqual(t, "power in the grace period", s.sumPower("a"), 1500)
}

func TestOverrunningJobContinuesAfterAShortCutDuringItsEvacuation(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 4*second, hour, mayOverrun, asCrashSafeProgram, onCell("p0-c0"))
	s.advanceEndless("a", 7*second)
	s.drain("p0-c0")
	attempt := s.tasks["a"].Move.Attempt
	s.publish("p0-c0", 100)
	s.advance(second)
	expectEqual(t, "power during the cut", s.sumPower("a"), 0)

	s.publish("p0-c0", 2000)
	s.advance(3 * second)

	expectEqual(t, "power after the cut", s.sumPower("a"), 1500)
	expectEqual(t, "move attempt", s.tasks["a"].Move.GetAttempt(), attempt)
}

func TestTaskEndsAtItsDeadlineAlthoughItsMoveStillTransfers(t *testing.T) {
	for name, isDegraded := range map[string]bool{"drained": false, "degraded": true} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.hasManualExits = true
			s.submit("a", 1500, 12*second, 25*second, asCrashSafeProgram, onCell("p0-c0"))
			publication := s.newPublication("p0-c0", 2000)
			publication.Telemetry.Degraded = isDegraded
			s.execute(newPublishCommand(publication))
			s.drain("p0-c0")
			deadline := s.tasks["a"].Spec.Deadline

			// The job is paused for the last delta, so it reports no work.
			s.transferUntil("a", deadline-1)
			expectEqual(t, "has a move before the deadline", s.tasks["a"].Move != nil, true)
			s.transferUntil("a", deadline+commit.ScanInterval)
			expectEqual(t, "has a move after the deadline", s.tasks["a"].Move != nil, false)

			s.execute(s.newProgressCommand(s.tasks["a"], 0))
			s.advance(commit.ScanInterval)
			s.expectStatus("a", pb.Status_STATUS_REJECTED)
		})
	}
}

func TestSlowRebalancingIsAbortedOnlyBeforeItCostsTheDeadline(t *testing.T) {
	for name, option := range map[string]specOption{"without a signal": asCrashSafeProgram, "suspended before its signal": withGracePeriod(second)} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1500 * watt})
			s.submit("a", 1500, 20*second, 2*minute, asCrashSafeProgram, option, onCell("p0-c0"))
			s.publish("p0-c0", 100)
			s.advance(20 * second)
			attempt, expiry := s.tasks["a"].Move.Attempt, lifecycle.ComputeExpiry(s.tasks["a"])
			s.transferUntil("a", expiry-9*second) // With more slack, the job would resume during the move.
			s.publish("p0-c0", 2000)

			s.transferUntil("a", expiry-rebalancingAbortLead-1)
			expectEqual(t, "move attempt", s.tasks["a"].Move.GetAttempt(), attempt)

			s.transferUntil("a", s.tasks["a"].Spec.Deadline)
			s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
			expectEqual(t, "cell", s.tasks["a"].Cell, "p0-c0")
		})
	}
}

func TestSlowRebalancingForAnAnnouncedCutIsAbortedBeforeItCostsTheDeadline(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 20*second, 2*minute, asCrashSafeProgram, withSlowState, onCell("p0-c0"))
	s.publish("p0-c0", 2000, s.newStep(15*second, 100))
	s.advance(20 * second)
	task := s.tasks["a"]
	expectEqual(t, "is accepted and moving", task.Move != nil && ledger.IsAccepting(task.Decision.Outcome), true)
	s.publish("p0-c0", 2000)

	s.transferUntil("a", lifecycle.ComputeExpiry(task)-rebalancingAbortLead-1)
	expectEqual(t, "move attempt", s.tasks["a"].Move.GetAttempt(), task.Move.Attempt)

	s.transferUntil("a", task.Spec.Deadline)
	s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "cell", s.tasks["a"].Cell, "p0-c0")
}

// transferSavePastDeadline drains task "a", which saves on its stop signal, and transfers its state until a minute after its deadline.
func (s *testShard) transferSavePastDeadline() {
	s.Helper()
	s.hasManualExits = true
	s.submit("a", 1500, 12*second, 40*second, asProgram, withGracePeriod(2*second), onCell("p0-c0"))
	s.advance(5 * second)
	s.drain("p0-c0")
	s.transferUntil("a", s.tasks["a"].Spec.Deadline+minute)
}

func TestHandoffAfterTheDeadlineCommitsTheSaveOfASignalledJob(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.transferSavePastDeadline()
	s.transferUntil("a", s.now+2*exitTimeout)

	s.handOff("a", 5*second)

	s.expectStatus("a", pb.Status_STATUS_REJECTED)
	expectEqual(t, "saved work", s.tasks["a"].Checkpoint.GetWorkDone(), 1500*watt*5*second)
}
