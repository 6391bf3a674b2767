package replication

import (
	"fmt"
	"strconv"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

const (
	// backupSequenceKey has, in decimal, the sequence of the last transaction before the lost part of the history.
	backupSequenceKey = "restore/backup-sequence"
	// noticePrefix precedes a task's id and request digest. The value is the TaskNotice of its cancellation, or else of its last update.
	noticePrefix = "restore/notices/"
)

func makeNoticeKey(taskID, requestDigest uint64) string {
	return fmt.Sprintf("%s%d/%x", noticePrefix, taskID, requestDigest)
}

// decodeNotice returns the value of setting, or nil if that is nil.
func decodeNotice(setting *ledgerpb.Setting) *ledgerpb.TaskNotice {
	if setting == nil {
		return nil
	}
	notice := &ledgerpb.TaskNotice{}
	_ = proto.Unmarshal(setting.Value, notice) // Only encodeSetting writes it.
	return notice
}

// IsLostSequence reports whether the shard is reconciling, and sequence is between its backup and its restore.
func (m *Manager) IsLostSequence(sequence uint64) bool {
	backupSequence, err := strconv.ParseUint(string(m.state.Setting(backupSequenceKey).GetValue()), 10, 64)
	return err == nil && sequence > backupSequence && m.state.PredatesRestore(sequence)
}

// FindNotice returns the recorded notice of task, or nil.
func (m *Manager) FindNotice(task *ledgerpb.Task) *ledgerpb.TaskNotice {
	return decodeNotice(m.state.Setting(makeNoticeKey(task.Id, ledger.DigestRequest(task))))
}

// IsLatestNotice reports whether no cancellation and no later update of the notice's task is recorded.
func (m *Manager) IsLatestNotice(notice *ledgerpb.TaskNotice) bool {
	recorded := decodeNotice(m.state.Setting(makeNoticeKey(notice.TaskId, notice.RequestDigest)))
	return recorded == nil || recorded.Amendment != nil && (notice.Amendment == nil || notice.Sequence > recorded.Sequence)
}

// AddNotice makes transaction record notice until the restore finishes.
func AddNotice(transaction *ledgerpb.Transaction, notice *ledgerpb.TaskNotice) {
	transaction.Settings = append(transaction.Settings, encodeSetting(transaction, makeNoticeKey(notice.TaskId, notice.RequestDigest), notice))
}

func (m *Manager) wasCancelled(task *ledgerpb.Task) bool {
	notice := m.FindNotice(task)
	return notice != nil && notice.Amendment == nil
}

// repeatCancellations cancels each live task with such a notice, unless it has yet to adopt a result.
func (m *Manager) repeatCancellations(now int64, report *umbrav1.RestoreReport) error {
	for _, setting := range listSettings(m.state, noticePrefix) {
		task := m.state.Task(decodeNotice(setting).TaskId)
		if task != nil && !m.hasUnadoptedOutcome(m.state.Setting(makeListedVersionsKey(task.Id))) {
			if err := m.repeatCancellation(now, task, report); err != nil {
				return err
			}
		}
	}
	return nil
}

// repeatCancellation cancels old, a live task, if its cancellation is recorded.
func (m *Manager) repeatCancellation(now int64, old *ledgerpb.Task, report *umbrav1.RestoreReport) error {
	if !m.wasCancelled(old) {
		return nil
	}
	task := lifecycle.CopyTask(old)
	lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_CANCELLED)
	report.EndedTasks = append(report.EndedTasks, toTaskName(task))
	return m.committer.CommitTasks(now, task)
}
