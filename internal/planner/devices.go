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

// findHeldLoad returns the power and the heat of the first standard task that waits without a window, and lacks nothing else on the cell, among
// those that need devices. They cannot borrow, and have few other cells, so the reservations that become free are theirs.
// Other tasks start on the rest, and on what they lend. A gap is not held, since it starts none of them.
func (f *fleet) findHeldLoad(now int64, cell *cellEntry) timeline.Load {
	if len(f.constrainedPools) == 0 || cell.gapFill.isLending || cell.gapFill.position != 0 {
		return timeline.Load{}
	}
	var devices ledger.DeviceTable
	for _, constrained := range cell.group.pools {
		if constrained.minDevices == 0 || constrained.queues.standardCount == 0 || !constrained.hasWaitersFor(cell) {
			continue
		}
		if devices == nil {
			devices = lifecycle.PredictDeviceUse(now, cell.Cell, now, nil)
		}
		room := cell.Timeline.GetLimit(now)
		room = timeline.Load{Power: room.Power, Heat: room.Heat}.Plus(cell.GetAdmissibleFootprint())
		for w := range constrained.queues.listFirstWaiters(2 * int(tierBatch)) {
			needed := timeline.NewFootprintLoad(w.memoryBytes, w.storageBytes, 1, 0).Plus(timeline.Load{Power: w.minPower, Heat: w.minHeat})
			if w.reservedCell == nil && needed.FitsIn(room) && w.devices <= devices.GetAvailable(w.owner.name) {
				return timeline.Load{Power: w.power, Heat: w.heat}
			}
		}
	}
	return timeline.Load{}
}

// takesHeldLoad reports whether a job with spec that began now would leave less than findHeldLoad free.
func (f *fleet) takesHeldLoad(now int64, spec *ledgerpb.Spec, cell *cellEntry) bool {
	held := f.findHeldLoad(now, cell)
	return held.Power > 0 && !held.Plus(lifecycle.GetLoad(spec)).FitsIn(cell.Timeline.At(now).Free())
}

// isHeldFromReservation reports whether findHeldLoad keeps the task from a reservation on the cell.
func (f *fleet) isHeldFromReservation(now int64, task *ledgerpb.Task, cell *cellEntry) bool {
	return task.Spec.Resources == nil && task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL && task.Cell != cell.name && f.takesHeldLoad(now, task.Spec, cell)
}

// findDevicePowerShortfall returns the power that the devices of spec draw on the cells that it may use, if each of those needs more than spec declares.
func (f *fleet) findDevicePowerShortfall(spec *ledgerpb.Spec) (neededPower int64, isShort bool) {
	if spec.Resources == nil {
		return 0, false
	}
	neededPower = f.getSelection(spec).minDevicePower
	return neededPower, neededPower >= spec.MinPower
}
