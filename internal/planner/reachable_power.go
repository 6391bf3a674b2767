package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxForecastProbes bounds the cells of one pool that mayOfferPower reads.
const maxForecastProbes = 64

// mayOfferPower reports whether a cell of the task's platforms is in service with limits that let it start from now to latest,
// and finish. The fluid plans sum the power of many cells and periods, so they cannot tell. A large pool is sampled.
func (f *fleet) mayOfferPower(now, latest int64, task *ledgerpb.Task) bool {
	spec := task.Spec
	if len(spec.Platforms) == 0 && !spec.ForbidSuspension && !f.isLarge(spec) {
		return true
	}
	var buffer [4]*pool
	for _, pool := range f.listPools(spec, buffer[:0]) {
		probeCount := min(len(pool.members), maxForecastProbes)
		for index := range probeCount {
			if pool.members[index*len(pool.members)/probeCount].mayFinish(now, latest, task) {
				return true
			}
		}
	}
	return false
}

// mayFinish reports whether the cell, if it were empty, could start the task from now to latest, and finish it by its deadline.
func (c *cellEntry) mayFinish(now, latest int64, task *ledgerpb.Task) bool {
	if (!ledger.IsSchedulableAtContact(c.Record) || c.Record.NextContactAt > latest || c.isCordoned) && !lifecycle.IsDrainedOnlyForMaintenance(c.Record, Never) {
		return false
	}
	spec, from := task.Spec, max(now, task.Spec.EarliestStart)
	minLoad, neededWork, steps := getMinLoad(spec), computeWaitingWork(task), c.Timeline.Steps(from)
	var work int64
	for index, step := range steps {
		start, end := max(from, step.Start), spec.Deadline
		if index+1 < len(steps) {
			end = min(end, steps[index+1].Start)
		}
		switch {
		case start >= spec.Deadline || work == 0 && start > max(from, latest):
			return false
		case step.Limit.Power >= minLoad.Power && step.Limit.Heat >= minLoad.Heat:
			power := min(spec.Power, computeRatedPower(spec, step.Limit))
			if end-start >= timeline.DivideUp(neededWork-work, max(1, power)) {
				return true
			}
			work += power * (end - start)
		case spec.ForbidSuspension:
			work = 0
		}
	}
	return false
}
