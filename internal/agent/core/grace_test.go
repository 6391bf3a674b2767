package core_test

import (
	"fmt"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startSignalledMove begins to move a program that has a grace period of 10 s.
func (h *harness) startSignalledMove(modify func(*pb.Task)) *pb.Task {
	task, _ := h.startJob(1, hour)
	task.Spec.Exec, task.Spec.StopSignal, task.Spec.StopGracePeriod = &umbrav1.ExecJob{}, "SIGTERM", 10*second
	modify(task)
	h.put(task)
	task.Move = newMove(7)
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
		"job is silent":        {func(*harness, *pb.Task) {}, 10 * second},
		"move has a deadline":  {func(h *harness, task *pb.Task) { task.Move.GraceDeadline = 3 * second; h.put(task) }, 3 * second},
		"move is replaced":     {func(h *harness, task *pb.Task) { h.elapse(4 * second); task.Move = newMove(8); h.put(task) }, 6 * second},
		"cell loses its power": {func(h *harness, _ *pb.Task) { h.setReading(core.Reading{LinkRate: linkRate}) }, 100},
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

func TestGracePeriodContinuesWhenPowerReturnsDuringThePrecopy(t *testing.T) {
	h := newHarness(t)
	task := h.startSignalledMove(func(*pb.Task) {})
	reservation := task.Reservation
	task.Reservation = nil
	h.put(task)
	h.elapse(second)
	h.capture(core.PurposePrecopy)

	task.Reservation = reservation
	h.put(task)
	h.elapse(second)
	h.replicate("a", "b")

	h.expectNoOperation(core.OperationCapture)
	h.expectPower(task.Spec.Power)
	h.cell.RequestCheckpoint(task.Id, task.Epoch)
	h.cell.Advance(h.now)
	h.capture(core.PurposePrecopy)
	h.expectSignalCount(1)
}

func TestGracePeriodContinuesAfterACutThatOutlastsThePrecopy(t *testing.T) {
	h := newHarness(t)
	task := h.startSignalledMove(func(*pb.Task) {})
	reservation := task.Reservation
	task.Reservation = nil
	h.put(task)
	h.elapse(second)
	for operation := h.findOperation(core.OperationCapture); operation != nil && operation.Purpose == core.PurposePrecopy; operation = h.findOperation(core.OperationCapture) {
		h.capture(core.PurposePrecopy)
		h.replicate("a", "b")
	}

	task.Reservation = reservation
	h.put(task)
	h.elapse(second)

	var violation error
	if h.draw.Power != task.Spec.Power {
		violation = fmt.Errorf("power=%d after 2 s of a grace period of 10 s, expected %d", h.draw.Power, task.Spec.Power)
	}
	require.ExpectedFailure(t, "cut-stalls-move", violation)
}

// cutDuringEvacuation takes the reservation of a program 4 s into the grace period of its evacuation, and returns it too.
func (h *harness) cutDuringEvacuation(gracePeriod int64, modify func(*pb.Task)) (*pb.Task, []*pb.Segment) {
	task := h.startSignalledMove(func(task *pb.Task) { task.Spec.StopGracePeriod = gracePeriod })
	task.Move.Reason = umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED
	modify(task)
	h.put(task)
	h.elapse(4 * second)
	reservation := task.Reservation
	task.Reservation = nil
	h.put(task)
	return task, reservation
}

func TestEvacuationKeepsItsGracePeriodThroughAShortCut(t *testing.T) {
	h := newHarness(t)
	task, reservation := h.cutDuringEvacuation(30*second, func(*pb.Task) {})
	h.elapse(9 * second)
	h.expectPower(0)
	h.expectNoOperation(core.OperationCapture)

	task.Reservation = reservation
	h.put(task)
	h.elapse(9 * second)

	h.expectPower(task.Spec.Power)
	h.expectNoOperation(core.OperationCapture)
	h.cell.RequestCheckpoint(task.Id, task.Epoch)
	h.cell.Advance(h.now)
	h.capture(core.PurposePrecopy)
	h.expectSignalCount(1)
}

func TestEvacuationStopsWaitingForPower(t *testing.T) {
	for name, test := range map[string]struct {
		gracePeriod int64
		modify      func(*pb.Task)
		waitTime    int64
	}{
		"timeout expires":          {30 * second, func(*pb.Task) {}, 10 * second},
		"grace period ends":        {7 * second, func(*pb.Task) {}, 3 * second},
		"restart has 2 s of slack": {30 * second, func(task *pb.Task) { task.Move.GraceDeadline = 10 * second }, second},
		"restart fits without margin": {30 * second, func(task *pb.Task) {
			task.Move.GraceDeadline, task.Spec.Deadline = 7*second, task.Spec.Duration+7*second
		}, 100},
		"restart misses the deadline": {30 * second, func(task *pb.Task) { task.Move.GraceDeadline, task.Spec.Deadline = 7*second, task.Spec.Duration }, 1500},
		"job forbids suspension":      {30 * second, func(task *pb.Task) { task.Spec.ForbidSuspension = true }, 100},
		"move has no target":          {30 * second, func(task *pb.Task) { task.Move.Target = "" }, 100},
		"job can save at any time":    {30 * second, func(task *pb.Task) { task.Spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC }, 100},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.cutDuringEvacuation(test.gracePeriod, test.modify)
			h.elapse(test.waitTime - 1)
			h.expectNoOperation(core.OperationCapture)
			h.elapse(1)
			h.capture(core.PurposePrecopy)
		})
	}
}

func TestEvacuationStopsWaitingForPowerWhenItsCellDegrades(t *testing.T) {
	h := newHarness(t)
	h.cutDuringEvacuation(30*second, func(*pb.Task) {})
	h.elapse(second)
	h.expectNoOperation(core.OperationCapture)

	h.apply(&agentpb.ScheduleUpdate{}, &pb.Cell{Telemetry: &pb.Telemetry{Degraded: true}})
	h.elapse(100)

	h.capture(core.PurposePrecopy)
}

func TestEvacuationStopsWaitingForPowerBeforeAMaintenance(t *testing.T) {
	for startDelay, waitTime := range map[int64]int64{0: 100, 6 * second: 3 * second, hour: 10 * second} {
		t.Run(fmt.Sprint("start_delay=", startDelay), func(t *testing.T) {
			h := newHarness(t)
			h.cutDuringEvacuation(30*second, func(*pb.Task) {})
			start := h.now + startDelay

			h.apply(&agentpb.ScheduleUpdate{}, &pb.Cell{MaintenanceWindows: []*pb.MaintenanceWindow{{Start: start, End: start + hour}}})

			h.elapse(waitTime - 100)
			if startDelay > 0 {
				h.expectNoOperation(core.OperationCapture)
			}
			h.elapse(100)
			h.capture(core.PurposePrecopy)
		})
	}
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
				h.capture(core.PurposePrecopy)
			}
		})
	}
}
