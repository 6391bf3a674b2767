package ledger

import (
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobalt-orbital/umbra/internal/base/arena"
	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxDecodedTasks bounds the cache of decoded records, each of which takes about 900 bytes.
const maxDecodedTasks = 1 << 16

// taskTable holds the unfinished tasks, encoded as they are in the log.
//
// A decoded task is nine objects with pointers, and marking millions of those
// takes the garbage collector seconds. An encoded one is a quarter of the size,
// and one object that the collector does not scan. Most tasks are read only
// once, when they exit. Those that the planner reads again stay decoded in a cache.
type taskTable struct {
	byID hashindex.Table[taskEntry]
	// byRequest holds each task's id under HashRequest.
	byRequest hashindex.Table[uint64]
	// decodedCount counts the entries in the cache, and evictedPartition is where they were last dropped.
	decodedCount     int
	evictedPartition int
	// pendingEvictions counts the partitions that may have records that compact kept.
	pendingEvictions int
	parts            arena.Arena[taskParts]
	prefetchedIDs    []uint64
	isFollower       bool
}

// taskEntry is only decoded from put until compact, and otherwise decoded only while it is in the cache.
type taskEntry struct {
	encoded string
	decoded *ledgerpb.Task
}

// HashRequest returns a hash of a task's key that is valid within this process.
func HashRequest(tenant, requestID string) uint64 {
	return hashindex.HashNumber(hashindex.HashName(tenant)) ^ hashindex.HashName(requestID)
}

func (t *taskTable) findEntry(id uint64) *taskEntry {
	return t.byID.Find(hashindex.HashNumber(id), nil)
}

// get returns the task with the given id, or nil, and caches it.
func (t *taskTable) get(id uint64) *ledgerpb.Task {
	entry := t.findEntry(id)
	if entry == nil {
		return nil
	}
	if entry.decoded == nil {
		t.cacheEntry(entry, &taskParts{})
	}
	return entry.decoded
}

func (t *taskTable) cacheEntry(entry *taskEntry, parts *taskParts) {
	for t.decodedCount >= maxDecodedTasks {
		t.evictPartition()
	}
	entry.decoded = parts.decodeLiveTask(entry.encoded)
	t.decodedCount++
}

// evictUnreplaced drops the prefetched records that no transaction has replaced, which would keep their blocks of the arena.
func (t *taskTable) evictUnreplaced() {
	for _, id := range t.prefetchedIDs {
		if entry := t.findEntry(id); entry != nil {
			t.evictEntry(entry)
		}
	}
	t.prefetchedIDs = t.prefetchedIDs[:0]
}

func (t *taskTable) keepsDecoded() bool { return !t.isFollower && t.byID.Count() <= maxDecodedTasks }

// peek is get for a task that is unlikely to be read again.
func (t *taskTable) peek(id uint64) *ledgerpb.Task {
	entry := t.findEntry(id)
	if entry == nil {
		return nil
	}
	return LiveTask(*entry).Decode()
}

func (t *taskTable) evictPartition() {
	t.evictedPartition = (t.evictedPartition + 1) % hashindex.PartitionCount
	for entry := range t.byID.ScanPartition(t.evictedPartition) {
		t.evictEntry(entry)
	}
}

func (t *taskTable) evictEntry(entry *taskEntry) {
	if entry.decoded != nil && entry.encoded != "" {
		entry.decoded = nil
		t.decodedCount--
	}
}

// find returns the task with the given key, or nil.
func (t *taskTable) find(tenant, requestID string) *ledgerpb.Task {
	var task *ledgerpb.Task
	t.byRequest.Find(HashRequest(tenant, requestID), func(id uint64) bool {
		if candidate := t.peek(id); candidate.Tenant == tenant && candidate.RequestId == requestID {
			task = candidate
		}
		return task != nil
	})
	return task
}

// put adds or replaces task.
func (t *taskTable) put(task *ledgerpb.Task) {
	if entry := t.findEntry(task.Id); entry != nil {
		t.evictEntry(entry)
		*entry = taskEntry{decoded: task}
		return
	}
	t.byID.Insert(hashindex.HashNumber(task.Id), taskEntry{decoded: task})
	t.byRequest.Insert(HashRequest(task.Tenant, task.RequestId), task.Id)
}

// compact stores the encoding in place of the task, if that is still what put stored.
//
// While a leader's cache can hold every task it keeps the task too, which spares a limit cut
// from decoding them all. Any other table empties its cache once.
func (t *taskTable) compact(live EncodedTask) {
	entry := t.findEntry(live.id)
	if entry == nil || entry.decoded != live.task || entry.encoded != "" {
		return
	}
	entry.encoded = live.encoded
	if t.keepsDecoded() {
		t.decodedCount++
		t.pendingEvictions = hashindex.PartitionCount
		return
	}
	entry.decoded = nil
	if t.pendingEvictions > 0 {
		t.pendingEvictions--
		t.evictPartition()
	}
}

func (t *taskTable) remove(task *ledgerpb.Task) {
	t.evictEntry(t.findEntry(task.Id))
	t.byID.Delete(hashindex.HashNumber(task.Id), nil)
	t.byRequest.Delete(HashRequest(task.Tenant, task.RequestId), func(id uint64) bool { return id == task.Id })
}

// listIDs returns the ids in ascending order.
func (t *taskTable) listIDs() []uint64 {
	ids := make([]uint64, 0, t.byRequest.Count())
	for partitionIndex := range hashindex.PartitionCount {
		for id := range t.byRequest.ScanPartition(partitionIndex) {
			ids = append(ids, *id)
		}
	}
	slices.Sort(ids)
	return ids
}

// TaskPartitionCount is the number of parts in which ListTenantTaskIDs scans the live tasks. A task stays in its part.
const TaskPartitionCount = hashindex.PartitionCount

// HasTask reports whether the task with the given id is unfinished. It decodes nothing.
func (s *State) HasTask(id uint64) bool { return s.tasks.findEntry(id) != nil }

// ListTenantTaskIDs returns the ids of the tenant's unfinished tasks in one partition, in ascending order. It decodes nothing.
func (s *State) ListTenantTaskIDs(partitionIndex int, tenant string) (ids []uint64) {
	for entry := range s.tasks.byID.ScanPartition(partitionIndex) {
		if task := entry.decoded; task != nil {
			if task.Tenant == tenant {
				ids = append(ids, task.Id)
			}
			continue
		}
		encoded := unsafe.Slice(unsafe.StringData(entry.encoded), len(entry.encoded)) // The scanner only reads it.
		if string((&FieldScanner{encoded, TaskTenantField}).ScanNext()) == tenant {
			// The id is the first field.
			id, _ := protowire.ConsumeVarint(encoded[protowire.SizeTag(TaskIDField):])
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
