package planner

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// findDeviceShortfall returns what a new instance of task would lack of the cell's particular devices, if it had occupation there.
func findDeviceShortfall(now int64, task *ledgerpb.Task, cell *ledger.Cell, occupation timeline.Grant) timeline.Shortfall {
	requested := timeline.NewLoad(timeline.Devices, occupation.Load.Get(timeline.Devices))
	table := ledger.NewDeviceTable(cell, func(other *ledgerpb.Task) bool {
		return other.Id != task.Id && lifecycle.KeepsDevices(now, other, cell.Name, occupation.Start)
	})
	return requested.FindShortfall(timeline.NewLoad(timeline.Devices, table.GetAvailable(task.Tenant)))
}

// assignDevices gives a device mask to each instance and move that the transaction begins.
// It takes the device of a lease only if no other fits; the reconciliation of the cell then evicts that lease.
func (p *Planner) assignDevices(transaction *ledgerpb.Transaction) {
	var arrivals []*ledgerpb.Task
	for _, task := range transaction.Tasks {
		if task.Spec.GetResources() == nil {
			continue
		}
		old := p.state.Task(task.Id)
		task.DeviceMask = ledger.GetDeviceMask(old, task.Cell)
		if target := task.Move.GetTarget(); target != "" {
			setDeviceMask(task, target, ledger.GetDeviceMask(old, target))
		}
		if ledger.FindDeviceArrival(old, task) != "" {
			arrivals = append(arrivals, task)
		}
	}
	for _, task := range arrivals {
		cell := p.state.Cell(ledger.FindDeviceArrival(p.state.Task(task.Id), task))
		mask := cmp.Or(predictDeviceTable(cell, transaction, true).ChooseDevices(task), predictDeviceTable(cell, transaction, false).ChooseDevices(task))
		setDeviceMask(task, cell.Name, mask)
	}
}

// setDeviceMask changes task, a new record, on its cell or its move target.
func setDeviceMask(task *ledgerpb.Task, cellName string, mask uint64) {
	if task.Cell == cellName {
		task.DeviceMask = mask
	} else if task.Move.DeviceMask != mask {
		task.Move = proto.CloneOf(task.Move)
		task.Move.DeviceMask = mask
	}
}

// predictDeviceTable returns the use of the cell's devices after the transaction.
func predictDeviceTable(cell *ledger.Cell, transaction *ledgerpb.Transaction, includesLeases bool) ledger.DeviceTable {
	isCounted := func(task *ledgerpb.Task) bool { return includesLeases || task.Lease == nil || task.Cell != cell.Name }
	table := ledger.NewDeviceTable(cell, func(task *ledgerpb.Task) bool {
		return isCounted(task) && !slices.ContainsFunc(transaction.Tasks, func(revised *ledgerpb.Task) bool { return revised.Id == task.Id })
	})
	for _, task := range transaction.Tasks {
		if isCounted(task) {
			table.AddTask(task, ledger.GetDeviceMask(task, cell.Name))
		}
	}
	return table
}

// isHeldForDevices reports whether standard tasks wait for devices that are vacant on the cell. They cannot borrow, and have few other
// cells, so the reservations that become free are theirs. Other tasks start on what they lend. A gap is not held, since it starts none of them.
func (f *fleet) isHeldForDevices(cell *cellEntry) bool {
	return !cell.gapFill.isLending && cell.gapFill.position == 0 && slices.ContainsFunc(f.constrainedPools, func(p *constrainedPool) bool {
		return p.constraints.Resources != nil && p.queues.standardCount > 0 && p.hasWaitersFor(cell)
	})
}

// isHeldFromReservation reports whether isHeldForDevices keeps the task from a reservation on the cell.
func (f *fleet) isHeldFromReservation(task *ledgerpb.Task, cell *cellEntry) bool {
	return task.Spec.Resources == nil && task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL && task.Cell != cell.name && f.isHeldForDevices(cell)
}

// findDevicePowerShortfall returns the power that the devices of spec draw on the cells that it may use, if each of those needs more than spec declares.
func (f *fleet) findDevicePowerShortfall(spec *ledgerpb.Spec) (neededPower int64, isShort bool) {
	if spec.Resources == nil {
		return 0, false
	}
	neededPower = f.getSelection(spec).minDevicePower
	return neededPower, neededPower >= spec.MinPower
}
