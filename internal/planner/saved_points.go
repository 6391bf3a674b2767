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
// Only a restore's inventories decide a point of the lost history, since a job's record may name one that
// has been deleted. The exception is what a rolled-back disk has saved since the restore.
func (p *Planner) recordFencedPoint(now int64, id uint64, cellName string, point *ledgerpb.CheckpointReport) {
	old, cell, execution := p.state.Task(id), p.state.Cell(cellName), ledger.GetExecution(point.GetCheckpoint())
	if old == nil || cell == nil || !ledger.NeedsObject(old.Spec) || p.state.MayAdoptData(old) ||
		ledger.CompareVersions(point.GetCheckpoint().GetContent(), ledger.GetLastVersion(old)) <= 0 {
		return
	}
	isUnlisted := p.state.IsClaimedSinceRestore(old, execution)
	if isUnlisted {
		p.fenceLostDispatch(now, cellName, &ledgerpb.Instance{TaskId: id, Epoch: execution.Epoch})
		old = p.state.Task(id)
	}
	switch {
	case ledger.ViewFenceFrom(ledger.GetFencedInstance(old), cellName) == nil:
	case isUnlisted:
		p.commitPoint(now, old, cellName, p.replicas.DesignatePointHolder(now, old, cell, point))
	case !p.state.HasInventoriesOfEpoch(execution.Epoch):
		p.commitPoint(now, old, cellName, point)
	}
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
