package replication

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxUnsavedLogs bounds Object.UnsavedLogs. The oldest are dropped, as a log's oldest lines are.
const maxUnsavedLogs = 32

// recordUnsavedLogs has a cell keep the logs of a program whose instance the
// transaction ends without a final checkpoint or result. task is the new record.
func (m *Manager) recordUnsavedLogs(transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	if task.Spec.Exec == nil || m.state.Object(task.Id) == nil {
		return
	}
	old := m.state.Task(task.Id)
	hasEnded := ledger.IsStarted(old) && (!ledger.IsStarted(task) || task.Epoch != old.Epoch)
	if !hasEnded || ledger.CompareVersions(ledger.GetLastVersion(task), ledger.GetLastVersion(old)) != 0 {
		return
	}
	object := m.IncludeObject(transaction, task)
	logs := &ledgerpb.UnsavedLogs{Epoch: old.Epoch, Cell: old.Cell, Incarnation: m.state.Cell(old.Cell).Record.Incarnation}
	object.UnsavedLogs = append(object.UnsavedLogs[max(0, len(object.UnsavedLogs)+1-maxUnsavedLogs):], logs)
}
