package store

import (
	"encoding/binary"

	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func (w *writer) addCommit(commit Commit) {
	w.progress.Index, w.progress.Term = commit.Position.Index, commit.Position.Term
	if len(commit.Changes) == 0 {
		return
	}
	for changeIndex, change := range commit.Changes {
		if changeIndex%ledger.PrefetchCount == 0 {
			w.prefetchChanges(commit.Changes[changeIndex:min(changeIndex+ledger.PrefetchCount, len(commit.Changes))])
		}
		transaction, encodedTasks := change.Transaction, change.ScanTasks()
		if transaction.RequeuedTask != nil {
			w.reopenTask(transaction)
		}
		for index, task := range transaction.Tasks {
			w.addTask(getPredecessor(change, index), task, encodedTasks.ScanNext(), transaction.Time)
		}
		w.addOtherRecords(change)
		w.progress.Sequence, w.progress.Time = transaction.Sequence, transaction.Time
	}
	w.unflushed.addBatch(commit.Data, w.progress.Sequence, w.progress.FlushedTaskId, commit.Changes[0].Transaction.Time)
}

// prefetchChanges loads what addTask reads, which another core wrote. Each loop follows one level of pointers.
func (w *writer) prefetchChanges(changes []*ledger.Change) {
	for _, change := range changes {
		prefetch.Struct(change)
	}
	for _, change := range changes {
		prefetch.Struct(change.Transaction)
		prefetch.Slice(change.Encoded)
	}
	tasks := make([]*ledgerpb.Task, 0, 2*ledger.PrefetchCount)
	for _, change := range changes {
		if len(change.Tasks) > 0 {
			tasks = append(tasks, change.Transaction.Tasks[0], change.Tasks[0].Old)
		}
	}
	for _, task := range tasks {
		prefetch.Struct(task)
	}
	for _, task := range tasks {
		prefetch.Struct(task.GetDecision())
		prefetch.String(task.GetTenant())
		prefetch.String(task.GetRequestId())
	}
}

func (w *writer) addRequestKey(task *ledgerpb.Task) {
	key := appendRequestKey(make([]byte, 0, usualKeyBytes), task)
	w.rows.put(key, nil)
	w.filter.add(key)
	w.nextFilter.add(key)
}

func (w *writer) addTask(old, task *ledgerpb.Task, encodedTask []byte, now int64) {
	if old == nil {
		w.addRequestKey(task)
	} else if superseded := old.Decision; superseded.GetVersion() != task.Decision.GetVersion() {
		w.rows.putRecord(makeNumberKey(tableDecisions, task.Id, superseded.GetVersion()), superseded)
	}
	w.indexTask(old, task)
	isUnflushed := task.Id > w.progress.FlushedTaskId
	if !ledger.IsFinished(task) {
		if !isUnflushed {
			w.rows.put(makeNumberKey(tableLiveTasks, task.Id), encodedTask)
		}
		return
	}
	byteCount := len(encodedTask)
	if !ledger.HasSpec(encodedTask) {
		byteCount += task.Spec.SizeVT()
	}
	mayHaveSpecRow := byteCount > ledger.MaxInlineSpecBytes || task.Spec.GetRevision() > 0
	if isUnflushed {
		w.expiry.addTask(task, tableShortTasks, mayHaveSpecRow, now)
	} else {
		w.rows.delete(makeNumberKey(tableLiveTasks, task.Id))
		w.rows.put(makeNumberKey(tableFinishedTasks, task.Id), encodedTask)
		w.expiry.addTask(task, tableFinishedTasks, mayHaveSpecRow, now)
	}
	if task.RequeueCount > 0 {
		w.expiry.postponeTask(&w.rows, task.Id, now)
	}
	w.outcomes.countTask(task)
	addHistory(w.usage.countTask(task, 1), task, byteCount, now, getRetention(w.policy))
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
		w.history.recordQuota(quota)
	}
	for index, setting := range transaction.Settings {
		w.rows.replaceRecord(makeNameKey(tableSettings, setting.Key), change.Settings[index].New)
		switch setting.Key {
		case ledger.ExpiryKey:
			w.expirySetting = setting
		case ledger.PointerCutoffKey:
			w.pointerCutoff = ledger.DecodePointerCutoff(setting.Value)
		}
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
