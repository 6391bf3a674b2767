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

// appendPeeked appends the result of peek for each of ids, which are live. Their cache misses overlap.
func (t *taskTable) appendPeeked(tasks []*ledgerpb.Task, ids []uint64) []*ledgerpb.Task {
	for chunk := range slices.Chunk(ids, PrefetchCount) {
		t.prefetchEncodings(chunk)
		for _, id := range chunk {
			tasks = append(tasks, t.peek(id))
		}
	}
	return tasks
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
