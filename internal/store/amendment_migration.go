package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// amendmentMigration derives from the change feed the rows of amendments that commit c299a07 did not write.
// The feed has a large spec in a task's first record, and in each record that changes it.
type amendmentMigration struct {
	store *Store
	batch *pebble.Batch
	// lastValues holds, by task id, the values of the last large spec so far.
	lastValues map[uint64]*ledgerpb.Amendment
	// isOmitted holds the tasks with a later record that omits its spec.
	isOmitted map[uint64]bool
}

// migrateAmendments runs an amendmentMigration, unless this release has written the store last. The next write records that.
func (s *Store) migrateAmendments(w *writer) error {
	if w.progress.FormatVersion == InlineFormatVersion || w.progress.AmendmentSequence == w.progress.Sequence {
		return nil
	}
	migration := amendmentMigration{store: s, batch: w.db.NewBatch(), lastValues: map[uint64]*ledgerpb.Amendment{}, isOmitted: map[uint64]bool{}}
	defer migration.batch.Close()
	if err := s.scanRows(makeNumberKey(tableFeed), nil, func(key, batch []byte) (_ bool, err error) {
		transactions := ledger.FieldScanner{Data: batch, Number: ledger.BatchTransactionsField}
		for transaction := transactions.ScanNext(); transaction != nil; transaction = transactions.ScanNext() {
			tasks := ledger.FieldScanner{Data: transaction, Number: ledger.TransactionTasksField}
			for record := tasks.ScanNext(); record != nil && err == nil; record = tasks.ScanNext() {
				err = migration.addRecord(key, record)
			}
		}
		return true, err
	}); err != nil {
		return err
	}
	return migration.batch.Commit(pebble.NoSync)
}

func (m *amendmentMigration) addRecord(feedKey, record []byte) error {
	id, _ := ledger.FindNumber(record, ledger.TaskIDField)
	if !ledger.HasSpec(record) {
		m.isOmitted[id] = true
		return nil
	}
	if len(record) <= ledger.MaxInlineSpecBytes {
		return nil
	}
	task := &ledgerpb.Task{}
	if err := m.store.decodeRecord(feedKey, record, task); err != nil {
		return err
	}
	replaced, needsRow := m.lastValues[id], m.isOmitted[id] && task.Spec.Original != nil
	m.lastValues[id], m.isOmitted[id] = ledger.GetAmendment(task.Spec), false
	if !needsRow {
		return nil
	}
	if replaced == nil && task.Spec.Revision == 1 {
		replaced = task.Spec.Original
	}
	key := makeNumberKey(tableSpecs, id, task.Revision)
	hasRow, rowErr := m.store.readRecord(key, &ledgerpb.Amendment{})
	hasSpec, specErr := m.store.readRecord(makeNumberKey(tableSpecs, id), &ledgerpb.Spec{})
	if err := errors.Join(rowErr, specErr); err != nil || hasRow || !hasSpec {
		return err
	}
	// The row is empty if the feed has discarded the replaced values.
	encoded, err := replaced.MarshalVT()
	return errors.Join(err, m.batch.Set(key, encoded, nil))
}
