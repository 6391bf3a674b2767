package simulation

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	retriedExitCode     = 1
	finalExitCode       = 2
	outOfMemoryExitCode = 137
)

// addRetryPolicy gives some programs a policy. Their random durations choose which.
func addRetryPolicy(spec *ledgerpb.Spec) {
	if spec.Duration%3 == 0 {
		spec.Retry = &ledgerpb.RetryPolicy{Backoff: spec.Duration % 1_000, ExitCodes: []int32{retriedExitCode}, MaxMemoryBytes: spec.MemoryBytes * 3 / 2}
	}
}

// chooseFailure returns how a program fails.
func chooseFailure(task *ledgerpb.Task) driver.Exit {
	if task.Spec.Retry == nil {
		return driver.Exit{Code: retriedExitCode}
	}
	return []driver.Exit{{Code: retriedExitCode}, {Code: finalExitCode}, {Code: outOfMemoryExitCode, Failure: "out of memory", IsOutOfMemory: true}}[task.Id%3]
}

// chooseResizing returns the size for a requeue of spec, or nil.
func chooseResizing(spec *ledgerpb.Spec) *ledgerpb.JobSize {
	if spec.Exec == nil || spec.Duration%5 > 1 {
		return nil
	}
	return &ledgerpb.JobSize{Power: spec.Power / (1 + spec.Duration%5), MemoryBytes: spec.MemoryBytes * 11 / 10, StateBytes: spec.StateBytes * 2}
}

// checkRetry checks a record that follows old, which may be nil, against the task's retry policy.
func (l *ledgerChecker) checkRetry(old, task *ledgerpb.Task) {
	policy := task.Spec.GetRetry()
	if policy == nil || !isLive(old) || !isLive(task) || task.FailedAttempts <= old.FailedAttempts || task.GetExitCode() <= 0 {
		return
	}
	l.cluster.counters["attempts under a retry policy"]++
	hasMoreMemory := task.Spec.MemoryBytes > old.Spec.MemoryBytes
	if hasMoreMemory && (task.GetExitCode() != outOfMemoryExitCode || task.Spec.MemoryBytes > policy.MaxMemoryBytes) ||
		!hasMoreMemory && !slices.Contains(policy.ExitCodes, task.GetExitCode()) {
		l.cluster.Failf("task %d is retried with memory_bytes=%d after exit_code=%d, against its policy {%v}", task.Id, task.Spec.MemoryBytes, task.GetExitCode(), policy)
	}
}
