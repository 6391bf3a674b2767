package replication

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Notices arrive in any order, and may be from several histories that began at one backup. So a task follows the merge of all
// of its notices, never one of them. Sequences order the notices, and epochs order a notice against the stored versions.

// backupSequenceKey has, in decimal, the sequence of the last transaction before the lost part of the history.
const backupSequenceKey = "restore/backup-sequence"

// keptSequencesPrefix precedes the first sequence of a reconciliation during which a backup was taken. The value is that backup's
// last sequence. Both are decimal. The history before that reconciliation is still lost, because its inventories may have been incomplete.
const keptSequencesPrefix = "restore/kept-sequences/"

// LostChanges is the merge of a task's recorded notices.
type LostChanges struct {
	// Amendment has the last value of each field that a notice has, and is nil without any.
	Amendment    *ledgerpb.Amendment
	RequeueCount uint32
	// cancellation is nil if the task was live after it. requeue is the last one, or nil.
	cancellation, requeue *ledgerpb.TaskNotice
}

func makeNoticeKey(taskID, requestDigest uint64) string {
	return fmt.Sprintf("%s%d/%x", ledger.NoticePrefix, taskID, requestDigest)
}

// IsLostSequence reports whether the shard is reconciling, and sequence is between its backup and its restore.
func (m *Manager) IsLostSequence(sequence uint64) bool {
	backupSequence, err := strconv.ParseUint(string(m.state.Setting(backupSequenceKey).GetValue()), 10, 64)
	return err == nil && sequence > backupSequence && m.state.PredatesRestore(sequence) &&
		!slices.ContainsFunc(listSettings(m.state, keptSequencesPrefix), func(kept *ledgerpb.Setting) bool {
			// Only PlanRestore writes the setting.
			first, _ := strconv.ParseUint(kept.Key[len(keptSequencesPrefix):], 10, 64)
			last, _ := strconv.ParseUint(string(kept.Value), 10, 64)
			return first <= sequence && sequence <= last
		})
}

// IsNoticeInBackup reports whether the backup is from a reconciliation that had recorded notice, and no notice of the task has followed.
func (m *Manager) IsNoticeInBackup(notice *ledgerpb.TaskNotice) bool {
	setting := m.state.Setting(makeNoticeKey(notice.TaskId, notice.RequestDigest))
	return m.state.PredatesRestore(setting.GetRevision()) && coversNotice(ledger.DecodeNotices(setting), notice)
}

// coversNotice reports whether one of notices equals or replaces notice.
func coversNotice(notices []*ledgerpb.TaskNotice, notice *ledgerpb.TaskNotice) bool {
	return slices.ContainsFunc(notices, func(recorded *ledgerpb.TaskNotice) bool { return replacesNotice(recorded, notice) })
}

// AwaitsNotices reports whether a cell without an inventory may have a notice of task.
func (m *Manager) AwaitsNotices(task *ledgerpb.Task) bool {
	return m.state.PredatesRestore(task.Id) && m.readReportSummary().CellsWithoutInventory > 0
}

// MergeNotices returns what the recorded notices of task amount to.
func (m *Manager) MergeNotices(task *ledgerpb.Task) (changes LostChanges) {
	for _, notice := range ledger.DecodeNotices(m.state.Setting(makeNoticeKey(task.Id, ledger.DigestRequest(task)))) {
		switch {
		case notice.Amendment == nil:
			changes.cancellation = notice
		case notice.IsPartial:
			changes.Amendment = ledger.MergeAmendments(changes.Amendment, notice.Amendment)
		default:
			changes.Amendment, changes.RequeueCount, changes.cancellation = notice.Amendment, notice.RequeueCount, nil
		}
		if notice.Requeue != nil {
			changes.requeue = notice
		}
	}
	return changes
}

// replacesNotice reports whether earlier has no effect on a merge that includes later.
func replacesNotice(later, earlier *ledgerpb.TaskNotice) bool {
	switch next, previous := later.Amendment, earlier.Amendment; {
	case later.Sequence < earlier.Sequence:
		return false
	case next == nil:
		return previous == nil
	case later.IsPartial:
		return earlier.IsPartial && (next.Deadline != 0 || previous.Deadline == 0) &&
			(next.Priority != 0 || previous.Priority == 0) && (next.MaxDuration != 0 || previous.MaxDuration == 0)
	}
	return later.Requeue != nil || earlier.Requeue == nil
}

