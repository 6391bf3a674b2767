package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// nominateCopyEviction is the last resort of a critical task whose copies lack storage. It proposes a window
// that also evicts jobs with unpacked inputs from the cells of those copies. The result has no cell if there is none.
func (p *Planner) nominateCopyEviction(s *search) nomination {
	now, task := s.now, s.task
	if s.firstHost == nil || ledger.HasAdvanceReservation(task) {
		return nomination{}
	}
	if _, lacksCopies := p.replicas.CheckCopyStorage(now, task, s.firstHost.Cell, timeline.Grant{Start: now, End: Never}); !lacksCopies {
		return nomination{}
	}
	// Only a window reserves storage on other cells, so the task waits briefly even if no victim can save.
	const minWindowDelay = 1_000
	earliest, saveEnd := p.planCopyEviction(now, task, now+minWindowDelay)
	var delayed nomination
	if preemption.DelayForSaves(now, task, saveEnd, func(start int64) bool {
		delayed, _ = p.planCopyEviction(now, task, start)
		return delayed.cell != nil
	}) {
		return delayed
	}
	return earliest
}

// planCopyEviction is nominateCopyEviction for a window from start on. saveEnd is the end of the saves on the other cells.
func (p *Planner) planCopyEviction(now int64, task *ledgerpb.Task, start int64) (nominee nomination, saveEnd int64) {
	var storage timeline.Grant
	p.fleet.sampleCells(now, task, probeCount, false, func(cell *cellEntry) bool {
		if _, isBlocked := p.checkHost(task, cell); isBlocked {
			return false
		}
		plan := p.newCellPlan(now, cell)
		if plan.IgnoresCopies = true; plan.AddTask(task, start, ledger.RankCritical, preemption.LevelEviction) {
			storage, nominee = plan.IncomingOccupation, p.nominateIncoming(now, plan, task)
		}
		return nominee.cell != nil
	})
	if nominee.cell == nil {
		return nomination{}, 0
	}
	storage.Load = timeline.NewLoad(timeline.Storage, ledger.ComputeReservedBytes(task.Spec))
	nominee.storageCells = []string{nominee.cell.name}
	for _, mayEvict := range [...]bool{false, true} {
		p.committer.AddCost(1 + int64(len(p.fleet.all.members)/16))
		for _, cell := range p.fleet.all.members {
			isVacant := storage.Load.FitsIn(cell.GetVacancy()) && cell.Timeline.CanReserve(storage)
			if isVacant == mayEvict || slices.Contains(nominee.storageCells, cell.name) || !replication.CanTakeCopy(now, cell.Cell) {
				continue
			}
			holders := append(slices.Clip(nominee.storageCells), cell.name)
			isSufficient := p.state.AreSufficientHolders(holders, nominee.cell.name)
			if !isSufficient && len(holders) >= ledger.RequiredCopies {
				continue
			}
			if mayEvict {
				plan := p.planStorageEviction(now, task, cell, storage)
				if plan == nil {
					continue
				}
				saveEnd = max(saveEnd, preemption.FindSaveEnd(p, now, task, p.listVictims(now, task, cell.Cell, []timeline.Grant{storage}, plan.ListRevisions())))
				nominee.victims = append(nominee.victims, plan.ListRevisions()...)
			}
			if nominee.storageCells = holders; isSufficient {
				return nominee, saveEnd
			}
		}
	}
	return nomination{}, 0
}

// planStorageEviction returns a plan that evicts instances from cell until it can hold storage for a copy of task, or nil.
func (p *Planner) planStorageEviction(now int64, task *ledgerpb.Task, cell *cellEntry, storage timeline.Grant) *preemption.Plan {
	missingBytes := storage.Load.Minus(cell.GetAdmissibleFootprint()).Get(timeline.Storage)
	if cell.UnpackedStorage < max(1, missingBytes) {
		return nil
	}
	if plan := p.newCellPlan(now, cell); plan.AddCopy(task, storage, missingBytes) {
		return plan
	}
	return nil
}
