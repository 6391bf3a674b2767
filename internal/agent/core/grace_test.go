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

// cutDuringDrain takes the reservation of a program 4 s into a grace period of 30 s, and returns it too.
func (h *harness) cutDuringDrain(modify func(*pb.Task, *pb.Cell)) (*pb.Task, []*pb.Segment) {
	task := h.startSignalledMove(func(task *pb.Task) { task.Spec.StopGracePeriod, task.Spec.Deadline = 30*second, 2*hour })
	task.Move.IsEvacuation = true
	h.put(task)
	h.elapse(4 * second)
	reservation, record := task.Reservation, &pb.Cell{Draining: true}
	modify(task, record)
	h.apply(&agentpb.ScheduleUpdate{}, record)
	task.Reservation = nil
	h.put(task)
	return task, reservation
}

func TestEvacuationKeepsItsGracePeriodThroughAShortCut(t *testing.T) {
	h := newHarness(t)
	task, reservation := h.cutDuringDrain(func(*pb.Task, *pb.Cell) {})
	h.elapse(9 * second)
	h.expectPower(0)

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
		modify   func(*pb.Task, *pb.Cell)
		waitTime int64
	}{
		"timeout expires":             {func(*pb.Task, *pb.Cell) {}, 10 * second},
		"restart has 20 s of slack":   {func(task *pb.Task, _ *pb.Cell) { task.Move.GraceDeadline = 28 * second }, 2 * second},
		"deadline is shortened":       {func(task *pb.Task, _ *pb.Cell) { task.Spec.Deadline = task.Spec.Duration + 14*second }, second},
		"declaration leaves no slack": {func(task *pb.Task, _ *pb.Cell) { task.Spec.Deadline = task.Spec.Duration }, 100},
		"job forbids suspension":      {func(task *pb.Task, _ *pb.Cell) { task.Spec.ForbidSuspension = true }, 100},
		"job can save at any time": {func(task *pb.Task, _ *pb.Cell) {
			task.Spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
		}, 100},
		"move has no target":    {func(task *pb.Task, _ *pb.Cell) { task.Move.Target = "" }, 100},
		"move is a rebalancing": {func(task *pb.Task, _ *pb.Cell) { task.Move.IsEvacuation = false }, 100},
		"cell is degraded":      {func(_ *pb.Task, cell *pb.Cell) { cell.Telemetry = &pb.Telemetry{Degraded: true} }, 100},
		"maintenance starts after 30 s": {func(_ *pb.Task, cell *pb.Cell) {
			cell.MaintenanceWindows = []*pb.MaintenanceWindow{{Start: 34 * second, End: hour}}
		}, 3 * second},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.cutDuringDrain(test.modify)
			h.elapse(test.waitTime - 1)
			h.expectNoOperation(core.OperationCapture)
			h.elapse(1)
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
				h.capture(core.PurposePrecopy)
			}
		})
	}
}
