package core_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newHarnessWithUnpoweredJob returns a cell out of contact, on which the reservation of a program with forbid_suspension has ended unpoweredTime ago.
func newHarnessWithUnpoweredJob(t *testing.T, unpoweredTime int64) (*harness, *pb.Task) {
	task := newTask(1, watt, 4*second)
	task.Spec.Exec, task.Spec.MayOverrun, task.Spec.ForbidSuspension = &umbrav1.ExecJob{}, true, true
	h := newHarness(t, task, newObject(1, nil))
	h.complete(core.OperationStart, core.Result{})
	h.disconnect()
	h.elapse(task.Reservation[0].End + unpoweredTime)
	return h, task
}

func TestJobThatForbidsSuspensionCommitsNoExitAfterItsInterruption(t *testing.T) {
	h, _ := newHarnessWithUnpoweredJob(t, ledger.MaxExtensionDelay+1)
	if h.haltCount != 1 {
		t.Errorf("haltCount = %d, expected 1", h.haltCount)
	}

	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{})
	h.elapse(1)

	h.expectNoOperation(core.OperationCapture)
	if exit := h.savedExits[1]; !exit.GetInterrupted() || exit.Result != nil {
		t.Errorf("exit = %v, expected an interruption without a result", exit)
	}
}

func TestJobThatForbidsSuspensionContinuesOnlyOnAPromptExtension(t *testing.T) {
	for unpoweredTime, isContinued := range map[int64]bool{ledger.MaxExtensionDelay: true, ledger.MaxExtensionDelay + 1: false} {
		h, task := newHarnessWithUnpoweredJob(t, unpoweredTime)
		task.Reservation[0].End += 10 * second

		h.connect(task, newObject(1, nil))
		hasPower := h.shares[1] > 0
		h.elapse(1)

		if exit := h.savedExits[1]; hasPower != isContinued || exit.GetInterrupted() == isContinued {
			t.Errorf("after %d ms: hasPower = %t and exit = %v, expected isContinued = %t", unpoweredTime, hasPower, exit, isContinued)
		}
	}
}
