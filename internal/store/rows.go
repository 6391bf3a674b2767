package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// rowBuffer collects the rows of one write. It sorts them, because Pebble's
// memtable inserts ascending keys without searching, and keeps only the last
// version of each.
type rowBuffer struct {
	rows []row
	err  error
}

type row struct {
	key, value []byte
	order      int32
	isDeleted  bool
}

func (b *rowBuffer) put(key, value []byte) {
	b.rows = append(b.rows, row{key: key, value: value, order: int32(len(b.rows))})
}

func (b *rowBuffer) delete(key []byte) {
	b.rows = append(b.rows, row{key: key, order: int32(len(b.rows)), isDeleted: true})
}

func (b *rowBuffer) putRecord(key []byte, record proto.Message) {
	value, err := proto.Marshal(record)
	b.err = cmp.Or(b.err, err)
	b.put(key, value)
}

// replaceRecord puts record, or deletes the row if record is a nil pointer.
func (b *rowBuffer) replaceRecord(key []byte, record proto.Message) {
	if record.ProtoReflect().IsValid() {
		b.putRecord(key, record)
	} else {
		b.delete(key)
	}
}

// moveTo adds the rows to batch, and empties the buffer.
func (b *rowBuffer) moveTo(batch *pebble.Batch) error {
	slices.SortFunc(b.rows, func(x, y row) int {
		if order := bytes.Compare(x.key, y.key); order != 0 {
			return order
		}
		return cmp.Compare(x.order, y.order)
	})
	err := b.err
	for index, row := range b.rows {
		switch {
		case index+1 < len(b.rows) && bytes.Equal(row.key, b.rows[index+1].key):
		case row.isDeleted:
			err = cmp.Or(err, batch.Delete(row.key, nil))
		default:
			err = cmp.Or(err, batch.Set(row.key, row.value, nil))
		}
	}
	clear(b.rows)
	b.rows = b.rows[:0]
	return err
}

func (w *writer) addCommit(commit Commit) {
	w.progress.Index, w.progress.Term = commit.Position.Index, commit.Position.Term
	if len(commit.Changes) == 0 {
		return
	}
	for _, change := range commit.Changes {
		transaction, encodedTasks := change.Transaction, change.ScanTasks()
		for index, task := range transaction.Tasks {
			w.addTask(change.Tasks[index].Old, task, encodedTasks.ScanNext(), transaction.Time)
		}
		w.addOtherRecords(change)
		w.progress.Sequence, w.progress.Time = transaction.Sequence, transaction.Time
	}
	w.addToFeed(commit.Data)
}

func (w *writer) addTask(old, task *ledgerpb.Task, encodedTask []byte, now int64) {
	if old == nil {
		w.rows.put(makeRequestKey(task.Tenant, task.RequestId, task.Id), nil)
	} else if superseded := old.Decision; superseded.GetVersion() != task.Decision.GetVersion() {
		w.rows.putRecord(makeNumberKey(tableDecisions, task.Id, superseded.GetVersion()), superseded)
	}
	if !ledger.IsFinished(task) {
		w.rows.put(makeNumberKey(tableLiveTasks, task.Id), encodedTask)
		return
	}
	if old != nil {
		w.rows.delete(makeNumberKey(tableLiveTasks, task.Id))
	}
	w.rows.put(makeNumberKey(tableFinishedTasks, task.Id), encodedTask)
	w.expiry.addTask(task, now)
	w.usage.addTask(task)
}

func (w *writer) addOtherRecords(change *ledger.Change) {
	transaction := change.Transaction
	for index, cell := range transaction.Cells {
		w.rows.replaceRecord(makeNameKey(tableCells, cell.Name), change.Cells[index].New)
	}
	for index, object := range transaction.Objects {
		w.addObject(object, change.Objects[index])
	}
	for _, quota := range transaction.Quotas {
		w.rows.putRecord(makeNameKey(tableQuotas, quota.Tenant), quota)
	}
	for index, setting := range transaction.Settings {
		w.rows.replaceRecord(makeNameKey(tableSettings, setting.Key), change.Settings[index].New)
	}
	if transaction.Policy != nil {
		w.policy = transaction.Policy
		w.rows.putRecord(makeNumberKey(tablePolicy), w.policy)
	}
	if transaction.Audit != nil {
		w.rows.putRecord(makeNumberKey(tableAudit, uint64(transaction.Time), transaction.Sequence),
			&storepb.AuditEntry{Sequence: transaction.Sequence, Time: transaction.Time, Record: transaction.Audit})
	}
}

func (w *writer) addObject(object *ledgerpb.Object, replacement ledger.Replacement[ledgerpb.Object]) {
	w.rows.replaceRecord(makeNumberKey(tableObjects, object.Id), replacement.New)
	w.usage.addStorage(object.Tenant, replacement.New.GetReservedBytes()-replacement.Old.GetReservedBytes())
	if old := replacement.Old; replacement.New == nil && old.GetName() != "" {
		w.rows.delete(makeNameKey(tableArtifacts, old.Tenant, old.Name))
	} else if old == nil && replacement.New.GetName() != "" {
		w.rows.put(makeNameKey(tableArtifacts, object.Tenant, object.Name), binary.BigEndian.AppendUint64(nil, object.Id))
	}
}
