package replication

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A move from a failing cell may end with a recovery point. Every replica then fetches that point, and it becomes the checkpoint.

// findHandoffPoint returns the last recovery point that ended a move of the task, or nil.
func findHandoffPoint(task *ledgerpb.Task) *ledgerpb.Checkpoint {
	for _, point := range slices.Backward(ledger.GetPoints(task)) {
		if point.IsHandoff {
			return point
		}
	}
	return nil
}

// acknowledgeHandoffPoint makes the last point of task, a new record, its checkpoint, if that point ended a move
// and now has the required copies. object is a mutable record.
func (m *Manager) acknowledgeHandoffPoint(now int64, task *ledgerpb.Task, object *ledgerpb.Object) {
	point := ledger.GetResumePoint(task)
	if !point.GetIsHandoff() || task.Move != nil {
		return
	}
	holders := m.listPointHolders(object, point.Content, ledgerpb.Liveness_LIVENESS_CONNECTED)
	if !m.areSufficientHolders(m.state.Object(task.Id), slices.DeleteFunc(slices.Clone(holders), func(name string) bool { return !isHealthy(m.state.Cell(name)) }), task) {
		return
	}
	for _, replica := range object.Replicas {
		replica.Verified, replica.Fetching, replica.HadCopy = m.holdsPoint(replica, point.Content), false, false
	}
	object.Content = point.Content
	checkpoint := ledger.CopyMessage(point)
	checkpoint.Holders, checkpoint.IsHandoff, checkpoint.HasRemoteHolder = holders, false, false
	task.Checkpoint = checkpoint
	lifecycle.TruncatePoints(task, 0)
	m.syncPoints(task, object)
}

// releaseHandoffLogs lets the sources of earlier moves delete the logs that the new checkpoint of task, a new record, includes.
func (m *Manager) releaseHandoffLogs(transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	old := m.state.Task(task.Id)
	for _, point := range ledger.GetPoints(old) {
		if point.IsHandoff && ledger.IsNewCheckpoint(old, task) {
			removeUnsavedLogs(m.IncludeObject(transaction, task), point.Content.Epoch)
		}
	}
}
