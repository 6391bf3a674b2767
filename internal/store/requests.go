package store

import (
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// FindRequests returns the live tasks, finished tasks and pointers that have one of keys.
func (s *Store) FindRequests(keys []*ledgerpb.TaskKey) (tasks []*ledgerpb.Task, err error) {
	requestKeys := make([]RequestKey, len(keys))
	for index, key := range keys {
		requestKeys[index] = RequestKey{key.GetTenant(), key.GetRequestId()}
	}
	err = s.visitTaskIDs(requestKeys, func(_ int, id uint64) error {
		task, err := s.readTask(taskTables, id)
		if task != nil {
			tasks = append(tasks, task)
		}
		return err
	})
	return tasks, err
}

// ListSlotRequests returns the live tasks, finished tasks and pointers in the slots for which isSelected
// is true. It may return one twice. It scans the records, which is far cheaper than a random read of each.
func (s *Store) ListSlotRequests(isSelected []bool, page Page) ([]*ledgerpb.Task, []byte, error) {
	tasks, nextToken, err := s.scanTaskPage(taskTables, page, func(id uint64, record []byte) (*ledgerpb.Task, error) {
		tenant, requestID := ledger.FieldScanner{Data: record, Number: ledger.TaskTenantField}, ledger.FieldScanner{Data: record, Number: ledger.TaskRequestIDField}
		if index := slot.Compute(string(tenant.ScanNext()), string(requestID.ScanNext())); index >= len(isSelected) || !isSelected[index] {
			return nil, nil
		}
		return s.decodeTask(id, record)
	})
	if err != nil {
		return nil, nil, err
	}
	return tasks, nextToken, s.replaceSuperseded(tasks)
}

// replaceSuperseded replaces each of tasks by the newest record with its request ID.
func (s *Store) replaceSuperseded(tasks []*ledgerpb.Task) error {
	keys := make([]RequestKey, len(tasks))
	for index, task := range tasks {
		keys[index] = RequestKey{task.Tenant, task.RequestId}
	}
	return s.visitTaskIDs(keys, func(index int, id uint64) error {
		if id <= tasks[index].Id {
			return nil
		}
		newest, err := s.readTask(taskTables, id)
		if newest != nil {
			tasks[index] = newest
		}
		return err
	})
}
