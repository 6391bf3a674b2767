package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Replacement is one live record before and after a change. Old is nil for a
// new record, and New is nil for one that was deleted or has finished. Both are
// nil for a task that finishes in the transaction that creates it.
type Replacement[R any] struct {
	Old, New *R
}

// Change is the effect of a transaction on the live state. Each slice is
// parallel to the transaction's slice of the same name, which also holds the
// final records of finished tasks.
type Change struct {
	// Transaction is nil in the result of Revert.
	Transaction *ledgerpb.Transaction
	// Encoded is the encoding of Transaction.
	// The log, the store and the live tasks all copy from it.
	Encoded []byte

	Tasks    []Replacement[ledgerpb.Task]
	Cells    []Replacement[ledgerpb.Cell]
	Objects  []Replacement[ledgerpb.Object]
	Quotas   []Replacement[ledgerpb.Quota]
	Settings []Replacement[ledgerpb.Setting]
	// Policy is zero unless the transaction has one.
	Policy Replacement[ledgerpb.Policy]

	// onlyTask is the storage of Tasks in the usual change.
	onlyTask         [1]Replacement[ledgerpb.Task]
	previousSequence uint64
	previousTime     int64
}

// Apply checks the transaction against the invariants and applies it. On
// error, the state is unchanged. Its tasks stay decoded until Compact.
func (s *State) Apply(transaction *ledgerpb.Transaction) (*Change, error) {
	change := s.describeChange(s.changes.New(), transaction)
	if len(change.Tasks) > 0 {
		s.cells.Remember(cmp.Or(change.Tasks[0].New, change.Tasks[0].Old).GetCell())
	}
	if err := s.checkRecords(change); err != nil {
		return nil, err
	}
	s.install(change)
	if err := s.checkTotals(change); err != nil {
		s.visitBudgetedCells(s.Revert(change), func(cell *Cell) { cell.restoreTimeline(s.time) })
		return nil, err
	}
	s.sequence, s.time = transaction.Sequence, transaction.Time
	return change, nil
}

// ApplyCommitted is Apply for a transaction of the log. An earlier release may have proposed
// it, so cells in maintenance lower its required copies as they did in that release.
func (s *State) ApplyCommitted(transaction *ledgerpb.Transaction) (*Change, error) {
	s.isApplyingCommitted = true
	change, err := s.Apply(transaction)
	s.isApplyingCommitted = false
	return change, err
}

// Load installs stored records without checks, and adopts the transaction's
// sequence and time. A cell must be loaded with or before the tasks and objects that name it.
func (s *State) Load(transaction *ledgerpb.Transaction) *Change {
	// In the arena, an idle replica would keep every task of its last loads.
	change := s.describeChange(&Change{}, transaction)
	s.install(change)
	change.Encode(make([]byte, transaction.SizeVT()))
	s.Compact(change.AppendLiveTasks(nil))
	s.sequence, s.time = transaction.Sequence, transaction.Time
	return change
}

// Revert undoes change, which must be the latest one that is still in effect,
// and returns the inverse change. Call RestoreTimelines before reading a timeline again.
func (s *State) Revert(change *Change) *Change {
	inverse := &Change{
		Tasks:    invert(change.Tasks),
		Cells:    invert(change.Cells),
		Objects:  invert(change.Objects),
		Quotas:   invert(change.Quotas),
		Settings: invert(change.Settings),
		Policy:   Replacement[ledgerpb.Policy]{change.Policy.New, change.Policy.Old},
	}
	s.install(inverse)
	for _, task := range inverse.Tasks {
		if task.New != nil {
			s.tasks.compact(encodeTask(task.New))
		}
	}
	s.sequence, s.time = change.previousSequence, change.previousTime
	return inverse
}

// RestoreTimelines makes every timeline exact from time on, which is at least the state's time.
// Revert moves time back without restoring the trimmed steps, because that reads every task of a cell.
func (s *State) RestoreTimelines(time int64) {
	for cell := range s.Cells("") {
		cell.restoreTimeline(time)
	}
}

func invert[R any](replacements []Replacement[R]) []Replacement[R] {
	inverse := make([]Replacement[R], len(replacements))
	for index, replacement := range replacements {
		inverse[index] = Replacement[R]{replacement.New, replacement.Old}
	}
	return inverse
}

