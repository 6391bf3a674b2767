package simulation

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// checkAdoption holds a record of a reconciliation, which follows old, to the rules of the chain and of stages. Its versions may be of any epoch.
func (l *ledgerChecker) checkAdoption(old, task *ledgerpb.Task) {
	ancestor := old.GetCheckpoint().GetContent()
	for _, version := range slices.Concat([]*ledgerpb.Checkpoint{task.Checkpoint}, task.Recovery.GetPoints()) {
		if !l.descendsFrom(version.GetContent(), ancestor) {
			l.cluster.Failf("P3: the restore gives %v the version {%v}, which does not descend from {%v}", taskSummary{task}, version.GetContent(), ancestor)
		}
		if ancestor = version.GetContent(); version != nil && isNewPoint(old, ancestor) {
			l.cluster.counters["versions adopted by a restore"]++
			l.checkReadResults(task, ancestor.Epoch)
		}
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
		if !l.descendsFrom(content, lost.GetCheckpoint().GetContent()) {
			l.cluster.Failf("P3: the restore has lost the acknowledged checkpoint {%v} of %v", lost.Checkpoint.Content, taskSummary{task})
		}
		l.lastDigests[task.Id] = getLastDigest(content)
		for digest := getLastDigest(content); digest != ""; digest = l.stagedOutputs[digest].Name {
			l.committedDigests[digest] = true
		}
	}
	l.lostRecords = nil
}
