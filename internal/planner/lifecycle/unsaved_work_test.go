package lifecycle

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestMoveKeepsTheWorkOfALocalRecoveryPoint(t *testing.T) {
	task := &ledgerpb.Task{
		Spec:   &ledgerpb.Spec{Power: 1, Duration: 100, Exec: &umbrav1.ExecJob{}, CheckpointMode: umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT},
		Status: ledgerpb.Status_STATUS_STARTED, Cell: "p0-c0", WorkDone: 50, Checkpoint: &ledgerpb.Checkpoint{WorkDone: 10},
		Recovery: &ledgerpb.Recovery{Points: []*ledgerpb.Checkpoint{{WorkDone: 45, Holders: []string{"p0-c0"}}}},
	}
	for kind, expected := range map[interruption]int64{InterruptionMove: 5, InterruptionFence: 40} {
		if lostWork := EstimateLostWork(0, task, kind); lostWork != expected {
			t.Errorf("EstimateLostWork(kind=%d) = %d, expected %d", kind, lostWork, expected)
		}
	}
}
