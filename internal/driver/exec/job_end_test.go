package exec

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRefusedOutputAffectsNoOther(t *testing.T) {
	j := startScript(t, `echo 1 | umbra stage part; echo 1 | umbra stage a/progress
		for name in a/progress a a/progress/below; do if echo 2 | umbra stage $name; then exit 1; fi; done
		umbra checkpoint`)
	j.requireSuccess()
	if names := <-j.checkpoints; fmt.Sprint(names) != "[part a/progress]" {
		t.Errorf("the checkpoint has the outputs %q, expected both that were accepted", names)
	}
}

// The many files delay the exit, which follows a measurement of the state directory.
func TestPauseOrSignalAfterTheEndLeavesTheExitAsItIs(t *testing.T) {
	j := startScript(t, "seq 3000 | xargs touch; mkfifo end; exec 3<> end; echo > ready; until test -e proceed; do sleep 0.01; done",
		func(spec *ledgerpb.Spec) { spec.StopSignal = "SIGTERM" })
	require.WaitUntil(t, "the job is ready", func() bool { return j.readState("ready") != "" })
	end := require.Value(os.Open(filepath.Join(j.StateDirectory, "end")))
	defer end.Close()
	require.NoError(t, os.WriteFile(filepath.Join(j.StateDirectory, "proceed"), nil, 0o644))
	_, _ = end.Read(make([]byte, 1)) // returns io.EOF once the command is exiting

	j.pause()
	hasEnded := j.hasEnded.Load()
	j.Instance.(driver.Cooperating).SendStopSignal()

	if j.requireSuccess(); !hasEnded {
		t.Error("Pause returned before NotifyEnd was called")
	}
}
