package planner

import (
	"iter"
	"slices"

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
		isBlocked = isBlocked || p.shouldAwaitVacancy(now, task)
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
				if isDue && (index == 0 && old.Eviction.BeneficiaryId == task.Id || !footprint.FitsIn(cell.GetVacancy())) && !yield(old) {
					return
				}
			}
		}
	}
}
