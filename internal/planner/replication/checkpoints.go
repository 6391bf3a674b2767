package replication

import (
	"bytes"
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// DefaultObjectRetention is for how many milliseconds results and artifacts are kept.
const DefaultObjectRetention = ledger.DefaultObjectRetention

// AcceptResult adds the final outputs and logs of an exit to the transaction.
// task is a new record that still has the exiting instance's cell and epoch.
func (m *Manager) AcceptResult(transaction *ledgerpb.Transaction, task *ledgerpb.Task, exit *ledgerpb.ExitReport) ledgerpb.Refusal {
	if exit.Result == nil {
		return ledgerpb.Refusal_REFUSAL_NONE
	}
	result := exit.Result
	if (exit.ExitCode != 0 || exit.Failure != "") && !exit.CountsOutputsAhead {
		result = ledger.CopyMessage(result)
		result.OutputsAheadCount = max(result.OutputsAheadCount, inferOutputsAhead(task, result))
	}
	return m.AddCheckpoint(transaction, task, result, exit.Receipts).GetRefusal()
}

// inferOutputsAhead bounds the OutputsAheadCount that an agent of an earlier release omits from the result of a failure.
// Such a result has the last state that the agent captured, and every output that the job has staged since.
func inferOutputsAhead(task *ledgerpb.Task, result *ledgerpb.Checkpoint) uint64 {
	resumePoint, stateTree := ledger.GetResumePoint(task), result.GetContent().GetStateTree()
	// In explicit mode, a later state is that of a call, in which the job waits and stages nothing.
	isCall := ledger.GetPresentMode(task) == umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT && !bytes.Equal(stateTree, resumePoint.GetContent().GetStateTree())
	if isCall || len(stateTree) == 0 {
		return 0
	}
	return result.OutputCount - min(result.OutputCount, resumePoint.GetOutputCount())
}

// AddCheckpoint sets the checkpoint of task, a new record, and adds the object
// that stores it to the transaction. It returns a refusal, or nil.
func (m *Manager) AddCheckpoint(transaction *ledgerpb.Transaction, task *ledgerpb.Task,
	reported *ledgerpb.Checkpoint, receipts []*ledgerpb.Receipt,
) *ledgerpb.Result {
	old := m.state.Task(task.Id)
	checkpoint, refusal := describeVersion(transaction.Time, task, task.Epoch, reported)
	if refusal != nil {
		return refusal
	}
	content := checkpoint.Content
	if ledger.HasData(content) {
		object := m.editObject(transaction.Time, old)
		checkpoint.Holders = m.acknowledgeContent(object, content, receipts, old)
		if checkpoint.Holders == nil {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_INSUFFICIENT_COPIES,
				"%d receipts do not amount to the required copies on healthy cells", len(receipts))
		}
		transaction.Objects = append(transaction.Objects, object)
	}
	task.Checkpoint = checkpoint
	lifecycle.TruncatePoints(task, 0)
	return nil
}

// describeVersion returns the record of a version that the task's instance of epoch has reported, or a refusal if it does not follow the task's last.
func describeVersion(now int64, task *ledgerpb.Task, epoch uint64, reported *ledgerpb.Checkpoint) (*ledgerpb.Checkpoint, *ledgerpb.Result) {
	content, previous := reported.GetContent(), ledger.GetLastVersion(task)
	if content.GetEpoch() != epoch || ledger.CompareVersions(content, previous) <= 0 || !ledger.ListsNewOutputs(reported, task.Checkpoint) {
		return nil, commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT,
			"checkpoint epoch=%d sequence=%d output_count=%d does not follow epoch=%d sequence=%d output_count=%d",
			content.GetEpoch(), content.GetSequence(), reported.GetOutputCount(), previous.GetEpoch(), previous.GetSequence(), task.Checkpoint.GetOutputCount())
	}
	return &ledgerpb.Checkpoint{
		Content: content, WorkDone: reported.WorkDone, CommittedAt: now, OutputCount: reported.OutputCount, NewOutputs: reported.NewOutputs,
		OutputsAheadCount: reported.OutputsAheadCount, Ancestry: reported.Ancestry,
	}, nil
}

// hasReceipt reports whether the replica, which may be nil, has issued one of receipts under its current token and disk.
func (m *Manager) hasReceipt(replica *ledgerpb.Replica, receipts []*ledgerpb.Receipt) bool {
	return replica != nil && m.state.IsCurrent(replica) && slices.ContainsFunc(receipts, func(receipt *ledgerpb.Receipt) bool {
		return receipt.Cell == replica.Cell && receipt.Grant == replica.Grant
	})
}

