// Package ledger holds the live state of one shard and applies transactions to it.
//
// A transaction lists the records that it replaces, so applying one runs no
// policy. Apply compares each new record with its predecessor and refuses a
// transaction that breaks an invariant. The result depends only on the state
// and the transaction, so every replica accepts and refuses the same ones.
//
// The package is pure: it has no I/O, clock or goroutine, and no result depends
// on map order. Records are immutable, and may be shared between goroutines. Two
// reads of one task may return different pointers.
package ledger

import (
	"iter"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/base/arena"
	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// State is the live records of a shard. It is not safe for concurrent use.
type State struct {
	sequence  uint64
	time      int64
	readCount int64
	// isLoadingTasks is set while the timelines batch the reservations of LoadStored.
	isLoadingTasks bool
	// isApplyingCommitted is set during ApplyCommitted.
	isApplyingCommitted bool

	tasks       taskTable
	objects     map[uint64]*ledgerpb.Object
	artifactIDs map[tenantKey]uint64
	arrivals    btree.Map[string, *ledgerpb.Object]
	// logObjectIDs holds, by cell name, the objects whose UnsavedLogs name the cell.
	logObjectIDs   map[string]IDSet
	cells          hashindex.Names[Cell]
	sortedCells    btree.Map[string, *Cell]
	quotas         map[string]*ledgerpb.Quota
	settings       hashindex.Names[ledgerpb.Setting]
	sortedSettings btree.Map[string, *ledgerpb.Setting]
	policy         *ledgerpb.Policy
	// linkPlans holds the decoded settings with LinkPlanKeyPrefix, by platform.
	linkPlans map[string]*ledgerpb.LinkPlan
	// heldQuotas has the tenants with a live task or an artifact.
	heldQuotas hashindex.Names[QuotaAmount]

	changes      arena.Arena[Change]
	transactions arena.Arena[transactionBlock]
	// prepared is the argument of the RunWithPrepared in progress, or nil. install uses unprepared if that does not match its change.
	prepared   *PreparedChange
	unprepared PreparedChange
	// storageChangeCount rises whenever an object is replaced, or a cell is added or deleted.
	storageChangeCount uint64
	// isReadOnly is set during RunReadOnly.
	isReadOnly bool

	// durableCellCounts counts, by platform, the cells for which IsDurable holds.
	durableCellCounts map[string]int
	durableCellCount  int
	// slotFence and restoreSequence repeat the settings that every submission reads.
	slotFence, restoreSequence uint64
}

// tenantKey is a name that is unique within a tenant.
type tenantKey struct{ tenant, name string }

// NewState returns the state before the first transaction.
func NewState() *State {
	return &State{
		objects:           map[uint64]*ledgerpb.Object{},
		artifactIDs:       map[tenantKey]uint64{},
		logObjectIDs:      map[string]IDSet{},
		quotas:            map[string]*ledgerpb.Quota{},
		policy:            &ledgerpb.Policy{},
		linkPlans:         map[string]*ledgerpb.LinkPlan{},
		durableCellCounts: map[string]int{},
	}
}

// Sequence returns the sequence of the last transaction.
func (s *State) Sequence() uint64 { return s.sequence }

// Time returns the time of the last transaction.
func (s *State) Time() int64 { return s.time }

// Task returns the unfinished task with the given id, or nil.
func (s *State) Task(id uint64) *ledgerpb.Task {
	if s.isReadOnly {
		return s.tasks.peek(id)
	}
	s.readCount++
	return s.tasks.get(id)
}

// RunReadOnly calls run, which may read the state on many goroutines and must not change it. Its reads affect neither the cache nor ReadCount.
func (s *State) RunReadOnly(run func()) {
	s.isReadOnly = true
	run()
	s.isReadOnly = false
}

// RereadTasks yields the record that each of tasks has when its turn comes, and skips those that have finished.
// A loop that commits needs it, because a transaction may also replace the leases and the evictions of other tasks.
func (s *State) RereadTasks(tasks iter.Seq[*ledgerpb.Task]) iter.Seq[*ledgerpb.Task] {
	return func(yield func(*ledgerpb.Task) bool) {
		for _, old := range slices.Collect(tasks) {
			if task := s.tasks.get(old.Id); task != nil && !yield(task) {
				return
			}
		}
	}
}

// PeekCellTasks is cell.Tasks without any effect on the cache, so calls for different cells may run concurrently.
func (s *State) PeekCellTasks(cell *Cell) iter.Seq[*ledgerpb.Task] {
	return readRecords(cell.taskIDs, s.tasks.peek)
}

// ReadCount returns how many records Task and Cell.Tasks have returned, as a deterministic measure of work.
func (s *State) ReadCount() int64 { return s.readCount }

// FindTask returns the tenant's unfinished task with the given requestID, or nil.
func (s *State) FindTask(tenant, requestID string) *ledgerpb.Task {
	return s.tasks.find(tenant, requestID)
}

// TaskCount returns the number of unfinished tasks.
func (s *State) TaskCount() int { return s.tasks.byID.Count() }

// Tasks returns the unfinished tasks in order of id. It decodes and sorts them on each call.
func (s *State) Tasks() []*ledgerpb.Task {
	tasks := make([]*ledgerpb.Task, 0, s.TaskCount())
	for _, id := range s.tasks.listIDs() {
		tasks = append(tasks, s.tasks.peek(id))
	}
	return tasks
}

// Object returns the object with the given id, or nil.
func (s *State) Object(id uint64) *ledgerpb.Object { return s.objects[id] }

// FindArtifact returns the tenant's artifact with the given name, or nil.
func (s *State) FindArtifact(tenant, name string) *ledgerpb.Object {
	return s.objects[s.artifactIDs[tenantKey{tenant, name}]]
}

// Objects returns the objects in order of id. It sorts them on each call.
func (s *State) Objects() []*ledgerpb.Object {
	sorted := make([]*ledgerpb.Object, 0, len(s.objects))
	for _, id := range slices.Sorted(maps.Keys(s.objects)) {
		sorted = append(sorted, s.objects[id])
	}
	return sorted
}

// Cell returns the cell with the given name, or nil.
func (s *State) Cell(name string) *Cell { return s.cells.Get(name) }

// CellCount returns the number of cells.
func (s *State) CellCount() int { return s.cells.Count() }

// Cells yields the cells in order of name, from the first whose name is at least from.
func (s *State) Cells(from string) iter.Seq[*Cell] { return ascendValues(&s.sortedCells, from) }

// Quota returns the tenant's record, or nil.
func (s *State) Quota(tenant string) *ledgerpb.Quota { return s.quotas[tenant] }

// Setting returns the directory entry with the given key, or nil.
func (s *State) Setting(key string) *ledgerpb.Setting { return s.settings.Get(key) }

// Settings yields the directory entries in order of key, from the first whose key is at least from.
func (s *State) Settings(from string) iter.Seq[*ledgerpb.Setting] {
	return ascendValues(&s.sortedSettings, from)
}

// Policy returns the shard's policy, which is never nil.
func (s *State) Policy() *ledgerpb.Policy { return s.policy }

func ascendValues[V any](tree *btree.Map[string, V], from string) iter.Seq[V] {
	return func(yield func(V) bool) {
		tree.Ascend(from, func(_ string, value V) bool { return yield(value) })
	}
}

const (
	// JoinKeyPrefix precedes a join token's ID in a setting of shard 0.
	JoinKeyPrefix = "join/"
	// UnusedJoinToken is the value of that setting, until the key that redeems the token replaces it.
	UnusedJoinToken = "unused"
)

// SlotFenceKey is the setting, on any shard, that holds State.SlotFence as a varint.
const SlotFenceKey = "slots/fence"

// SlotFence returns the oldest version of the slot table by which a new request may reach this shard.
func (s *State) SlotFence() uint64 { return s.slotFence }

// transactionBlock is a transaction with storage for the one task that most have.
type transactionBlock struct {
	transaction ledgerpb.Transaction
	tasks       [1]*ledgerpb.Task
}

// NewTransaction returns an empty transaction from an arena.
func (s *State) NewTransaction() *ledgerpb.Transaction {
	block := s.transactions.New()
	block.transaction.Tasks = block.tasks[:0]
	return &block.transaction
}

// KeepsTasksDecoded reports whether a task's record outlives Compact. Such a record must not be in an arena, whose whole block it would keep.
func (s *State) KeepsTasksDecoded() bool { return s.tasks.keepsDecoded() }

// SetFollower tells whether the state only applies another's transactions. It then reads a task
// once for each change, so decoded tasks would only lengthen the garbage collector's marking.
func (s *State) SetFollower(isFollower bool) { s.tasks.isFollower = isFollower }
