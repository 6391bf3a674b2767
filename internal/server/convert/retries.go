package convert

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const maxExitCode = 255

// convertRetryPolicy follows convertDriver, which sets the default memory.
func (c *Checker) convertRetryPolicy(spec *umbrav1.TaskSpec, converted *ledgerpb.Spec) {
	if spec.RetryBackoff == nil && len(spec.RetryExitCodes) == 0 && spec.MaxMemoryBytes == 0 {
		return
	}
	if converted.Exec == nil || converted.MaxAttempts < 2 {
		c.Fail("spec.retry_backoff", "and spec.retry_exit_codes and spec.max_memory_bytes require spec.exec, and a spec.max_attempts of at least 2")
	}
	converted.Retry = &ledgerpb.RetryPolicy{
		Backoff:        c.ConvertDuration("spec.retry_backoff", spec.RetryBackoff, MaxDuration),
		ExitCodes:      slices.Compact(slices.Sorted(slices.Values(spec.RetryExitCodes))),
		MaxMemoryBytes: c.CheckRange("spec.max_memory_bytes", spec.MaxMemoryBytes, maxSizeBytes),
	}
	for _, code := range converted.Retry.ExitCodes {
		if code < 1 || code > maxExitCode {
			c.Fail("spec.retry_exit_codes", "has %d, expected 1 to %d", code, maxExitCode)
		}
	}
	if spec.MaxMemoryBytes != 0 && spec.MaxMemoryBytes < converted.MemoryBytes {
		c.Fail("spec.max_memory_bytes", "is %d, which is less than memory_bytes=%d", spec.MaxMemoryBytes, converted.MemoryBytes)
	}
	if converted.Retry.SizeVT() == 0 {
		converted.Retry = nil
	}
}

// ToLedgerJobSize validates the power and the sizes of changes, which may be nil. It returns nil if that has none.
func ToLedgerJobSize(changes *umbrav1.TaskChanges) (*ledgerpb.JobSize, error) {
	var c Checker
	size := &ledgerpb.JobSize{
		Power:       c.ConvertWatts("changes.power_watts", changes.GetPowerWatts(), MaxCellWatts),
		MemoryBytes: c.CheckRange("changes.memory_bytes", changes.GetMemoryBytes(), maxSizeBytes),
		StateBytes:  c.CheckRange("changes.state_bytes", changes.GetStateBytes(), maxSizeBytes),
	}
	if size.SizeVT() == 0 {
		return nil, c.err
	}
	return size, c.err
}
