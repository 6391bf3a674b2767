package replication

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A restore decides a stored exit with lifecycle.ClassifyExit, as the lost history did or would have. The answer depends on the time and on
// the fleet, so evidence of the lost decision overrides it: listHeldVersions omits a discarded result, and isSuperseded keeps an acknowledged one.

// toExitReport returns the report of which exit has the stored fields.
func toExitReport(exit *ledgerpb.StoredExit) *ledgerpb.ExitReport {
	report := &ledgerpb.ExitReport{
		ExitCode: exit.ExitCode, Failure: exit.Failure, ExitedAt: exit.ExitedAt, WorkDone: exit.WorkDone, IsTimedOut: exit.IsTimedOut, IsOutOfMemory: exit.IsOutOfMemory,
	}
	if exit.SuspectsCell {
		report.SuspectedCellFault = "suspected"
	}
	return report
}

// countEarlierFailures returns the Task.FailedAttempts with which the instance that has stored exit began.
func countEarlierFailures(task *ledgerpb.Task, exit *ledgerpb.StoredExit) uint32 {
	if exit.AttemptNumber == 0 {
		return task.FailedAttempts
	}
	return exit.AttemptNumber - 1
}

// isClassifiable reports whether version has an exit with every input of lifecycle.ClassifyExit.
func isClassifiable(version *ledgerpb.ListedVersion) bool {
	return version.Exit != nil && version.Checkpoint.Ancestry != nil
}

// classifyResult decides the exit of result, which is classifiable, for the record that task had at that exit.
// It uses the present time. That leaves no more slack than the report had, and a retry would need the present one.
func (m *Manager) classifyResult(task *ledgerpb.Task, result *ledgerpb.ListedVersion) lifecycle.ExitClass {
	now, exit, exited := m.state.Time(), toExitReport(result.Exit), lifecycle.CopyTask(task)
	exited.FailedAttempts, exited.Restart = countEarlierFailures(task, result.Exit), &ledgerpb.Restart{SuspectedCount: result.Exit.SuspectedRestartCount}
	exited.Checkpoint, exited.Recovery, exited.WorkDone = result.Checkpoint, nil, exit.WorkDone // A failure repeats the state of its resume point.
	return lifecycle.ClassifyExit(now, exited, exit, m.planner.ComputeRetryMemory(now, exited, exit))
}

// isSuperseded reports whether the task goes on without result, a version that shows the end of an attempt. earlier holds the versions before it.
func (m *Manager) isSuperseded(task *ledgerpb.Task, result *ledgerpb.ListedVersion, earlier []*ledgerpb.ListedVersion) bool {
	if result.IsAcknowledged || m.hasReplacedCheckpoint(task, result, earlier) {
		return false
	}
	if !isClassifiable(result) {
		return wasRetried(task, result, earlier)
	}
	// The cell of a result has the version whose work that repeats, until it learns of the result's acknowledgement.
	hasCopies := len(result.Holders) >= ledger.RequiredCopies || len(result.Holders) > 1 && m.isHeldByItsOwnCell(task, result)
	isAcknowledged := result.Checkpoint.WorkDone > 0 && hasCopies && !hasHolderOfEarlierVersion(task, result, earlier)
	return !isAcknowledged && !m.classifyResult(task, result).IsFinal()
}

// isHeldByItsOwnCell reports whether the backup's record of the instance, or the boot ID of its execution, shows that a holder of result has run it.
func (m *Manager) isHeldByItsOwnCell(task *ledgerpb.Task, result *ledgerpb.ListedVersion) bool {
	execution := ledger.GetExecution(result.Checkpoint)
	return slices.ContainsFunc(result.Holders, func(holder *ledgerpb.Replica) bool {
		isRecorded := slices.ContainsFunc(m.state.Object(task.Id).GetUnsavedLogs(), func(logs *ledgerpb.UnsavedLogs) bool {
			return logs.Epoch == execution.Epoch && logs.Cell == holder.Cell && logs.Incarnation == holder.Incarnation
		})
		return isRecorded || execution.BootId != 0 && execution.BootId == m.state.Cell(holder.Cell).Record.Agent.GetBootId()
	})
}

