package core_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestInventoryHasTheSensedLimitAndTheInstancesThatARestoreFences(t *testing.T) {
	task := newTask(1, 100*watt, hour)
	task.Spec.Exec = &umbrav1.ExecJob{}
	h := newHarness(t, task, newObject(1, nil))
	h.cell.SetSensorLost(false)
	h.complete(core.OperationStart, core.Result{})

	h.connect(&pb.Cell{Reconciliation: pb.Reconciliation_RECONCILIATION_INVENTORY_DUE})
	stop := h.complete(core.OperationStop, core.Result{})
	h.complete(core.OperationList, core.Result{})

	inventory := takeReport(h, (*pb.Report).GetInventory)
	if !stop.KeepsLogs || len(inventory.Versions) != 1 || inventory.Versions[0].Checkpoint.Content.Epoch != task.Epoch || inventory.SensedLimit.GetPower() == 0 {
		t.Errorf("KeepsLogs = %t and inventory = %v, expected a limit and the logs of epoch %d", stop.KeepsLogs, inventory, task.Epoch)
	}
}
