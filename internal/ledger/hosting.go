package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// CanHost reports whether the cell's operator admits an instance of the task. A cordoned cell keeps its own jobs.
func CanHost(cell *ledgerpb.Cell, task *ledgerpb.Task) bool {
	return !cell.Cordoned || IsStarted(task) && task.Cell == cell.Name
}

// CanShareStorage reports whether task may move with Move.SharesStorage.
func CanShareStorage(task *ledgerpb.Task) bool {
	return task.Spec.CoveredUnpackedBytes > 0 && IsStarted(task)
}
