package ledger

import (
	"slices"
	"unsafe"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// These numbers of functions share the cells' part of LoadStored, and of EndStoredTasks.
const cellPartitionCount, timelinePartitionCount = 2, 16

// StoredRecords is a part of the live records of a store. The last part has no EncodedTasks.
type StoredRecords struct {
	*ledgerpb.Transaction
	// EncodedTasks, if not nil, is parallel to Tasks. The transaction then has nothing but unfinished tasks that the state lacks,
	// and those come from a TaskDecoder.
	EncodedTasks []string
}

// HasLargeSpec reports whether the task at index stays decoded in the state. Its encoding may then lack its spec.
func (r StoredRecords) HasLargeSpec(index int) bool {
	return !isCompactable(r.Tasks[index], viewBytes(r.EncodedTasks[index]))
}

// DecodeStoredTask decodes a task with few allocations. Its Spec is nil if the record omits that.
func DecodeStoredTask(encoded string) (*ledgerpb.Task, error) {
	return new(taskParts).decodeStoredTask(encoded)
}

func (p *taskParts) decodeStoredTask(encoded string) (*ledgerpb.Task, error) {
	task, err := p.decodeTask(viewBytes(encoded))
	if !HasSpec(viewBytes(encoded)) {
		task.Spec = nil
	}
	return task, err
}

// TaskDecoder decodes stored tasks into memory that it reuses. The zero value is valid.
type TaskDecoder struct {
	parts []taskParts
	tasks []*ledgerpb.Task
}

// DecodeTasks is DecodeStoredTask for each of encodedTasks. The next call overwrites the result, except tasks with a large spec.
func (d *TaskDecoder) DecodeTasks(encodedTasks []string) ([]*ledgerpb.Task, error) {
	if len(d.parts) < len(encodedTasks) {
		d.parts = make([]taskParts, len(encodedTasks))
	}
	d.tasks = d.tasks[:0]
	for index, encoded := range encodedTasks {
		parts := &d.parts[index]
		if len(encoded) > MaxInlineSpecBytes || !HasSpec(viewBytes(encoded)) {
			parts = &taskParts{}
		}
		*parts = taskParts{}
		task, err := parts.decodeStoredTask(encoded)
		if err != nil {
			return nil, err
		}
		d.tasks = append(d.tasks, task)
	}
	return d.tasks, nil
}

// viewBytes returns the bytes of text, for reading only.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// LoadStored is Load, and faster for encoded tasks. runAll must call each of its arguments, in any
// order or concurrently, and return once all have. They change different indexes.
// The result is nil for encoded tasks, and timelines are then unreadable until EndStoredTasks or other records.
func (s *State) LoadStored(records StoredRecords, runAll func(...func())) *Change {
	if records.EncodedTasks == nil {
		s.EndStoredTasks(runAll)
		return s.Load(records.Transaction)
	}
	if !s.isLoadingTasks {
		s.isLoadingTasks = true
		for cell := range s.Cells("") {
			cell.Timeline.BeginBatch(new([]timeline.Grant))
		}
	}
	parts := []func(){
		func() { s.tasks.insertByID(records) },
		func() { s.tasks.insertByRequest(records.Tasks) },
		func() {
			for _, task := range records.Tasks {
				s.replaceTaskQuota(nil, task)
			}
		},
	}
	for partition := range uint64(cellPartitionCount) {
		parts = append(parts, func() { s.addToCells(records.Tasks, partition) })
	}
	runAll(parts...)
	for _, task := range records.Tasks {
		s.replaceTaskStorage(nil, task)
	}
	s.sequence, s.time = records.Sequence, records.Time
	return nil
}

// EndStoredTasks completes the indexes of the encoded tasks that LoadStored has taken, if any.
func (s *State) EndStoredTasks(runAll func(...func())) {
	if !s.isLoadingTasks {
		return
	}
	s.isLoadingTasks = false
	cells := s.sortedCells.Values()
	var parts []func()
	for partition := range slices.Chunk(cells, len(cells)/timelinePartitionCount+1) {
		parts = append(parts, func() {
			for _, cell := range partition {
				cell.Timeline.EndBatch()
			}
		})
	}
	runAll(parts...)
}

// addToCells counts tasks on the cells of one partition.
func (s *State) addToCells(tasks []*ledgerpb.Task, partition uint64) {
	for _, task := range tasks {
		for _, name := range [...]string{task.Cell, task.Move.GetTarget()} {
			if name != "" && hashindex.HashName(name)%cellPartitionCount == partition {
				s.cells.Get(name).replaceTask(nil, task, false)
			}
		}
	}
}

func (t *taskTable) insertByID(records StoredRecords) {
	visitWithPrefetch(&t.byID, records.Tasks, func(task *ledgerpb.Task) uint64 { return hashindex.HashNumber(task.Id) }, func(index int, hash uint64) {
		if records.HasLargeSpec(index) {
			t.byID.Insert(hash, taskEntry{decoded: records.Tasks[index]})
		} else {
			t.byID.Insert(hash, taskEntry{encoded: records.EncodedTasks[index]})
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
