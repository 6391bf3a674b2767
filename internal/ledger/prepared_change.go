package ledger

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// minPreparedTasks is from how many tasks of one cell a single pass over its timeline is faster than one for each.
const minPreparedTasks = 4

// PreparedChange is the part of Apply for a cut that can run ahead of it, on any goroutine: the decoding of the replaced tasks,
// the cell's next timeline and samples, and the storage of the tasks' replicas. A cut is a transaction with one cell and several tasks.
//
// It changes no result, and skips no check. Apply computes whatever the state or the transaction has since outdated again.
// The zero value is empty, and its storage is reused from one cut to the next.
type PreparedChange struct {
	// cell is nil in an empty value. The counts are those of the state for which it was prepared.
	cell                            *Cell
	changeCount, storageChangeCount uint64
	// decoded has some tasks of cell, in order of id.
	decoded decodedTasks

	// tasks is empty unless the fields below hold. fingerprints has those of the cell's new record and then of each new task.
	tasks        []Replacement[ledgerpb.Task]
	fingerprints []uint64

	budget         timeline.Draft
	jobSamples     []jobSample
	storageChanges []storageChange
	grants         []timeline.Grant
}

// computeFingerprint hashes the fields of record, which may be nil, and not what they point to. Whoever
// revises a record replaces its nested messages and slices, so any revision changes the result.
func computeFingerprint[R any](record *R) uint64 {
	if record == nil {
		return 0
	}
	return hashindex.HashName(unsafe.String((*byte)(unsafe.Pointer(record)), unsafe.Sizeof(*record)))
}

// Clear empties p, and releases its records.
func (p *PreparedChange) Clear() {
	p.decoded.truncate(0)
	clear(p.tasks)
	p.cell, p.tasks = nil, p.tasks[:0]
}

func (s *State) beginPreparation(cell *Cell, prepared *PreparedChange) {
	prepared.Clear()
	prepared.cell, prepared.changeCount, prepared.storageChangeCount = cell, cell.changeCount, s.storageChangeCount
}

// DecodeCellTasks empties prepared, and fills it with the tasks of cell, which it also returns. It only reads the state.
// Those that the transaction does not revise are valid only until PrepareCut.
func (s *State) DecodeCellTasks(cell *Cell, prepared *PreparedChange) []*ledgerpb.Task {
	s.beginPreparation(cell, prepared)
	s.tasks.decodeTasks(&prepared.decoded, cell.taskIDs)
	return prepared.decoded.tasks
}

// prepareTransaction empties prepared, and fills it for transaction if that is a cut. It only reads the state.
func (s *State) prepareTransaction(transaction *ledgerpb.Transaction, prepared *PreparedChange) {
	prepared.Clear()
	if len(transaction.Cells) != 1 || len(transaction.Tasks) < minPreparedTasks {
		return
	}
	cell := s.cells.Get(transaction.Cells[0].Name)
	if cell == nil {
		return
	}
	var ids IDSet
	for _, task := range transaction.Tasks {
		if cell.taskIDs.Contains(task.Id) {
			ids.Add(task.Id)
		}
	}
	s.beginPreparation(cell, prepared)
	s.tasks.decodeTasks(&prepared.decoded, ids)
	s.PrepareCut(transaction.Cells[0], transaction.Tasks, prepared)
}

// PrepareCut completes prepared, which DecodeCellTasks has filled, for a transaction with record and tasks. It only reads the state.
func (s *State) PrepareCut(record *ledgerpb.Cell, tasks []*ledgerpb.Task, prepared *PreparedChange) {
	// The reconciliation of a cell with revocable instances reads the other tasks too.
	if !prepared.cell.HasRevocableInstances() {
		revisedIDs := make(IDSet, 0, 2*PrefetchCount)
		for _, task := range tasks {
			revisedIDs.Add(task.Id)
		}
		prepared.decoded.recycleExcept(revisedIDs)
	}
	if len(tasks) < minPreparedTasks || record.Deleted {
		return
	}
	for _, task := range tasks {
		// Only for a task of the cell does its changeCount show a later revision.
		index, isOnCell := slices.BinarySearchFunc(prepared.decoded.tasks, task.Id, func(old *ledgerpb.Task, id uint64) int { return cmp.Compare(old.Id, id) })
		if !isOnCell || task.Spec == nil {
			prepared.tasks = slices.Delete(prepared.tasks, 0, len(prepared.tasks))
			return
		}
		prepared.tasks = append(prepared.tasks, pairTask(prepared.decoded.tasks[index], task))
	}
	prepared.fingerprints = append(prepared.fingerprints[:0], computeFingerprint(record))
	for _, task := range prepared.tasks {
		prepared.fingerprints = append(prepared.fingerprints, computeFingerprint(task.New))
	}
	s.computeTimelines(record, prepared)
}

