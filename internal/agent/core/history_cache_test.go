package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestInventoryHasWhatTheSchedulesBeforeTheRestoreHaveShown(t *testing.T) {
	h := newHarness(t)
	h.cell.SetSensorLost(false)
	update := &agentpb.ScheduleUpdate{}
	for id := range uint64(ledger.MaxNoticesPerCell + 1) {
		update.Notices = append(update.Notices, &pb.TaskNotice{TaskId: id})
	}
	h.apply(update, &pb.Cell{Telemetry: &pb.Telemetry{Sequence: 2, Degraded: true}})
	h.cell.RecordShardCellCount(7, 100)
	restored := &pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE, Telemetry: &pb.Telemetry{Sequence: 1}}

	h.connect(restored)
	h.cell.RecordShardCellCount(3, 200)
	h.connect(restored)
	h.complete(core.OperationList, core.Result{})

	inventory := takeReport(h, (*pb.Report).GetInventory)
	if !inventory.PreviousRecord.GetTelemetry().GetDegraded() || inventory.PreviousCellCount != 7 || inventory.CellCountTime != 100 {
		t.Errorf("previous_record = %v and previous_cell_count = %d, expected a degraded cell and 7", inventory.PreviousRecord, inventory.PreviousCellCount)
	}
	if len(inventory.Notices) != 1000 || inventory.Notices[0].TaskId != 1 || inventory.IsLast {
		t.Errorf("%d notices and is_last = %t, expected a first part of 1000 without the oldest notice", len(inventory.Notices), inventory.IsLast)
	}
}

func TestInventoryNamesOnlyTheInstancesThatWereDiscardedBeforeTheRestore(t *testing.T) {
	newRecord := func(epoch uint64) *pb.Object {
		object := newObject(1, nil)
		object.UnsavedLogs = []*pb.UnsavedLogs{{Epoch: epoch, Cell: "other"}}
		return object
	}
	h := newHarness(t, newRecord(3))
	h.cell.SetSensorLost(false)

	for range 2 {
		h.connect(&pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE}, newRecord(1))
	}
	h.complete(core.OperationList, core.Result{})

	if instances := takeReport(h, (*pb.Report).GetInventory).DiscardedInstances; len(instances) != 1 || instances[0].Logs.Epoch != 3 {
		t.Errorf("discarded_instances = %v, expected only epoch 3", instances)
	}
}
