package ledger

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// prefetchEncodings loads the entries and the encodings of the live tasks with ids.
func (t *taskTable) prefetchEncodings(ids []uint64) {
	hashes := make([]uint64, 0, PrefetchCount)
	for _, id := range ids {
		hashes = append(hashes, hashindex.HashNumber(id))
	}
	t.byID.Prefetch(hashes)
	for _, hash := range hashes {
		prefetch.String(t.byID.Find(hash, nil).encoded)
	}
}

// decodedTasks is a list of present records of live tasks.
type decodedTasks struct {
	tasks []*ledgerpb.Task
	// parts is parallel to tasks, and nil for a record that the table's cache had.
	parts []*taskParts
	// spareParts held tasks that only a plan has read. A step of a ramp decodes a whole cell to revise one task.
	spareParts []*taskParts
}

// takeParts returns parts that are zero, except for an empty map of labels.
func (d *decodedTasks) takeParts() *taskParts {
	last := len(d.spareParts) - 1
	if last < 0 {
		return &taskParts{}
	}
	parts := d.spareParts[last]
	d.spareParts = slices.Delete(d.spareParts, last, last+1)
	labels := parts.spec.Labels
	clear(labels)
	*parts = taskParts{}
	parts.spec.Labels = labels
	return parts
}

// decodeTasks appends the result of peek for each of ids, which are live, to decoded. Their cache misses overlap.
func (t *taskTable) decodeTasks(decoded *decodedTasks, ids []uint64) {
	for chunk := range slices.Chunk(ids, PrefetchCount) {
		t.prefetchEncodings(chunk)
		for _, id := range chunk {
			entry := t.findEntry(id)
			task, parts := entry.decoded, (*taskParts)(nil)
			if task == nil {
				parts = decoded.takeParts()
				task = parts.decodeLiveTask(entry.encoded)
			}
			decoded.tasks, decoded.parts = append(decoded.tasks, task), append(decoded.parts, parts)
		}
	}
}

// recycleExcept removes the tasks whose id is not in keptIDs, and reuses their storage. Nothing may refer to them any more.
func (d *decodedTasks) recycleExcept(keptIDs IDSet) {
	keptCount := 0
	for index, parts := range d.parts {
		if keptIDs.Contains(d.tasks[index].Id) {
			d.tasks[keptCount], d.parts[keptCount] = d.tasks[index], parts
			keptCount++
		} else if parts != nil {
			d.spareParts = append(d.spareParts, parts)
		}
	}
	d.truncate(keptCount)
}

func (d *decodedTasks) truncate(count int) {
	d.tasks, d.parts = slices.Delete(d.tasks, count, len(d.tasks)), slices.Delete(d.parts, count, len(d.parts))
}

// runWithDecoded calls run while the cache holds tasks, which are the present records of live tasks, so that run decodes none of them again.
func (t *taskTable) runWithDecoded(tasks []*ledgerpb.Task, run func()) {
	cachedIDs := make([]uint64, 0, 4*PrefetchCount)
	for _, task := range tasks {
		prefetch.Struct(&task.Id)
	}
	visitWithPrefetch(&t.byID, tasks, func(task *ledgerpb.Task) uint64 { return hashindex.HashNumber(task.Id) }, func(index int, hash uint64) {
		if entry := t.byID.Find(hash, nil); entry.decoded == nil {
			entry.decoded, cachedIDs = tasks[index], append(cachedIDs, tasks[index].Id)
			t.decodedCount++
		}
	})
	run()
	for _, id := range cachedIDs {
		if entry := t.findEntry(id); entry != nil {
			t.evictEntry(entry)
		}
	}
}
