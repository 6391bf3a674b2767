package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// gapFillCount is how often a cell is filled while its horizon is open, for the tasks that arrive meanwhile.
const gapFillCount = 32

// gapFill is a cell's progress in filling its timeline for a gap.
type gapFill struct {
	// position is the time up to which the pass in progress has filled the cell, or 0 between passes.
	position int64
	// lentUntil is the same for its leases.
	lentUntil int64
	// missedIDs lists the waiters that the pass in progress could not pack.
	missedIDs []uint64
	// isLending is set while lendGap offers waiters the spare load of the gap.
	isLending bool
	// isRowExhausted marks the rows of the queues in which lendGap has had maxMissesPerFill in the pass in progress.
	isRowExhausted [2 * queuedTierCount]bool
	// nextPassAt is when the next pass begins.
	nextPassAt int64
}

func (p *Planner) findHorizon(now int64, cell *cellEntry) gaps.Horizon {
	return gaps.FindHorizon(p.state, cell.Record.Platform, now)
}

// observeLinkPlans has the cells of each platform with a new plan visited, since its horizon may be open already, or its drain no longer due.
func (p *Planner) observeLinkPlans(change *ledger.Change) {
	for _, setting := range change.Settings {
		if name, isPlan := ledger.FindPlannedPlatform(setting); isPlan && p.fleet.platforms[name] != nil {
			for _, cell := range p.fleet.platforms[name].members {
				cell.gapFill = gapFill{}
				p.fleet.markChanged(cell)
				if len(cell.Record.MaintenanceWindows) > 0 {
					p.maintenance.replannedCells.Insert(cell.name)
				}
			}
		}
	}
}

// findGapFillTime returns when fillGap next has work on the cell, or Never.
func (p *Planner) findGapFillTime(now int64, cell *cellEntry) int64 {
	horizon := p.findHorizon(now, cell)
	if next := max(horizon.OpensAt, cell.gapFill.nextPassAt); now < next && next < horizon.ClosesAt {
		return next
	}
	if _, gapEnd, hasGap := p.state.GetNextGap(cell.Record.Platform, now); hasGap {
		return gapEnd
	}
	return Never
}

// fillGap dispatches the cell's reserved windows, then waiters into the load that is free until its next contact, and then those that cannot wait for that.
// It returns false if it must continue in the next Tick. Each part checks the cost limit only after a step, so that every call makes progress.
func (p *Planner) fillGap(now int64, cell *cellEntry) bool {
	horizon, progress := p.findHorizon(now, cell), &cell.gapFill
	if !horizon.IsOpen(now) || now < progress.nextPassAt || cell.isCordoned {
		*progress = gapFill{nextPassAt: progress.nextPassAt}
		return true
	}
	if progress.position == 0 {
		p.dispatchCellTasks(now, cell)
		p.dispatchStages(now, cell, horizon)
	}
	for progress.position = max(now, progress.position); now >= horizon.FillsAt; {
		steps := cell.Timeline.Steps(progress.position)
		if len(steps) < 2 || steps[1].Start >= horizon.End {
			break
		}
		start := steps[1].Start
		if p.committer.AddCost(1); !p.fillCellFrom(now, start, cell) {
			return false
		}
		if progress.position = start; !p.committer.IsWithinCostLimit() {
			return false
		}
	}
	if !p.packGap(now, cell, horizon) || !p.lendGap(now, cell, horizon) {
		return false
	}
	*progress = gapFill{nextPassAt: now + (horizon.ClosesAt-horizon.OpensAt)/gapFillCount}
	return true
}

