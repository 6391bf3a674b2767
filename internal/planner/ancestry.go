package planner

import (
	"cmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// findCommittingInstance is Committer.FindInstance for a report that would commit version, which may be nil. A stage may commit nothing
// before its dependencies. An instance whose version can never enter the task's chain is fenced, or its cell would repeat the report for ever.
// A result ends the chain, so it need not continue the recovery points.
func (p *Planner) findCommittingInstance(now int64, cellName string, instance *ledgerpb.Instance, version *ledgerpb.Checkpoint, isResult bool) (*ledgerpb.Task, *ledgerpb.Result) {
	old, refusal := p.committer.FindInstance(cellName, instance)
	if ledger.IsBlocked(old) {
		return nil, commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "the dependencies of task %d have yet to succeed", old.Id)
	}
	if refusal != nil || version.GetAncestry() == nil {
		return old, refusal
	}
	predecessor := ledger.GetResumePoint(old)
	if isResult {
		predecessor = old.Checkpoint
	}
	// Another execution of the epoch has recorded a higher sequence, so the result can commit only under the next epoch.
	if isResult && ledger.CompareVersions(version.Content, ledger.GetLastVersion(old)) < 0 && p.state.MayFollow(old, predecessor, version) && lifecycle.IsConnected(p.state, cellName) {
		if task := lifecycle.CopyTask(old); p.liveness.CollectClaimedResult(now, task, cellName) {
			return nil, cmp.Or(p.committer.CommitResult(p.committer.NewTransaction(now, task), nil), commit.Refuse(ledgerpb.Refusal_REFUSAL_STALE_EPOCH,
				"the result of task %d with epoch=%d precedes its last version", old.Id, old.Epoch))
		}
	}
	// A late report of the predecessor's own execution is only out of date.
	if p.state.MayFollow(old, predecessor, version) || predecessor != nil && ledger.IsSameExecution(ledger.GetExecution(version), ledger.GetExecution(predecessor)) {
		return old, nil
	}
	task := lifecycle.CopyTask(old)
	lifecycle.ReleaseCell(now, task)
	task.FencedInstance = nil
	p.DecideOrReject(now, task, umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED)
	return nil, cmp.Or(p.committer.CommitResult(p.committer.NewTransaction(now, task), nil), commit.Refuse(ledgerpb.Refusal_REFUSAL_STALE_EPOCH,
		"the instance of task %d with epoch=%d does not continue its last version, or has read an uncommitted result", old.Id, old.Epoch))
}
