package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// saveLocalPoint answers a request for a local point of task 1.
func (h *harness) saveLocalPoint(epoch uint64) {
	h.Helper()
	h.cell.RequestLocalPoint(1, epoch)
	h.cell.Advance(h.now)
	h.capture(core.PurposePeriodic)
}

// expectExitWithPoint completes the copy of a result, if there is one, and expects an exit report that carries a point of the given epoch.
func (h *harness) expectExitWithPoint(epoch uint64) {
	h.Helper()
	for h.findOperation(core.OperationReplicate) != nil {
		h.replicate("a", "b")
	}
	exit := takeReport(h, (*pb.Report).GetExit)
	if point := exit.LastPoint.GetCheckpoint(); point.GetContent().GetEpoch() != epoch || len(point.NewOutputs) != 1 {
		h.Errorf("exit = %v, expected a point of epoch %d with its output", exit, epoch)
	}
}

func TestExitOutOfContactKeepsTheLastPoint(t *testing.T) {
	for name, exit := range map[string]driver.Exit{"failure": {Code: 1}, "interruption": {Interrupted: true}} {
		for suffix, restarts := range map[string]bool{"": false, " and restart": true} {
			t.Run(name+suffix, func(t *testing.T) {
				h, task, schedule := startGrantedJob(t)
				h.saveLocalPoint(1)
				h.cell.NotifyExit(h.now, 1, 1, exit)
				if h.cell.Advance(h.now); !exit.Interrupted {
					h.capture(core.PurposeResult)
				}
				if restarts {
					h = h.restart(schedule)
				}

				if points := h.cell.ListSavedPoints(); len(points) != 1 {
					t.Errorf("registered points = %v, expected one", points)
				}
				h.connect(task, newObject(1, nil))
				h.expectExitWithPoint(1)
			})
		}
	}
}

func TestFailureUnderAClaimKeepsItsPointThroughARestart(t *testing.T) {
	_, task, schedule := startGrantedJob(t)
	h := newDisconnectedHarness(t, core.Config{Schedule: schedule})
	h.completeClaim()
	h.complete(core.OperationStart, core.Result{})
	h.saveLocalPoint(2)
	h.cell.NotifyExit(h.now, 1, 2, driver.Exit{Interrupted: true})
	h = h.restart(schedule)

	task.Epoch, task.Dispatch = 2, &pb.Dispatch{Epoch: 2}
	h.connect(task, newObject(1, nil))

	h.expectExitWithPoint(2)
}

func TestRevokedTimeoutOfAnEarlierProcessKeepsItsPoint(t *testing.T) {
	h, task := startProgram(t, func(*pb.Spec) {})
	h.disconnect()
	h.saveLocalPoint(1)
	h.elapse(12 * second)
	h.capture(core.PurposeResult)
	task.Spec.MaxDuration = hour

	h = h.restart(nil)
	h.connect(task, newObject(1, nil))

	h.expectExitWithPoint(1)
}

func TestObsoleteRecordDoesNotBlockAClaim(t *testing.T) {
	first, claimed := &pb.Instance{TaskId: 1, Epoch: 1}, &pb.Instance{TaskId: 1, Epoch: 2}
	for name, record := range map[string]*pb.ExitReport{
		"exit":               {Instance: first, ExitCode: 1},
		"claim":              {Instance: claimed, Claim: &pb.Claim{Dispatched: first, Epoch: 2}, Point: &pb.CheckpointReport{}},
		"exit under a claim": {Instance: claimed, Claim: &pb.Claim{Dispatched: first, Epoch: 2}, ExitCode: 1},
	} {
		t.Run(name+" before a reset", func(t *testing.T) {
			h, _, schedule := startGrantedJob(t)
			task := schedule.Tasks[0]
			task.Epoch, task.Dispatch, h.savedExits[1] = 4, &pb.Dispatch{Epoch: 4, ResetEpoch: 5}, record

			if claim := h.restart(schedule).complete(core.OperationSync, core.Result{}).Claim; claim.Epoch != 5 {
				t.Errorf("claim = %v, expected epoch 5", claim)
			}
		})
		t.Run(name+" before a handoff", func(t *testing.T) {
			h, _, schedule := startGrantedJob(t)
			task := schedule.Tasks[0]
			task.Cell, task.Epoch, task.Dispatch = "a", 4, &pb.Dispatch{Epoch: 4, ResetEpoch: 5, Partner: self}
			schedule.Tasks, h.savedExits[1] = nil, record
			h = h.restart(schedule)

			if err := h.cell.AcceptHandoff("a", &pb.HandoffOffer{Task: task}); err != nil {
				t.Fatal(err)
			}
			h.cell.Advance(h.now)

			if claim := h.complete(core.OperationSync, core.Result{}).Claim; claim.Epoch != 6 {
				t.Errorf("claim = %v, expected epoch 6", claim)
			}
		})
	}
}

