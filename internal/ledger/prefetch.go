package ledger

import (
	"github.com/kobalt-orbital/umbra/internal/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/prefetch"
)

// PrefetchCount is the number of tasks whose records and cells fit in a core's own cache with room to spare.
const PrefetchCount = 32

// PrefetchTasks decodes the tasks with the first PrefetchCount ids, and loads into the
// processor's caches what a change to each reads. Each loop follows one level of pointers.
func (s *State) PrefetchTasks(ids []uint64) (sink prefetch.Sink) {
	ids = ids[:min(len(ids), PrefetchCount)]
	for _, id := range ids {
		sink += s.tasks.byID.Prefetch(hashindex.HashNumber(id))
	}
	records := make([][]byte, 0, PrefetchCount)
	for _, id := range ids {
		if entry := s.tasks.findEntry(id); entry != nil {
			records = append(records, entry.encoded)
		}
	}
	for _, record := range records {
		sink += prefetch.Slice(record)
	}
	tasks := make([]*ledgerpb.Task, 0, PrefetchCount)
	for _, id := range ids {
		if task := s.tasks.get(id); task != nil {
			tasks = append(tasks, task)
		}
	}
	return sink + s.PrefetchIndexes(tasks)
}

// PrefetchIndexes loads the index entries and the cells of the first PrefetchCount records.
func (s *State) PrefetchIndexes(tasks []*ledgerpb.Task) (sink prefetch.Sink) {
	tasks = tasks[:min(len(tasks), PrefetchCount)]
	hashes := make([]uint64, 0, PrefetchCount)
	for _, task := range tasks {
		hashes = append(hashes, HashRequest(task.Tenant, task.RequestId))
	}
	for index, hash := range hashes {
		sink += s.tasks.byRequest.Prefetch(hash) + s.tasks.byID.Prefetch(hashindex.HashNumber(tasks[index].Id))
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
		sink += prefetch.Struct(cell.Record) + prefetch.Slice(cell.Timeline.Steps(0)) + prefetch.Slice(cell.taskIDs)
	}
	for _, cell := range cells {
		sink += prefetch.Struct(cell.Record.Telemetry) + prefetch.Struct(cell.Record.Agent)
	}
	return sink
}

// PrefetchSubmissions loads the index entries that the next new tasks get. hashes holds HashRequest of each.
func (s *State) PrefetchSubmissions(hashes []uint64) (sink prefetch.Sink) {
	for index, hash := range hashes {
		sink += s.tasks.byRequest.Prefetch(hash) + s.tasks.byID.Prefetch(hashindex.HashNumber(s.sequence+1+uint64(index)))
	}
	return sink
}
