package planner

import (
	"errors"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxLimitUpdates bounds the cells that are drafted against one state.
const maxLimitUpdates = 32

// Executor calls run with each index below count, in any order or concurrently, and waits for the calls.
type Executor func(count int, run func(index int))

func (e Executor) runAll(count int, run func(index int)) {
	if e != nil && count > 1 {
		e(count, run)
		return
	}
	for index := range count {
		run(index)
	}
}

// SetExecutor lets the planner use several cores for a cut of many cells. It may be nil, and no result depends on it.
func (p *Planner) SetExecutor(executor Executor) { p.executor = executor }

// limitUpdate is the next record of a cell, and the shedding that its limits force.
//
// Shedding is most of the work of a cut, and reads only its own cell and the
// tenants' totals. So several cells are drafted against the same state, and then
// committed in order. A commit that touches another cell, as the end of a move
// does, makes the remaining drafts start again.
type limitUpdate struct {
	// cell is nil for a new cell.
	cell   *cellEntry
	record *ledgerpb.Cell

	limits    []timeline.Limit
	revisions []*ledgerpb.Task
}

// commitLimits commits each update in a transaction of its own. No two may be for one cell.
func (p *Planner) commitLimits(now int64, updates []limitUpdate) (err error) {
	p.draftShedding(now, updates)
	for index, update := range updates {
		transaction := p.newTransaction(now)
		transaction.Cells, transaction.Tasks = []*ledgerpb.Cell{update.record}, update.revisions
		if commitErr := p.commit(transaction); commitErr != nil {
			err = errors.Join(err, commitErr)
		} else if touchesOtherCell(p.changes[len(p.changes)-1], update.record.Name) {
			p.draftShedding(now, updates[index+1:])
		}
	}
	return err
}

func (p *Planner) draftShedding(now int64, updates []limitUpdate) {
	var overcommitted []*limitUpdate
	for index := range updates {
		update := &updates[index]
		if update.revisions = nil; update.cell == nil || update.cell.TaskCount() == 0 {
			continue
		}
		if update.limits = ledger.ComputeCustomerLimits(update.record); !update.cell.Timeline.FitsLimits(update.limits, now) {
			overcommitted = append(overcommitted, update)
		}
	}
	p.executor.runAll(len(overcommitted), func(index int) {
		// A shallow copy has its own scratch buffers and effort.
		update, drafter := overcommitted[index], *p
		drafter.scratch = p.draftScratch[index]
		plan := drafter.newCellPlanOf(now, update.cell, p.state.PeekCellTasks(update.cell.Cell))
		plan.shedTo(update.limits)
		update.revisions = plan.listRevisions(umbrav1.ReasonCode_REASON_CODE_LIMIT_REDUCED)
		p.draftScratch[index] = drafter.scratch
	})
}

func touchesOtherCell(change *ledger.Change, cellName string) bool {
	isElsewhere := func(task *ledgerpb.Task) bool {
		return task.GetMove() != nil || task.GetCell() != "" && task.Cell != cellName
	}
	return slices.ContainsFunc(change.Tasks, func(task ledger.Replacement[ledgerpb.Task]) bool {
		return isElsewhere(task.Old) || isElsewhere(task.New)
	})
}
