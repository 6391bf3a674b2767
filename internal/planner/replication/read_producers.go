package replication

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// No inventory lists the result of a task without data. But a cell starts a stage on board only after the success of its
// producers, so a version of that stage shows their success, and that of the tasks that they require.

// finishReadProducers lets each live producer without data succeed, if one of listed, the versions of the stage with stageID, has begun behind it.
func (m *Manager) finishReadProducers(now int64, stageID uint64, listed *ledgerpb.ListedVersions, report *umbrav1.RestoreReport) error {
	for _, version := range listed.Versions {
		for _, read := range version.Checkpoint.Ancestry.GetProducerResults() {
			if err := m.finishProducer(now, read.TaskId, []uint64{stageID}, report); err != nil {
				return err
			}
		}
	}
	return nil
}

// finishProducer does so for the task with the given id, unless it was cancelled, has been dispatched as a stage since, or has a required dependency that has not succeeded.
// consumerIDs is Transaction.ConsumerIds.
func (m *Manager) finishProducer(now int64, id uint64, consumerIDs []uint64, report *umbrav1.RestoreReport) error {
	old := m.state.Task(id)
	if old == nil || ledger.NeedsObject(old.Spec) || !m.state.PredatesRestore(id) || m.findCancellation(old) != nil || ledger.IsBlocked(old) && ledger.IsStarted(old) {
		return nil
	}
	// The dependencies of a task that tolerates failures have ended, but not all of them need have succeeded.
	if pipeline := old.Spec.Pipeline; pipeline.GetTolerance() == nil {
		for _, blockerID := range pipeline.GetBlockerIds() {
			if err := m.finishProducer(now, blockerID, append(slices.Clip(consumerIDs), id), report); err != nil || m.state.HasTask(blockerID) || m.state.HasFailureMarker(blockerID) {
				return err
			}
		}
	}
	task := lifecycle.CopyTask(old)
	ledger.SetAmendment(task, m.MergeNotices(task).Amendment)
	task.WorkDone = ledger.ComputeTotalWork(task)
	m.adoptOutcome(now, task, &ledgerpb.StoredExit{ExitedAt: min(now, task.Spec.Deadline)})
	report.EndedTasks = append(report.EndedTasks, toTaskName(task))
	transaction := m.committer.NewTransaction(now, task)
	transaction.ConsumerIds = consumerIDs
	return m.committer.Commit(transaction)
}
