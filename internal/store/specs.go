package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The records of a task may omit a large spec, which then has a row in tableSpecs.
// That row has the last spec. Each amendment has a further row, from which an earlier record gets its values.
const (
	// InlineFormatVersion is the version of a batch, and of a store, in which every task has its spec.
	// A store keeps it until it gets a batch of FormatVersion, so that release 0.1.0 can install its snapshots.
	InlineFormatVersion = 1
	// rowCostBytes is how much of a record counts as one more row of a scan.
	rowCostBytes = 4 << 10
	// assumedSpecBytes is what an omitted spec counts as.
	assumedSpecBytes = 64 << 10
)

// MayOmitSpecs reports whether the tasks of an encoded storepb.Batch may lack their specs.
func MayOmitSpecs(batch []byte) bool {
	version, _ := ledger.FindNumber(batch, ledger.BatchFormatVersionField)
	return version > InlineFormatVersion
}

// writeSpecs gives the large specs of commits their rows. It commits a batch of
// its own, because the records of unflushed tasks are visible before the write's batch.
func (s *Store) writeSpecs(w *writer, commits []Commit) error {
	batch := w.db.NewBatch()
	defer batch.Close()
	for _, commit := range commits {
		if !MayOmitSpecs(commit.Data) {
			continue
		}
		w.progress.FormatVersion = FormatVersion
		for _, change := range commit.Changes {
			encodedTasks := change.ScanTasks()
			for _, task := range change.Transaction.Tasks {
				if err := s.addSpec(w, batch, task, ledger.HasSpec(encodedTasks.ScanNext())); err != nil {
					return err
				}
			}
		}
	}
	w.unflushedBytes += batch.Len()
	return batch.Commit(pebble.NoSync)
}

// addSpec adds the row that the task's record, or a later one, needs. A task that was created in a batch of InlineFormatVersion has none yet.
func (s *Store) addSpec(w *writer, batch *pebble.Batch, task *ledgerpb.Task, isInline bool) (err error) {
	isFinished := ledger.IsFinished(task)
	if isInline && (isFinished || !ledger.IsLargeSpec(task.Spec)) {
		delete(w.liveSpecIDs, task.Id)
		return nil
	}
	key, hasRow := makeNumberKey(tableSpecs, task.Id), w.liveSpecIDs[task.Id]
	w.liveSpecIDs[task.Id] = true
	if isFinished {
		delete(w.liveSpecIDs, task.Id)
	}
	if !isInline && !hasRow {
		hasRow, err = s.readRecord(key, &ledgerpb.Spec{})
	}
	if err != nil || !isInline && hasRow {
		return err
	}
	if task.Spec.Original != nil {
		encoded, err := ledger.GetAmendment(task.Spec).MarshalVT()
		if err := errors.Join(err, batch.Set(makeAmendmentKey(task), encoded, nil)); err != nil {
			return err
		}
	}
	encoded, err := task.Spec.MarshalVT()
	return errors.Join(err, batch.Set(key, encoded, nil))
}

// makeAmendmentKey inverts the task's revision, so that a scan from the key finds the last amendment up to that revision first.
func makeAmendmentKey(task *ledgerpb.Task) []byte {
	return makeNumberKey(tableSpecs, task.Id, ^task.Revision)
}

// undoLaterAmendments gives the spec that restoreSpec has read the values that held in the task's revision.
func (s *Store) undoLaterAmendments(task *ledgerpb.Task) error {
	if task.Spec.Original == nil {
		return nil
	}
	amendment := task.Spec.Original
	err := s.scanRows(makeNumberKey(tableSpecs, task.Id), makeAmendmentKey(task), func(key, value []byte) (bool, error) {
		amendment = &ledgerpb.Amendment{}
		return false, s.decodeRecord(key, value, amendment)
	})
	ledger.ApplyAmendment(task.Spec, amendment)
	return err
}

// restoreSpec reads the spec of task if its record omitted that. It returns nil if the task has expired meanwhile.
func (s *Store) restoreSpec(task *ledgerpb.Task) (*ledgerpb.Task, error) {
	if task.Spec != nil {
		return task, nil
	}
	task.Spec = &ledgerpb.Spec{}
	if found, err := s.readRecord(makeNumberKey(tableSpecs, task.Id), task.Spec); !found {
		return nil, err
	}
	return task, s.undoLaterAmendments(task)
}

// restoreLiveSpecs is restoreSpec for tasks that cannot have expired.
func (s *Store) restoreLiveSpecs(tasks []*ledgerpb.Task) error {
	for _, task := range tasks {
		if restored, err := s.restoreSpec(task); err != nil {
			return err
		} else if restored == nil {
			return s.reportCorruption(fmt.Errorf("unfinished task %d has no spec", task.Id))
		}
	}
	return nil
}

// RestoreSpecs completes the tasks of tenant, or all if it is empty, in a
// transaction that ReadFeed returned. It returns the size of the specs that it read.
func (s *Store) RestoreSpecs(transaction *ledgerpb.Transaction, tenant string) (byteCount int, err error) {
	for _, task := range transaction.Tasks {
		if task.Spec != nil || tenant != "" && task.Tenant != tenant {
			continue
		}
		if restored, err := s.restoreSpec(task); err != nil {
			return 0, err
		} else if restored == nil {
			return 0, fmt.Errorf("task %d of transaction %d is no longer retained: %w", task.Id, transaction.Sequence, ErrCursorExpired)
		}
		byteCount += task.Spec.SizeVT()
	}
	return byteCount, nil
}

// computeRowCost returns for how many of a page's rows the decoding of a task's record counts.
func computeRowCost(record []byte) int {
	if !ledger.HasSpec(record) {
		return 1 + assumedSpecBytes/rowCostBytes
	}
	return 1 + len(record)/rowCostBytes
}