// hasHolderOfEarlierVersion reports whether a holder of result still has one of earlier from which the task could resume.
func hasHolderOfEarlierVersion(task *ledgerpb.Task, result *ledgerpb.ListedVersion, earlier []*ledgerpb.ListedVersion) bool {
	return slices.ContainsFunc(earlier, func(other *ledgerpb.ListedVersion) bool {
		return !showsEnd(task, other) && haveCommonHolder(result, other)
	})
}

// countDiscardedAttempts returns the failed attempts of task that discards show. A task whose
// last attempt has failed without a result runs again, like any that has left no data.
func countDiscardedAttempts(task *ledgerpb.Task, discards []*ledgerpb.UnsavedLogs) (count uint32) {
	for _, discard := range discards {
		if discard.RequeueCount == task.RequeueCount {
			count = max(count, min(discard.FailedAttempts, max(1, task.Spec.MaxAttempts)-1))
		}
	}
	return count
}

// adoptFailedAttempts counts the attempts of the task with the given id, if it is still live, that have failed since the backup: those
// that the ledger has discarded, and one whose result is among versions and was not reported.
func (m *Manager) adoptFailedAttempts(now int64, id uint64, discards []*ledgerpb.UnsavedLogs, versions []*ledgerpb.ListedVersion) error {
	old := m.state.Task(id)
	if old == nil {
		return nil
	}
	task := lifecycle.CopyTask(old)
	task.FailedAttempts = max(task.FailedAttempts, countDiscardedAttempts(task, discards))
	requeueEpoch := m.MergeNotices(task).requeue.GetEpoch()
	for _, version := range versions {
		isCurrent := version.Checkpoint.Content.Epoch > requeueEpoch && ledger.CompareVersions(version.Checkpoint.Content, old.Checkpoint.GetContent()) > 0
		if isCurrent && isClassifiable(version) && version.Exit.AttemptNumber > task.FailedAttempts && m.classifyResult(task, version) == lifecycle.ExitRetried {
			exit := toExitReport(version.Exit)
			task.FailedAttempts, task.ExitCode, task.Failure = version.Exit.AttemptNumber, &exit.ExitCode, lifecycle.DescribeFailure(exit)
			m.planner.ApplyRetryPolicy(now, task, exit)
		}
	}
	if task.FailedAttempts == old.FailedAttempts {
		return nil
	}
	if fenced := ledger.GetFencedInstance(task); fenced != nil {
		task.FencedInstance = ledger.CopyMessage(fenced)
		task.FencedInstance.IsFailureCounted = true
	}
	return m.committer.CommitTasks(now, task)
}

func isFailure(exit *ledgerpb.StoredExit) bool {
	return exit.GetExitCode() != 0 || exit.GetFailure() != ""
}

func isSuccess(exit *ledgerpb.StoredExit) bool { return exit != nil && !isFailure(exit) }

// wasRetried infers, for a label that lacks the inputs of lifecycle.ClassifyExit, whether result cannot have been
// acknowledged and the task has another attempt. earlier holds the versions before it.
func wasRetried(task *ledgerpb.Task, result *ledgerpb.ListedVersion, earlier []*ledgerpb.ListedVersion) bool {
	// A failure that its cell may have caused uses no attempt, and is reported only after its copy.
	isUncounted := result.Exit.GetSuspectsCell() && len(result.Holders) == 1
	if result.Exit != nil && !isFailure(result.Exit) || task.FailedAttempts+1 >= task.Spec.MaxAttempts && !isUncounted {
		return false
	}
	if !isUncounted && isOutsideRetryPolicy(task.Spec, result.Exit) {
		return false
	}
	if hasHolderOfEarlierVersion(task, result, earlier) {
		return true
	}
	// A job without a checkpoint leaves no earlier version. If its label lacks the attempt's number, the epochs bound that: each further attempt takes two.
	stored := result.Checkpoint
	maxAttemptCount := cmp.Or(uint64(result.Exit.GetAttemptNumber()), uint64(task.FailedAttempts)+1+(stored.Content.Epoch-ledger.GetLastVersion(task).GetEpoch())/2)
	hasCheckpoint := ledger.HasData(task.Checkpoint.GetContent()) || len(stored.Content.StateTree) > 0 || stored.OutputCount > stored.OutputsAheadCount
	return result.Exit != nil && !hasCheckpoint && (isUncounted || maxAttemptCount < uint64(task.Spec.MaxAttempts)) && result.Exit.ExitedAt < lifecycle.ComputeRestartExpiry(task, nil)
}

