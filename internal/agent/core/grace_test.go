package core_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startSignalledMove begins to move a program that has a grace period of 10 s.
func (h *harness) startSignalledMove(modify func(*pb.Task)) *pb.Task {
	task, _ := h.startJob(1, hour)
	task.Spec.Exec, task.Spec.StopSignal, task.Spec.StopGracePeriod = &umbrav1.ExecJob{}, "SIGTERM", 10*second
	modify(task)
	h.put(task)
	task.Move = newMove(7)
	task.Move.DiscardsWork = task.Reservation == nil
	h.put(task)
	return task
}

func (h *harness) expectSignalCount(expected int) {
	h.Helper()
	if len(h.signalledIDs) != expected {
		h.Fatalf("signalled tasks = %v, expected %d", h.signalledIDs, expected)
	}
}

func TestMoveWaitsUntilTheGracePeriodEnds(t *testing.T) {
	for name, test := range map[string]struct {
		disturb  func(*harness, *pb.Task)
		waitTime int64
	}{
		"job is silent":       {func(*harness, *pb.Task) {}, 10 * second},
		"move has a deadline": {func(h *harness, task *pb.Task) { task.Move.GraceDeadline = 3 * second; h.put(task) }, 3 * second},
		"move is replaced":    {func(h *harness, task *pb.Task) { h.elapse(4 * second); task.Move = newMove(8); h.put(task) }, 6 * second},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			test.disturb(h, h.startSignalledMove(func(*pb.Task) {}))
			h.elapse(test.waitTime - 1)
			h.expectNoOperation(core.OperationCapture)
			h.elapse(1)
			h.capture(core.PurposePrecopy)
			h.expectSignalCount(1)
		})
	}
}

func TestRequestEndsTheGracePeriodAndOnlyAnAbortAnswersIt(t *testing.T) {
	h := newHarness(t)
	task := h.startSignalledMove(func(*pb.Task) {})
	h.cell.RequestCheckpoint(task.Id, task.Epoch)
	h.cell.Advance(h.now)
	h.capture(core.PurposePrecopy)

	task.Move = nil
	h.put(task)
	h.replicate("a", "b")

	h.capture(core.PurposeRequested)
}

func TestAnswerToACallFromBeforeTheSignalRenewsTheGracePeriod(t *testing.T) {
	h := newHarness(t)
	task := h.startSignalledMove(func(task *pb.Task) {
		h.put(task)
		h.cell.RequestCheckpoint(task.Id, task.Epoch)
		h.cell.Advance(h.now)
		h.capture(core.PurposeRequested)
	})
	h.elapse(4 * second)
	h.replicate("a", "b")
	task.Checkpoint = takeReport(h, (*pb.Report).GetCheckpoint).Checkpoint
	h.put(task)
	h.cell.ApplyResult(h.now, h.lastNumber)

	h.elapse(10*second - 1)
	h.expectNoOperation(core.OperationCapture)
	h.elapse(101)
	if h.findOperation(core.OperationCapture) == nil {
		t.Error("capture = nil, expected one after the renewed grace period")
	}
}

// cutDuringGracePeriod takes the reservation of a program 4 s into its grace period, and returns it too.
func (h *harness) cutDuringGracePeriod(modify func(*pb.Task)) (*pb.Task, []*pb.Segment) {
	task := h.startSignalledMove(modify)
	h.elapse(4 * second)
	reservation := task.Reservation
	task.Reservation = nil
	h.put(task)
	return task, reservation
}

func TestGracePeriodContinuesAfterACutOfAnyLength(t *testing.T) {
	for name, nextMove := range map[string]*pb.Move{"move waits": newMove(7), "move is aborted and repeated": newMove(8)} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			task, reservation := h.cutDuringGracePeriod(func(*pb.Task) {})
			h.elapse(second)
			if nextMove.Attempt != task.Move.Attempt {
				task.Move = nil
				h.put(task)
			}
			h.elapse(30 * second)
			h.expectPower(0)

			task.Reservation, task.Move = reservation, nextMove
			h.put(task)
			h.elapse(5_800)

			h.expectPower(task.Spec.Power)
			h.expectNoOperation(core.OperationCapture)
			h.elapse(201)
			h.capture(core.PurposePrecopy)
			h.expectSignalCount(1)
		})
	}
}

func TestGracePeriodStopsElapsingAtTheLossOfPower(t *testing.T) {
	h := newHarness(t)
	task := h.startSignalledMove(func(*pb.Task) {})
	h.elapse(task.Spec.StopGracePeriod - 50)
	task.Reservation = nil
	h.put(task)

	h.elapse(second)

	h.expectNoOperation(core.OperationCapture)
}

func TestLackOfPowerIsReportedUntilThePlannerAnswers(t *testing.T) {
	h := newHarness(t)
	task := h.startSignalledMove(func(*pb.Task) {})
	h.setReading(core.Reading{LinkRate: linkRate})

	for range 3 {
		h.elapse(500)
		if report := takeReport(h, (*pb.Report).GetMoveFailure); !report.LacksPower || report.MoveAttempt != 7 {
			t.Fatalf("report = %v, expected lacks_power for move_attempt=7", report)
		}
	}
	h.expectNoOperation(core.OperationCapture)

	task.Move.DiscardsWork = true
	h.put(task)
	h.capture(core.PurposePrecopy)
}

