package convert

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestEndedJobIsNotSuspendedAfterItsReservation(t *testing.T) {
	if state := ComputeState(&ledgerpb.Task{Status: ledgerpb.Status_STATUS_STARTED, Phase: ledger.PhaseExited}, 1); state != umbrav1.TaskState_TASK_STATE_RUNNING {
		t.Errorf("state = %v, expected RUNNING", state)
	}
}