func TestRecordOfALostInstanceEndsWithTheFirstSchedule(t *testing.T) {
	h, _, _ := startGrantedJob(t)
	h.saveLocalPoint(1)
	record := h.savedExits[1]
	h = h.restart(nil)
	h.savedExits[1] = record

	h.connect()

	if points := h.cell.ListSavedPoints(); len(points) > 0 || len(h.savedExits) > 0 {
		t.Errorf("points = %v, records = %v, expected none", points, h.savedExits)
	}
}

func TestEvictionAtContactReportsTheLastPoint(t *testing.T) {
	h, task, _ := startGrantedJob(t)
	h.saveLocalPoint(1)
	task.Phase, task.Reservation, task.Eviction = pb.Phase_PHASE_STOPPING, nil, &pb.Eviction{TakesFootprint: true}

	h.connect(task, newObject(1, nil))
	h.elapse(second / 2)

	if stop := takeReport(h, (*pb.Report).GetStop); stop.LastPoint.GetCheckpoint().GetContent().GetSequence() != 1 || h.savedExits[1] == nil {
		t.Errorf("stop = %v, record = %v, expected the point of sequence 1 in both", stop, h.savedExits[1])
	}
	h.complete(core.OperationStop, core.Result{})
	h.apply(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{1}})
	if len(h.savedExits) > 0 {
		t.Errorf("records = %v after the fence, expected none", h.savedExits)
	}
}

func TestEvictionReportsAVersionThatLacksItsCopies(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	h.cell.RequestCheckpoint(1, 1)
	h.cell.Advance(h.now)
	h.capture(core.PurposeRequested)
	task.Phase, task.Reservation, task.Eviction = pb.Phase_PHASE_STOPPING, nil, &pb.Eviction{TakesFootprint: true}

	h.put(task)
	h.elapse(second / 2)

	if stop := takeReport(h, (*pb.Report).GetStop); stop.LastPoint.GetCheckpoint().GetContent().GetSequence() != 1 {
		t.Errorf("stop = %v, expected the point of sequence 1", stop)
	}
}

func TestFenceDuringASessionReportsTheLastPoint(t *testing.T) {
	h, task, _ := startGrantedJob(t)
	h.saveLocalPoint(1)
	task.Phase, task.Reservation, task.Eviction = pb.Phase_PHASE_STOPPING, nil, &pb.Eviction{}
	h.connect(task, newObject(1, nil))
	h.elapse(second / 2)
	takeReport(h, (*pb.Report).GetStop)

	h.apply(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{task.Id}})

	if stop := takeReport(h, (*pb.Report).GetStop); stop.LastPoint.GetCheckpoint().GetContent().GetSequence() != 1 {
		t.Errorf("stop = %v, expected the point of sequence 1", stop)
	}
}

func TestPointOfADeletedObjectIsNotReported(t *testing.T) {
	h, _, _ := startGrantedJob(t)
	h.saveLocalPoint(1)

	restarted := newDisconnectedHarness(t, core.Config{Exits: []*pb.ExitReport{h.savedExits[1]}})

	if points := restarted.cell.ListSavedPoints(); len(points) > 0 {
		t.Errorf("points = %v, expected none", points)
	}
}

func TestRegistrationListsThePointOfALostClaim(t *testing.T) {
	_, _, schedule := startGrantedJob(t)
	h := newDisconnectedHarness(t, core.Config{Schedule: schedule})
	h.completeClaim()
	h.complete(core.OperationStart, core.Result{})
	h.saveLocalPoint(2)

	if points := h.restart(nil).cell.ListSavedPoints(); len(points) != 1 || points[0].Instance.Epoch != 2 {
		t.Errorf("points = %v, expected that of epoch 2, which the ledger may have adopted", points)
	}
}
