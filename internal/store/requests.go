package store

import (
	"bytes"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/slot"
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

// ListSlotRequests returns the live tasks, finished tasks and pointers in the slots for which isSelected is true.
func (s *Store) ListSlotRequests(isSelected []bool, page Page) ([]*ledgerpb.Task, []byte, error) {
	return listRows(s, makeNameKey(tableRequests), page, func(key, _ []byte) (*ledgerpb.Task, error) {
		tenant, rest := cutName(key[1:])
		requestID, _ := cutName(rest)
		if index := slot.Compute(tenant, requestID); index >= len(isSelected) || !isSelected[index] {
			return nil, nil
		}
		// A later record supersedes an earlier one with the same request ID.
		task, err := s.readRequest(RequestKey{tenant, requestID})
		if task.GetId() != parseLastNumber(key) {
			return nil, err
		}
		return task, err
	})
}

// cutName reverses appendName on the start of key.
func cutName(key []byte) (name string, rest []byte) {
	encoded, rest, _ := bytes.Cut(key, []byte{0})
	decoded := make([]byte, len(encoded))
	for index, value := range encoded {
		decoded[index] = value - 1
	}
	return string(decoded), rest
}
