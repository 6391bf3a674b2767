package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A job meets its deadline by its exit, but its consumers on other cells get its result only at the next contact, which may be missed.
// While many other tasks wait that could fill a gap, a stage that would be late for its consumers leaves it to them.

// journal/mission-at-full-size-goodput.md measures these.
const (
	// A job may end in a gap that begins within gapExposurePercent of its expected run time.
	gapExposurePercent = 150
	// A stage avoids a gap only if at least 1/timelyCellDivisor of the cells that it may use have room for it, and would deliver its result in time.
	timelyCellDivisor = 4
	// The stages can use timelySupplyPercent of what those cells supply within at most maxSupplyTime milliseconds.
	timelySupplyPercent = 90
	maxSupplyTime       = 24 * 3_600_000
)

// avoidsGap reports whether the task leaves the cell to others, because of the gap that follows start. One with a device has too few others.
func (p *Planner) avoidsGap(start int64, task *ledgerpb.Task, cell *cellEntry) bool {
	if task.NeededBy == 0 || task.StartedAt != 0 || task.Cell == cell.name || task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL ||
		task.Spec.Resources != nil || p.fleet.all.queues.count+cell.platform.queues.count < minShortBacklog || !p.delaysResult(start, task, cell) {
		return false
	}
	// Another cell needs room by the task's target start, or soon enough to deliver before this one. After the deadline, only consumers on this cell are of use.
	latestStart, minLoad := max(start, lifecycle.ComputeTargetStart(task)), getMinLoad(task.Spec)
	_, gapEnd, _ := p.state.GetNextGap(cell.Record.Platform, start)
	if gapEnd < task.Spec.Deadline {
		latestStart = max(latestStart, gapEnd-ledger.GetExpectedDuration(task))
	}
	var timelyCount, sampleCount int
	var timelyWatts int64
	countCells := func(cells []*cellEntry) {
		count := min(len(cells), probeCount)
		for index := range count {
			other := cells[index*len(cells)/count]
			if !other.isSchedulable || p.delaysResult(start, task, other) {
				continue
			}
			timelyWatts += min(other.rating.Power/1000, maxSummedWatts) * int64(len(cells)) / int64(count)
			if minLoad.FitsIn(other.Timeline.At(latestStart).Free()) {
				timelyCount++
			}
		}
		sampleCount += count
	}
	if selected := p.fleet.findSelection(task.Spec); selected != nil {
		countCells(selected.members)
	} else {
		var buffer [4]*pool
		for _, pool := range p.fleet.listPools(task.Spec, buffer[:0]) {
			countCells(pool.members)
		}
	}
	// Every stage counts the same free load. So one that the planned contact serves in time stays unless the other cells have the time for all that are due as soon.
	supply := timelyWatts * min(task.NeededBy-p.getTime(), maxSupplyTime) / 100 * timelySupplyPercent
	return timelyCellDivisor*timelyCount >= sampleCount && (gapEnd > task.NeededBy || p.pipelines.SumCompetingWork(0, task.Spec.Deadline) <= supply)
}

// delaysResult reports whether a job of the task that begins at start may end in the cell's next gap, and twice that gap would end after Task.NeededBy.
func (p *Planner) delaysResult(start int64, task *ledgerpb.Task, cell *cellEntry) bool {
	gapStart, gapEnd, hasGap := p.state.GetNextGap(cell.Record.Platform, start)
	return hasGap && gapStart-start < timeline.MulDiv(ledger.GetExpectedDuration(task), gapExposurePercent, 100) && gapEnd-max(start, gapStart) > task.NeededBy-gapEnd
}
