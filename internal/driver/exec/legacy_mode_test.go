package exec

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const appendingScript = "echo line >> result; echo appended; [ $UMBRA_EPOCH = 4 ] || sleep 600"

// checkAppendedOnce runs the unstarted job of appendingScript to its end, and compares its result with that of an undisturbed run.
func (j *testJob) checkAppendedOnce() error {
	d, err := New(Config{})
	sandboxtest.SkipIfUnavailable(j.t, err)
	j.start(d)
	j.requireSuccess()
	if result := j.readState("result"); result != "line\n" {
		return fmt.Errorf("result = %q, expected one line", result)
	}
	return nil
}

func TestLegacyJobWithoutAStateIsSavedOnlyAtItsCalls(t *testing.T) {
	j := startScript(t, appendingScript)
	j.waitForOutput("appended")
	if j.pause(); j.isConsistent() {
		t.Error("the state between two calls counts as consistent")
	}
	if points := require.Value(loadConsistentPoints(j.copyPaused().Job)); !points.isExplicit || points.hasImplicitState {
		t.Errorf("the next instance has isExplicit=%t, hasImplicitState=%t; expected true and false", points.isExplicit, points.hasImplicitState)
	}
}

func TestLegacyJobThatAnEarlierReleaseSavedGivesTheResultOfOneRun(t *testing.T) {
	j := newTestJob(t, &ledgerpb.Task{Spec: newLedgerSpec(appendingScript), Epoch: 4})
	require.NoError(t, os.WriteFile(filepath.Join(j.StateDirectory, "result"), []byte("line\n"), 0o644))
	require.ExpectedFailure(t, "legacy-implicit-checkpoint", j.checkAppendedOnce())
}
