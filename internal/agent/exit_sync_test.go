package agent

import (
	"os"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func newExitOperation(lastSequence uint64) core.Operation {
	exit := &ledgerpb.ExitReport{Instance: &ledgerpb.Instance{TaskId: 1, Epoch: 1}}
	return core.Operation{Purpose: core.PurposeResult, ExitedProgram: &core.ExitedProgram{Task: newProgramTask(), Exit: exit, LastSequence: lastSequence}}
}

// isExitValidAfterReboot reports whether an agent under another kernel would accept the workspace's exitRecord.
func isExitValidAfterReboot(w *workspace) bool {
	_, err := readExitRecord(w.directory, "another boot")
	return err == nil
}

func TestExitSurvivesARebootBeforeItsSlowCaptureEnds(t *testing.T) {
	p := startScriptedProgram(t)
	p.runStep("a")
	p.onCopy = func() {
		require.WaitUntil(t, "the record is valid after a reboot", func() bool { return isExitValidAfterReboot(p.workspace) })
	}
	p.captureVersion(t.Context(), newExitOperation(1))

	next := newExitOperation(2)
	require.NoError(t, p.workspace.recordExit(t.Context(), &next))
	if isExitValidAfterReboot(p.workspace) {
		t.Error("a record that was never synced is valid after a reboot")
	}
}

func TestShutdownSyncsAnExitWhoseResultIsNotStored(t *testing.T) {
	p := startScriptedProgram(t)
	p.runStep("a")
	operation := newExitOperation(1)
	require.NoError(t, p.workspace.recordExit(t.Context(), &operation))

	require.NoError(t, p.workspace.cell.removeWorkspaces())

	if !isExitValidAfterReboot(p.workspace) {
		t.Errorf("files = %v, expected a record that is valid after a reboot", require.Value(os.ReadDir(p.workspace.directory)))
	}
}
