package pipelines

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A stage whose consumers have all been rejected is abandoned. It is not rejected too, since its tenant
// may repair and requeue the stage that failed. It only waits behind other work until it has a consumer again.

// observeConsumer notes that consumer has become live, or has changed whether it is abandoned.
func (m *Manager) observeConsumer(consumer *ledgerpb.Task) {
	for _, id := range consumer.Spec.Pipeline.BlockerIds {
		if producer := m.stages[id]; producer != nil && producer.isAbandoned != ledger.IsAbandoned(consumer) {
			m.queueDemandCheck(id)
		}
	}
}

// queueDemandCheck schedules checkDemand. The delay lets the rejections that cause it finish first.
func (m *Manager) queueDemandCheck(id uint64) {
	if m.stages[id] == nil {
		return
	}
	if m.demandChecks.Len() == 0 {
		m.demandCheckAt = m.state.Time() + demandCheckDelay
	}
	m.demandChecks.Insert(id)
}

// checkDemand commits whether the task of entry is abandoned, if that has changed.
func (m *Manager) checkDemand(now int64, entry *stage) {
	isAbandoned := true
	for id := range m.graph.ListConsumers(entry.id) {
		m.committer.AddCost(1)
		if isAbandoned = m.stages[id].isAbandoned; !isAbandoned {
			break
		}
	}
	old := m.state.Task(entry.id)
	if isAbandoned == entry.isAbandoned || ledger.IsStarted(old) {
		return
	}
	task := lifecycle.CopyTask(old)
	task.PipelineState = ledgerpb.PipelineState_PIPELINE_STATE_UNSPECIFIED
	if isAbandoned {
		task.PipelineState = ledgerpb.PipelineState_PIPELINE_STATE_ABANDONED
	}
	_ = m.committer.CommitTasks(now, task)
}
