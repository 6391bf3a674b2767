package lifecycle

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// keepsDevices reports whether the devices that task holds on the named cell are unavailable to an instance that begins at start.
func keepsDevices(now int64, task *ledgerpb.Task, cellName string, start int64) bool {
	if task.Lease != nil && task.Cell == cellName {
		return false
	}
	return IsImmediate(now, start) || start < ledger.GetOccupation(task, cellName).End
}

// PredictDeviceUse returns what the present instances of the cell keep of its devices at start. It omits those for which isOmitted, which may be nil, holds.
func PredictDeviceUse(now int64, cell *ledger.Cell, start int64, isOmitted func(*ledgerpb.Task) bool) ledger.DeviceTable {
	return ledger.NewDeviceTable(cell, func(task *ledgerpb.Task) bool {
		return (isOmitted == nil || !isOmitted(task)) && keepsDevices(now, task, cell.Name, start)
	})
}

// deviceWindow is an interval in which a task that has no devices of the cell yet needs some.
type deviceWindow struct {
	task       *ledgerpb.Task
	start, end int64
	mask       uint64
}

// FindDeviceShortfall returns what a new instance of task would lack of the cell's particular devices, if it had occupation there, or would
// take from a reserved window. Fractions can block devices whose sum suffices. It omits the tasks for which isEvicted, which may be nil, holds.
func FindDeviceShortfall(now int64, task *ledgerpb.Task, cell *ledger.Cell, occupation timeline.Grant, isEvicted func(*ledgerpb.Task) bool) timeline.Shortfall {
	isOmitted := func(other *ledgerpb.Task) bool { return other.Id == task.Id || isEvicted != nil && isEvicted(other) }
	requested := timeline.NewLoad(timeline.Devices, occupation.Load.Get(timeline.Devices))
	shortfall := requested.FindShortfall(timeline.NewLoad(timeline.Devices, PredictDeviceUse(now, cell, occupation.Start, isOmitted).GetAvailable(task.Tenant)))
	if shortfall.IsFound() || occupation.End <= occupation.Start {
		return shortfall
	}
	var windows []deviceWindow
	hasFraction := task.Spec.Resources.Thousandths < ledger.WholeDevice
	for other := range cell.DeviceTasks() {
		hasFraction = hasFraction || other.Spec.Resources.Thousandths < ledger.WholeDevice
		if ledger.HasAdvanceReservation(other) && !isOmitted(other) {
			if window := ledger.GetOccupation(other, cell.Name); window.Start < occupation.End && occupation.Start < window.End {
				windows = append(windows, deviceWindow{task: other, start: window.Start, end: window.End})
			}
		}
	}
	// The timeline has the sum, which is exact for whole devices.
	if !hasFraction || len(windows) == 0 {
		return shortfall
	}
	blockedCount := countBlockedWindows(now, cell, windows, isOmitted)
	if countBlockedWindows(now, cell, append(windows, deviceWindow{task: task, start: occupation.Start, end: occupation.End}), isOmitted) > blockedCount {
		return requested.FindShortfall(timeline.Load{})
	}
	return shortfall
}

// countBlockedWindows returns how many of windows get no devices, if each gets them at its start. It modifies windows.
func countBlockedWindows(now int64, cell *ledger.Cell, windows []deviceWindow, isOmitted func(*ledgerpb.Task) bool) (blockedCount int) {
	slices.SortStableFunc(windows, func(a, b deviceWindow) int { return cmp.Compare(a.start, b.start) })
	var running []deviceWindow
	for task := range cell.DeviceTasks() {
		if mask := ledger.GetDeviceMask(task, cell.Name); mask != 0 && !isOmitted(task) && keepsDevices(now, task, cell.Name, now) {
			running = append(running, deviceWindow{task: task, end: ledger.GetOccupation(task, cell.Name).End, mask: mask})
		}
	}
	table := make(ledger.DeviceTable, cell.Record.Agent.GetDevices().GetCount())
	for _, window := range windows {
		clear(table)
		running = slices.DeleteFunc(running, func(other deviceWindow) bool { return other.end <= window.start })
		for _, other := range running {
			table.AddTask(other.task, other.mask)
		}
		if window.mask = table.ChooseDevices(window.task); window.mask == 0 {
			blockedCount++
		} else {
			running = append(running, window)
		}
	}
	return blockedCount
}
