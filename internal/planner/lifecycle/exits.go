package lifecycle

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Limits on the restarts of one task that count as no attempt.
const (
	// MaxInterruptedRestarts applies if the cell has certainly ended the instance.
	MaxInterruptedRestarts = 8
	// MaxSuspectedRestarts applies if the program has failed, and the cell only may have caused that.
	MaxSuspectedRestarts = 2
	// An interruption after restartResetDelay milliseconds without one begins a new count.
	restartResetDelay = 10 * 60_000
)

// ExitClass is what the exit of an instance means for its task.
type ExitClass int

const (
	// ExitSucceeded finishes the task with the exit's result.
	ExitSucceeded ExitClass = iota
	// ExitFailed uses an attempt, and finishes the task with the exit's result.
	ExitFailed
	// ExitRetried uses an attempt, and the task runs again.
	ExitRetried
	// ExitExcused is no fault of the job, which runs again without using an attempt.
	ExitExcused
	// ExitRevoked is a timeout at a limit that the task no longer has.
	ExitRevoked
)

// IsFinal reports whether the exit finishes its task.
func (class ExitClass) IsFinal() bool { return class <= ExitFailed }

// IsSuccess reports whether exit is that of a job that has succeeded.
func IsSuccess(exit *ledgerpb.ExitReport) bool {
	return exit.ExitCode == 0 && exit.Failure == "" && !exit.Interrupted
}

// ClassifyExit decides the exit of the instance of task, for the live ledger and for a restore.
// task.WorkDone is that of the exit. retryMemoryBytes is the memory that a further attempt would get.
func ClassifyExit(now int64, task *ledgerpb.Task, exit *ledgerpb.ExitReport, retryMemoryBytes int64) ExitClass {
	if ledger.IsTimeoutRevoked(task.Spec, exit) {
		return ExitRevoked
	}
	if IsSuccess(exit) {
		return ExitSucceeded
	}
	hasTime := ComputeRestartSlack(now, task) > 0
	count, suspectedCount := CountRestarts(now, task, exit)
	if exit.Interrupted && (exit.IsPlanned || count-suspectedCount < MaxInterruptedRestarts) {
		return ExitExcused
	}
	// A task that could not run again fails with this instance's exit code and logs.
	if !exit.Interrupted && exit.SuspectedCellFault != "" && suspectedCount < MaxSuspectedRestarts && hasTime {
		return ExitExcused
	}
	exitCodes := task.Spec.Retry.GetExitCodes()
	isRetryable := len(exitCodes) == 0 || exit.Interrupted || slices.Contains(exitCodes, exit.ExitCode) || retryMemoryBytes > task.Spec.MemoryBytes
	if isRetryable && hasTime && task.FailedAttempts+1 < task.Spec.MaxAttempts {
		return ExitRetried
	}
	return ExitFailed
}

// CountRestarts returns the excused restarts of task that count against exit, and how many of them followed a suspected fault of a cell.
func CountRestarts(now int64, task *ledgerpb.Task, exit *ledgerpb.ExitReport) (count, suspectedCount uint32) {
	if exit.Interrupted && now-task.Restart.GetNotBefore() >= restartResetDelay {
		return 0, 0
	}
	return task.Restart.GetCount(), task.Restart.GetSuspectedCount()
}

// ComputeRestartSlack returns for how long the task could wait before it repeats the work since its resume point.
func ComputeRestartSlack(now int64, task *ledgerpb.Task) int64 {
	return ComputeRestartExpiry(task, ledger.GetResumePoint(task)) - now
}

// DescribeFailure returns the Task.Failure of an exit that uses an attempt.
func DescribeFailure(exit *ledgerpb.ExitReport) string {
	return cmp.Or(exit.Failure, fmt.Sprintf("job exited with exit_code=%d", exit.ExitCode))
}
