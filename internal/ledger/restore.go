package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// The settings that a shard has after it was restored from a backup or forced to recover.
const (
	// RestoreReportKey holds an encoded umbrav1.RestoreReport.
	RestoreReportKey = "restore/report"
	// ReconcilingKey exists while the cells' disks may be ahead of the ledger.
	ReconcilingKey = "restore/reconciling"
)

// IsReconciling reports whether the ledger adopts what the cells hold. Until
// that ends, a task without an instance may get a checkpoint that was taken in
// the lost part of the history, with however many copies it has.
func (s *State) IsReconciling() bool { return s.restoreSequence != 0 }

// MayAdoptData reports whether a cell may hold data of task from the lost part of the history.
// Such a task must not finish yet, since only a live task adopts a checkpoint and its outputs.
func (s *State) MayAdoptData(task *ledgerpb.Task) bool {
	return task != nil && task.Id < s.restoreSequence && NeedsObject(task.Spec)
}
