package core_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestExitWhoseResultIsLostIsReportedAsAnInterruption(t *testing.T) {
	h := newHarness(t)
	h.startLimitedProgram()
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{})
	h.cell.Advance(h.now)
	h.capture(core.PurposeResult)

	h.complete(core.OperationReplicate, core.Result{Status: core.StatusLost, Message: "a chunk is corrupt"})

	if exits := takeReports(h, (*pb.Report).GetExit); len(exits) != 1 || !exits[0].Interrupted {
		t.Errorf("exits = %v, expected one interruption", exits)
	}
}

func TestChangedReplicasDoNotHastenTheLossOfAResult(t *testing.T) {
	h := newHarness(t)
	_, object := h.startJob(1, hour)
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{})
	h.cell.Advance(h.now)

	for end := h.now + 10*second; h.now < end; h.elapse(100) {
		if h.findOperation(core.OperationCapture) != nil {
			h.complete(core.OperationCapture, core.Result{Status: core.StatusFailed})
		}
		h.put(object)
	}

	if exits := takeReports(h, (*pb.Report).GetExit); len(exits) > 0 {
		t.Errorf("exits = %v after 10 s, expected further attempts to store the result", exits)
	}
}
