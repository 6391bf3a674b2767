package core_test

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestExitSurvivesDamageToItsUnreplicatedResult(t *testing.T) {
	h := newHarness(t)
	h.startLimitedProgram()
	h.cell.NotifyExit(h.now, 1, 1, driver.Exit{})
	h.cell.Advance(h.now)
	h.capture(core.PurposeResult)

	h.complete(core.OperationReplicate, core.Result{Status: core.StatusLost, Message: "a chunk is corrupt"})

	var violation error
	for _, exit := range takeReports(h, (*pb.Report).GetExit) {
		if exit.Interrupted {
			violation = fmt.Errorf("exit = %v, expected no interruption after exit status 0", exit)
		}
	}
	require.ExpectedFailure(t, "damaged-result-repeats-job", violation)
}
