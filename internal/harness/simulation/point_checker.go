package simulation

import (
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// isNewPoint reports whether old has neither a recovery point nor a checkpoint with the version of content.
func isNewPoint(old *ledgerpb.Task, content *ledgerpb.Content) bool {
	return !slices.ContainsFunc(append([]*ledgerpb.Checkpoint{old.GetCheckpoint()}, old.GetRecovery().GetPoints()...), func(saved *ledgerpb.Checkpoint) bool {
		return getVersionKey(0, saved.GetContent()) == getVersionKey(0, content)
	})
}

// checkPoints checks that the state of each recovery point continues that of its predecessor, and that
// a new point comes from the last instance that has run the job, and is on the disks that it names.
func (l *ledgerChecker) checkPoints(old, task *ledgerpb.Task) {
	c, ancestor := l.cluster, task.Checkpoint.GetContent()
	for _, point := range task.Recovery.GetPoints() {
		if !l.descendsFrom(point.Content, ancestor) {
			c.Failf("P3: task %d has the recovery point {%v}, which does not descend from {%v}", task.Id, point.Content, ancestor)
		}
		ancestor = point.Content
		if !isNewPoint(old, point.Content) {
			continue
		}
		c.counters["recovery points recorded"]++
		// The point of a granted epoch is recorded only with or after the fence of that epoch.
		if !slices.Contains(l.listEpochsOfLastInstance(task.Id), point.Content.Epoch) || point.Content.Epoch > task.Epoch {
			c.Failf("P3: task %d recorded a recovery point of epoch %d in epoch %d", task.Id, point.Content.Epoch, old.GetEpoch())
		}
		for _, holder := range point.Holders {
			if !slices.Contains(l.holders[getVersionKey(task.Id, point.Content)], holder) {
				c.Failf("P3: task %d recorded a recovery point that its holder %s has not stored", task.Id, holder)
			}
		}
	}
	if last := old.GetRecovery().GetPoints(); len(last) > 0 && isLive(task) && !l.descendsFrom(ancestor, last[len(last)-1].Content) {
		c.counters["branches discarded"]++
	}
}

// listEpochsOfLastInstance returns the epoch of the task's last instance that has run its job, and those that were granted to it.
// After a restore that may be a later instance of the lost history, which a fence has named, or that history's last one, if the task has its checkpoint.
func (l *ledgerChecker) listEpochsOfLastInstance(id uint64) []uint64 {
	var last *ledgerpb.Task
	if revisions := l.listLastInstance(id); len(revisions) > 0 {
		last = revisions[0]
	}
	for _, lost := range l.lostRevisions[id] {
		isLast := !slices.ContainsFunc(l.lostRevisions[id], func(other *ledgerpb.Task) bool { return ledger.IsStarted(other) && other.Epoch > lost.Epoch })
		isKnown := slices.ContainsFunc(listEpochs(lost), func(epoch uint64) bool {
			return l.lostFences[versionKey{id: id, epoch: epoch}] != "" || isLast && epoch == l.liveTasks[id].GetCheckpoint().GetContent().GetEpoch()
		})
		if ledger.IsStarted(lost) && lost.Epoch >= last.GetEpoch() && isKnown {
			last = lost
		}
	}
	if last == nil {
		return nil
	}
	return listEpochs(last)
}

// listEpochs returns the epoch of task, and those that its dispatch grants.
func listEpochs(task *ledgerpb.Task) []uint64 {
	if resetEpoch := task.Dispatch.GetResetEpoch(); resetEpoch != 0 {
		return []uint64{task.Epoch, resetEpoch, resetEpoch + 1}
	}
	return []uint64{task.Epoch}
}

// descendsFrom reports whether the outputs in content include those in ancestor. Either may be nil.
func (l *ledgerChecker) descendsFrom(content, ancestor *ledgerpb.Content) bool {
	digest, ancestorDigest := getLastDigest(content), getLastDigest(ancestor)
	for digest != ancestorDigest && digest != "" {
		digest = l.stagedOutputs[digest].Name
	}
	return digest == ancestorDigest
}

func getLastDigest(content *ledgerpb.Content) string {
	return strings.TrimPrefix(string(content.GetResultTree()), "tree:")
}
