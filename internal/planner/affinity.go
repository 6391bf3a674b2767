package planner

import (
	"math/bits"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// countRequest adds the load that a live task requests, multiplied by sign.
func (f *fleet) countRequest(spec *ledgerpb.Spec, sign int64) {
	f.requestedLoad.Power += sign * spec.Power
	f.requestedLoad.Heat += sign * spec.Heat
	watts := sign * estimates.ToWatts(spec.Power)
	f.liveRequests = f.liveRequests.Plus(fluid.Amount{Power: watts, Work: watts * min(spec.Duration, maxPlanHorizon)})
	for _, name := range spec.Platforms {
		power := sign * (spec.Power / int64(len(spec.Platforms)))
		f.totalPinnedPower += power
		f.pinnedPowers[name] += power
		if f.pinnedPowers[name] == 0 {
			delete(f.pinnedPowers, name)
		}
		if platform := f.platforms[name]; platform != nil {
			platform.pinnedPower += power
		}
	}
}

// getMeanDuration returns the mean duration of the live tasks, weighted by their power.
func (f *fleet) getMeanDuration() int64 { return f.liveRequests.Work / max(1, f.liveRequests.Power) }

// isMismatch reports whether a task that may run anywhere would take from cell what others need more.
func (f *fleet) isMismatch(spec *ledgerpb.Spec, cell *cellEntry) bool {
	return len(spec.Platforms)+len(spec.Cells) == 0 && (f.isOversubscribed(cell.platform) || f.exceedsHeatRatio(spec, cell))
}

// isOversubscribed reports whether pinned tasks favor the platform, and by themselves fill it or load it more than all tasks load the fleet.
func (f *fleet) isOversubscribed(platform *pool) bool {
	return isRatioGreater(platform.pinnedPower, platform.power, max(f.totalPinnedPower, min(f.capacity.Power, f.requestedLoad.Power)), f.capacity.Power)
}

// exceedsHeatRatio reports whether the job makes more heat for its power than the live tasks
// do, and the cell can shed less than those make and than the fleet can.
func (f *fleet) exceedsHeatRatio(spec *ledgerpb.Spec, cell *cellEntry) bool {
	mean := f.requestedLoad
	return isRatioGreater(spec.Heat, spec.Power, mean.Heat, mean.Power) &&
		isRatioGreater(mean.Heat, mean.Power, cell.countedLimit.Heat, cell.countedLimit.Power) && isRatioGreater(f.capacity.Heat, f.capacity.Power, cell.countedLimit.Heat, cell.countedLimit.Power)
}

// hasFreePart reports whether at least 1/divisor of the cell's power and heat limits is free.
func (c *cellEntry) hasFreePart(now, divisor int64) bool {
	step := &c.Timeline.Steps(now)[0]
	return timeline.Load{Power: step.Limit.Power / divisor, Heat: step.Limit.Heat / divisor}.FitsIn(step.Limit.Minus(step.Reserved))
}

// isRatioGreater reports whether a/b exceeds c/d. None may be negative.
func isRatioGreater(a, b, c, d int64) bool {
	leftHigh, leftLow := bits.Mul64(uint64(a), uint64(d))
	rightHigh, rightLow := bits.Mul64(uint64(c), uint64(b))
	return leftHigh > rightHigh || leftHigh == rightHigh && leftLow > rightLow
}
