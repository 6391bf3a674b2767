package exec

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

func (j *testJob) getManifestPath() string {
	return filepath.Join(j.StateDirectory, driver.ImageDirectoryName, manifestFileName)
}

// startWithFailingSaves restores the job. Its saves fail with ENOSPC until the manifest is removed.
func (j *testJob) startWithFailingSaves() {
	j.startWithoutPower()
	require.NoError(j.t, errors.Join(os.RemoveAll(j.getManifestPath()), os.Symlink("/dev/full", j.getManifestPath())))
	j.SetPowerShare(1)
}

func TestCallSucceedsIfItsFailedSaveIsRepeated(t *testing.T) {
	t.Parallel()
	j := saveAtFirstCall(t, "umbra checkpoint; umbra checkpoint || exit 1")
	j.allowsInconsistentCalls.Store(true)
	j.onCheckpoint = func() {
		if len(j.checkpoints) != 1 { // The first checkpoint is that of the restored call, which needs no image.
			return
		}
		j.allowsInconsistentCalls.Store(false)
		if err := os.Remove(j.getManifestPath()); err != nil || j.isConsistent() {
			t.Errorf("error = %v and isConsistent = %t, expected nil and false", err, j.isConsistent())
		}
		j.Resume()
		j.pause()
	}

	j.startWithFailingSaves()

	j.requireSuccess()
}

func TestSaveOnAFullDiskCostsNoAttempt(t *testing.T) {
	t.Parallel()
	j := saveAtFirstCall(t, "umbra checkpoint; umbra checkpoint || exit 1")
	j.allowsInconsistentCalls.Store(true)

	j.startWithFailingSaves()

	if exit, _ := j.awaitResult(); exit != (driver.Exit{Interrupted: true}) {
		t.Errorf("exit = %+v, expected an interruption", exit)
	}
}
