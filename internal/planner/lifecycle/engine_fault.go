package lifecycle

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxFailedRestores is after how many failed restores, usually on different cells, a recovery point gives way to its predecessor.
const maxFailedRestores = 2

// RecordEngineFault prepares task, a new record, for its next instance after one that has ended with fault, which may be nil.
// It never abandons the acknowledged checkpoint: a job that cannot be restored from that fails, and keeps it for a requeue.
// It therefore ignores leaves_engine, which an agent that is not upgraded yet may set.
func RecordEngineFault(task *ledgerpb.Task, fault *ledgerpb.EngineFault) {
	if fault == nil {
		return
	}
	task.EngineFault = &ledgerpb.EngineFault{Reason: fault.Reason, IsRestoreFailure: fault.IsRestoreFailure, LeavesEngine: task.EngineFault.GetLeavesEngine()}
	if points := ledger.GetPoints(task); fault.IsRestoreFailure && len(points) > 0 {
		EditRecovery(task).FailedResumeCount++
		if task.Recovery.FailedResumeCount >= maxFailedRestores {
			TruncatePoints(task, len(points)-1)
		}
	}
}
