package simulation

import (
	"fmt"
	"strings"
)

// addGroundCells gives each shard one or two ground cells. They meet every fault of a cell, and publish limits, which must give them no job.
func (w *fleetWorkload) addGroundCells() {
	for _, shard := range w.shards {
		for index := range 1 + w.Random.IntN(2) {
			w.addCell(shard, fmt.Sprint("g", 10*int(shard.id)+index), 0)
		}
	}
	w.views = nil
	w.addView(0, w.drawHomes(), nil)
}

func (c *cell) isGround() bool { return strings.HasPrefix(c.platform, "g") }

// checkGroundCell checks that the agent of a ground cell runs no job.
func (a *agent) checkGroundCell() {
	if !a.cell.isGround() {
		return
	}
	if len(a.jobs) > 0 {
		a.fleet.Failf("ground cell %s has %d jobs", a.cell.name, len(a.jobs))
	}
	if len(a.cell.disk.objects) > 0 {
		a.fleet.counters["steps with copies on the ground"]++
	}
}
