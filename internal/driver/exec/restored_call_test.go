package exec

import (
	"os"
	"path/filepath"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// saveAtFirstCall returns an unstarted job that continues script within its first checkpoint call.
func saveAtFirstCall(t *testing.T, script string) (restored *testJob) {
	t.Helper()
	spec := newLedgerSpec(script)
	spec.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS
	first := newTestJob(t, &ledgerpb.Task{Spec: spec, Epoch: 3})
	copies := make(chan *testJob, cap(first.checkpoints))
	first.onCheckpoint = func() { copies <- first.copyPaused() }
	first.startWithEngine()
	first.requireSuccess()
	return <-copies
}

func (j *testJob) startWithoutPower() {
	j.Instance = require.Value(require.Value(getEngineDriver()).Start(j.t.Context(), j.Job))
	j.t.Cleanup(j.Stop)
}

// The first call precedes the launch of the engine, and the second follows it. testJob.RequestCheckpoint requires an image of each.
func TestRestoredCallHoldsItsJobBeforeTheEngineStarts(t *testing.T) {
	t.Parallel()
	j := saveAtFirstCall(t, "umbra checkpoint; umbra checkpoint")
	j.startWithoutPower()
	require.WaitUntil(t, "the call holds the job", j.Instance.(*instance).points.isInRequest)

	j.SetPowerShare(1)

	j.requireSuccess()
	if count := len(j.checkpoints); count != 2 {
		t.Errorf("the job took %d checkpoints, expected 2", count)
	}
}

// No image contains the second call, so it must fail.
func TestRestoredCallSucceedsWithoutANewImage(t *testing.T) {
	t.Parallel()
	j := saveAtFirstCall(t, "umbra checkpoint && echo committed; umbra checkpoint >/dev/null || echo denied")
	j.allowsInconsistentCalls.Store(true)
	j.startWithoutPower()
	directory := filepath.Join(j.StateDirectory, driver.ImageDirectoryName)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))

	j.SetPowerShare(1)

	j.requireSuccess()
	if stdout := j.readLog(joblog.Stdout); stdout != "committed\ndenied\n" {
		t.Errorf("stdout = %q, expected only the restored call to succeed", stdout)
	}
}
