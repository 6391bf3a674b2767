package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

// asProgram makes the job a program that resumes only from its own calls.
func asProgram(spec *pb.Spec) {
	spec.Exec, spec.CheckpointMode = &umbrav1.ExecJob{}, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
}

func asCrashSafeProgram(spec *pb.Spec) {
	spec.Exec, spec.CheckpointMode = &umbrav1.ExecJob{}, umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
}

func withGracePeriod(gracePeriod int64) specOption {
	return func(spec *pb.Spec) { spec.StopSignal, spec.StopGracePeriod = "SIGTERM", gracePeriod }
}

func (s *testShard) drain(cell string) {
	s.Helper()
	s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: cell, Draining: true}}})
	s.advance(commit.ScanInterval)
}

// handOff reports the final checkpoint of a move, which covers savedTime of the job's run time.
func (s *testShard) handOff(requestID string, savedTime int64) {
	s.Helper()
	task := s.tasks[requestID]
	if task.Move == nil {
		s.Fatalf("task = %v, expected a move", task)
	}
	command := s.newHandoffCommand(task)
	command.GetReport().GetCheckpoint().Checkpoint.WorkDone = task.Spec.Power * savedTime
	s.execute(command)
}

// expectSuccessInPlace fails unless the task has succeeded in its first instance, and no move was ever begun for it.
func (s *testShard) expectSuccessInPlace(requestID string) {
	s.Helper()
	s.expectStatus(requestID, pb.Status_STATUS_SUCCEEDED)
	expectEqual(s, "epoch", s.tasks[requestID].Epoch, 1)
	for _, change := range s.changes {
		for _, task := range change.Transaction.Tasks {
			if task.RequestId == requestID && task.Move != nil {
				s.Fatalf("move = %v, expected none", task.Move)
			}
		}
	}
}

func getBilledTime(task *pb.Task) int64 {
	return (task.WorkDone + task.DiscardedWork) / task.Spec.Power
}

func TestDrainLetsProgramFinishInPlace(t *testing.T) {
	for name, test := range map[string]struct{ timeout, drainTime int64 }{
		"a restart would miss the deadline":      {38 * second, 10 * second},
		"a restart would lose more than is left": {6 * hour, 24 * second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 2)
			s.submit("a", 1500, 30*second, test.timeout, asProgram, onCell("p0-c0"))
			s.advance(test.drainTime)
			s.drain("p0-c0")
			s.advance(30 * second)
			s.expectSuccessInPlace("a")
		})
	}
}

func TestProgramStaysOnFailingCellIfRestartMissesDeadline(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("a", 1500, 30*second, 50*second, asProgram, onCell("p0-c0"))
	s.advance(24 * second)
	publication := s.newPublication("p0-c0", 2000)
	publication.Telemetry.Degraded = true
	s.execute(newPublishCommand(publication))
	s.advance(10 * second)
	s.expectSuccessInPlace("a")
}

func TestMoveReservesLostWorkAndDoesNotBillIt(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("a", 1500, 30*second, hour, asProgram, onCell("p0-c0"))
	s.advance(10 * second)
	s.drain("p0-c0")
	if work := ledger.SumWork(s.tasks["a"].Move.GetReservation(), s.now, Never); work < 1500*watt*30*second {
		t.Errorf("work reserved on the target = %d, expected all 30 s", work)
	}
	s.handOff("a", 0)
	s.advance(40 * second)
	s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "billed time", getBilledTime(s.tasks["a"]), 30*second)
}

func TestCrashSafeProgramMovesAtOnce(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("a", 1500, 30*second, 50*second, asCrashSafeProgram, onCell("p0-c0"))
	s.advance(24 * second)
	s.drain("p0-c0")
	s.handOff("a", 24*second)
	s.advance(10 * second)
	s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
}

func TestProgramWaitsForTheEndOfACut(t *testing.T) {
	for name, test := range map[string]struct {
		timeout, cutTime int64
		cells            []string
	}{
		"a restart would miss the deadline": {50 * second, 3 * second, []string{"p0-c0"}},
		"the cut is shorter than the loss":  {6 * hour, 10 * second, []string{"p0-c0"}},
		"its own cell recovers last":        {6 * hour, minute, []string{"p2-c0", "p1-c0", "p0-c0"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("a", 1500, 30*second, test.timeout, asProgram, onCell("p0-c0"))
			s.advance(24 * second)
			for _, cell := range test.cells {
				s.publish(cell, 1300)
			}
			s.advance(test.cutTime)
			for _, cell := range test.cells {
				s.publish(cell, 2000)
				s.advance(second)
			}
			s.advance(10 * second)
			s.expectSuccessInPlace("a")
		})
	}
}

