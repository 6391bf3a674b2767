package core

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A reported size exceeds the measured one by one part in stateMarginDivisor and by stateMarginBytes. It is replaced once
// the state outgrows it, or needs less than half of it. A growing state thus causes a logarithmic number of reports.
const (
	stateMarginDivisor = 4
	stateMarginBytes   = 64 << 10
)

// RecordStateSize takes a measurement of the running instance of a task: the bytes of its files and of its memory.
// It reports the size of the job's state if the task's record is out of date. The next measurement repeats a lost report.
func (c *Cell) RecordStateSize(taskID uint64, fileBytes, memoryBytes int64) {
	j := c.findJob(taskID)
	if j == nil || j.phase != phaseRunning || j.task == nil {
		return
	}
	byteCount := fileBytes
	// Any other job may write its memory to its files when it saves.
	if ledger.GetPresentMode(j.task) != umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC || j.task.Spec.StopSignal != "" {
		byteCount += memoryBytes
	}
	declaredBytes, recordedBytes := ledger.GetCheckpointBytes(j.task.Spec), j.task.MeasuredStateBytes
	if recordedBytes == 0 {
		recordedBytes = declaredBytes
	}
	paddedBytes := min(declaredBytes, byteCount+byteCount/stateMarginDivisor+stateMarginBytes)
	if min(declaredBytes, byteCount) > recordedBytes || 2*paddedBytes < recordedBytes {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_StateSize{StateSize: &ledgerpb.StateSizeReport{Instance: j.getInstance(), ByteCount: paddedBytes}}})
	}
}