// isOutsideRetryPolicy reports whether spec allows no retry after exit, which may be nil. Such a label does not show whether the job was out of memory.
func isOutsideRetryPolicy(spec *ledgerpb.Spec, exit *ledgerpb.StoredExit) bool {
	exitCodes := spec.Retry.GetExitCodes()
	mayGetMoreMemory := exit.GetFailure() != "" && exit.GetExitCode() != 0 && spec.Retry.GetMaxMemoryBytes() > spec.MemoryBytes
	return exit != nil && len(exitCodes) > 0 && !slices.Contains(exitCodes, exit.ExitCode) && !mayGetMoreMemory
}

// hasReplacedCheckpoint reports whether result has copies, and one of its holders has deleted the checkpoint that it had in the backup.
// That cell has learned of the result's acknowledgement, although another may not have. earlier holds the versions before result.
func (m *Manager) hasReplacedCheckpoint(task *ledgerpb.Task, result *ledgerpb.ListedVersion, earlier []*ledgerpb.ListedVersion) bool {
	return len(result.Holders) > 1 && ledger.HasData(task.Checkpoint.GetContent()) && slices.ContainsFunc(result.Holders, func(holder *ledgerpb.Replica) bool {
		replica := ledger.FindReplica(m.state.Object(task.Id), holder.Cell)
		return (replica.GetVerified() || replica.GetHadCopy()) && replica.Incarnation == holder.Incarnation && !slices.ContainsFunc(earlier, func(other *ledgerpb.ListedVersion) bool {
			return ledger.FindReplica(&ledgerpb.Object{Replicas: other.Holders}, holder.Cell) != nil
		})
	})
}

// adoptOutcome finishes task, a new record that has adopted its result. exit is nil if the result has none.
func (m *Manager) adoptOutcome(now int64, task *ledgerpb.Task, exit *ledgerpb.StoredExit) {
	if notice := m.findCancellation(task); notice != nil {
		finishByNotice(now, task, notice)
		return
	}
	if exit == nil {
		lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_FAILED)
		task.Failure = "the task ended after the backup from which the ledger was restored, so its outcome is unknown"
		return
	}
	task.ExitCode, task.Failure = &exit.ExitCode, ""
	// A disk that was rolled back repeats the number of an attempt that has failed.
	discards := decodeListedVersions(m.state.Setting(ledger.MakeListedVersionsKey(task.Id))).UnsavedLogs
	task.FailedAttempts = max(countEarlierFailures(task, exit), countDiscardedAttempts(task, discards))
	if isFailure(exit) {
		task.FailedAttempts++
		task.Failure = lifecycle.DescribeFailure(toExitReport(exit))
		lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_FAILED)
	} else {
		lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_SUCCEEDED)
	}
	lifecycle.AddDecision(now, task, umbrav1.Outcome_OUTCOME_ACCEPTED, RestoredCause)
	task.FinishedAt = min(max(exit.ExitedAt, task.StartedAt, task.SubmittedAt), now)
	task.StartedAt = cmp.Or(task.StartedAt, max(task.SubmittedAt, task.FinishedAt-task.WorkDone/task.Spec.Power))
}
