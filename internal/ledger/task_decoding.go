package ledger

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// RunWithDecodedTasks calls run while the cache holds tasks, which are the present records of live tasks, so that run decodes none of them again.
func (s *State) RunWithDecodedTasks(tasks []*ledgerpb.Task, run func()) {
	cachedIDs := make([]uint64, 0, len(tasks))
	for chunk := range slices.Chunk(tasks, PrefetchCount) {
		hashes := make([]uint64, 0, PrefetchCount)
		for _, task := range chunk {
			hashes = append(hashes, hashindex.HashNumber(task.Id))
		}
		s.tasks.byID.Prefetch(hashes)
		for _, task := range chunk {
			if entry := s.tasks.findEntry(task.Id); entry.decoded == nil {
				entry.decoded, cachedIDs = task, append(cachedIDs, task.Id)
				s.tasks.decodedCount++
			}
		}
	}
	run()
	for _, id := range cachedIDs {
		if entry := s.tasks.findEntry(id); entry != nil {
			s.tasks.evictEntry(entry)
		}
	}
}
