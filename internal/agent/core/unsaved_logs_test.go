package core_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestFencedProgramLeavesOnlyItsLogsOnACellThatIsNoReplica(t *testing.T) {
	task, object := newTask(1, 100*watt, hour), newObject(1, nil)
	task.Spec.Exec = &umbrav1.ExecJob{}
	h := newHarness(t, task, object)
	h.complete(core.OperationStart, core.Result{})

	object.Replicas, object.UnsavedLogs = object.Replicas[1:], []*pb.UnsavedLogs{{Epoch: task.Epoch, Cell: self}}
	h.apply(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{task.Id}}, object)
	stop, release := h.complete(core.OperationStop, core.Result{}), h.complete(core.OperationDelete, core.Result{})
	h.expectNoOperation(core.OperationDelete)
	h.apply(&agentpb.ScheduleUpdate{RemovedObjectIds: []uint64{object.Id}})

	if last := h.complete(core.OperationDelete, core.Result{}); !stop.KeepsLogs || !release.KeepsLogs || last.KeepsLogs {
		t.Errorf("KeepsLogs = %t, %t and %t, expected the logs to go only with the object", stop.KeepsLogs, release.KeepsLogs, last.KeepsLogs)
	}
}

func TestCellWithOnlyLogsReleasesWhatALaterInstanceCaptures(t *testing.T) {
	object := newObject(1, nil)
	object.Replicas, object.UnsavedLogs = object.Replicas[1:], []*pb.UnsavedLogs{{Epoch: 1, Cell: self}}
	h := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{1}})
	h.connect(object)
	h.complete(core.OperationDelete, core.Result{})
	task, _ := h.startJob(1, hour)
	h.checkpoint()

	h.apply(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{task.Id}}, object)

	h.complete(core.OperationStop, core.Result{})
	h.complete(core.OperationDelete, core.Result{})
}

func TestCellWithOnlyLogsReleasesWhatItHasSalvaged(t *testing.T) {
	released := newObject(1, newContent(1, 1))
	released.Replicas, released.UnsavedLogs = released.Replicas[1:], []*pb.UnsavedLogs{{Epoch: 1, Cell: self}}
	h := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{1}})
	h.connect(released)
	h.complete(core.OperationDelete, core.Result{})
	damaged := newObject(1, released.Content)
	for _, replica := range damaged.Replicas {
		replica.Verified, replica.HadCopy = false, true
	}
	h.put(damaged)
	h.complete(core.OperationCheck, core.Result{Status: core.StatusLost})
	h.complete(core.OperationFetch, core.Result{})

	h.put(released)

	h.complete(core.OperationDelete, core.Result{})
}
