package gaps

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestAdoptionBeforeTheEarliestStartDoesNotAdvanceTheStartPastIt(t *testing.T) {
	task := &ledgerpb.Task{
		Status: ledgerpb.Status_STATUS_STARTED, Epoch: 3, StartedAt: 9_000,
		Spec: &ledgerpb.Spec{EarliestStart: 8_000}, Dispatch: &ledgerpb.Dispatch{Epoch: 3, Start: 9_000},
	}

	RecordStart(task, 7_000, 0)

	if task.Dispatch.Start != 8_000 || task.StartedAt != 8_000 {
		t.Errorf("dispatch start = %d, started_at = %d, expected the earliest start 8000", task.Dispatch.Start, task.StartedAt)
	}
}
