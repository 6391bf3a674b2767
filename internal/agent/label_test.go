package agent

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestLabelOfAResultHasTheSuspicionOfItsCell(t *testing.T) {
	for fault, expected := range map[string]bool{"": false, "the disk is full": true} {
		if exit := describeExit(&ledgerpb.StoredExit{ExitCode: 1}, &core.Result{SuspectedCellFault: fault}); exit.SuspectsCell != expected {
			t.Errorf("exit for the suspected fault %q is %v, expected suspects_cell=%t", fault, exit, expected)
		}
	}
}

func TestLabelOfAResultHasTheAttemptNumber(t *testing.T) {
	if exit := describeExit(&ledgerpb.StoredExit{AttemptNumber: 2}, &core.Result{}); exit.AttemptNumber != 2 {
		t.Errorf("exit is %v, expected attempt_number=2", exit)
	}
}
