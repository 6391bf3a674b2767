package ledger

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
func (s *State) IsReconciling() bool { return s.isReconciling }
