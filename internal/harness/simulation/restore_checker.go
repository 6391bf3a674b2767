package simulation

import (
	"bytes"
	"maps"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// checkAdoption holds a record of a reconciliation, which follows old, to the rules of the chain and of stages. Its versions may be of any epoch.
func (l *ledgerChecker) checkAdoption(old, task *ledgerpb.Task) {
	l.checkRestoredSuccess(old, task)
	l.recordLostFence(task)
	ancestor := old.GetCheckpoint().GetContent()
	for _, version := range slices.Concat([]*ledgerpb.Checkpoint{task.Checkpoint}, task.Recovery.GetPoints()) {
		if !l.descendsFrom(version.GetContent(), ancestor) {
			l.cluster.Failf("P3: the restore gives %v the version {%v}, which does not descend from {%v}", taskSummary{task}, version.GetContent(), ancestor)
		}
		if ancestor = version.GetContent(); version != nil && isNewPoint(old, ancestor) {
			l.cluster.counters["versions adopted by a restore"]++
			if version == task.Checkpoint || !ledger.IsBlocked(task) || !namesProducers(version) { // checkStage checks the others before their use.
				l.checkReadResults(task, ancestor.Epoch)
			}
		}
	}
}

// checkRestoredSuccess checks that a task succeeds in a reconciliation only if its job has, on some cell.
func (l *ledgerChecker) checkRestoredSuccess(old, task *ledgerpb.Task) {
	if task.Status != ledgerpb.Status_STATUS_SUCCEEDED || old.GetStatus() == task.Status {
		return
	}
	for name := range l.cells {
		if _, hasExited := l.exitedResults[name+task.RequestId]; hasExited {
			return
		}
	}
	l.cluster.Failf("restore: %v succeeds, but its job never has", taskSummary{task})
}

// recordLostFence notes the fence of task if it names an instance that the lost history has issued or granted to that cell,
// after the last one that the restored history has. That is then the last instance as far as this history can know.
func (l *ledgerChecker) recordLostFence(task *ledgerpb.Task) {
	own, fenced := l.listLastInstance(task.Id), task.FencedInstance
	for _, named := range []*ledgerpb.FencedInstance{{Cell: fenced.GetCell(), Epoch: fenced.GetEpoch()}, {Cell: fenced.GetPartner(), Epoch: fenced.GetPartnerEpoch()}} {
		if named.Cell != "" && (own == nil || own[0].Epoch < named.Epoch) && slices.ContainsFunc(l.lostRevisions[task.Id], func(lost *ledgerpb.Task) bool {
			return ledger.IsStarted(lost) && (lost.Cell == named.Cell && lost.Epoch == named.Epoch || ledger.GetGrantedEpoch(lost, named.Cell) == named.Epoch)
		}) {
			l.lostFences[versionKey{id: task.Id, epoch: named.Epoch}] = named.Cell
		}
	}
}

// collectsLostInstance reports whether task collects, without a reservation, from an instance of recordLostFence, and no other has run since.
func (l *ledgerChecker) collectsLostInstance(task *ledgerpb.Task) bool {
	own, epoch := l.listLastInstance(task.Id), task.FencedInstance.Epoch
	return len(task.Reservation) == 0 && l.lostFences[versionKey{id: task.Id, epoch: epoch}] == task.Cell && (own == nil || own[0].Epoch < epoch)
}

// isReleasedByLostHistory reports whether the shard is reconciling, and the cell deletes its copy of content on the word of the lost history:
// an acknowledgement there has replaced it, or the cell has yet to learn of the restore, and there it is no replica or the task has ended without that version.
// The first deletion ends a check, which may have begun before the cell learned of the restore.
func (l *ledgerChecker) isReleasedByLostHistory(id uint64, content *ledgerpb.Content, cell string) bool {
	record := l.cells[cell]
	isUnaware := l.isReconciling() && record.GetLiveness() != ledgerpb.Liveness_LIVENESS_CONNECTED && record.GetReconciliation() != ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_RECEIVED
	lost := l.lostRecords[id]
	order := ledger.CompareVersions(content, lost.GetCheckpoint().GetContent())
	isAbandoned := lost != nil && !isLive(lost) && order > 0
	return order < 0 || isUnaware && (ledger.FindReplica(l.lostObjects[id], cell) == nil || isAbandoned)
}

// recordInventory notes the changes of the lost history that report, which may be nil, returns.
func (l *ledgerChecker) recordInventory(report *ledgerpb.InventoryReport) {
	if history := l.returnedHistory; report != nil && l.isReconciling() {
		history.Notices, history.DiscardedInstances = append(history.Notices, report.Notices...), append(history.DiscardedInstances, report.DiscardedInstances...)
	}
}

// checkRestoreEnd compares each restored task with the lost history, if transaction ends the reconciliation.
func (l *ledgerChecker) checkRestoreEnd(transaction *ledgerpb.Transaction) {
	if !slices.ContainsFunc(transaction.Settings, func(setting *ledgerpb.Setting) bool {
		return setting.Key == ledger.ReconcilingKey && len(setting.Value) == 0
	}) {
		return
	}
	l.cluster.counters["restores finished"]++
	for _, revisions := range listByKey(l.revisions) {
		task := revisions[len(revisions)-1]
		content, lost := task.Checkpoint.GetContent(), l.lostRecords[task.Id]
		surviving := l.findSurvivingCheckpoint(lost)
		if !l.descendsFrom(content, surviving) {
			l.cluster.Failf("P3: the restore has lost the acknowledged checkpoint {%v}, which is on the disks of %v, of %v", surviving, l.listDisksWith(task.Id, surviving), taskSummary{task})
		}
		l.checkRestoredDescent(lost, surviving, task)
		// A requeue that no cell has kept is lost, and a later one begins another count.
		if lost != nil && lost.RequeueCount == task.RequeueCount {
			if ledger.CompareVersions(surviving, lost.Checkpoint.GetContent()) == 0 {
				l.checkRestoredOutcome(lost, task)
			}
			l.checkRestoredAttempts(lost, task)
		}
		l.lastDigests[task.Id] = getLastDigest(content)
		for digest := getLastDigest(content); digest != ""; digest = l.stagedOutputs[digest].Name {
			l.committedDigests[digest] = true
		}
	}
	l.lostRecords, l.returnedHistory = nil, nil
}

// checkRestoredDescent checks that task goes on from a descendant of surviving, if that is the acknowledged checkpoint of lost. Equal outputs do not show that.
func (l *ledgerChecker) checkRestoredDescent(lost *ledgerpb.Task, surviving *ledgerpb.Content, task *ledgerpb.Task) {
	if !ledger.HasData(surviving) || ledger.CompareVersions(surviving, lost.Checkpoint.Content) != 0 {
		return
	}
	l.cluster.counters["restored descents checked"]++
	if kept := ledger.GetResumePoint(task); kept == nil || !ledger.ContinuesCheckpoint(kept, lost.Checkpoint) {
		l.cluster.Failf("CKP4: the restore has replaced the acknowledged checkpoint {%v} by a version that does not continue it: %v", surviving, taskSummary{task})
	}
}

// findSurvivingCheckpoint returns the content of the checkpoint of lost, which may be nil. If rollbacks have
// erased each copy that the ledger counted, and no other exists, it returns the last earlier one that a disk has, or nil.
func (l *ledgerChecker) findSurvivingCheckpoint(lost *ledgerpb.Task) *ledgerpb.Content {
	content, replicas := lost.GetCheckpoint().GetContent(), l.lostObjects[lost.GetId()].GetReplicas()
	if len(replicas) == 0 || !ledger.HasData(content) || slices.ContainsFunc(replicas, func(replica *ledgerpb.Replica) bool {
		return replica.Verified && !slices.Contains(l.findDisk(replica.Cell).erasedVersions, getVersionKey(lost.Id, content))
	}) {
		return content
	}
	for _, revision := range slices.Backward(l.lostRevisions[lost.Id]) {
		if content := revision.Checkpoint.GetContent(); len(l.listDisksWith(lost.Id, content)) > 0 {
			return content
		}
	}
	return nil
}

// listDisksWith returns the cells whose present disks have an intact copy of content.
func (l *ledgerChecker) listDisksWith(id uint64, content *ledgerpb.Content) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.cells)), func(name string) bool {
		return l.findDisk == nil || l.findDisk(name).findIntactVersion(id, content) == nil
	})
}

