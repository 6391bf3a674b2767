package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// recordSavedPoint records the last point of an instance that has failed, is fenced, or that its agent has lost, so that the next
// instance resumes from it. It ignores a point that is nil or obsolete.
func (p *Planner) recordSavedPoint(now int64, cellName string, point *ledgerpb.CheckpointReport) {
	if !point.GetIsRecoveryPoint() {
		return
	}
	if old, refusal := p.findCommittingInstance(now, cellName, point.Instance, nil, false); refusal == nil {
		p.commitPoint(now, old, cellName, point)
	} else {
		p.recordFencedPoint(now, point.Instance.GetTaskId(), cellName, point)
	}
}

// recordFencedPoint records point, which may be nil, if the named cell is one of the task's fenced instance.
func (p *Planner) recordFencedPoint(now int64, id uint64, cellName string, point *ledgerpb.CheckpointReport) {
	old := p.state.Task(id)
	if ledger.ViewFenceFrom(ledger.GetFencedInstance(old), cellName) != nil && ledger.NeedsObject(old.Spec) && !p.isLeftToInventories(old, cellName, point.GetCheckpoint()) {
		p.commitPoint(now, old, cellName, point)
	}
}

// isLeftToInventories reports whether only a restore's inventories decide point, which the named cell reports for the fenced task. A job's
// record may name a point that the lost history has deleted. But no inventory has listed what the cell's present process has saved, after a
// rollback of its disk, under an epoch that the backup has issued or granted.
func (p *Planner) isLeftToInventories(task *ledgerpb.Task, cellName string, point *ledgerpb.Checkpoint) bool {
	execution, cell := ledger.GetExecution(point), p.state.Cell(cellName)
	mayBeUnlisted := cell != nil && execution.BootId == cell.Record.Agent.GetBootId() && execution.Epoch <= task.GrantedEpoch
	return p.state.MayAdoptData(task) || !mayBeUnlisted && p.state.HasInventoriesOfEpoch(execution.Epoch)
}

func (p *Planner) commitPoint(now int64, old *ledgerpb.Task, cellName string, point *ledgerpb.CheckpointReport) {
	if ledger.CompareVersions(point.GetCheckpoint().GetContent(), ledger.GetLastVersion(old)) <= 0 {
		return
	}
	task := lifecycle.CopyTask(old)
	transaction := p.committer.NewTransaction(now, task)
	if !p.replicas.AddClaimedPoint(transaction, task, point, cellName) {
		return
	}
	if ledger.GetFencedInstance(task) != nil {
		lifecycle.RewindProgress(now, task)
	}
	_ = p.committer.Commit(transaction) // The task then resumes from an earlier version.
}
