package replication

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// RecordStateSize commits the size that the named cell has measured for the state of one of its jobs.
func (m *Manager) RecordStateSize(now int64, cellName string, report *ledgerpb.StateSizeReport) *ledgerpb.Result {
	old, refusal := m.committer.FindInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	byteCount := min(max(1, report.ByteCount), ledger.GetCheckpointBytes(old.Spec))
	if byteCount == old.MeasuredStateBytes {
		return commit.EmptyResult
	}
	task := lifecycle.CopyTask(old)
	task.MeasuredStateBytes = byteCount
	return m.committer.CommitResult(m.committer.NewTransaction(now, task), commit.EmptyResult)
}