// checkRestoredOutcome checks that task has ended as lost did, if that left a result or a cell has returned its cancellation.
func (l *ledgerChecker) checkRestoredOutcome(lost, task *ledgerpb.Task) {
	revisions := l.lostRevisions[lost.Id]
	hasExited := lost.Status == ledgerpb.Status_STATUS_SUCCEEDED || lost.Status == ledgerpb.Status_STATUS_FAILED
	hasResult := hasExited && lost.ExitCode != nil && ledger.HasData(lost.Checkpoint.GetContent()) && len(revisions) > 1 && ledger.IsNewCheckpoint(revisions[len(revisions)-2], lost)
	hasNotice := lost.Status == ledgerpb.Status_STATUS_CANCELLED && slices.ContainsFunc(l.returnedHistory.GetNotices(), func(notice *ledgerpb.TaskNotice) bool {
		return notice.TaskId == lost.Id && notice.Amendment == nil && notice.Sequence <= l.lastLostSequence
	})
	// A task without data may run to its end, or be cancelled again, before its notice arrives.
	if !hasResult && !hasNotice || !ledger.NeedsObject(task.Spec) && !isLive(task) {
		return
	}
	l.cluster.counters["restored outcomes checked"]++
	hasSameOutputs := bytes.Equal(task.Checkpoint.GetContent().GetResultTree(), lost.Checkpoint.GetContent().GetResultTree()) || !ledger.HasData(lost.Checkpoint.GetContent()) && task.Checkpoint == nil
	if task.Status != lost.Status || !hasSameOutputs || hasResult && task.FailedAttempts != lost.FailedAttempts || hasNotice && task.FinishedAt != lost.FinishedAt {
		l.cluster.Failf("restore: %v has failed_attempts=%d and finished_at=%d, but the lost history had %v with %d and %d",
			taskSummary{task}, task.FailedAttempts, task.FinishedAt, taskSummary{lost}, lost.FailedAttempts, lost.FinishedAt)
	}
}

// checkRestoredAttempts checks that task counts each failed attempt whose instance a cell has returned, and at most one that lost lacks.
func (l *ledgerChecker) checkRestoredAttempts(lost, task *ledgerpb.Task) {
	var minCount uint32
	revisions := l.lostRevisions[lost.Id]
	for index := 1; index < len(revisions); index++ {
		failed, next := revisions[index-1], revisions[index]
		isReturned := slices.ContainsFunc(l.returnedHistory.GetDiscardedInstances(), func(instance *ledgerpb.DiscardedInstance) bool {
			return instance.TaskId == lost.Id && instance.Logs.Epoch == failed.Epoch
		})
		if isReturned && isLive(next) && next.RequeueCount == lost.RequeueCount && next.FailedAttempts > failed.FailedAttempts {
			l.cluster.counters["restored attempts checked"]++
			minCount = next.FailedAttempts
		}
	}
	if task.FailedAttempts < minCount || task.FailedAttempts > lost.FailedAttempts+1 {
		l.cluster.Failf("restore: %v has failed_attempts=%d, expected from %d to %d", taskSummary{task}, task.FailedAttempts, minCount, lost.FailedAttempts+1)
	}
}
