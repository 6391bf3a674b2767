package preemption

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// findDeviceShortfall returns what task lacks of particular devices after the plan's evictions. Fractions can block devices whose sum would suffice.
func (c *Plan) findDeviceShortfall(task *ledgerpb.Task, occupation timeline.Grant) timeline.Shortfall {
	table := ledger.NewDeviceTable(c.Cell, func(other *ledgerpb.Task) bool {
		isEvicted := slices.ContainsFunc(c.candidates, func(candidate candidateTask) bool { return candidate.task.Id == other.Id && candidate.eviction != nil })
		return other.Id != task.Id && !isEvicted && lifecycle.KeepsDevices(c.now, other, c.Cell.Name, occupation.Start)
	})
	return timeline.NewLoad(timeline.Devices, occupation.Load.Get(timeline.Devices)).FindShortfall(timeline.NewLoad(timeline.Devices, table.GetAvailable(task.Tenant)))
}

// findDeviceClaim returns the claim of an arrival that was assigned a device of task, a lease, for which that device has no room left.
func (r *reconciliation) findDeviceClaim(task *ledgerpb.Task) (Claim, bool) {
	mask := ledger.GetDeviceMask(task, r.cell.Name)
	for _, arrival := range r.arrivals {
		if mask&ledger.GetDeviceMask(arrival.task, r.cell.Name) != 0 && !r.devices.CanAddTask(task, mask) {
			return newClaim(CausePreemption, arrival.task.Id, timeline.Shortfall{Resource: timeline.Devices, Requested: task.Spec.Resources.Thousandths}), true
		}
	}
	r.devices.AddTask(task, mask)
	return Claim{}, false
}