func TestProgramMovesOnceACutOutlastsItsLoss(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 40*second, 6*hour, asProgram, onCell("p0-c0"))
	s.advance(20 * second)
	s.publish("p0-c0", 1300)
	s.advance(20*second + moveConfirmationDelay + second)
	s.handOff("a", 0)
	s.advance(41 * second)
	s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
}

func TestProgramWithLittleSlackMovesInTime(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 40*second, 70*second, asProgram, onCell("p0-c0"))
	s.advance(20 * second)
	s.publish("p0-c0", 1300)
	s.advance(5 * second)
	s.handOff("a", 0)
	s.advance(45 * second)
	s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
}

func TestMoveBudgetsGracePeriod(t *testing.T) {
	const gracePeriod = minute
	s := newTestShard(t, 3, 2)
	s.submit("a", 1500, 10*minute, 15*minute, asProgram, withGracePeriod(gracePeriod), onCell("p0-c0"))
	s.advance(8 * minute)
	s.drain("p0-c0")
	move := s.tasks["a"].Move
	if work := ledger.SumWork(move.GetReservation(), s.now+gracePeriod, Never); work < 1500*watt*2*minute {
		t.Fatalf("work reserved after the grace period = %d, expected the remaining 2 minutes", work)
	}
	if latest := s.tasks["a"].Spec.Deadline - 2*minute; move.GraceDeadline < s.now+gracePeriod || move.GraceDeadline > latest {
		t.Errorf("grace_deadline = %d, expected %d to %d", move.GraceDeadline, s.now+gracePeriod, latest)
	}
	s.advance(gracePeriod)
	expectEqual(t, "move after the grace period", s.tasks["a"].Move, move)
}

func TestMoveIsAbortedIfJobIgnoresSignalAndWouldMissDeadline(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("a", 1500, 30*second, 50*second, asProgram, withGracePeriod(second), onCell("p0-c0"))
	s.advance(24 * second)
	s.drain("p0-c0")
	s.handOff("a", 0)
	s.changes = nil
	s.advance(10 * second)
	s.expectSuccessInPlace("a")
}

func TestOnlyWorkOfFailedAttemptsIsBilled(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 100, minute, hour, asProgram, func(spec *pb.Spec) { spec.MaxAttempts = 2 })
	s.execute(newExitCommand(s.tasks["a"], &pb.ExitReport{Interrupted: true, WorkDone: 100 * watt * 7 * second}))
	s.advance(30 * second)
	s.execute(newExitCommand(s.tasks["a"], &pb.ExitReport{ExitCode: 1, WorkDone: 100 * watt * 2 * second}))
	s.advance(2 * minute)
	s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "billed time", getBilledTime(s.tasks["a"]), minute+2*second)
}

func TestRejectedJobIsBilledOnlyToItsCheckpoint(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("a", 1500, minute, 70*second, asProgram)
	s.advance(30 * second)
	s.publish("p0-c0", 1300)
	s.advance(minute)
	s.expectDecision("a", rejected, "LIMIT_REDUCED")
	expectEqual(t, "billed time", getBilledTime(s.tasks["a"]), 0)
}

// advanceHearing is advance while only cells send heartbeats and no job exits.
func (s *testShard) advanceHearing(duration int64, cells ...string) {
	s.Helper()
	for end := s.now + duration; s.now < end; s.settle() {
		s.now += 100
		for _, cell := range cells {
			s.planner.RecordHeartbeat(s.now, cell)
		}
	}
}

func TestJobOnSilentPlatformIsExplainedAndBilledUntilLastHeartbeat(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 35*second, 100*second, asProgram, onCell("p2-c0"))
	s.advance(2 * second)
	for range 2 {
		s.advanceHearing(20*second, "p0-c0", "p1-c0")
		decision := s.execute(&pb.Command{Kind: &pb.Command_Explain{Explain: newKey("a")}}).Task.Decision
		expectEqual(t, "reason", decision.Reason, umbrav1.ReasonCode_REASON_CODE_CELL_UNREACHABLE)
		expectEqual(t, "silent platform", decision.SilentPlatform, "p2")
	}
	s.cancel("a")
	expectEqual(t, "billed time", getBilledTime(s.tasks["a"]), 2*second)
}

