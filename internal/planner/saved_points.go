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
	switch fenced := ledger.ViewFenceFrom(ledger.GetFencedInstance(old), cellName); {
	case fenced == nil || !ledger.NeedsObject(old.Spec):
	case p.state.MayAdoptData(old):
		p.replicas.PostponePoint(id, fenced, point)
	default:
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
