package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// DefaultTaskRetention applies when the policy sets none.
const DefaultTaskRetention = 30 * 24 * time.Hour

// minimumExpiredKeys is how many more keys a write may delete than it schedules for deletion.
const minimumExpiredKeys = 8192

func getRetention(policy *ledgerpb.Policy) int64 {
	return cmp.Or(policy.TaskRetention, DefaultTaskRetention.Milliseconds())
}

// expiryTable deletes a finished task's rows one retention after it finished.
// Each row of the table lists the keys of the tasks that finished in one
// second of one write, so expiry reads nothing else.
type expiryTable struct {
	// newKeys holds the lists of the write in progress, by time.
	newKeys     map[int64][]byte
	newKeyCount int
	// cursor precedes the first row, and skips the tombstones of earlier ones.
	cursor []byte
}

func (e *expiryTable) addTask(task *ledgerpb.Task, now int64) {
	if task.Status == ledgerpb.Status_STATUS_FORWARDED {
		// A pointer must outlive the task that it points to, which ends by its deadline.
		now = max(now, task.Spec.GetDeadline())
	}
	const second = 1000
	now += second - now%second
	if e.newKeys == nil {
		e.newKeys = map[int64][]byte{}
	}
	keys := protowire.AppendBytes(e.newKeys[now], makeRequestKey(task.Tenant, task.RequestId, task.Id))
	keys = protowire.AppendBytes(keys, makeNumberKey(tableFinishedTasks, task.Id))
	e.newKeyCount += 2
	for version := uint64(1); version < task.Decision.GetVersion(); version++ {
		keys = protowire.AppendBytes(keys, makeNumberKey(tableDecisions, task.Id, version))
		e.newKeyCount++
	}
	e.newKeys[now] = keys
}

// addRows completes the write that ends with the given sequence.
func (e *expiryTable) addRows(rows *rowBuffer, sequence uint64) {
	for finishTime, keys := range e.newKeys {
		rows.put(makeNumberKey(tableExpiry, uint64(finishTime), sequence), keys)
	}
	clear(e.newKeys)
	e.newKeyCount = 0
}

// deleteExpired deletes a bounded number of the tasks that finished before limitTime.
func (e *expiryTable) deleteExpired(db *pebble.DB, rows *rowBuffer, limitTime int64) error {
	if e.cursor == nil {
		e.cursor = makeNumberKey(tableExpiry)
	}
	upperBound := makeNumberKey(tableExpiry, uint64(max(0, limitTime)))
	if bytes.Compare(e.cursor, upperBound) >= 0 {
		return nil
	}
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: e.cursor, UpperBound: upperBound})
	if err != nil {
		return err
	}
	remaining := 2*e.newKeyCount + minimumExpiredKeys
	for iterator.First(); iterator.Valid() && remaining > 0; iterator.Next() {
		e.cursor = bytes.Clone(iterator.Key())
		rows.delete(e.cursor)
		for keys := bytes.Clone(iterator.Value()); len(keys) > 0; remaining-- {
			key, length := protowire.ConsumeBytes(keys)
			if length < 0 {
				return errors.Join(fmt.Errorf("expiry row %x: %w", e.cursor, protowire.ParseError(length)), iterator.Close())
			}
			rows.delete(key)
			keys = keys[length:]
		}
	}
	return iterator.Close()
}
