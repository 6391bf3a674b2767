package ledger

import (
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The settings that a shard has after it was restored from a backup or forced to recover.
const (
	// RestoreReportKey holds an encoded umbrav1.RestoreReport.
	RestoreReportKey = "restore/report"
	// RestoreListPrefix precedes a sequence. The value is a umbrav1.RestoreReport with a part of the lists of tasks.
	RestoreListPrefix = "restore/lists/"
	// NewDiskPrefix precedes the name of a cell that has registered, during the reconciliation, with a disk that the ledger lacked.
	// The value says, as "true" or "false", whether the cell had another.
	NewDiskPrefix = "restore/new-disks/"
	// ListedVersionsPrefix precedes a task's id. The value is a ListedVersions.
	ListedVersionsPrefix = "restore/versions/"
	// ReconcilingKey exists while the cells' disks may be ahead of the ledger.
	ReconcilingKey = "restore/reconciling"
)

// IsReconciling reports whether the ledger adopts what the cells hold. Until
// that ends, a task without an instance may get a checkpoint that was taken in
// the lost part of the history, with however many copies it has.
func (s *State) IsReconciling() bool { return s.restoreSequence != 0 }

// PredatesRestore reports whether the shard is reconciling, and the task or object with the given id is from its backup.
func (s *State) PredatesRestore(id uint64) bool { return id < s.restoreSequence }

// MayAdoptData reports whether a cell may hold data of task from the lost part of the history.
// Such a task must not finish yet, since only a live task adopts a checkpoint and its outputs.
func (s *State) MayAdoptData(task *ledgerpb.Task) bool {
	return task != nil && s.PredatesRestore(task.Id) && NeedsObject(task.Spec)
}

// MayFenceLostInstance reports whether the FencedInstance of task, which may be nil, may name an instance of epoch that the backup lacks.
// It may until the task has another instance, also after the reconciliation, since a cell can return late or on a disk from the lost history.
func (s *State) MayFenceLostInstance(task *ledgerpb.Task, epoch uint64) bool {
	isLater := task != nil && epoch < task.Epoch && epoch >= GetLastVersion(task).GetEpoch() && epoch > GetFencedInstance(task).GetEpoch()
	// Only the fence of a task without data shows which of its epochs the backup has.
	if !isLater || IsStarted(task) || !NeedsObject(task.Spec) && GetFencedInstance(task) == nil {
		return false
	}
	restoreTime := s.readRestoreReport().RestoreTime.AsTime().UnixMilli() // A restore raises each epoch to its time.
	return s.MayAdoptData(task) || task.Epoch == uint64(restoreTime) && task.RequeuedAt < restoreTime && !IsBlocked(task)
}

// readRestoreReport returns the summary of the last restore, which is empty if there was none.
func (s *State) readRestoreReport() *umbrav1.RestoreReport {
	report := &umbrav1.RestoreReport{}
	_ = proto.Unmarshal(s.Setting(RestoreReportKey).GetValue(), report) // Only the planner writes it.
	return report
}

// MakeListedVersionsKey returns the key of the setting with the versions that inventories have listed of the task with the given id.
func MakeListedVersionsKey(id uint64) string {
	return ListedVersionsPrefix + strconv.FormatUint(id, 10)
}

// hasEvidenceOfSuccess reports whether a reconciliation adopts the result of task, or transaction names a stage that has begun behind it.
func (s *State) hasEvidenceOfSuccess(transaction *ledgerpb.Transaction, old, task *ledgerpb.Task) bool {
	if !s.PredatesRestore(task.Id) {
		return false
	}
	consumerIDs, producerID := transaction.ConsumerIds, task.Id
	if NeedsObject(task.Spec) || len(consumerIDs) == 0 {
		return IsNewCheckpoint(old, task)
	}
	for _, id := range slices.Backward(consumerIDs[1:]) {
		pipeline := s.Task(id).GetSpec().GetPipeline()
		if pipeline.GetTolerance() != nil || !slices.Contains(pipeline.GetBlockerIds(), producerID) {
			return false
		}
		producerID = id
	}
	listed := &ledgerpb.ListedVersions{}
	_ = proto.Unmarshal(s.Setting(MakeListedVersionsKey(consumerIDs[0])).GetValue(), listed) // Only the planner writes it.
	return slices.ContainsFunc(listed.Versions, func(version *ledgerpb.ListedVersion) bool {
		return slices.ContainsFunc(version.Checkpoint.GetAncestry().GetProducerResults(), func(read *ledgerpb.ProducerResult) bool { return read.TaskId == producerID })
	})
}

// checkFence is checkCollection, except that a later instance of the lost history may replace the backup's last one.
func (s *State) checkFence(old, task *ledgerpb.Task) error {
	if fenced := GetFencedInstance(task); fenced != nil && !IsStarted(task) && s.MayFenceLostInstance(old, fenced.Epoch) {
		return nil
	}
	return checkCollection(old, task)
}

// IsClaimedSinceRestore reports whether execution, of task, has used a grant of the lost history after the last
// restore. An instance under a claim numbers its versions from its task's age in milliseconds.
func (s *State) IsClaimedSinceRestore(task *ledgerpb.Task, execution *ledgerpb.Execution) bool {
	restoreTime := s.readRestoreReport().RestoreTime.AsTime().UnixMilli()
	return int64(execution.Epoch) < restoreTime && task.SubmittedAt+int64(execution.Sequence) > restoreTime
}

// HasInventoriesOfEpoch reports whether epoch precedes a finished restore that had the inventory of every cell. A restore raises each epoch to at least its time.
func (s *State) HasInventoriesOfEpoch(epoch uint64) bool {
	report := s.readRestoreReport()
	return report.FinishTime != nil && report.CellsWithoutInventory == 0 && epoch < uint64(report.RestoreTime.AsTime().UnixMilli())
}

// GetPendingRestoreTime returns the time of a restore that still waits for an inventory, or 0.
func (s *State) GetPendingRestoreTime() int64 {
	if !s.IsReconciling() {
		return 0
	}
	report := s.readRestoreReport()
	if report.CellsWithoutInventory == 0 {
		return 0
	}
	return report.RestoreTime.AsTime().UnixMilli()
}

// HasCountersOfBackup reports whether finished is from the backup of the restore at restoreTime, which has not raised its counters.
func HasCountersOfBackup(finished *ledgerpb.Task, restoreTime int64) bool {
	return finished.SubmittedAt < restoreTime && finished.Revision < uint64(restoreTime)
}

// MayHaveLostRequeue reports whether an inventory may yet show a requeue of task, whose
// record is then older than one that clients have seen. pendingRestoreTime is from GetPendingRestoreTime.
func MayHaveLostRequeue(task *ledgerpb.Task, pendingRestoreTime int64) bool {
	return IsRequeueable(task) && HasCountersOfBackup(task, pendingRestoreTime)
}

// DescribePendingRestore returns the message with which a call about task is refused until the last inventory.
func DescribePendingRestore(task *ledgerpb.Task) string {
	return fmt.Sprintf("the shard is being restored, and a cell that has sent no inventory may have later changes of task %q", task.RequestId)
}

const (
	// DecisionVersionStride divides the amount by which a restore raises a decision version.
	DecisionVersionStride = 1_000
	// minRaisedVersion is more than the decisions of any task, and less than any version that a restore has raised.
	minRaisedVersion = 1_000_000
)

// CountDecisions estimates the decisions of a task from the version of its last, up to DecisionVersionStride.
func CountDecisions(version uint64) uint64 {
	if version >= minRaisedVersion {
		return version % DecisionVersionStride
	}
	return min(version, DecisionVersionStride)
}

// FindLastProducerID returns StoredVersion.LastProducerId for an instance with spec.
func FindLastProducerID(spec *ledgerpb.Spec) (id uint64) {
	for _, input := range spec.Inputs {
		if !IsFailedDependency(spec, input.Task) {
			id = max(id, input.TaskId)
		}
	}
	return id
}

// UnbindInputs removes the ids of the producers from the spec of task, a new record. Such a task can neither run nor be requeued.
func UnbindInputs(task *ledgerpb.Task) {
	spec := ReviseSpec(task)
	spec.Inputs = slices.Clone(spec.Inputs)
	for index, input := range spec.Inputs {
		if input.Task != "" {
			spec.Inputs[index] = &ledgerpb.Input{Task: input.Task, Path: input.Path}
		}
	}
}

// GetRequeuedTask returns the transaction's RequeuedTask, which may be nil, with the decision that clients have seen.
func GetRequeuedTask(transaction *ledgerpb.Transaction) *ledgerpb.Task {
	if transaction.RequeuedDecision == nil {
		return transaction.RequeuedTask
	}
	task := CopyMessage(transaction.RequeuedTask)
	task.Decision = transaction.RequeuedDecision
	return task
}
