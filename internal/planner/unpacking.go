package planner

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxUnpackedBytes exceeds the storage of any cell, and keeps sums of reported sizes from overflowing.
const maxUnpackedBytes = 1 << 56

// reserveUnpackedBytes adds the size that a cell has measured to the footprint of a task. If the cell lacks that storage, the task
// waits for its whole footprint like any other. It releases the replicas of an empty object meanwhile, or else such tasks could wait
// for each other's storage. The object stays, because it names the logs of earlier instances.
func (p *Planner) reserveUnpackedBytes(now int64, cellName string, report *ledgerpb.UnpackingReport) *ledgerpb.Result {
	old, refusal := p.committer.FindInstance(cellName, report.Instance)
	if refusal != nil || report.UnpackedBytes <= old.Spec.UnpackedBytes {
		return cmp.Or(refusal, commit.EmptyResult)
	}
	task := lifecycle.CopyTask(old)
	ledger.SetUnpackedBytes(task, min(report.UnpackedBytes, maxUnpackedBytes))
	transaction, cell := p.committer.NewTransaction(now, task), p.state.Cell(cellName)
	growth := ledger.GetInstanceFootprint(task.Spec).Minus(ledger.GetInstanceFootprint(old.Spec))
	shortfall := growth.FindShortfall(cell.GetVacancy())
	if end := ledger.GetOccupation(old, cellName).End; !shortfall.IsFound() && now < end {
		shortfall, _ = cell.Timeline.FindShortfall(timeline.Grant{Start: now, End: end, Load: growth})
	}
	task.Move = nil // Its target was chosen for the smaller footprint.
	if cause, isShort := lifecycle.ToCause(shortfall); isShort {
		object := p.state.Object(task.Id)
		hasSavedState := object.GetContent() != nil || len(ledger.GetPoints(task)) > 0
		if hasSavedState && old.Spec.UnpackedBytes == 0 {
			// The task cannot release its replicas, so it keeps the terms on which an earlier release admitted it.
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_UNKNOWN_COMMAND, "task %d has run without unpacked_bytes, and continues so", task.Id)
		}
		lifecycle.ReleaseCell(now, task)
		if object != nil && !hasSavedState {
			p.replicas.IncludeObject(transaction, task).Replicas = nil
		}
		if !p.rejectOversized(now, task) {
			lifecycle.DeferOrReject(now, task, cause)
		}
	}
	return p.committer.CommitResult(transaction, commit.EmptyResult)
}
