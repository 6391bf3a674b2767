package planner

import (
	"cmp"
	"iter"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// releaseVictims commits the evictions that are due at the start of the task's advance reservation, if the task can then start.
func (p *Planner) releaseVictims(now int64, task *ledgerpb.Task) {
	transaction := p.committer.NewTransaction(now)
	for old := range p.listDueVictims(now, task) {
		victim := lifecycle.CopyTask(old)
		preemption.Evict(now, victim, preemption.GetClaim(old))
		victim.Phase = ledger.ComputePhase(victim)
		transaction.Tasks = append(transaction.Tasks, victim)
	}
	if len(transaction.Tasks) == 0 || p.cancellations.CoversTask(task) {
		return
	}
	isBlocked := false
	if change, err := p.state.Apply(transaction); err == nil {
		_, isBlocked = p.checkDueWindow(now, task)
		p.state.Revert(change)
	}
	if !isBlocked {
		_ = p.committer.Commit(transaction)
	}
}

// listDueVictims yields the instances whose footprint is released by the start of the task's advance reservation.
func (p *Planner) listDueVictims(now int64, task *ledgerpb.Task) iter.Seq[*ledgerpb.Task] {
	return func(yield func(*ledgerpb.Task) bool) {
		for index, name := range slices.Concat([]string{task.Cell}, task.StorageCells) {
			cell := p.state.Cell(name)
			if cell == nil || !cell.HasRevocableInstances() || index > 0 && name == task.Cell {
				continue
			}
			footprint := p.computeFootprint(task, p.fleet.cells.Get(name))
			if index > 0 {
				footprint = timeline.NewLoad(timeline.Storage, footprint.Get(timeline.Storage))
			}
			for old := range cell.StartedTasks {
				isDue := old.Cell == name && preemption.GetReleaseTime(old) <= max(now, task.Reservation[0].Start)
				if isDue && (old.Eviction.BeneficiaryId == task.Id || !footprint.FitsIn(cell.GetVacancy())) && !yield(old) {
					return
				}
			}
		}
	}
}

// postponeWindowForSave returns the next revision of the task whose window would leave task, the first leased revision of
// old, less than its save time. The result is empty if there is no such window, or its task lacks the slack for a later one.
func (p *Planner) postponeWindowForSave(now int64, old, task *ledgerpb.Task) []*ledgerpb.Task {
	cell, trial := p.fleet.cells.Get(task.Cell), ledger.CopyMessage(task)
	preemption.ReconcileCell(p.state, p, cell.Cell, &ledgerpb.Transaction{Time: now, Tasks: []*ledgerpb.Task{trial}})
	booking := p.state.Task(trial.Eviction.GetBeneficiaryId())
	if !ledger.HasAdvanceReservation(booking) || booking.Cell != cell.name || ledger.HasScheduledEviction(old) {
		return nil
	}
	return p.postponeWindow(now, old, booking)
}

// postponeWindow returns the next revision of booking, with a window that waits for the save of old as far as it can, or no revision.
func (p *Planner) postponeWindow(now int64, old, booking *ledgerpb.Task) (revisions []*ledgerpb.Task) {
	cell := p.fleet.cells.Get(booking.Cell)
	saveEnd := preemption.FindSaveEnd(p, now, booking, []preemption.Victim{{Task: old, ReleaseAt: booking.Reservation[0].Start, IsFenced: true}})
	preemption.DelayForSaves(now, booking, saveEnd, func(start int64) bool {
		demand := p.newCellDemand(now, booking, cell)
		demand.Start = start
		profile, isFound := p.fitProfile(now, booking, cell, &demand)
		if isFound && start > booking.Reservation[0].Start {
			postponed := lifecycle.CopyTask(booking)
			cause, _ := lifecycle.ToCause(p.computeFootprint(booking, cell).FindShortfall(cell.GetVacancy()))
			p.assignProfile(now, postponed, cell, profile)
			lifecycle.DecideTask(now, postponed, cmp.Or(cause, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_REBALANCED}))
			revisions = append(revisions, postponed)
		}
		return revisions != nil
	})
	return revisions
}
