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
	return lifecycle.FindDeviceShortfall(c.now, task, c.Cell, occupation, func(other *ledgerpb.Task) bool {
		return slices.ContainsFunc(c.candidates, func(candidate candidateTask) bool { return candidate.task.Id == other.Id && candidate.eviction != nil })
	})
}

// getDeviceRelief returns what evicting the candidate frees at any time of occupation, or at present.
func (c *Plan) getDeviceRelief(candidate *candidateTask, occupation timeline.Grant) timeline.Load {
	held := c.getOccupation(candidate)
	if ledger.IsStarted(candidate.task) || held.Start < occupation.End && occupation.Start < held.End {
		return held.Load
	}
	return timeline.Load{}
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
