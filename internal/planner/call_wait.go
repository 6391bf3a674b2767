package planner

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// outageMargin is the milliseconds that a job gets after an outage, for the cells to reconnect and to verify its checkpoint.
const outageMargin = 10_000

// recordCallWait extends the deadline of a job whose checkpoint call waits for silent cells, if the wait endangers that deadline.
// The next report follows within half of the wait time, so the slack that it leaves covers the wait until then.
func (p *Planner) recordCallWait(now int64, cellName string, report *ledgerpb.CallWaitReport) *ledgerpb.Result {
	old, refusal := p.committer.FindInstance(cellName, report.Instance)
	if refusal != nil || old.HasJobEnded || !p.committer.HasVersion3() {
		return cmp.Or(refusal, commit.EmptyResult)
	}
	remainingTime := max(0, ledger.ComputeTotalWork(old)-max(0, report.WorkDone)) / old.Spec.Power
	deadline := now + remainingTime + min(report.WaitTime, now-old.StartedAt) + outageMargin
	if deadline <= old.Spec.Deadline || !p.replicas.NeedsSilentCells(p.state.Cell(cellName)) {
		return commit.EmptyResult
	}
	task := lifecycle.CopyTask(old)
	ledger.SetAmendment(task, &ledgerpb.Amendment{Deadline: deadline})
	restateDecision(now, task)
	keepPrecedence(old, task)
	return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
}