// AddNotice makes transaction record notice until the restore finishes. It returns false if a recorded notice equals or replaces it.
func (m *Manager) AddNotice(transaction *ledgerpb.Transaction, notice *ledgerpb.TaskNotice) bool {
	key := makeNoticeKey(notice.TaskId, notice.RequestDigest)
	notices := ledger.DecodeNotices(m.state.Setting(key))
	if coversNotice(notices, notice) {
		return false
	}
	notices = append(slices.DeleteFunc(notices, func(recorded *ledgerpb.TaskNotice) bool { return replacesNotice(notice, recorded) }), notice)
	slices.SortFunc(notices, func(a, b *ledgerpb.TaskNotice) int { return cmp.Compare(a.Sequence, b.Sequence) })
	transaction.Settings = append(transaction.Settings, encodeSetting(transaction, key, &ledgerpb.TaskNotices{Notices: notices}))
	return true
}

// MarkRepetition keeps ledger.ListNotices from taking transaction, which repeats a lost change of task, for a new one.
func (m *Manager) MarkRepetition(transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	key := makeNoticeKey(task.Id, ledger.DigestRequest(task))
	transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: key, Value: m.state.Setting(key).GetValue(), Revision: transaction.Sequence})
}

// listTasksWithNotices returns the ids of the tasks that have a recorded notice.
func (m *Manager) listTasksWithNotices() (ids []uint64) {
	for _, setting := range listSettings(m.state, ledger.NoticePrefix) {
		if notices := ledger.DecodeNotices(setting); len(notices) > 0 {
			ids = append(ids, notices[0].TaskId)
		}
	}
	return ids
}

// findCancellation returns the notice that cancels task, or nil. A version of a later
// instance shows that an earlier restore has missed the notice, and that the task went on.
func (m *Manager) findCancellation(task *ledgerpb.Task) *ledgerpb.TaskNotice {
	notice := m.MergeNotices(task).cancellation
	if notice == nil || slices.ContainsFunc(decodeListedVersions(m.state.Setting(ledger.MakeListedVersionsKey(task.Id))).Versions, func(version *ledgerpb.ListedVersion) bool {
		return version.Checkpoint.Content.Epoch > notice.Epoch
	}) {
		return nil
	}
	return notice
}

// repeatUpdates gives each live task for which ledger.NeedsObject equals hasData the merge of its updates and requeues.
func (m *Manager) repeatUpdates(now int64, hasData bool) error {
	for _, id := range m.listTasksWithNotices() {
		if task := m.state.Task(id); task != nil && ledger.NeedsObject(task.Spec) == hasData {
			if err := m.planner.RepeatLostUpdates(now, task, m.MergeNotices(task)); err != nil {
				return err
			}
		}
	}
	return nil
}

// repeatCancellations cancels each live task with such a notice, unless it has yet to adopt a result.
func (m *Manager) repeatCancellations(now int64, report *umbrav1.RestoreReport) error {
	for _, id := range m.listTasksWithNotices() {
		if task := m.state.Task(id); task != nil && !m.hasUnadoptedOutcome(m.state.Setting(ledger.MakeListedVersionsKey(id))) {
			if err := m.repeatCancellation(now, task, report); err != nil {
				return err
			}
		}
	}
	return nil
}

// repeatCancellation cancels old, a live task, if its cancellation is recorded.
func (m *Manager) repeatCancellation(now int64, old *ledgerpb.Task, report *umbrav1.RestoreReport) error {
	notice := m.findCancellation(old)
	if notice == nil {
		return nil
	}
	task := lifecycle.CopyTask(old)
	ledger.SetAmendment(task, notice.FinalAmendment)
	task.RequeueCount = max(task.RequeueCount, notice.RequeueCount)
	finishByNotice(now, task, notice)
	report.EndedTasks = append(report.EndedTasks, toTaskName(task))
	transaction := m.committer.NewTransaction(now, task)
	m.MarkRepetition(transaction, task)
	return m.committer.Commit(transaction)
}

// finishByNotice cancels or rejects task, a new record, as notice from findCancellation says.
func finishByNotice(now int64, task *ledgerpb.Task, notice *ledgerpb.TaskNotice) {
	if lost := notice.Rejection; lost != nil {
		task.FencedInstance = nil
		lifecycle.RejectTask(now, task, lifecycle.NewCause(lost.Reason, lost.Resource, lost.Requested, lost.Available)).Dependency = lost.Dependency
	} else {
		lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_CANCELLED)
	}
	// The ID of a webhook's event depends on this time.
	task.FinishedAt = min(cmp.Or(notice.FinishedAt, now), now)
}
