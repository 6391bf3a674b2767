package replication

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// This file keeps the object of a finished task for later use: as an input of others, or by the task itself.

// countConsumer adds the inputs of task, which may be nil, to consumerCounts, multiplied by sign.
func (m *Manager) countConsumer(task *ledgerpb.Task, sign int) {
	if task.GetSpec().GetPipeline() == nil {
		return
	}
	// A task counts with its first and its last record, so an input that it omits meanwhile must still count.
	for _, input := range ledger.ListSubmittedInputs(task.Spec) {
		id := input.TaskId
		m.consumerCounts[id] += sign
		if m.consumerCounts[id] != 0 {
			continue
		}
		delete(m.consumerCounts, id)
		if object := m.state.Object(id); object.GetExpiresAt() != 0 {
			m.repairs.schedule(id, object.ExpiresAt)
		}
	}
}

// ReopenObject adds to the transaction the object from which task, the new record of its RequeuedTask, resumes. It returns a refusal, or nil.
func (m *Manager) ReopenObject(transaction *ledgerpb.Transaction, task *ledgerpb.Task) *ledgerpb.Result {
	old, content := m.state.Object(task.Id), task.Checkpoint.GetContent()
	if ledger.HasData(content) && (old == nil || len(old.Content.GetStateTree()) < len(content.StateTree)) {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "the checkpoint of task %q is no longer stored; submit it under a new request_id", task.RequestId)
	}
	if count := ledger.CountOutputsAhead(transaction.RequeuedTask); count > 0 {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE,
			"task %q has committed %d outputs that its stored state does not cover, and would produce them again; submit it under a new request_id", task.RequestId, count)
	}
	if old == nil {
		return nil
	}
	if ledger.HasData(old.Content) && !m.state.HasRequiredCopies(old, old.Replicas, "") {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "the checkpoint of task %q lacks copies, and is being repaired", task.RequestId)
	}
	object := m.IncludeObject(transaction, task)
	object.ExpiresAt, object.KeepsState = 0, false
	object.ReservedBytes = max(object.ReservedBytes, ledger.ComputeReservedBytes(task.Spec))
	for _, replica := range object.Replicas {
		// A cell deletes every newer version once it learns that the task has finished, so its receipts count only after it knows of the requeue.
		replica.Grant, replica.Fetching = transaction.Sequence, false
		if growth := object.ReservedBytes - old.ReservedBytes; growth > max(0, m.state.Cell(replica.Cell).GetVacancy().Get(timeline.Storage)) {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "cell %q holds the checkpoint of task %q, and lacks %d bytes of storage for the next", replica.Cell, task.RequestId, growth)
		}
	}
	return nil
}
