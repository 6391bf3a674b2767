package store

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A requeued task becomes live again under its id, although tableExpiry already lists its rows.
// Those lists are not edited. Its row in tableRequeues has the time from which a list is valid for it.

// reopenTask undoes the end of transaction.RequeuedTask.
func (w *writer) reopenTask(transaction *ledgerpb.Transaction) {
	finished := transaction.RequeuedTask
	for _, table := range finishedTables {
		w.rows.delete(makeNumberKey(table, finished.Id))
	}
	w.rows.putRecord(makeNumberKey(tableReplacedTasks, finished.Id, uint64(finished.RequeueCount)), ledger.GetRequeuedTask(transaction))
	// A release that did not replicate expiry may have deleted the task on this replica alone.
	w.addRequestKey(finished)
	usage := w.usage.countTask(finished, -1)
	for _, task := range transaction.Tasks {
		if task.Id == finished.Id {
			removeHistory(usage, ledger.ReplaceSpec(finished, task.Spec))
		}
	}
	w.expiry.postponeTask(&w.rows, finished.Id, math.MaxInt64)
}

// ListReplacedTasks returns the final records of the task with the given id that requeues have replaced, oldest first and without specs.
func (s *Store) ListReplacedTasks(id uint64, page Page) ([]*ledgerpb.Task, []byte, error) {
	return listRows(s, makeNumberKey(tableReplacedTasks, id), page, decodeRow[ledgerpb.Task](s))
}

// postponeTask makes expiry ignore the task in the lists up to time.
func (e *expiryTable) postponeTask(rows *rowBuffer, id uint64, time int64) {
	e.postponedUntil[id] = time
	rows.put(makeNumberKey(tableRequeues, id), binary.BigEndian.AppendUint64(nil, uint64(time)))
}

// isPostponed reports whether a list must keep the row with key, which ends with a task's id. The last list of a requeued task is in tableExpiry.
func (e *expiryTable) isPostponed(key []byte, listKey expiryListKey) bool {
	until, isRequeued := e.postponedUntil[parseLastNumber(key)]
	return isRequeued && (listKey.table != tableExpiry || listKey.time <= until)
}

func (s *Store) loadPostponements() (map[uint64]int64, error) {
	times := map[uint64]int64{}
	return times, s.scanRows(makeNumberKey(tableRequeues), nil, func(key, value []byte) (bool, error) {
		times[parseLastNumber(key)] = int64(parseLastNumber(value))
		return true, nil
	})
}

// readRequeuedTask reads one snapshot of taskTables, and so finds a task that a requeue moves against their order.
func (s *Store) readRequeuedTask(id uint64) (task *ledgerpb.Task, err error) {
	err = s.readSnapshot(listTableBounds(taskTables, id), func(iterators []*pebble.Iterator) (err error) {
		for index, iterator := range iterators {
			if iterator.SeekGE(makeNumberKey(taskTables[index], id)) {
				task, err = s.decodeTask(id, iterator.Value())
				break
			}
		}
		return err
	})
	return task, err
}

// getPredecessor returns the record that the task with the given index in the change's transaction replaces, or nil.
func getPredecessor(change *ledger.Change, index int) *ledgerpb.Task {
	if requeued := ledger.GetRequeuedTask(change.Transaction); requeued != nil && requeued.Id == change.Transaction.Tasks[index].Id {
		return requeued
	}
	return change.Tasks[index].Old
}
