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

// adoptStagePoints follows the last adoption. Each stage that has no version yet takes, as a
// recovery point, its newest one that has read only results which are committed or await their collection.
func (m *Manager) adoptStagePoints(now int64, report *umbrav1.RestoreReport) error {
	for _, setting := range listSettings(m.state, ledger.ListedVersionsPrefix) {
		old := m.findListedTask(setting)
		// A stage with a result collects that instead.
		if old == nil || !ledger.IsBlocked(old) || ledger.GetResumePoint(old) != nil || ledger.GetFencedInstance(old).GetHasExited() {
			continue
		}
		task := lifecycle.CopyTask(old)
		transaction := m.committer.NewTransaction(now, task)
		object := m.IncludeObject(transaction, task)
		for _, version := range slices.Backward(decodeListedVersions(setting).Versions) {
			isUsable := !hasOtherInputs(task, version) && m.awaitsCollectedInputs(version.Checkpoint) && m.state.MayFollowAsPoint(task, nil, version.Checkpoint)
			if len(ledger.GetPoints(task)) == 0 && isUsable && m.keepPresentHolders(version) {
				m.adoptPoint(now, task, object, version)
			}
		}
		if len(ledger.GetPoints(task)) == 0 {
			continue
		}
		m.syncPoints(task, object)
		lifecycle.RewindProgress(now, task)
		report.NewerCheckpoints = append(report.NewerCheckpoints, toTaskName(task))
		if err := m.committer.Commit(transaction); err != nil {
			return err
		}
	}
	return nil
}

// awaitsCollectedInputs reports whether version precedes a producer, and a cell offers the stored result of each such producer.
func (m *Manager) awaitsCollectedInputs(version *ledgerpb.Checkpoint) bool {
	return m.state.PrecedesProducers(version) && !slices.ContainsFunc(version.Ancestry.ProducerResults, func(read *ledgerpb.ProducerResult) bool {
		producer := m.state.Task(read.TaskId)
		return producer != nil && (!ledger.NeedsObject(producer.Spec) || !ledger.GetFencedInstance(producer).GetHasExited())
	})
}
