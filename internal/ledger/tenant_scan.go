package ledger

import (
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
)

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
