package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// DefaultTaskRetention applies when the policy sets none.
const DefaultTaskRetention = ledger.DefaultTaskRetention * time.Millisecond

const (
	pointerMargin = ledger.PointerMargin * time.Millisecond
	// minimumExpiredKeys is how many more keys a write may delete than it schedules for deletion.
	minimumExpiredKeys = 8192
	// expiryRowBytes is the size at which a row takes no more tasks.
	expiryRowBytes = 256 << 10
)

// prefixedTables can have several rows for one task id.
var prefixedTables = []byte{tableDecisions, tableReplacedTasks, tableSpecs}

func getRetention(policy *ledgerpb.Policy) int64 {
	return ledger.GetTaskRetention(policy)
}

// expiryTable deletes the rows of expired tasks. Each replica does so at its own pace, and its reads omit those tasks meanwhile.
// Each row of the table lists the keys of tasks that finished in one second of
// one write, so expiry reads no task. One prefix stands for a task's rows in each of prefixedTables.
type expiryTable struct {
	// newRows holds the lists of the write in progress.
	newRows     map[expiryListKey][][]byte
	newKeyCount int
	// A cursor precedes the first row of its table, and skips the tombstones of earlier ones.
	cursors map[byte][]byte
	// postponedUntil holds tableRequeues.
	postponedUntil map[uint64]int64
	// feedFloor is the last sequence that the change feed has discarded.
	feedFloor uint64
}

type expiryListKey struct {
	table byte
	time  int64
}

func (e *expiryTable) addTask(task *ledgerpb.Task, table byte, mayHaveSpecRow bool, now int64) {
	if task.Status == ledgerpb.Status_STATUS_FORWARDED {
		// A pointer must outlive the task that it points to, which ends near its deadline.
		now = max(now, task.Spec.GetDeadline()) + pointerMargin.Milliseconds()
	}
	const second = 1000
	listKey := expiryListKey{tableTaskExpiry, now + second - now%second}
	if ledger.LeadsToOutputs(task) {
		listKey.table = tableExpiry
	}
	if e.newRows == nil {
		e.newRows = map[expiryListKey][][]byte{}
	}
	lists := e.newRows[listKey]
	if len(lists) == 0 || len(lists[len(lists)-1]) >= expiryRowBytes {
		lists = append(lists, nil)
		e.newRows[listKey] = lists
	}
	addKey := func(key []byte) {
		lists[len(lists)-1] = protowire.AppendBytes(lists[len(lists)-1], key)
		e.newKeyCount++
	}
	addKey(appendRequestKey(make([]byte, 0, usualKeyBytes), task))
	addKey(makeNumberKey(table, task.Id))
	for key := range listTermKeys(task, getStateTerms(task), task.Status != ledgerpb.Status_STATUS_FORWARDED) {
		addKey(key)
	}
	if mayHaveSpecRow {
		addKey(makeNumberKey(tableSpecs, task.Id))
	}
	if task.Decision.GetVersion() > 1 {
		addKey(makeNumberKey(tableDecisions, task.Id))
	}
	if task.RequeueCount > 0 {
		addKey(makeNumberKey(tableReplacedTasks, task.Id))
		addKey(makeNumberKey(tableRequeues, task.Id))
	}
}

// addRows completes the write that ends with the given sequence.
func (e *expiryTable) addRows(rows *rowBuffer, sequence uint64) {
	for listKey, lists := range e.newRows {
		for part, keys := range lists {
			rows.put(makeNumberKey(listKey.table, uint64(listKey.time), sequence, uint64(part)), keys)
		}
	}
	clear(e.newRows)
	e.newKeyCount = 0
}

// deleteExpired deletes a bounded number of the tasks that table lists before limitTime.
func (e *expiryTable) deleteExpired(db *pebble.DB, rows *rowBuffer, table byte, limitTime int64) (err error) {
	upperBound := makeNumberKey(table, uint64(max(0, limitTime)))
	// The cursor is beyond limitTime after a rewind of the ledger's time.
	if e.cursors[table] == nil || bytes.Compare(e.cursors[table], upperBound) >= 0 {
		e.cursors[table] = makeNumberKey(table)
	}
	lists, err := db.NewIter(&pebble.IterOptions{LowerBound: e.cursors[table], UpperBound: upperBound})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lists.Close()) }()
	rowLimit := len(rows.rows) + 4*e.newKeyCount + minimumExpiredKeys
	for lists.First(); lists.Valid() && len(rows.rows) < rowLimit; lists.Next() {
		key := bytes.Clone(lists.Key())
		e.cursors[table] = key
		rows.delete(key)
		time, sequence := binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[1+numberBytes:])
		if table == tableSpecExpiry {
			sequence = time
		}
		if err := e.deleteListedKeys(db, rows, lists.Value(), expiryListKey{table, int64(time)}, sequence); err != nil {
			return fmt.Errorf("expiry row %x: %w", key, err)
		}
	}
	return nil
}

// deleteListedKeys deletes the keys of tasks that finished by sequence. A spec stays while the change feed has records that omit it.
func (e *expiryTable) deleteListedKeys(db *pebble.DB, rows *rowBuffer, keys []byte, listKey expiryListKey, sequence uint64) (err error) {
	prefixed, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, prefixed.Close()) }()
	for len(keys) > 0 && prefixed.Error() == nil {
		key, length := protowire.ConsumeBytes(keys)
		if length < 0 {
			return protowire.ParseError(length)
		}
		keys = keys[length:]
		if e.isPostponed(key, listKey) {
			continue
		}
		if bytes.HasPrefix(key, []byte{tableRequeues}) {
			delete(e.postponedUntil, parseLastNumber(key))
		}
		if len(key) == 0 || !slices.Contains(prefixedTables, key[0]) {
			rows.delete(key)
			continue
		}
		prefixed.SetBounds(key, makeUpperBound(key))
		if key[0] == tableSpecs && sequence > e.feedFloor && prefixed.First() {
			rows.put(makeNumberKey(tableSpecExpiry, sequence, parseLastNumber(key)), protowire.AppendBytes(nil, key))
			continue
		}
		for prefixed.First(); prefixed.Valid(); prefixed.Next() {
			rows.delete(prefixed.Key())
		}
	}
	return nil
}