// acknowledgeContent makes content the version of object, a mutable record. It
// returns the cells that hold it, or nil if the receipts are insufficient. task is nil for an artifact.
func (m *Manager) acknowledgeContent(object *ledgerpb.Object, content *ledgerpb.Content, receipts []*ledgerpb.Receipt, task *ledgerpb.Task) []string {
	var holders []string
	for _, replica := range object.Replicas {
		replica.Fetching, replica.HadCopy = false, false
		replica.Verified = m.hasReceipt(replica, receipts)
		if replica.Verified {
			holders = append(holders, replica.Cell)
		}
	}
	if !m.areSufficientHolders(object, holders, task) {
		m.repairs.schedule(object.Id, 0)
		return nil
	}
	m.recordLinkSuccess(holders)
	object.Content = content
	object.ReservedBytes = max(object.ReservedBytes, lifecycle.GetContentBytes(content))
	return holders
}

// CompleteTransaction adds the object changes that the transaction's task
// changes imply: a new instance needs replicas, and a finished task keeps only its result.
// It also drops the fields that a cell's return or a task's next instance has made void.
func (m *Manager) CompleteTransaction(transaction *ledgerpb.Transaction) {
	for _, cell := range transaction.Cells {
		cell.AreCopiesExpired = cell.AreCopiesExpired && cell.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE
		if cell.Liveness != ledgerpb.Liveness_LIVENESS_UNREACHABLE {
			cell.NextContactAt = 0
		}
	}
	for _, task := range transaction.Tasks {
		task.FencedInstance = ledger.GetFencedInstance(task)
		if task.Spec == nil || !ledger.NeedsObject(task.Spec) {
			continue
		}
		m.recordUnsavedLogs(transaction, task)
		m.reservePointStorage(transaction, task)
		switch {
		case ledger.IsFinished(task) && (m.state.Object(task.Id) != nil || hasEpochWithoutInstance(task)):
			m.retireObject(transaction.Time, m.IncludeObject(transaction, task), task)
		case ledger.IsStarted(task) && task.Epoch != m.state.Task(task.Id).GetEpoch():
			m.prepareReplicas(transaction, m.IncludeObject(transaction, task), task)
		}
		if task.Recovery == nil {
			continue
		}
		m.releaseHandoffLogs(transaction, task)
		// The transaction that records a task's first point may also finish it.
		old, isFinished := m.state.Task(task.Id), ledger.IsFinished(task)
		if isFinished && len(ledger.GetPoints(task)) > 0 || len(ledger.GetPoints(old)) > 0 && (task.Epoch != old.Epoch || isFinished || ledger.IsNewCheckpoint(old, task)) {
			m.syncPoints(task, m.IncludeObject(transaction, task))
		}
	}
}

// IncludeObject returns the task's mutable object in the transaction, adding it if necessary.
func (m *Manager) IncludeObject(transaction *ledgerpb.Transaction, task *ledgerpb.Task) *ledgerpb.Object {
	for _, object := range transaction.Objects {
		if object.Id == task.Id {
			return object
		}
	}
	object := m.editObject(transaction.Time, task)
	transaction.Objects = append(transaction.Objects, object)
	return object
}

// prepareReplicas designates the cell of a new instance, and the others that its
// checkpoints need. Repair releases the surplus afterwards, and admits the fetches.
func (m *Manager) prepareReplicas(transaction *ledgerpb.Transaction, object *ledgerpb.Object, task *ledgerpb.Task) {
	cell := m.state.Cell(task.Cell).Record
	for _, replaced := range transaction.Cells {
		if replaced.Name == task.Cell {
			cell = replaced
		}
	}
	m.DesignateReplica(object, cell)
	m.chooseResumePoint(transaction.Time, task, object)
	m.claimStorage(transaction.Time, object, task)
	if !ledger.HasData(object.Content) {
		m.addMissingReplicas(transaction.Time, object, task, task.Cell)
	}
	m.choosePartner(transaction.Time, object, task)
}

// hasEpochWithoutInstance reports whether task is a program that has not started, although it has an epoch, as it does after a restore.
func hasEpochWithoutInstance(task *ledgerpb.Task) bool {
	return task.Spec.Exec != nil && task.Epoch != 0 && task.StartedAt == 0 && task.Checkpoint == nil
}

