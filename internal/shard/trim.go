package shard

import "os"

// trimsCuts selects the prototype of the cut that commits only the limit. It breaks P2 for readers, and is only for measurements.
var trimsCuts = os.Getenv("UMBRA_TRIM_CUTS") != ""

// runRedecisionBatch sheds the reservations of the cells that were trimmed first.
func (c *Core) runRedecisionBatch(now int64) int {
	var indexes []int
	for index := range min(len(c.trimmedCells), maxPreparedCuts) {
		indexes = append(indexes, index)
	}
	c.state.RunReadOnly(func() {
		runInParallel(c.runInBackground, indexes, func(index int) {
			c.planner.PrepareRedecisions(now, c.trimmedCells[index], &c.preparedCuts[index])
		})
	})
	for _, index := range indexes {
		c.planner.ExecuteRedecisions(now, &c.preparedCuts[index])
		c.collectChanges()
	}
	c.trimmedCells = c.trimmedCells[len(indexes):]
	return len(indexes)
}
