package cancellation

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A log entry omits a large spec only if the task's records share it.
func TestEnforcedCancellationSharesTheSpec(t *testing.T) {
	state := ledger.NewState()
	state.Load(&ledgerpb.Transaction{Sequence: 1, Tasks: []*ledgerpb.Task{{Id: 1, Tenant: "a", RequestId: "task", Status: ledgerpb.Status_STATUS_PENDING, Spec: &ledgerpb.Spec{}}}})
	manager := NewManager(state, nil, func(_ int64, old *ledgerpb.Task) *ledgerpb.Task { return ledger.CopyMessage(old) })
	rejected := &ledgerpb.Task{Id: 1, Status: ledgerpb.Status_STATUS_REJECTED}

	if !manager.enforceCancellation(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{rejected}}, rejected) || rejected.Spec != state.Task(1).Spec {
		t.Errorf("task = %v, expected a replaced record with the spec of its predecessor", rejected)
	}
}