// computeTimelines fills the results of prepared from its cell and tasks.
func (s *State) computeTimelines(record *ledgerpb.Cell, prepared *PreparedChange) {
	cell, budget := prepared.cell, &prepared.budget
	sampled := Cell{Name: cell.Name, state: s, jobSamples: append(prepared.jobSamples[:0], cell.jobSamples...)}
	budget.Reset(&cell.Timeline)
	budget.SetLimits(ComputeCustomerLimits(record))
	budget.BeginBatch(&prepared.grants)
	addTask := func(task *ledgerpb.Task, sign int64) {
		if isOnCell(task, cell.Name) {
			AddReservations(&budget.Timeline, task, cell.Name, sign)
			sampled.sampleJob(task, sign)
		}
	}
	for _, task := range prepared.tasks {
		addTask(task.Old, -1)
		addTask(task.New, 1)
	}
	budget.EndBatch()
	prepared.jobSamples = sampled.jobSamples
	s.computeStorageChanges(prepared)
}

func (s *State) computeStorageChanges(prepared *PreparedChange) {
	prepared.storageChanges, prepared.storageChangeCount = prepared.storageChanges[:0], s.storageChangeCount
	for _, task := range prepared.tasks {
		if hasStorage(task.Old, task.New) {
			prepared.storageChanges = s.appendStorageChanges(prepared.storageChanges, task.Old, task.New)
		}
	}
}

// RunWithPrepared calls run, which applies at most one transaction, and then empties prepared. Meanwhile the cache holds the tasks of prepared.
func (s *State) RunWithPrepared(prepared *PreparedChange, run func()) {
	defer prepared.Clear()
	if prepared.cell == nil || prepared.changeCount != prepared.cell.changeCount {
		run()
		return
	}
	s.prepared = prepared
	s.tasks.runWithDecoded(prepared.decoded.tasks, run)
	s.prepared = nil
}

// Prefetch loads the records of p, which another core has written, and adds their tenants to keys.
func (p *PreparedChange) Prefetch(keys *PrefetchKeys) {
	for _, task := range p.tasks {
		prefetch.Struct(task.Old)
		prefetch.Struct(task.New)
	}
	for _, task := range p.tasks {
		for _, record := range [...]*ledgerpb.Task{task.Old, task.New} {
			if record != nil {
				prefetch.Struct(record.Spec)
				prefetch.Struct(record.Decision)
				prefetch.Slice(record.Reservation)
				prefetch.String(record.Tenant)
				prefetch.String(record.Cell)
			}
		}
	}
	for _, task := range p.tasks {
		prefetch.Structs(task.Old.Reservation)
		prefetch.Structs(task.New.GetReservation())
		keys.Tenants = append(keys.Tenants, hashindex.HashName(task.Old.Tenant))
	}
}

// isResultOf reports whether p, which may be nil, was prepared for change, on cell as it still is.
func (p *PreparedChange) isResultOf(change *Change, cell *Cell) bool {
	if p == nil || p.cell != cell || p.changeCount != cell.changeCount || len(p.tasks) != len(change.Tasks) ||
		!p.budget.CanReplace(&cell.Timeline) || p.fingerprints[0] != computeFingerprint(change.Cells[0].New) {
		return false
	}
	for index, task := range change.Tasks {
		if task.New != p.tasks[index].New || task.Old.GetId() != p.tasks[index].Old.Id || p.fingerprints[1+index] != computeFingerprint(task.New) {
			return false
		}
	}
	return true
}

// installTimelines returns nil unless change is a cut. It then installs the results of a PreparedChange, and returns the cell.
func (s *State) installTimelines(change *Change) *Cell {
	if len(change.Tasks) < minPreparedTasks || len(change.Cells) != 1 || change.Cells[0].Old == nil || change.Cells[0].New == nil {
		return nil
	}
	record, prepared := change.Cells[0].New, s.prepared
	cell := s.cells.Get(record.Name)
	if !prepared.isResultOf(change, cell) {
		prepared = &s.unprepared
		defer prepared.Clear()
		s.beginPreparation(cell, prepared)
		prepared.tasks = append(prepared.tasks, change.Tasks...)
		s.computeTimelines(record, prepared)
	} else if prepared.storageChangeCount != s.storageChangeCount {
		s.computeStorageChanges(prepared)
	}
	prepared.budget.Replace(&cell.Timeline)
	cell.jobSamples, prepared.jobSamples = prepared.jobSamples, cell.jobSamples
	// A cut of a platform changes each replica's timeline many times before that is read.
	for _, storage := range prepared.storageChanges {
		storage.cell.Timeline.DeferStorage(storage.start, storage.end, storage.byteCount)
	}
	return cell
}