// describeChange fills in change, which is zero, and returns it.
func (s *State) describeChange(change *Change, transaction *ledgerpb.Transaction) *Change {
	change.Transaction = transaction
	change.previousSequence, change.previousTime = s.sequence, s.time
	change.Tasks = change.onlyTask[:0]
	for _, task := range transaction.Tasks {
		upgradeLifecycle(task)
		change.Tasks = append(change.Tasks, pairTask(s.tasks.peek(task.Id), task))
	}
	change.Cells = pairRecords(transaction.Cells, func(record *ledgerpb.Cell) (*ledgerpb.Cell, bool) {
		if cell := s.cells.Get(record.Name); cell != nil {
			return cell.Record, !record.Deleted
		}
		return nil, !record.Deleted
	})
	change.Objects = pairRecords(transaction.Objects, func(object *ledgerpb.Object) (*ledgerpb.Object, bool) {
		return s.objects[object.Id], !object.Deleted
	})
	change.Quotas = pairRecords(transaction.Quotas, func(quota *ledgerpb.Quota) (*ledgerpb.Quota, bool) {
		return s.quotas[quota.Tenant], true
	})
	change.Settings = pairRecords(transaction.Settings, func(setting *ledgerpb.Setting) (*ledgerpb.Setting, bool) {
		return s.Setting(setting.Key), len(setting.Value) > 0
	})
	if transaction.Policy != nil {
		change.Policy = Replacement[ledgerpb.Policy]{s.policy, transaction.Policy}
	}
	return change
}

func pairTask(old, task *ledgerpb.Task) Replacement[ledgerpb.Task] {
	if IsFinished(task) {
		task = nil
	}
	return Replacement[ledgerpb.Task]{old, task}
}

// pairRecords pairs each record with the one that it replaces.
func pairRecords[R any](records []*R, lookUp func(*R) (old *R, isLive bool)) []Replacement[R] {
	if len(records) == 0 {
		return nil
	}
	replacements := make([]Replacement[R], len(records))
	for index, record := range records {
		old, isLive := lookUp(record)
		replacements[index].Old = old
		if isLive {
			replacements[index].New = record
		}
	}
	return replacements
}

func (s *State) install(change *Change) {
	preparedCell := s.installTimelines(change)
	for _, cell := range change.Cells {
		s.putCell(cell, preparedCell != nil)
	}
	for _, task := range change.Tasks {
		s.replaceTask(task, preparedCell)
	}
	for _, object := range change.Objects {
		s.replaceObject(object)
	}
	for _, cell := range change.Cells {
		if cell.New == nil && cell.Old != nil {
			s.cells.Delete(cell.Old.Name)
			s.sortedCells.Delete(cell.Old.Name)
			s.storageChangeCount++
		}
	}
	for _, quota := range change.Quotas {
		if quota.New == nil {
			delete(s.quotas, quota.Old.Tenant)
		} else {
			s.quotas[quota.New.Tenant] = quota.New
		}
	}
	for _, setting := range change.Settings {
		s.indexLinkPlan(setting)
		if setting.New != nil {
			s.settings.Put(setting.New.Key, setting.New)
			s.sortedSettings.Set(setting.New.Key, setting.New)
		} else if setting.Old != nil {
			s.settings.Delete(setting.Old.Key)
			s.sortedSettings.Delete(setting.Old.Key)
		}
	}
	if len(change.Settings) > 0 {
		s.slotFence, _ = binary.Uvarint(s.Setting(SlotFenceKey).GetValue())
		s.restoreSequence = s.Setting(ReconcilingKey).GetRevision()
	}
	s.policy = cmp.Or(change.Policy.New, s.policy)
}

// putCell installs a cell's new record. install removes a deleted cell later,
// after the tasks and objects that named it. With isPrepared, the timeline already has the new limits.
func (s *State) putCell(replacement Replacement[ledgerpb.Cell], isPrepared bool) {
	s.countDurableCell(replacement.Old, -1)
	s.countDurableCell(replacement.New, 1)
	record := replacement.New
	if record == nil {
		return
	}
	cell := s.cells.Get(record.Name)
	if cell == nil {
		cell = &Cell{Name: strings.Clone(record.Name), Timeline: timeline.New(), state: s}
		s.cells.Put(cell.Name, cell)
		s.sortedCells.Set(record.Name, cell)
		s.storageChangeCount++
	}
	cell.changeCount++
	cell.Record, cell.isLost = record, record.Liveness == ledgerpb.Liveness_LIVENESS_LOST
	if old := replacement.Old; old == nil || old.Telemetry != record.Telemetry || old.Agent != record.Agent || !slices.Equal(old.Limits, record.Limits) ||
		!slices.Equal(old.MaintenanceWindows, record.MaintenanceWindows) {
		cell.capacity, cell.limits = GetCapacity(record), nil
		if !isPrepared {
			cell.Timeline.SetLimits(ComputeCustomerLimits(record))
		}
	}
}

