package preemption

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// estimateDrainLoss returns the work that task, the incoming one, loses at its start,
// while the cell withholds the power of the devices whose jobs the plan suspends for it.
func (c *Plan) estimateDrainLoss(task *ledgerpb.Task) int64 {
	first := c.Incoming[0]
	hasPower := func(grant timeline.Grant) bool {
		return grant.Start <= first.Start && first.Start < grant.End && grant.Load.Power > 0
	}
	var drainPower, drainHeat int64
	for index := range c.candidates {
		candidate := &c.candidates[index]
		if spec := candidate.task.Spec; spec.Resources != nil && candidate.isRunning && candidate.eviction == nil &&
			slices.ContainsFunc(candidate.original, hasPower) && !slices.ContainsFunc(candidate.profile, hasPower) {
			power := ledger.GetDevicePower(c.Cell.Record.Agent.GetDevices(), spec)
			drainPower, drainHeat = drainPower+power, drainHeat+timeline.MulDiv(power, spec.Heat, spec.Power)
		}
	}
	if drainPower == 0 {
		return 0
	}
	free := c.budget.At(first.Start).Free()
	lostPower := max(0, drainPower-free.Power, timeline.MulDiv(max(0, drainHeat-free.Heat), first.Load.Power, max(1, first.Load.Heat)))
	if lostPower > 0 && first.Load.Power-lostPower < task.Spec.MinPower {
		lostPower = first.Load.Power
	}
	return lostPower * ledger.MaxDeviceDrainTime
}
