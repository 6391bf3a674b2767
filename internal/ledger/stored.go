package ledger

import (
	"slices"
	"unsafe"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// cellPartitionCount functions share the cells' part of LoadStored. A long timeline makes that the largest part.
const cellPartitionCount = 4

// StoredRecords is a part of the live records of a store.
type StoredRecords struct {
	*ledgerpb.Transaction
	// EncodedTasks, if not nil, is parallel to Tasks. The transaction then has nothing but unfinished tasks that the state lacks.
	EncodedTasks []string
}

// HasLargeSpec reports whether the task at index stays decoded in the state. Its encoding may then lack its spec.
func (r StoredRecords) HasLargeSpec(index int) bool {
	return !isCompactable(r.Tasks[index], viewBytes(r.EncodedTasks[index]))
}

// DecodeStoredTask decodes a task with few allocations. Its Spec is nil if the record omits that.
func DecodeStoredTask(encoded string) (*ledgerpb.Task, error) {
	task, err := new(taskParts).decodeTask(viewBytes(encoded))
	if !HasSpec(viewBytes(encoded)) {
		task.Spec = nil
	}
	return task, err
}

// viewBytes returns the bytes of text, for reading only.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// LoadStored is Load, and faster for encoded tasks. runAll must call each of its arguments, in any
// order or concurrently, and return once all have. They change different indexes. The result has no Encoded.
func (s *State) LoadStored(records StoredRecords, runAll func(...func())) *Change {
	if records.EncodedTasks == nil {
		return s.Load(records.Transaction)
	}
	parts := []func(){
		func() { s.tasks.insertByID(records) },
		func() { s.tasks.insertByRequest(records.Tasks) },
	}
	for partition := range uint64(cellPartitionCount) {
		parts = append(parts, func() { s.addToCells(records.Tasks, partition) })
	}
	runAll(parts...)
	change := &Change{Transaction: records.Transaction, Tasks: make([]Replacement[ledgerpb.Task], len(records.Tasks))}
	for index, task := range records.Tasks {
		s.replaceTaskStorage(nil, task)
		change.Tasks[index].New = task
	}
	s.sequence, s.time = records.Sequence, records.Time
	return change
}

// addToCells counts tasks on the cells of one partition.
func (s *State) addToCells(tasks []*ledgerpb.Task, partition uint64) {
	for _, task := range tasks {
		for _, name := range [...]string{task.Cell, task.Move.GetTarget()} {
			if name != "" && hashindex.HashName(name)%cellPartitionCount == partition {
				cell := s.cells.Get(name)
				cell.countTask(task, 1)
				cell.taskIDs.Add(task.Id)
			}
		}
	}
}

func (t *taskTable) insertByID(records StoredRecords) {
	visitWithPrefetch(&t.byID, records.Tasks, func(task *ledgerpb.Task) uint64 { return hashindex.HashNumber(task.Id) }, func(index int, hash uint64) {
		task, encoded := records.Tasks[index], records.EncodedTasks[index]
		t.byID.Insert(hash, taskEntry{decoded: task})
		if !records.HasLargeSpec(index) {
			t.compact(EncodedTask{task.Id, task, encoded})
		}
	})
}

func (t *taskTable) insertByRequest(tasks []*ledgerpb.Task) {
	visitWithPrefetch(&t.byRequest, tasks, func(task *ledgerpb.Task) uint64 { return HashRequest(task.Tenant, task.RequestId) }, func(index int, hash uint64) {
		t.byRequest.Insert(hash, tasks[index].Id)
	})
}

// visitWithPrefetch calls visit for each task, after its slot of table has been prefetched.
func visitWithPrefetch[V any](table *hashindex.Table[V], tasks []*ledgerpb.Task, computeHash func(*ledgerpb.Task) uint64, visit func(index int, hash uint64)) {
	hashes, index := make([]uint64, 0, PrefetchCount), 0
	for chunk := range slices.Chunk(tasks, PrefetchCount) {
		hashes = hashes[:0]
		for _, task := range chunk {
			hashes = append(hashes, computeHash(task))
		}
		table.Prefetch(hashes)
		for _, hash := range hashes {
			visit(index, hash)
			index++
		}
	}
}

// StartedTasks yields the tasks of Tasks that have an instance. It decodes no other task.
func (c *Cell) StartedTasks(yield func(*ledgerpb.Task) bool) {
	if c.JobCount+c.MoveCount == 0 {
		return
	}
	for _, id := range c.taskIDs {
		if c.state.tasks.findEntry(id).isStarted() && !yield(c.state.Task(id)) {
			return
		}
	}
}

func (e *taskEntry) isStarted() bool {
	if e.decoded != nil {
		return IsStarted(e.decoded)
	}
	status, _ := FindNumber(viewBytes(e.encoded), TaskStatusField)
	return ledgerpb.Status(status) == ledgerpb.Status_STATUS_STARTED
}
