package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// visitCells visits the cells that have changed, and those whose free load has changed with time.
func (p *Planner) visitCells(now int64) {
	fleet := &p.fleet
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
			fleet.scheduleVisit(cell, p.findNextVisitTime(now, cell))
		}
	}
	fleet.changed = slices.Delete(fleet.changed, 0, visitedCount)
}

// visitCell returns false if the visit must continue in the next Tick.
func (p *Planner) visitCell(now int64, cell *cellEntry) bool {
	p.committer.AddCost(1)
	if now >= p.findStalenessTime(cell) {
		p.fallBackToSafeLimits(now, cell)
	}
	if now >= cell.cut.oscillation.getReleaseTime() {
		p.releaseLimits(now, cell)
	}
	if now >= p.findRiseExpiry(cell) {
		p.withdrawRises(now, cell)
	}
	if now >= cell.sweptAt+exitTimeout/2 {
		cell.sweptAt = now
		p.failUnreportedTasks(now, cell)
	}
	if !cell.isSchedulable || cell.isCordoned {
		p.revokeAdvanceReservations(now, cell)
	}
	if !cell.isSchedulable {
		p.relocateStorageReservations(now, cell)
		return true
	}
	if now < cell.nextFillAt {
		p.fleet.scheduleVisit(cell, cell.nextFillAt)
		return true
	}
	cost, sequence := p.committer.GetCost(), p.state.Sequence()
	if !p.speedUpTasks(now, cell) || !p.fillCell(now, cell) {
		return false
	}
	if len(cell.slowedIDs) > 0 {
		p.resumeOverruns(now, cell)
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
		if limits := cell.Record.Limits; len(limits) > 0 && findLimitIndex(limits, now)+1 < len(limits) {
			cell.nextLimitAt = limits[findLimitIndex(limits, now)+1].Start
		}
	}
	next := min(now+maxVisitDelay, p.findStalenessTime(cell), p.findRiseExpiry(cell), cell.nextLimitAt, cell.cut.oscillation.getReleaseTime())
	if len(cell.slowedIDs) > 0 || p.fleet.all.queues.hasWaiters() || cell.platform.queues.hasWaiters() {
		if steps := cell.Timeline.Steps(now); len(steps) > 1 {
			next = min(next, steps[1].Start)
		}
	}
	if expiry := cell.cut.headroomExpiry; expiry > now {
		next = min(next, expiry)
	}
	return max(next, now+1)
}

// revokeAdvanceReservations returns the future reservations on a cell that can start nothing to the waitlist.
func (p *Planner) revokeAdvanceReservations(now int64, cell *cellEntry) {
	if cell.TaskCount() == cell.JobCount {
		return
	}
	for _, old := range slices.Collect(cell.Tasks()) {
		if ledger.HasAdvanceReservation(old) {
			task := lifecycle.CopyTask(old)
			p.revokeReservation(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL})
			_ = p.committer.CommitTasks(now, task)
		}
	}
}

// speedUpTasks gives free load to the cell's throttled, suspended and uncovered tasks.
// It returns false if it has stopped at maxChangesPerPass.
func (p *Planner) speedUpTasks(now int64, cell *cellEntry) bool {
	changeCount := 0
	var slowed []*ledgerpb.Task
	for _, id := range cell.slowedIDs {
		if task := p.state.Task(id); task.Move == nil && lifecycle.ComputeRemainingWork(now, task) > 0 && !ledger.IsOverrunning(task) {
			slowed = append(slowed, task)
		}
	}
	for _, old := range slowed {
		isCovered := lifecycle.ComputeUncoveredWork(old) == 0
		end := int64(Never)
		if isCovered {
			var power int64
			if segment := ledger.FindSegment(old.Reservation, now); segment != nil {
				power = segment.Power
			}
			if power == old.Spec.Power || power+cell.Timeline.At(now).Free().Power < max(old.Spec.MinPower, power+old.Spec.Power/8) {
				continue
			}
			end = lifecycle.GetReservationEnd(old) - minSpeedup
		} else if _, isBlocked := p.checkQuota(old, p.getTenant(old.Tenant)); isBlocked {
			continue
		}
		demand := p.newCellDemand(now, old, cell)
		demand.End = min(demand.End, end)
		profile, found := p.fitProfile(now, old, cell, &demand)
		if !found {
			continue
		}
		task := lifecycle.CopyTask(old)
		lifecycle.ReplaceProfile(now, task, profile)
		// A profile that only finishes earlier keeps the decision, until no change is left to report.
		if isAsRequested := isAsRequested(now, task, profile); isAsRequested || !isCovered {
			lifecycle.DecideTask(now, task, p.findBlockingCause(now, old, cell, isAsRequested))
		}
		if p.committer.CommitTasks(now, task) == nil {
			changeCount++
			if changeCount == maxChangesPerPass {
				return false
			}
		}
	}
	return true
}