func TestPreemptionCommitsOnlyWithItsMove(t *testing.T) {
	s := newTestShard(t, 2, 3)
	s.submit("critical", 1500, 10*minute, 12*minute, asCritical, onCell("p0-c0"), func(spec *pb.Spec) { spec.StateBytes = 1000 })
	s.submit("victim1", 1500, 10*minute, 11*minute, onCell("p0-c1"), withoutSuspension)
	s.submit("victim2", 1500, 10*minute, 11*minute, onCell("p0-c2"), withoutSuspension)
	s.submitMany("pinned", 3, 1500, 10*minute, 11*minute, onPlatform("p1"), asCritical)
	// While p1 is silent, no chain of holders spans two platforms.
	s.advanceHearing(5*second, "p0-c0", "p0-c1", "p0-c2")
	s.publish("p0-c0", 500)
	s.advanceHearing(30*second, "p0-c0", "p0-c1", "p0-c2")
	expectEqual(t, "decisions of the victims", s.tasks["victim1"].Decision.Version+s.tasks["victim2"].Decision.Version, 2)

	s.changes = nil
	for end := s.now + 20*second; s.tasks["critical"].Move == nil && s.now < end; {
		s.advance(100)
	}
	for _, change := range s.changes {
		if tasks := change.Transaction.Tasks; len(tasks) == 2 && tasks[0].Decision.Reason == umbrav1.ReasonCode_REASON_CODE_PREEMPTED && tasks[1].Move != nil {
			return
		}
	}
	t.Errorf("task = %v, expected one transaction with its move and the preemption", s.tasks["critical"])
}

func TestNewLeaderForgetsMoveRetryTimes(t *testing.T) {
	s := newTestShard(t, 3, 2)
	task := s.submit("a", 100, minute, hour, onCell("p0-c0"))
	s.planner.migrations.AbortStaleHandoff(s.now, task)
	expectEqual(t, "has a retry time", s.planner.migrations.GetRetryTime(task.Id) > s.now, true)
	s.planner.BecomeLeader(s.now)
	s.drain("p0-c0")
	expectEqual(t, "has a move", s.tasks["a"].Move != nil, true)
}

// withSlowState declares a state with a wire time of 32 s.
func withSlowState(spec *pb.Spec) { spec.StateBytes = 400_000_000 }

func TestDrainLeavesAJobWhoseDeadlineAllowsNoSignalledMove(t *testing.T) {
	for name, timeout := range map[string]int64{"no time for the signal": 41 * second, "no time for the chain": 70 * second} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("a", 1500, 16*second, timeout, asProgram, withGracePeriod(2*second), withSlowState, onCell("p0-c0"))
			s.advance(11 * second)
			s.drain("p0-c0")
			s.advance(10 * second)
			s.expectSuccessInPlace("a")
		})
	}
}

func TestMaintenanceLeavesAJobWithoutSlackWhoseDeadlinePrecedesIt(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 16*second, 70*second, asProgram, withGracePeriod(2*second), withSlowState, onCell("p0-c0"))
	s.advance(11 * second)

	s.scheduleMaintenance("p0-c0", 105*second, minute)

	expectEqual(t, "is draining", s.state.Cell("p0-c0").Record.Draining, true)
	s.advance(10 * second)
	s.expectSuccessInPlace("a")
}

func TestMaintenanceMovesJobsWhoseResultsTogetherWouldMissIt(t *testing.T) {
	for name, otherCell := range map[string]string{"same cell": "p0-c0", "same platform": "p0-c1"} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 2)
			s.submit("a", 500, 16*second, 70*second, asProgram, withGracePeriod(2*second), withSlowState, onCell("p0-c0"))
			s.submit("b", 500, 16*second, 70*second, asProgram, withGracePeriod(2*second), withSlowState, onCell(otherCell))
			s.advance(11 * second)

			s.scheduleMaintenance("p0-c0", 105*second, minute)
			s.scheduleMaintenance("p0-c1", 105*second, minute)
			s.advance(second)

			expectEqual(t, "a has a move", s.tasks["a"].Move != nil, true)
			expectEqual(t, "b has a move", s.tasks["b"].Move != nil, true)
		})
	}
}

func TestMaintenanceGivesAnOverrunningJobItsGracePeriod(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 4*second, 36*second, mayOverrun, withGracePeriod(2*second), withSlowState, onCell("p0-c0"))
	s.advanceEndless("a", 5*second)

	s.scheduleMaintenance("p0-c0", 12*second, minute)

	s.advanceEndless("a", 2*second)
	move := s.tasks["a"].Move
	expectEqual(t, "grace period", move.GetGraceDeadline()-move.GetStartedAt(), 2*second)
}

func TestJobContinuesAfterAShortCutDuringItsEvacuation(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 12*second, 25*second, asCrashSafeProgram, onCell("p0-c0"))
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