// retireObject keeps the object of a finished task while it has a result or unsaved logs. It also keeps that of a
// program whose instances never ran, because a reader takes a missing object for expired logs.
// A program that failed or was rejected keeps its state too, which its tenant can download.
func (m *Manager) retireObject(now int64, object *ledgerpb.Object, task *ledgerpb.Task) {
	hasEmptyLogs := task.Spec.Exec != nil && task.Epoch != 0 && object.Content == nil
	if len(object.Content.GetResultTree()) == 0 && len(object.UnsavedLogs) == 0 && !hasEmptyLogs {
		object.Deleted = true
		return
	}
	object.ExpiresAt = now + m.getObjectRetention()
	object.TaskFinishedAt = now
	if object.Content == nil {
		object.ReservedBytes = 0
		return
	}
	isUnfinishedWork := task.Status == ledgerpb.Status_STATUS_FAILED || task.Status == ledgerpb.Status_STATUS_REJECTED
	object.NeedsGroundCopy = m.groundCellCount > 0 && m.consumerCounts[task.Id] == 0 && len(object.Content.ResultTree) > 0
	object.KeepsState = task.Spec.Exec != nil && isUnfinishedWork
	if object.KeepsState {
		object.ReservedBytes = lifecycle.GetContentBytes(object.Content)
		return
	}
	// A checkpoint must be stored whole by the transaction that acknowledges it. Repair releases its state afterwards.
	if ledger.CompareVersions(object.Content, m.state.Object(object.Id).Content) == 0 || len(object.Content.StateTree) == 0 {
		releaseState(object)
	}
}

// releaseState leaves only the result in object, a mutable record of a finished task.
func releaseState(object *ledgerpb.Object) {
	content := object.Content
	object.Content = &ledgerpb.Content{
		Epoch: content.Epoch, Sequence: content.Sequence, ResultTree: content.ResultTree, ResultBytes: content.ResultBytes,
	}
	object.ReservedBytes = content.ResultBytes
}

// hasObsoleteState reports whether the object stores a state that its finished task does not keep.
func hasObsoleteState(object *ledgerpb.Object) bool {
	return object.ExpiresAt != 0 && !object.KeepsState && len(object.Content.GetStateTree()) > 0
}

func (m *Manager) getObjectRetention() int64 {
	return cmp.Or(m.state.Policy().ObjectRetention, DefaultObjectRetention)
}

// recordUnsavedLogs has a cell keep the logs of a program whose instance the
// transaction ends without a final checkpoint or result. task is the new record.
func (m *Manager) recordUnsavedLogs(transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	if task.Spec.Exec == nil || m.state.Object(task.Id) == nil {
		return
	}
	old := m.state.Task(task.Id)
	if ledger.IsCollecting(old) { // That instance writes no logs, and its result has those of the fenced one.
		if ledger.IsFinished(task) && ledger.IsNewCheckpoint(old, task) {
			removeUnsavedLogs(m.IncludeObject(transaction, task), old.FencedInstance.Epoch)
		}
		return
	}
	hasEnded := ledger.IsStarted(old) && (!ledger.IsStarted(task) || task.Epoch != old.Epoch)
	// A recovery point ends with its task, so it saves the logs only for an instance that restores them at once.
	isRestored := ledger.IsStarted(task) && ledger.CompareVersions(ledger.GetLastVersion(task), ledger.GetLastVersion(old)) != 0
	// Only an instance that has not run raises UnpackedBytes.
	hasNotRun := task.Spec.UnpackedBytes > old.GetSpec().GetUnpackedBytes()
	// A partner has the logs of a job that has ended with its result.
	if !hasEnded || hasNotRun || isRestored || ledger.IsHandoff(old, task) && ledger.HasJobExited(task) || ledger.IsNewCheckpoint(old, task) {
		return
	}
	insertUnsavedLogs(m.IncludeObject(transaction, task), &ledgerpb.UnsavedLogs{
		Epoch: old.Epoch, Cell: old.Cell, Incarnation: m.state.Cell(old.Cell).Record.Incarnation, FailedAttempts: task.FailedAttempts, RequeueCount: task.RequeueCount,
	})
}

// removeUnsavedLogs releases the logs of epoch from object, a mutable record, once a version includes them.
func removeUnsavedLogs(object *ledgerpb.Object, epoch uint64) {
	object.UnsavedLogs = slices.DeleteFunc(object.UnsavedLogs, func(logs *ledgerpb.UnsavedLogs) bool { return logs.Epoch == epoch })
}
