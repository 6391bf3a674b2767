package preemption

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestShiftedWindowGetsTheNextDecisionVersion(t *testing.T) {
	newTask := func(version uint64) *ledgerpb.Task {
		return &ledgerpb.Task{Id: 1, Decision: &ledgerpb.Decision{Version: version}}
	}
	for name, version := range map[string]uint64{"the transaction keeps the decision": 1, "the transaction has a new one": 2} {
		transaction := &ledgerpb.Transaction{Tasks: []*ledgerpb.Task{newTask(version)}}

		addRevisions(transaction, []*ledgerpb.Task{newTask(version + 1)}, func(uint64) *ledgerpb.Task { return newTask(1) })

		if actual := transaction.Tasks[0].Decision.Version; actual != 2 {
			t.Errorf("if %s, decision version = %d, expected 2", name, actual)
		}
	}
}
