package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxForecastProbes bounds the cells of one pool that mayOfferPower reads.
const maxForecastProbes = 64

// mayOfferPower reports whether a cell of the task's platforms is in service with a limit that can run it, at some time
// from now to latest. The fluid plans sum the power of many cells, so they cannot tell. A large pool is sampled.
func (f *fleet) mayOfferPower(now, latest int64, spec *ledgerpb.Spec) bool {
	if len(spec.Platforms) == 0 && !f.isLarge(spec) {
		return true
	}
	var buffer [4]*pool
	for _, pool := range f.listPools(spec, buffer[:0]) {
		probeCount := min(len(pool.members), maxForecastProbes)
		for index := range probeCount {
			if pool.members[index*len(pool.members)/probeCount].mayOfferLoad(now, latest, getMinLoad(spec)) {
				return true
			}
		}
	}
	return false
}

// mayOfferLoad reports whether the cell, if it were empty, could give a new task load at some time from now to latest.
func (c *cellEntry) mayOfferLoad(now, latest int64, load timeline.Load) bool {
	if (!ledger.IsSchedulableAtContact(c.Record) || c.Record.NextContactAt > latest || c.isCordoned) && !lifecycle.IsDrainedOnlyForMaintenance(c.Record, Never) {
		return false
	}
	for _, step := range c.Timeline.Steps(now) {
		if step.Limit.Power >= load.Power && step.Limit.Heat >= load.Heat {
			return step.Start <= latest
		}
	}
	return false
}