// dispatchCellTasks gives a dispatch and a partner to each instance on the cell, and an instance to each window that its horizon covers.
func (p *Planner) dispatchCellTasks(now int64, cell *cellEntry) {
	for old := range p.state.RereadTasks(cell.Tasks()) {
		switch {
		case old.Cell != cell.name:
		case old.Phase == ledger.PhaseActive && ledger.GetDispatch(old) == nil:
			task := lifecycle.CopyTask(old)
			task.Dispatch = &ledgerpb.Dispatch{Epoch: task.Epoch, Start: min(now, task.StartedAt)}
			_ = p.committer.CommitTasks(now, task)
		case ledger.GetPartner(old) != "":
			p.ReplacePartner(now, old.Id)
		case old.Phase == ledger.PhaseActive:
			task := lifecycle.CopyTask(old)
			if transaction := p.committer.NewTransaction(now, task); p.assignPartner(transaction, task) {
				_ = p.committer.Commit(transaction)
			}
		case ledger.HasAdvanceReservation(old) && old.Reservation[0].Start <= now:
			// Its deadline timer checks whether a late start still fits.
		case ledger.HasAdvanceReservation(old) && p.canDispatch(now, old, cell, old.Reservation[0].Start):
			if _, isBlocked := p.checkStart(old); !isBlocked {
				task := lifecycle.CopyTask(old)
				p.startInstance(now, task, cell)
				if !ledger.IsAccepting(task.Decision.Outcome) {
					lifecycle.DecideTask(now, task, lifecycle.GetCause(old))
				}
				_ = p.committer.CommitTasks(now, task)
			}
		}
	}
}

// recallDispatch is RecallDispatch for a task that its cell no longer covers. No placement covers an overrun, so one with a lease stays.
func (p *Planner) recallDispatch(now int64, old *ledgerpb.Task) bool {
	hasLease := old.Lease != nil && lifecycle.GetReservationEnd(old) > now
	return !hasLease && p.RecallDispatch(now, old, umbrav1.ReasonCode_REASON_CODE_REBALANCED)
}

// canDispatch reports whether a window of the task that begins at start on the cell gets its instance now. That needs its footprint and its quota at once.
// A device has one holder at a time, so a task that needs one is not dispatched.
func (p *Planner) canDispatch(now int64, task *ledgerpb.Task, cell *cellEntry, start int64) bool {
	if !p.findHorizon(now, cell).Covers(now, start) || p.state.MayAdoptData(task) || task.Spec.Resources != nil {
		return false
	}
	// No reservation is extended in a gap, so a job that is predicted to overrun starts in contact.
	if ledger.GetExpectedDuration(task) > task.Spec.Duration && !ledger.HasAdvanceReservation(task) && start > now {
		return false
	}
	if owner := p.getTenant(task.Tenant); owner.leasedPower > 0 && p.needsQuotaOfSave(task, owner) || p.avoidsGap(start, task, cell) {
		return false
	}
	_, isOccupied := p.checkVacancyOf(now, task, cell)
	return !isOccupied && p.computeFootprint(task, cell).FitsIn(cell.GetVacancy())
}

// losesWindowInGap reports whether a window of the task that begins at start on the cell would be revoked, because it is in a gap and cannot be dispatched.
func (p *Planner) losesWindowInGap(now int64, task *ledgerpb.Task, cell *cellEntry, start int64) bool {
	if task.Spec.Resources == nil || lifecycle.IsImmediate(now, start) || ledger.IsStarted(task) {
		return false
	}
	return start >= p.findHorizon(start, cell).ClosesAt
}

// addDispatch completes task, the new record of an instance that begins at start, if its cell has a gap ahead.
func (p *Planner) addDispatch(now int64, task *ledgerpb.Task, cell *cellEntry, start int64) {
	if !p.findHorizon(now, cell).HasGap() {
		return
	}
	task.Dispatch = &ledgerpb.Dispatch{Epoch: task.Epoch, Start: start, Producers: p.listProducers(task)}
	if !lifecycle.IsImmediate(now, start) {
		// The inputs are staged meanwhile, and free load may pull the start forward.
		task.WorkTime, task.NeededPower = now, p.predictNeededPower(now, task)
	}
}
