package core

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// deviceDrain is what the devices of a job that has just been suspended may still draw, for the work in their queues.
type deviceDrain struct {
	job   *job
	load  load
	until int64
}

// recordDrain is called when a job's demand becomes zero, before it loses its grant.
func (c *Cell) recordDrain(j *job) {
	if j.phase != phaseRunning || j.granted.power == 0 {
		return
	}
	if power := ledger.GetDevicePower(c.recordedAgent.GetDevices(), j.origin.Spec); power > 0 {
		c.budget.drains = append(c.budget.drains, deviceDrain{j, j.granted.scaleTo(min(power, j.granted.power)), c.now + ledger.MaxDeviceDrainTime})
	}
}

// subtractDrains returns the part of limit that jobs may have now. A drain delays an increase, but takes nothing from a job.
func (c *Cell) subtractDrains(limit load) load {
	b := &c.budget
	b.drains = slices.DeleteFunc(b.drains, func(drain deviceDrain) bool {
		return drain.until <= c.now || drain.job.phase != phaseRunning || drain.job.demand.power > 0
	})
	if len(b.drains) == 0 {
		return limit
	}
	var kept load
	remaining := limit.subtract(c.sumDrains())
	for _, j := range c.jobs.all {
		kept = kept.add(load{min(j.granted.power, j.demand.power), min(j.granted.heat, j.demand.heat)})
	}
	return load{min(limit.power, max(kept.power, remaining.power)), min(limit.heat, max(kept.heat, remaining.heat))}
}

func (c *Cell) sumDrains() (total load) {
	for _, drain := range c.budget.drains {
		total = total.add(drain.load)
	}
	return total
}
