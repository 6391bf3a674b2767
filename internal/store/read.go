package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// message is a pointer to the record type R.
type message[R any] interface {
	*R
	proto.Message
}

// Lookup is the result of FindFinishedTasks.
type Lookup struct {
	// Tasks reflects at least the transactions up to Sequence.
	Sequence uint64
	// Tasks is parallel to the keys, and holds nil for a live or unknown task.
	Tasks []*ledgerpb.Task
	// Dependencies may hold the results of a later FindDependencies, including the nil ones.
	Dependencies map[RequestKey]*ledgerpb.Task
}

// RequestKey identifies a task to its tenant.
type RequestKey struct{ Tenant, RequestID string }

// FindFinishedTasks looks up finished tasks and pointers. It skips a zero key.
func (s *Store) FindFinishedTasks(keys []RequestKey) (*Lookup, error) {
	lookup := &Lookup{Sequence: s.WrittenSequence(), Tasks: make([]*ledgerpb.Task, len(keys))}
	return lookup, s.visitTaskIDs(keys, func(index int, id uint64) error {
		task, err := s.readTask(finishedTables, id)
		if task != nil && ledger.IsFinished(task) {
			lookup.Tasks[index] = task
		}
		return err
	})
}

// FindTask returns the live task, finished task or pointer with the given key, or nil.
// A later read of its decisions or its object reflects at least the same transactions.
func (s *Store) FindTask(key RequestKey) (*ledgerpb.Task, error) {
	task, err := s.readRequest(key)
	if task != nil {
		// The record of an unflushed task may be from the write in progress.
		err = s.waitForWatermark(context.Background(), &s.written, s.unflushed.getSequence())
	}
	return task, err
}

// readRequest is FindTask without its guarantee for later reads.
func (s *Store) readRequest(key RequestKey) (task *ledgerpb.Task, err error) {
	err = s.visitTaskIDs([]RequestKey{key}, func(_ int, id uint64) (err error) {
		task, err = s.readTask(taskTables, id)
		return err
	})
	return task, err
}

// FindObject returns the object with the given id, or nil.
func (s *Store) FindObject(id uint64) (*ledgerpb.Object, error) {
	object := &ledgerpb.Object{}
	if found, err := s.readRecord(makeNumberKey(tableObjects, id), object); !found {
		return nil, err
	}
	return object, nil
}

// ListDecisions returns the decisions of a task that FindTask returned, oldest first.
func (s *Store) ListDecisions(task *ledgerpb.Task) ([]*ledgerpb.Decision, error) {
	if task.Decision == nil {
		return nil, nil
	}
	// The versions have a gap if the ledger was restored from a backup.
	var decisions []*ledgerpb.Decision
	err := s.scanRows(makeNumberKey(tableDecisions, task.Id), nil, func(key, value []byte) (bool, error) {
		if parseLastNumber(key) >= task.Decision.Version {
			return false, nil
		}
		decisions = append(decisions, &ledgerpb.Decision{})
		return true, s.decodeRecord(key, value, decisions[len(decisions)-1])
	})
	// Without its first version, the task has expired since it was read.
	decisions = append(decisions, task.Decision)
	if err != nil || decisions[0].Version != 1 {
		return nil, err
	}
	return decisions, nil
}