func (s *State) countDurableCell(cell *ledgerpb.Cell, delta int) {
	if !IsDurable(cell) {
		return
	}
	s.durableCellCount += delta
	s.durableCellCounts[cell.Platform] += delta
	if s.durableCellCounts[cell.Platform] == 0 {
		delete(s.durableCellCounts, cell.Platform)
	}
}

// replaceTask installs a task's new record. preparedCell, which may be nil, already has its timeline and samples, and all cells their storage.
func (s *State) replaceTask(replacement Replacement[ledgerpb.Task], preparedCell *Cell) {
	old, task := replacement.Old, replacement.New
	s.visitTaskCells(old, func(cell *Cell) { cell.replaceTask(old, task, cell == preparedCell) })
	s.visitTaskCells(task, func(cell *Cell) {
		if !isOnCell(old, cell.Name) {
			cell.replaceTask(nil, task, cell == preparedCell)
		}
	})
	if preparedCell == nil {
		s.replaceTaskStorage(old, task)
	} else if hasStorage(old, task) {
		s.indexStorageReservations(old, task)
	}
	s.replaceTaskQuota(old, task)
	switch {
	case task != nil:
		s.tasks.put(task)
	case old != nil:
		s.tasks.remove(old)
	}
}

// isOnCell reports whether the named cell is the cell or the move target of task, which may be nil.
func isOnCell(task *ledgerpb.Task, cellName string) bool {
	return task.GetCell() == cellName || task.GetMove().GetTarget() == cellName
}

func (s *State) replaceObject(replacement Replacement[ledgerpb.Object]) {
	old, object := replacement.Old, replacement.New
	s.storageChangeCount++
	s.replaceObjectStorage(old, object)
	s.replaceObjectQuota(old, object)
	for _, replica := range old.GetReplicas() {
		cell := s.cells.Get(replica.Cell)
		cell.countReplica(old, replica, -1)
		if FindReplica(object, replica.Cell) == nil {
			cell.objectIDs.Remove(old.Id)
		}
	}
	for _, replica := range object.GetReplicas() {
		cell := s.cells.Get(replica.Cell)
		cell.countReplica(object, replica, 1)
		cell.objectIDs.Add(object.Id)
	}
	s.indexUnsavedLogs(old, object)
	s.indexArrival(old, object)
	switch {
	case object != nil:
		s.objects[object.Id] = object
		if object.Name != "" {
			s.artifactIDs[tenantKey{object.Tenant, object.Name}] = object.Id
		}
	case old != nil:
		delete(s.objects, old.Id)
		delete(s.artifactIDs, tenantKey{old.Tenant, old.Name})
	}
}

// visitTaskCells calls visit for the task's cell and move target. task may be nil.
func (s *State) visitTaskCells(task *ledgerpb.Task, visit func(*Cell)) {
	if name := task.GetCell(); name != "" {
		visit(s.cells.Get(name))
	}
	if name := task.GetMove().GetTarget(); name != "" {
		visit(s.cells.Get(name))
	}
}

// visitBudgetedCells calls visit, possibly repeatedly, for each existing cell
// whose limits or reservations the change replaces.
func (s *State) visitBudgetedCells(change *Change, visit func(*Cell)) {
	var lastName string
	visitExisting := func(name string) {
		if name == "" || name == lastName {
			return
		}
		lastName = name
		if cell := s.cells.Get(name); cell != nil {
			visit(cell)
		}
	}
	for _, cell := range change.Cells {
		visitExisting(cmp.Or(cell.New, cell.Old).GetName())
	}
	for _, task := range change.Tasks {
		visitExisting(task.Old.GetCell())
		visitExisting(task.Old.GetMove().GetTarget())
		visitExisting(task.New.GetCell())
		visitExisting(task.New.GetMove().GetTarget())
	}
}
