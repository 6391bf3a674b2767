package simulation

import (
	"bytes"
	"slices"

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
	if !ledger.HasJobExited(old) || l.hasLostProducer(old) || isHandoff(old, task) && ledger.HasJobExited(task) || old.FencedInstance != nil || task.FencedInstance != nil && task.Status == ledgerpb.Status_STATUS_STARTED {
		return
	}
	l.cluster.counters["revisions after a job's end"]++
	reason := task.Decision.Reason
	isRestart := reason == umbrav1.ReasonCode_REASON_CODE_CELL_LOST || reason == umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED
	// A dispatch restarts with the answer that follows its agent's restart, and the recall of a stage replaces the reason.
	hasNewAgent := old.Cell == l.restartedCell || ledger.GetDispatch(old).GetAwaitsPartner() && l.exitBootIDs[old.Id] != l.cells[old.Cell].GetAgent().GetBootId()
	isRestart = isRestart || ledger.IsBlocked(old) && hasNewAgent
	// A restart explains nothing if the new agent has found the result on its disk.
	isRestart = isRestart && (!hasNewAgent || !l.hasSavedSuccess(old))
	if task.Move != nil || (task.Epoch != old.Epoch || task.Status == ledgerpb.Status_STATUS_REJECTED) && !isRestart {
		l.cluster.Failf("%v discards a job that had ended", taskSummary{task})
	}
}

// hasSavedSuccess reports whether the disk of the agent that is registered for the task's cell has a successful exit of the task's instance.
func (l *ledgerChecker) hasSavedSuccess(task *ledgerpb.Task) bool {
	disk, agent := l.findDisk(task.Cell), l.cells[task.Cell].GetAgent()
	exit := disk.exits[task.Id]
	isSuccess := exit.GetInstance().GetEpoch() == task.Epoch && exit.Point == nil && exit.ExitCode == 0 && exit.Failure == "" && !exit.Interrupted
	// Of two overlapping rollbacks, the second can return an exit that the registered process never saw.
	isSameContent := uint64(disk.rolledBackAt) <= agent.GetBootId()>>bootIDRandomBitCount
	version := disk.findVersion(task.Id, exit.GetResult().GetContent())
	isIntact := version == nil || !version.isCorrupt
	return isSuccess && isSameContent && isIntact && agent.GetDiskId() == disk.id && agent.GetAddress() == task.Cell
}

// hasLostProducer reports whether stage was dispatched behind an instance that is fenced, or has ended without success, by the end of the last transaction.
func (l *ledgerChecker) hasLostProducer(stage *ledgerpb.Task) bool {
	return slices.ContainsFunc(stage.Dispatch.GetProducers(), func(listed *ledgerpb.Producer) bool {
		revisions := slices.Concat(l.revisions[listed.TaskId], l.transactions[len(l.transactions)-1].Tasks)
		return slices.ContainsFunc(revisions, func(producer *ledgerpb.Task) bool {
			isIntact := producer.Status == ledgerpb.Status_STATUS_STARTED || producer.Status == ledgerpb.Status_STATUS_SUCCEEDED
			return producer.Id == listed.TaskId && (producer.Epoch > listed.Epoch || producer.Epoch == listed.Epoch && !isIntact)
		})
	})
}
