package planner

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// recordPreparation shows the tenant whether an instance is still being prepared.
func (p *Planner) recordPreparation(now int64, cellName string, report *ledgerpb.PreparationReport) *ledgerpb.Result {
	old, refusal := p.committer.FindInstance(cellName, report.Instance)
	if refusal != nil || report.IsPreparing == (old.PreparingEpoch == old.Epoch) {
		return cmp.Or(refusal, commit.EmptyResult)
	}
	task := lifecycle.CopyTask(old)
	if task.PreparingEpoch = 0; report.IsPreparing {
		task.PreparingEpoch = task.Epoch
	}
	return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
}
