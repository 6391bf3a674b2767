package exec

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
)

func (j *testJob) getManifestPath() string {
	return filepath.Join(j.StateDirectory, driver.ImageDirectoryName, manifestFileName)
}

// startWithFailingSaves restores the job. Its saves fail with ENOSPC until the file at path is removed.
func (j *testJob) startWithFailingSaves(path string) {
	j.startWithoutPower()
	require.NoError(j.t, errors.Join(os.RemoveAll(path), os.Symlink("/dev/full", path)))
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

	j.startWithFailingSaves(j.getManifestPath())

	j.requireSuccess()
}

func TestSaveOnAFullDiskCostsNoAttempt(t *testing.T) {
	t.Parallel()
	for _, fileName := range []string{manifestFileName, gvisor.KernelFileName, gvisor.PageMetadataFileName} {
		j := saveAtFirstCall(t, "umbra checkpoint; umbra checkpoint || exit 1")
		j.allowsInconsistentCalls.Store(true)

		j.startWithFailingSaves(filepath.Join(j.StateDirectory, driver.ImageDirectoryName, fileName))

		if exit, _ := j.awaitResult(); exit != (driver.Exit{Interrupted: true}) {
			t.Errorf("%s: exit = %+v, expected an interruption", fileName, exit)
		}
	}
}

func TestFullDiskInARestoredCallCostsNoAttempt(t *testing.T) {
	t.Parallel()
	j := saveAtFirstCall(t, "umbra checkpoint; test $(umbra epoch) = 3")
	j.allowsInconsistentCalls.Store(true)

	j.startWithFailingSaves(j.getManifestPath())

	if exit, _ := j.awaitResult(); exit != (driver.Exit{Interrupted: true}) {
		t.Errorf("exit = %+v, expected an interruption", exit)
	}
}
