package ledger

import (
	"fmt"
	"iter"
	"math/bits"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A cell's timeline counts its devices as one amount. An instance also has particular
// devices, its mask, because a fraction cannot span two devices, and tenants never share one.
const (
	// WholeDevice is one device in the unit of timeline.Devices.
	WholeDevice = 1000
	// MaxDevicesPerCell is the number of bits in a mask.
	MaxDevicesPerCell = 64
	// MaxDeviceDrainTime is the milliseconds after a job's suspension by which its devices are idle, or the job has been ended.
	MaxDeviceDrainTime = 4_000
)

// GetDeviceMask returns the devices that task, which may be nil, holds on the named cell.
func GetDeviceMask(task *ledgerpb.Task, cellName string) uint64 {
	switch {
	case task.GetSpec().GetResources() == nil || !IsStarted(task) || getHeldFootprint(task).Get(timeline.Devices) == 0:
		return 0
	case task.Cell == cellName:
		return task.DeviceMask
	case task.Move.GetTarget() == cellName:
		return task.Move.GetDeviceMask()
	}
	return 0
}

// ListDeviceIndexes returns the bits of mask in ascending order.
func ListDeviceIndexes(mask uint64) (indexes []uint32) {
	for ; mask != 0; mask &= mask - 1 {
		indexes = append(indexes, uint32(bits.TrailingZeros64(mask)))
	}
	return indexes
}

// GetDevicePower returns the most that the job's devices draw. Nothing holds a job with a fraction to a part of that.
func GetDevicePower(devices *ledgerpb.Devices, spec *ledgerpb.Spec) int64 {
	return devices.GetPower() * timeline.DivideUp(spec.Resources.GetThousandths(), WholeDevice)
}

// DeviceTable is the use of each device of a cell.
type DeviceTable []deviceUse

type deviceUse struct {
	tenant      string
	thousandths int64
}

// DeviceTasks yields, in order of id, the instances and the advance reservations of the cell that request devices.
func (c *Cell) DeviceTasks() iter.Seq[*ledgerpb.Task] {
	return readRecords(c.deviceTaskIDs, c.state.Task)
}

// NewDeviceTable returns the use of the cell's devices by those of its tasks for which isCounted holds.
func NewDeviceTable(cell *Cell, isCounted func(*ledgerpb.Task) bool) DeviceTable {
	table := make(DeviceTable, cell.Record.Agent.GetDevices().GetCount())
	if cell.ReservedDevices == 0 {
		return table
	}
	for task := range cell.DeviceTasks() {
		if mask := GetDeviceMask(task, cell.Name); mask != 0 && isCounted(task) {
			table.AddTask(task, mask)
		}
	}
	return table
}

func (u deviceUse) canAdd(task *ledgerpb.Task) bool {
	return u.thousandths == 0 || u.tenant == task.Tenant && u.thousandths+task.Spec.Resources.Thousandths <= WholeDevice
}

// CanAddTask reports whether mask has as many devices as task needs, and each has room for it.
func (t DeviceTable) CanAddTask(task *ledgerpb.Task, mask uint64) bool {
	for _, index := range ListDeviceIndexes(mask) {
		if int(index) >= len(t) || !t[index].canAdd(task) {
			return false
		}
	}
	return int64(bits.OnesCount64(mask)) == timeline.DivideUp(task.Spec.Resources.Thousandths, WholeDevice)
}

// AddTask records that task uses the devices in mask.
func (t DeviceTable) AddTask(task *ledgerpb.Task, mask uint64) {
	for index := range t {
		if mask&(1<<index) != 0 {
			t[index] = deviceUse{task.Tenant, t[index].thousandths + min(WholeDevice, task.Spec.Resources.Thousandths)}
		}
	}
}

// ChooseDevices returns a mask for task, or 0 if it does not fit. A fraction joins the fullest device that has room for it.
func (t DeviceTable) ChooseDevices(task *ledgerpb.Task) (mask uint64) {
	for range timeline.DivideUp(task.Spec.Resources.Thousandths, WholeDevice) {
		best := -1
		for index, use := range t {
			if mask&(1<<index) == 0 && use.canAdd(task) && (best < 0 || use.thousandths > t[best].thousandths) {
				best = index
			}
		}
		if best < 0 {
			return 0
		}
		mask |= 1 << best
	}
	return mask
}

// GetAvailable returns the largest request of tenant that fits.
func (t DeviceTable) GetAvailable(tenant string) int64 {
	var unused, largestFraction int64
	for _, use := range t {
		if use.thousandths == 0 {
			unused += WholeDevice
		} else if use.tenant == tenant {
			largestFraction = max(largestFraction, WholeDevice-use.thousandths)
		}
	}
	return max(unused, largestFraction)
}

// FindDeviceArrival returns the cell on which task needs devices that its predecessor old, which may be nil, does not hold, or "".
func FindDeviceArrival(old, task *ledgerpb.Task) string {
	if !IsStarted(task) || getHeldFootprint(task).Get(timeline.Devices) == 0 {
		return ""
	}
	for _, name := range []string{task.Cell, task.Move.GetTarget()} {
		if GetDeviceMask(old, name) == 0 {
			return name
		}
	}
	return ""
}

// checkDevices checks the devices of the cells that task uses, after the change is installed.
func (s *State) checkDevices(task *ledgerpb.Task) error {
	if task.GetSpec().GetResources() == nil || !IsStarted(task) || getHeldFootprint(task).Get(timeline.Devices) == 0 {
		return nil
	}
	for _, name := range []string{task.Cell, task.Move.GetTarget()} {
		isOther := func(other *ledgerpb.Task) bool { return other.Id != task.Id }
		if mask := GetDeviceMask(task, name); name != "" && !NewDeviceTable(s.cells.Get(name), isOther).CanAddTask(task, mask) {
			return fmt.Errorf("device_mask=%#x on cell %q has too few devices, or one that is full or another tenant's: %w", mask, name, ErrOvercommitted)
		}
	}
	return nil
}
