package replication

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// CanHoldPartnerCopy reports whether cell is or can become a replica of the task's object, if it needs one.
func (m *Manager) CanHoldPartnerCopy(now int64, task *ledgerpb.Task, cell *ledger.Cell) bool {
	if !ledger.NeedsObject(task.Spec) {
		return true
	}
	object := m.state.Object(task.Id)
	if object == nil {
		object = m.editObject(now, task)
	}
	canStore, hasConflict := checkReplicaStorage(now, cell, object, task)
	return canStore && !hasConflict && CanTakeCopy(now, cell) && !m.IsPenalized(now, cell.Name)
}

// AddClaimedPoint records a version that the last instance of task, a new record, has saved out of contact, unless the task has
// it already. report may be nil. It reports whether that version is now the task's resume point, and the named cell holds it.
func (m *Manager) AddClaimedPoint(transaction *ledgerpb.Transaction, task *ledgerpb.Task, report *ledgerpb.CheckpointReport, cellName string) bool {
	point, resumePoint := report.GetCheckpoint(), ledger.GetResumePoint(task)
	if ledger.CompareVersions(point.GetContent(), resumePoint.GetContent()) == 0 {
		return cellName == task.Cell || !ledger.HasData(point.GetContent()) || slices.Contains(resumePoint.Holders, cellName)
	}
	if point == nil {
		return false
	}
	// The cell may have missed the last acknowledgement, whose outputs the version then lists again.
	point, report = ledger.CopyMessage(point), ledger.CopyMessage(report)
	ledger.TrimNewOutputs(point, task.Checkpoint)
	report.Checkpoint, report.MoveAttempt = point, 0
	if !ledger.NeedsObject(task.Spec) {
		return !ledger.HasData(point.Content) && m.AddCheckpoint(transaction, task, point, nil) == nil
	}
	epoch := point.Content.GetEpoch()
	return ledger.IsEpochOfLastInstance(m.state.Task(task.Id), epoch) && m.addPoint(transaction, task, epoch, report, []string{cellName}) == nil
}

// DesignatePointHolder makes cell a replica of the task's object, if it has the storage, and returns report with the receipt of that replica.
// The point's own receipt is for a grant of the lost history. A cell deletes nothing until its ContactReport has an answer.
func (m *Manager) DesignatePointHolder(now int64, task *ledgerpb.Task, cell *ledger.Cell, report *ledgerpb.CheckpointReport) *ledgerpb.CheckpointReport {
	transaction := m.committer.NewTransaction(now)
	object := m.IncludeObject(transaction, task)
	if ledger.FindReplica(object, cell.Name) == nil && object.ReservedBytes > cell.GetVacancy().Get(timeline.Storage) {
		return report
	}
	report = ledger.CopyMessage(report)
	report.Receipts = []*ledgerpb.Receipt{{Cell: cell.Name, Grant: m.DesignateReplica(object, cell.Record).Grant}}
	_ = m.committer.Commit(transaction) // Without the replica, the point is refused.
	return report
}

// RecordClaimedLogs has the named cell keep the logs of the instance that it has run under a granted epoch, which the ledger
// does not adopt. The task with the given id may have finished. A later version of its object replaces those logs.
func (m *Manager) RecordClaimedLogs(now int64, id uint64, cellName string, epoch uint64) {
	old, cell := m.state.Object(id), m.state.Cell(cellName)
	if old == nil || cell == nil || m.state.IsReconciling() || old.Content.GetEpoch() >= epoch || hasEpoch(old.UnsavedLogs, epoch) {
		return
	}
	transaction := m.committer.NewTransaction(now)
	transaction.Objects = []*ledgerpb.Object{proto.CloneOf(old)}
	addUnsavedLogs(transaction.Objects[0], epoch, cell.Record)
	_ = m.committer.Commit(transaction)
}
