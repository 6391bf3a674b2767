package ledger

import (
	"strconv"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// LostDiskPrefix precedes the time of a restore at which a cell's disk was replaced or sent no inventory.
// Only that disk may have shown that a program ran after the backup.
const LostDiskPrefix = "restore/lost-disks/"

// NewLostDiskSetting returns the setting with which transaction records that for the restore at restoreTime.
func NewLostDiskSetting(transaction *ledgerpb.Transaction, restoreTime int64) *ledgerpb.Setting {
	return &ledgerpb.Setting{Key: LostDiskPrefix + strconv.FormatInt(restoreTime, 10), Value: []byte{1}, Revision: transaction.Sequence}
}

// HasRaisedEpoch reports whether a restore since the submission of task may have raised its epoch, which it does to its own time.
func HasRaisedEpoch(task *ledgerpb.Task) bool { return task.Epoch > uint64(task.SubmittedAt) }

// FindRestoreWithLostLogs returns the time of the first restore, among the settings with LostDiskPrefix, before which task may have run on a lost disk, or 0.
// A result from before that restore has the logs of its instance, and of every earlier one that it continues.
func FindRestoreWithLostLogs(task *ledgerpb.Task, lostDisks []*ledgerpb.Setting) int64 {
	for _, setting := range lostDisks {
		restoreTime, _ := strconv.ParseInt(setting.Key[len(LostDiskPrefix):], 10, 64) // Only NewLostDiskSetting writes it.
		hasEarlierResult := task.ExitCode != nil && task.Checkpoint.GetContent().GetEpoch() < uint64(restoreTime)
		if task.Epoch >= uint64(restoreTime) && max(task.SubmittedAt, task.Spec.GetEarliestStart()) < restoreTime && !hasEarlierResult {
			return restoreTime
		}
	}
	return 0
}
