// Package migration moves started jobs between cells, and evacuates the cells that drain or fail.
package migration

import (
	"maps"

	"github.com/tidwall/btree"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Placer is what the manager needs of the planner, which documents the methods.
type Placer interface {
	lifecycle.Placer
	MustSaveBeforeMove(now int64, task *ledgerpb.Task, target lifecycle.Placement, displaced []*ledgerpb.Task) bool
	ReserveGracePeriod(now int64, task *ledgerpb.Task, newRecords []*ledgerpb.Task) []*ledgerpb.Task
	IsEvacuationDue(now int64, cell *ledger.Cell, task *ledgerpb.Task) bool
	RecallDispatch(now int64, old *ledgerpb.Task, reason umbrav1.ReasonCode) bool
}

// Manager starts, completes and aborts the moves of one shard.
type Manager struct {
	state     *ledger.State
	committer *commit.Committer
	placer    Placer
	replicas  *replication.Manager

	evacuatingCells btree.Set[string]
	// evacuationQueue has the cells that a tick must evacuate.
	evacuationQueue commit.CellQueue
	moves           btree.Map[uint64, activeMove]
	// nextMoveID is where the pass over moves continues, or 0. isMovePassDue asks for another after it.
	nextMoveID    uint64
	isMovePassDue bool
	// moveRetryTimes holds the tasks whose move recently failed. It is local to one term of leadership.
	moveRetryTimes map[uint64]int64
	// searchRetryTimes is likewise for the tasks whose evacuation found no target. It delays no save.
	searchRetryTimes map[uint64]int64
	// targetRetryTimes is likewise, by task and cell, for the targets that have failed the move of a task with inputs.
	targetRetryTimes map[uint64]map[string]int64
	// cellsLackingHolder holds, by id, the cell of each task that no cell with a copy could take in their present evacuation. It is local to a term too.
	cellsLackingHolder map[uint64]string
	// crosslinkWatches is by cell, and crosslinkRetryTimes by platform. Both are local to a term.
	crosslinkWatches    map[string]crosslinkWatch
	crosslinkRetryTimes map[string]int64
}

// NewManager returns a manager that has observed no record.
func NewManager(state *ledger.State, committer *commit.Committer, placer Placer, replicas *replication.Manager) *Manager {
	return &Manager{
		state: state, committer: committer, placer: placer, replicas: replicas,
		moveRetryTimes: map[uint64]int64{}, searchRetryTimes: map[uint64]int64{}, cellsLackingHolder: map[uint64]string{},
		targetRetryTimes: map[uint64]map[string]int64{}, crosslinkWatches: map[string]crosslinkWatch{}, crosslinkRetryTimes: map[string]int64{},
	}
}

// Observe updates the indexes after change was applied or reverted, and observed by the replication manager.
func (m *Manager) Observe(change *ledger.Change) {
	for _, cell := range change.Cells {
		m.observeCell(cell.Old, cell.New)
	}
	for _, task := range change.Tasks {
		if task.New.GetMove() != nil || task.Old.GetMove() != nil {
			m.observeMove(task.Old, task.New)
		}
		if len(m.cellsLackingHolder) > 0 && task.Old != nil && task.New.GetCell() != task.Old.Cell {
			delete(m.cellsLackingHolder, task.Old.Id)
		}
		if task.New == nil && task.Old != nil {
			delete(m.moveRetryTimes, task.Old.Id)
			delete(m.searchRetryTimes, task.Old.Id)
			delete(m.targetRetryTimes, task.Old.Id)
		}
	}
}

func (m *Manager) observeCell(old, cell *ledgerpb.Cell) {
	if cell == nil {
		m.evacuatingCells.Delete(old.Name)
		return
	}
	if !lifecycle.HasAvailabilityChanged(old, cell) {
		return
	}
	if ledger.MustMoveJobs(cell) {
		m.evacuatingCells.Insert(cell.Name)
		m.evacuationQueue.Push(cell.Name)
	} else {
		m.evacuatingCells.Delete(cell.Name)
		delete(m.crosslinkWatches, cell.Name)
		maps.DeleteFunc(m.cellsLackingHolder, func(_ uint64, name string) bool { return name == cell.Name })
	}
	m.isMovePassDue = true
}

// BecomeLeader forgets what was local to an earlier term.
func (m *Manager) BecomeLeader() {
	clear(m.moveRetryTimes)
	clear(m.searchRetryTimes)
	clear(m.targetRetryTimes)
	clear(m.cellsLackingHolder)
	clear(m.crosslinkWatches)
	clear(m.crosslinkRetryTimes)
}

// GetRetryTime returns the time before which the task with the given id does not try to move.
func (m *Manager) GetRetryTime(id uint64) int64 { return m.moveRetryTimes[id] }

// QueueChecks has the next ticks check every move and every evacuating cell.
func (m *Manager) QueueChecks() {
	for _, name := range m.evacuatingCells.Keys() {
		m.evacuationQueue.Push(name)
	}
	m.isMovePassDue = true
}

// Tick aborts the moves that have stalled, and starts those of evacuating cells.
func (m *Manager) Tick(now int64) {
	m.abortStalledMoves(now)
	m.committer.ServeCells(now, &m.evacuationQueue, m.evacuateCell)
}

// NextWakeTime returns when Tick next has work, apart from QueueChecks.
func (m *Manager) NextWakeTime() int64 {
	if !m.evacuationQueue.IsEmpty() || m.isMovePassDue || m.nextMoveID != 0 {
		return 0
	}
	return timeline.Forever
}