// visitTaskIDs calls visit with the newest task id of each key that has one.
func (s *Store) visitTaskIDs(keys []RequestKey, visit func(index int, id uint64) error) (err error) {
	var candidates []int
	filter, buffer := s.filter.Load(), make([]byte, 0, usualKeyBytes)
	for index, key := range keys {
		if key != (RequestKey{}) && filter.mayContain(appendRequestPrefix(buffer, key.Tenant, key.RequestID)) {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	if err := s.acquireDatabase(); err != nil {
		return err
	}
	defer s.users.Done()
	iterator, err := s.db.NewIter(&pebble.IterOptions{
		LowerBound: []byte{tableRequests}, UpperBound: []byte{tableRequests + 1}, UseL6Filters: true,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.checkReadError(iterator.Close())) }()
	var prefix []byte
	for _, index := range candidates {
		prefix = appendRequestPrefix(prefix[:0], keys[index].Tenant, keys[index].RequestID)
		var id uint64
		for iterator.SeekPrefixGE(prefix); iterator.Valid(); iterator.Next() {
			id = parseLastNumber(iterator.Key())
		}
		// The next seek would clear the error.
		if err := iterator.Error(); err != nil {
			return err
		}
		if id != 0 {
			if err := visit(index, id); err != nil {
				return err
			}
		}
	}
	return nil
}

// readTask returns the task with the given id if it is unflushed or in one of tables, or nil.
// It searches in the order in which a task moves, so it finds one that moves meanwhile.
func (s *Store) readTask(tables []byte, id uint64) (*ledgerpb.Task, error) {
	if record := s.unflushed.findRecord(id); record != nil {
		return s.decodeTask(id, record)
	}
	task := &ledgerpb.Task{}
	for _, table := range tables {
		if found, err := s.readRecord(makeNumberKey(table, id), task); err != nil {
			return nil, err
		} else if found {
			return s.completeTask(task)
		}
	}
	if len(tables) == len(taskTables) {
		return s.readRequeuedTask(id)
	}
	return nil, nil
}

// decodeTask returns nil if the task has expired.
func (s *Store) decodeTask(id uint64, record []byte) (*ledgerpb.Task, error) {
	task := &ledgerpb.Task{}
	if err := task.UnmarshalVT(record); err != nil {
		return nil, s.reportCorruption(fmt.Errorf("task %d: %w", id, err))
	}
	return s.completeTask(task)
}

// completeTask gives a stored task its spec. It returns nil if the task has expired, even if its rows still exist.
func (s *Store) completeTask(task *ledgerpb.Task) (*ledgerpb.Task, error) {
	task, err := s.restoreSpec(task)
	if task == nil || s.cutoffs.Load().HasExpired(task) {
		return nil, err
	}
	return task, err
}

func (s *Store) readProgress() (*storepb.Progress, error) {
	progress := &storepb.Progress{FormatVersion: InlineFormatVersion}
	if _, err := s.readRecord(makeNumberKey(tableProgress), progress); err != nil {
		return nil, err
	}
	return progress, checkFormatVersion(progress)
}

func checkFormatVersion(progress *storepb.Progress) error {
	if progress.FormatVersion < InlineFormatVersion || progress.FormatVersion > FormatVersion {
		return fmt.Errorf("store has version=%d, expected 1 to %d: %w", progress.FormatVersion, FormatVersion, ErrUnsupportedFormat)
	}
	return nil
}

// readRecord decodes a row into record. found is false after an error.
func (s *Store) readRecord(key []byte, record proto.Message) (found bool, err error) {
	if err := s.acquireDatabase(); err != nil {
		return false, err
	}
	defer s.users.Done()
	return s.readRecordFrom(s.db, key, record)
}

func (s *Store) readRecordFrom(reader pebble.Reader, key []byte, record proto.Message) (found bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, s.checkReadError(err)
	}
	defer closer.Close()
	err = s.decodeRecord(key, value, record)
	return err == nil, err
}

func (s *Store) decodeRecord(key, value []byte, record proto.Message) (err error) {
	if generated, ok := record.(interface{ UnmarshalVT([]byte) error }); ok {
		err = generated.UnmarshalVT(value)
	} else {
		err = proto.Unmarshal(value, record)
	}
	if err != nil {
		return s.reportCorruption(fmt.Errorf("row %x: %w", key, err))
	}
	return nil
}

// scanRows visits, until visit returns false, the rows with the given prefix whose key is at least start.
func (s *Store) scanRows(prefix, start []byte, visit func(key, value []byte) (bool, error)) error {
	if err := s.acquireDatabase(); err != nil {
		return err
	}
	defer s.users.Done()
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: makeUpperBound(prefix)})
	if err != nil {
		return err
	}
	if bytes.Compare(start, prefix) < 0 {
		start = prefix
	}
	for iterator.SeekGE(start); iterator.Valid(); iterator.Next() {
		var isContinuing bool
		isContinuing, err = visit(iterator.Key(), iterator.Value())
		if !isContinuing || err != nil {
			break
		}
	}
	return errors.Join(err, s.checkReadError(iterator.Close()))
}

// scanRecords visits every record of a table.
func scanRecords[R any, M message[R]](s *Store, table byte, visit func(M)) error {
	return s.scanRows(makeNumberKey(table), nil, func(key, value []byte) (bool, error) {
		record := M(new(R))
		if err := s.decodeRecord(key, value, record); err != nil {
			return false, err
		}
		visit(record)
		return true, nil
	})
}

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
