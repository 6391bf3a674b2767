package core_test

import (
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestInventoryMarksOnlyWhatWasAcknowledgedBeforeTheRestore(t *testing.T) {
	h := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{1}})
	h.connect(&pb.Cell{}, newObject(1, newContent(1, 2)))
	h.complete(core.OperationCheck, core.Result{})
	h.cell.SetSensorLost(false)

	h.connect(&pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE}, newObject(1, newContent(1, 1)))
	h.put(&pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE})
	var versions []*pb.StoredVersion
	for sequence := range uint64(3) {
		versions = append(versions, &pb.StoredVersion{ObjectId: 1, Checkpoint: &pb.Checkpoint{Content: newContent(1, sequence+1)}})
	}
	h.complete(core.OperationList, core.Result{Versions: versions})

	var marks []bool
	for _, version := range takeReport(h, (*pb.Report).GetInventory).Versions {
		marks = append(marks, version.IsAcknowledged)
	}
	if expected := []bool{false, true, false}; !slices.Equal(marks, expected) {
		t.Errorf("is_acknowledged = %v, expected %v", marks, expected)
	}
}

func TestInventoryListsTheDispatchesFromBeforeTheRestore(t *testing.T) {
	granted := newDispatchedTask(1, 60*second)
	granted.Dispatch.ResetEpoch = 2
	h := newHarness(t, granted, newDispatchedTask(2, 60*second))
	h.cell.SetSensorLost(false)

	h.connect(&pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE})
	h.complete(core.OperationList, core.Result{})

	if instances := takeReport(h, (*pb.Report).GetInventory).DispatchedInstances; len(instances) != 1 || instances[0].TaskId != 1 || instances[0].Epoch != 1 {
		t.Errorf("dispatched_instances = %v, expected epoch 1 of task 1", instances)
	}
}

func TestListedOutputsShortenAnInventoryPart(t *testing.T) {
	h := newDisconnectedHarness(t, core.Config{})
	h.cell.SetSensorLost(false)
	h.connect(&pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE})
	version := &pb.StoredVersion{Checkpoint: &pb.Checkpoint{NewOutputs: slices.Repeat([]*umbrav1.Output{{}}, 49)}}

	h.complete(core.OperationList, core.Result{Versions: slices.Repeat([]*pb.StoredVersion{version}, 30)})
	h.cell.ApplyResult(h.now, h.lastNumber)
	h.cell.Advance(h.now)

	if parts := takeReports(h, (*pb.Report).GetInventory); len(parts) != 2 || len(parts[0].Versions) != 20 || len(parts[1].Versions) != 10 || !parts[1].IsLast {
		t.Errorf("part count = %d, expected one of 20 versions and a last one of 10", len(parts))
	}
}
