package simulation

import (
	"bytes"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// checkResult checks that no job can resume behind its outputs, and that only a fault of its cell discards a job that has ended.
func (l *ledgerChecker) checkResult(old, task *ledgerpb.Task) {
	for _, version := range append([]*ledgerpb.Checkpoint{task.Checkpoint}, task.Recovery.GetPoints()...) {
		// A simulated tree is named after the last output that it knows.
		if content := version.GetContent(); isLive(task) && !bytes.Equal(content.GetStateTree(), content.GetResultTree()) {
			l.cluster.Failf("P3: task %d may resume from the state %q with the outputs %q", task.Id, content.StateTree, content.ResultTree)
		}
	}
	if ledger.IsStopping(task) && !ledger.IsStopping(old) {
		l.cluster.counters["stops that await their cell"]++
	}
	if !ledger.HasJobExited(old) || ledger.IsBlocked(old) || isHandoff(old, task) && ledger.HasJobExited(task) || old.FencedInstance != nil || task.FencedInstance != nil && task.Status == ledgerpb.Status_STATUS_STARTED {
		return
	}
	l.cluster.counters["revisions after a job's end"]++
	reason := task.Decision.Reason
	isRestart := reason == umbrav1.ReasonCode_REASON_CODE_CELL_LOST || reason == umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED
	if task.Move != nil || (task.Epoch != old.Epoch || task.Status == ledgerpb.Status_STATUS_REJECTED) && !isRestart {
		l.cluster.Failf("%v discards a job that had ended", taskSummary{task})
	}
}
