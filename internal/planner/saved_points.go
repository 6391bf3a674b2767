package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// recordSavedPoint records the last point of an instance that has failed, or that its agent has lost, so that the next
// instance resumes from it. It ignores a point that is nil or obsolete.
func (p *Planner) recordSavedPoint(now int64, cellName string, point *ledgerpb.CheckpointReport) {
	if !point.GetIsRecoveryPoint() {
		return
	}
	old, refusal := p.findCommittingInstance(now, cellName, point.Instance, nil, false)
	if refusal != nil || ledger.CompareVersions(point.Checkpoint.GetContent(), ledger.GetLastVersion(old)) <= 0 {
		return
	}
	task := lifecycle.CopyTask(old)
	transaction := p.committer.NewTransaction(now, task)
	if p.replicas.AddClaimedPoint(transaction, task, point, cellName) {
		_ = p.committer.Commit(transaction) // The task then resumes from an earlier version.
	}
}
