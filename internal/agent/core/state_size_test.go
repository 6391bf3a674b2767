package core_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRecordedStateSizeFollowsAGrowingStateWithFewReports(t *testing.T) {
	const memoryBytes = 8 << 20
	h := newHarness(t)
	task, _ := h.startJob(1, 60_000)
	task.Spec.StateBytes, task.Spec.Exec, task.Spec.CheckpointMode = 1<<30, &umbrav1.ExecJob{}, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	h.put(task)
	reportCount := 0
	measure := func(fileBytes int64) {
		t.Helper()
		h.cell.RecordStateSize(task.Id, fileBytes, memoryBytes)
		for _, report := range takeReports(h, (*pb.Report).GetStateSize) {
			task.MeasuredStateBytes = report.ByteCount
			h.put(task)
			reportCount++
		}
		stateBytes := min(fileBytes+memoryBytes, task.Spec.StateBytes)
		if estimate := ledger.EstimateStateBytes(task); estimate < stateBytes || estimate > 3*stateBytes {
			t.Fatalf("estimate = %d, expected %d to %d", estimate, stateBytes, 3*stateBytes)
		}
	}

	for fileBytes := int64(0); fileBytes <= task.Spec.StateBytes; fileBytes += 1 << 20 {
		measure(fileBytes)
	}
	measure(0)

	if reportCount > 25 {
		t.Errorf("reportCount = %d, expected at most 25", reportCount)
	}
}