func TestMoveStopsWaitingForPower(t *testing.T) {
	for name, test := range map[string]struct {
		disturb  func(*harness, *pb.Task)
		waitTime int64
	}{
		"grace deadline passes": {func(h *harness, task *pb.Task) { task.Move.GraceDeadline = 30 * second; h.put(task) }, 26 * second},
		"cell is degraded":      {func(h *harness, _ *pb.Task) { h.setReading(core.Reading{LinkRate: linkRate, IsDegraded: true}) }, 100},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			task, _ := h.cutDuringGracePeriod(func(*pb.Task) {})
			test.disturb(h, task)
			h.elapse(test.waitTime - 1)
			h.expectNoOperation(core.OperationCapture)
			h.elapse(1)
			h.capture(core.PurposePrecopy)
		})
	}
}

func TestOnlyAMoveWithASaveOutlastsTheDeadline(t *testing.T) {
	for name, hasSaved := range map[string]bool{"job has saved": true, "job has ignored its signal": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			task := h.startSignalledMove(func(task *pb.Task) { task.Spec.Deadline = 20 * second })
			if hasSaved {
				h.cell.RequestCheckpoint(task.Id, task.Epoch)
				h.cell.Advance(h.now)
			}
			h.elapse(20*second - 1)
			h.capture(core.PurposePrecopy)
			if reports := takeReports(h, (*pb.Report).GetMoveFailure); len(reports) > 0 {
				t.Fatalf("reports = %v before the deadline, expected none", reports)
			}

			h.elapse(1)

			if reports := takeReports(h, (*pb.Report).GetMoveFailure); (len(reports) == 0) != hasSaved || !hasSaved && reports[0].LacksPower {
				t.Errorf("reports = %v at the deadline, expected a failure: %t", reports, !hasSaved)
			}
		})
	}
}

func TestMoveOfAnAutomaticJobDoesNotWaitForPower(t *testing.T) {
	h := newHarness(t)
	h.cutDuringGracePeriod(func(task *pb.Task) { task.Spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC })
	h.elapse(100)
	h.capture(core.PurposePrecopy)
}

func TestSuspendedJobMovesWithoutASignal(t *testing.T) {
	h := newHarness(t)
	h.startSignalledMove(func(task *pb.Task) { task.Reservation = nil })
	h.capture(core.PurposePrecopy)
	h.expectSignalCount(0)
}

func TestJobGetsNoPowerDuringAMoveThatBeganWithoutItsSignal(t *testing.T) {
	h := newHarness(t)
	var reservation []*pb.Segment
	task := h.startSignalledMove(func(task *pb.Task) { reservation, task.Reservation = task.Reservation, nil })
	task.Reservation = reservation
	h.put(task)
	h.expectPower(0)

	task.Move = nil
	h.put(task)
	h.expectPower(task.Spec.Power)
	h.expectSignalCount(0)
}

func TestJobContinuesAfterAPowerLossDuringAMoveWithoutItsSignal(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Spec.Exec, task.Spec.StopSignal, task.Spec.StopGracePeriod = &umbrav1.ExecJob{}, "SIGTERM", 10*second
	h.elapse(second)
	task.Move = newMove(7)
	task.Move.GraceDeadline = 1
	h.put(task)
	h.expectSignalCount(0)
	reservation := task.Reservation
	task.Reservation = nil
	h.put(task)
	h.expectPower(0)

	task.Reservation = reservation
	h.put(task)

	h.expectPower(task.Spec.Power)
}

func TestAutomaticJobGetsPowerDuringAMoveThatBeganWithoutItsSignal(t *testing.T) {
	h := newHarness(t)
	var reservation []*pb.Segment
	task := h.startSignalledMove(func(task *pb.Task) {
		task.Spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
		reservation, task.Reservation = task.Reservation, nil
	})

	task.Reservation = reservation
	h.put(task)

	h.expectPower(task.Spec.Power)
}

func TestMoveOfAResumedJobWaitsForTheHeatOfATransferToDecay(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Spec.Exec, task.Spec.StopSignal, task.Spec.StopGracePeriod = &umbrav1.ExecJob{}, "SIGTERM", 10*second
	reservation, reading := task.Reservation, defaultReading
	task.Reservation, reading.Heat = nil, task.Spec.Heat
	h.put(task)
	h.setReading(reading)
	h.cell.SetRecentBytes(linkRate)

	task.Reservation, task.Move = reservation, newMove(7)
	h.put(task)
	h.elapse(second)
	h.expectPower(0)
	h.cell.SetRecentBytes(0)
	h.elapse(second)

	h.expectSignalCount(1)
	h.expectPower(task.Spec.Power)
	h.expectNoOperation(core.OperationCapture)
}

func TestMoveOfAResumedJobWaitsForOneGrant(t *testing.T) {
	for name, hasPower := range map[string]bool{"cell has power": true, "cell lacks power": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			task, _ := h.startJob(1, hour)
			task.Spec.Exec, task.Spec.StopSignal, task.Spec.StopGracePeriod = &umbrav1.ExecJob{}, "SIGTERM", 10*second
			reservation := task.Reservation
			task.Reservation = nil
			h.put(task)
			if !hasPower {
				h.setReading(core.Reading{LinkRate: linkRate})
			}

			task.Reservation, task.Move = reservation, newMove(7)
			h.put(task)
			h.elapse(second)

			if hasPower {
				h.expectSignalCount(1)
				h.expectPower(task.Spec.Power)
				h.expectNoOperation(core.OperationCapture)
			} else {
				h.expectSignalCount(0)
				if reports := takeReports(h, (*pb.Report).GetMoveFailure); len(reports) == 0 || !reports[0].LacksPower {
					t.Fatalf("reports = %v, expected lacks_power", reports)
				}
			}
		})
	}
}
