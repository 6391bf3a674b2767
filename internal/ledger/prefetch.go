package ledger

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/prefetch"
)

// PrefetchCount is the number of tasks whose records and cells fit in a core's own cache with room to spare.
const PrefetchCount = 32

// PrefetchTasks loads into the processor's caches what a change to each of the
// first PrefetchCount tasks reads. Each loop follows one level of pointers.
func (s *State) PrefetchTasks(ids []uint64) (sink prefetch.Sink) {
	tasks := make([]*ledgerpb.Task, 0, PrefetchCount)
	for _, id := range ids[:min(len(ids), PrefetchCount)] {
		if task := s.tasks[id]; task != nil {
			tasks = append(tasks, task)
		}
	}
	for _, task := range tasks {
		sink += prefetch.Struct(task)
	}
	for _, task := range tasks {
		sink += prefetch.Struct(task.Spec) + prefetch.Struct(task.Decision) + prefetch.Slice(task.Reservation) +
			prefetch.String(task.Tenant) + prefetch.String(task.RequestId) + prefetch.String(task.Cell)
	}
	for _, task := range tasks {
		for _, segment := range task.Reservation {
			sink += prefetch.Struct(segment)
		}
	}
	return sink + s.PrefetchIndexes(tasks)
}

// PrefetchIndexes loads the request index entries and the cells of the first PrefetchCount records.
func (s *State) PrefetchIndexes(tasks []*ledgerpb.Task) (sink prefetch.Sink) {
	tasks = tasks[:min(len(tasks), PrefetchCount)]
	for _, task := range tasks {
		sink += prefetch.Sink(s.taskIDs[tenantKey{task.Tenant, task.RequestId}])
	}
	cells := make([]*Cell, 0, PrefetchCount)
	for _, task := range tasks {
		if cell := s.cells[task.Cell]; cell != nil {
			cells = append(cells, cell)
		}
	}
	for _, cell := range cells {
		sink += prefetch.Struct(cell)
	}
	for _, cell := range cells {
		sink += prefetch.Struct(cell.Record) + prefetch.Slice(cell.Timeline.Steps(0)) + prefetch.Slice(cell.tasks.ids) + prefetch.Slice(cell.tasks.records)
	}
	for _, cell := range cells {
		sink += prefetch.Struct(cell.Record.Telemetry) + prefetch.Struct(cell.Record.Agent)
	}
	return sink
}
