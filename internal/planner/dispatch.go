package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

// visitCells visits the cells that have changed, and those whose free load has changed with time.
func (p *Planner) visitCells(now int64) {
	fleet := &p.fleet
	p.enqueuePinnedWaiters()
	fleet.markDueCells(now)
	fleet.rankCells(now)
	visitedCount := 0
	for ; visitedCount < len(fleet.changed) && p.committer.IsWithinCostLimit(); visitedCount++ {
		fleet.prefetchCells(fleet.changed, visitedCount, 0)
		if cell := fleet.changed[visitedCount]; !cell.isRemoved {
			if !p.visitCell(now, cell) {
				break
			}
			// The visit's own transactions need no further visit.
			cell.isChanged = false
			fleet.scheduleVisit(now, cell, p.findNextVisitTime(now, cell))
		}
	}
	fleet.changed = slices.Delete(fleet.changed, 0, visitedCount)
}

// visitCell returns false if the visit must continue in the next Tick.
func (p *Planner) visitCell(now int64, cell *cellEntry) bool {
	p.committer.AddCost(1)
	cell.expireObligations(now)
	if now >= p.findStalenessTime(cell) {
		_ = p.commitLimits(now, cell, telemetry.FallBackToSafeLimits(now, cell.Record))
	}
	if now >= p.findRiseExpiry(cell) {
		_ = p.commitLimits(now, cell, telemetry.WithdrawRises(now, cell.Record))
	}
	if now >= cell.sweptAt+exitTimeout/2 {
		cell.sweptAt = now
		p.failUnreportedTasks(now, cell)
	}
	if p.state.Policy().AdmissionPaused {
		p.recallFirstStarts(now, cell)
	}
	if !cell.isSchedulable || cell.isCordoned {
		p.revokeAdvanceReservations(now, cell)
	}
	if !cell.isSchedulable {
		p.liveness.ReviewCollections(now, cell.Cell)
		p.relocateStorageReservations(now, cell)
		if lifecycle.IsConnected(p.state, cell.name) {
			p.resumeMovingTasks(now, cell)
			p.renewCellLeases(now, cell)
		}
		cell.isFillOwed = false
		return true
	}
	if now < cell.nextFillAt {
		cell.isFillOwed = true
		return true
	}
	cell.isFillOwed = false
	cost, sequence := p.committer.GetCost(), p.state.Sequence()
	p.reserveLargeTasks(now, cell)
	slowedSlack := cell.slowed.findMaxSlack()
	if !p.speedUpTasks(now, cell) {
		return false
	}
	p.promoteBorrowers(now, cell)
	p.renewLeases(now, p.listFavoredOverruns(now, cell, umbrav1.Priority_PRIORITY_BATCH)...)
	if !p.fillCellFrom(now, now, cell) {
		return false
	}
	p.offerSlack(now, cell, slowedSlack)
	if cell.gapFill.position != 0 {
		// A pass over a gap takes many ticks, and each repeats the work above, which must not use up its share.
		p.committer.RaiseCostLimit(p.committer.GetCost() - cost)
	}
	if !p.fillGap(now, cell) {
		return false
	}
	p.renewCellLeases(now, cell)
	if !p.lendSpareLoad(now, cell) {
		return false
	}
	wastedCost := p.committer.GetCost() - cost - usefulCost*int64(p.state.Sequence()-sequence)
	cell.nextFillAt = now + min(wastedCost*p.costRate.perMillisecond/busyCostRate, maxFillDelay)
	return true
}

// findNextVisitTime returns when the cell's limits, headroom or telemetry next
// change by themselves. The end of a grant counts only if a task could use the
// load, because an exit usually precedes it.
func (p *Planner) findNextVisitTime(now int64, cell *cellEntry) int64 {
	if cell.nextLimitAt <= now {
		cell.nextLimitAt = Never
		if limits := cell.Record.Limits; len(limits) > 0 && telemetry.FindLimitIndex(limits, now)+1 < len(limits) {
			cell.nextLimitAt = limits[telemetry.FindLimitIndex(limits, now)+1].Start
		}
	}
	next := min(now+maxVisitDelay, p.findStalenessTime(cell), p.findRiseExpiry(cell), cell.nextLimitAt, cell.trend.FindNextChange(now))
	next = liveness.FindReviewTime(now, cell.Cell, min(next, p.findGapFillTime(now, cell)))
	if cell.isFillOwed {
		next = min(next, cell.nextFillAt)
	}
	if cell.slowed.mayBeFaster() || p.fleet.all.queues.hasWaiters() || cell.platform.queues.hasWaiters() || p.fleet.hasConstrainedWaiters(cell) {
		if steps := cell.Timeline.Steps(now); len(steps) > 1 {
			next = min(next, steps[1].Start)
		}
	}
	return max(next, now+1)
}

// revokeAdvanceReservations returns the future reservations on a cell that can start nothing to the waitlist.
func (p *Planner) revokeAdvanceReservations(now int64, cell *cellEntry) {
	if cell.TaskCount() == cell.JobCount {
		return
	}
	for old := range p.state.RereadTasks(cell.Tasks()) {
		if ledger.HasAdvanceReservation(old) && !lifecycle.KeepsWindow(cell.Record, old) && !gaps.KeepsWindow(p.state, cell.Record, old, now) {
			task := lifecycle.CopyTask(old)
			p.revokeReservation(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL})
			_ = p.committer.CommitTasks(now, task)
		}
	}
}
