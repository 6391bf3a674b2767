package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

// backUpAndRestore takes a backup of the only shard. Up to 10 s later every server loses its disk, and the backup is restored.
func (w *fleetWorkload) backUpAndRestore() {
	backup := w.findLeader(0).machine.takeImage()
	w.callLater("the loss of all servers", w.DrawDuration(0, 10*time.Second), func() {
		w.Logf("FAULT loss of all servers")
		w.activeFaultCount++
		for _, s := range w.servers {
			s.crash(true)
			s.storage = newStorage(w.World)
		}
		// An operator takes longer than any packet.
		outage := w.DrawDuration(time.Second, 5*time.Second)
		w.shards[0].recordOutage(outage)
		w.callLater("a restore", outage, func() { w.restoreBackup(backup) })
	})
}

// restoreBackup does to a simulated store what shard.Rebase does to a real one, and starts the servers.
func (w *fleetWorkload) restoreBackup(backup image) {
	shard, state, restored := w.shards[0], ledger.NewState(), &shardStore{}
	restored.adoptImage(backup)
	_, _ = restored.Load(func(records ledger.StoredRecords) { state.Load(records.Transaction) }) // The simulated store does not fail.
	transactions := replication.PlanRestore(state, w.getTrueTime().UnixMilli(), nil)
	w.Logf("RESTORE of transaction %d, after %d", restored.WrittenSequence(), shard.sequence)
	shard.beginRestore(len(restored.transactions), transactions)
	shard.entries, shard.leaders = shard.entries[:backup.position.Index-firstIndex+1], map[uint64]string{}
	for _, r := range w.requests {
		r.isLost = r.isAcknowledged && shard.findTask(r.key.RequestId) == nil
		r.isAcknowledged = r.isAcknowledged && !r.isLost
	}
	for _, cell := range w.cells {
		cell.acknowledgedSequence = 0
	}
	first := w.servers[0]
	first.storage.images[0], first.isRecoveryForced = image{backup.position, slices.Concat(restored.transactions, transactions)}, true
	for _, s := range w.servers {
		s.start()
	}
	first.isRecoveryForced = false
	w.StartProcess(func() {}).Repeat(200*time.Millisecond, w.addMember)
	w.finishRestore()
}

// finishRestore repeats the operator's command until every cell has sent its inventory.
func (w *fleetWorkload) finishRestore() {
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_FinishRestore{FinishRestore: &ledgerpb.FinishRestoreCommand{}}}
	w.execute(clientHost, w.shards[0], command, func(*ledgerpb.Result) {
		w.shards[0].recordOutage(0)
		if w.shards[0].isReconciling() {
			w.retryLater("the end of the restore", w.finishRestore)
		} else {
			w.activeFaultCount--
		}
	})
}

// recordOutage tells the contention checker, if there is one, that the servers are unavailable for duration.
func (l *ledgerChecker) recordOutage(duration time.Duration) {
	if l.contention != nil {
		l.contention.recordFault(duration)
	}
}

func (l *ledgerChecker) isReconciling() bool { return l.lostRecords != nil }

// beginRestore keeps the first keptCount transactions, and continues them with those of a restore.
func (l *ledgerChecker) beginRestore(keptCount int, transactions []*ledgerpb.Transaction) {
	l.restoreCount, l.lastLostSequence = l.restoreCount+1, l.sequence
	l.lostRecords, l.lostRevisions, l.returnedHistory = map[uint64]*ledgerpb.Task{}, maps.Clone(l.revisions), &ledgerpb.InventoryReport{}
	for requestID, id := range l.taskIDs {
		l.lostRecords[id] = l.findTask(requestID)
		l.lostEnds[requestID] = !isLive(l.lostRecords[id])
		// The restored ledger does not know that these calls have taken effect, so their delayed attempts may do so again.
		l.openCancellations[requestID]++
		l.allowedRequeues[requestID] += int(l.lostRecords[id].RequeueCount)
	}
	l.lostObjects = maps.Clone(l.objects)
	history := slices.Concat(l.transactions[:keptCount], transactions)
	l.transactions, l.callIDs, l.policy = nil, nil, nil
	clear(l.revisions)
	clear(l.taskIDs)
	clear(l.liveTasks)
	clear(l.objects)
	clear(l.quotas)
	for _, transaction := range history {
		l.recordTransaction(transaction)
		for _, task := range transaction.Tasks {
			l.recordTask(task)
		}
	}
}

// recordRaisedCounters records the final record that a requeue replaces, which may be nil, if a restore has raised its counters.
func (l *ledgerChecker) recordRaisedCounters(finished *ledgerpb.Task) {
	if old := l.findTask(finished.GetRequestId()); l.restoreCount > 0 && old != nil && finished.Revision > old.Revision && finished.Status == old.Status {
		l.recordTask(finished)
	}
}
