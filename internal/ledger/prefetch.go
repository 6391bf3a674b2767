package ledger

import (
	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// PrefetchCount is the number of tasks that are prefetched together.
	PrefetchCount = prefetch.ChunkLength
	// prefetchedSteps of a timeline cover most changes. The processor foresees a longer scan by itself.
	prefetchedSteps = 8
	// prefetchedIDs of a cell's tasks are the oldest, which exit first.
	prefetchedIDs = 64
)

// PrefetchKeys holds the hashes under which the indexes have the tasks that are about to change.
type PrefetchKeys struct {
	IDs, Requests, Tenants, Cells []uint64
}

// Reset empties the lists, and keeps their storage.
func (k *PrefetchKeys) Reset() {
	*k = PrefetchKeys{k.IDs[:0], k.Requests[:0], k.Tenants[:0], k.Cells[:0]}
}

// AddRequest adds the keys of a task that has no cell yet.
func (k *PrefetchKeys) AddRequest(id, tenantHash, requestHash uint64) {
	k.IDs = append(k.IDs, hashindex.HashNumber(id))
	k.Requests = append(k.Requests, requestHash)
	k.Tenants = append(k.Tenants, tenantHash)
}

// AddTask adds the keys of task.
func (k *PrefetchKeys) AddTask(task *ledgerpb.Task) {
	k.AddRequest(task.Id, hashindex.HashName(task.Tenant), HashRequest(task.Tenant, task.RequestId))
	k.Cells = append(k.Cells, hashindex.HashName(task.Cell))
}

// PrefetchTasks decodes the live tasks among ids, which are about to be replaced, and adds them to keys. Each loop follows one level of pointers.
func (s *State) PrefetchTasks(ids []uint64, keys *PrefetchKeys) {
	s.tasks.evictUnreplaced()
	hashes := make([]uint64, 0, PrefetchCount)
	for _, id := range ids {
		hashes = append(hashes, hashindex.HashNumber(id))
	}
	s.tasks.byID.Prefetch(hashes)
	entries := make([]*taskEntry, 0, PrefetchCount)
	for _, hash := range hashes {
		if entry := s.tasks.byID.Find(hash, nil); entry != nil {
			entries = append(entries, entry)
		}
	}
	for _, entry := range entries {
		if entry.decoded != nil {
			prefetch.Struct(entry.decoded)
		} else {
			prefetch.String(entry.encoded)
		}
	}
	for _, entry := range entries {
		if task := entry.decoded; task != nil {
			prefetch.Struct(task.Spec)
			prefetch.Struct(task.Decision)
			prefetch.Slice(task.Reservation)
			prefetch.String(task.RequestId)
		}
	}
	for _, entry := range entries {
		if entry.decoded == nil {
			s.tasks.cacheEntry(entry, s.tasks.parts.Allocate(s.KeepsTasksDecoded()))
			s.tasks.prefetchedIDs = append(s.tasks.prefetchedIDs, entry.decoded.Id)
		}
		keys.AddTask(entry.decoded)
	}
}

// PrefetchIndexes loads into the processor's caches the index entries and the cells under keys.
func (s *State) PrefetchIndexes(keys *PrefetchKeys) {
	cells := s.cells.Prefetch(keys.Cells, make([]*Cell, 0, PrefetchCount))
	prefetch.Structs(s.heldQuotas.Prefetch(keys.Tenants, make([]*QuotaAmount, 0, PrefetchCount)))
	s.tasks.byID.Prefetch(keys.IDs)
	s.tasks.byRequest.Prefetch(keys.Requests)
	prefetch.Structs(cells)
	for _, cell := range cells {
		cell.Timeline.Prefetch(prefetchedSteps)
		prefetch.Slice(cell.taskIDs[:min(len(cell.taskIDs), prefetchedIDs)])
	}
}

func (s *State) prefetchCompaction(tasks []EncodedTask) {
	hashes := make([]uint64, 0, PrefetchCount)
	for _, task := range tasks {
		hashes = append(hashes, hashindex.HashNumber(task.id))
	}
	s.tasks.byID.Prefetch(hashes)
}
