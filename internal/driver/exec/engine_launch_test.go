package exec

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
)

func TestStoppedChildDoesNotHangUpItsJob(t *testing.T) {
	t.Parallel()
	startProcessScript(t, `python3 -c '
import os, signal
if (child := os.fork()) == 0:
    os.kill(os.getpid(), signal.SIGSTOP)
    os._exit(0)
os.waitpid(child, os.WUNTRACED)
os.system("true")
os.kill(child, signal.SIGCONT)
assert os.wait() == (child, 0)'`).requireSuccess()
}

func TestRestoreThatNeverEndsFails(t *testing.T) {
	t.Parallel()
	first := startProcessScript(t, "true"+awaitFileScript)
	first.waitForOutput("waiting")
	second := first.saveAndStop()
	path := filepath.Join(second.StateDirectory, driver.ImageDirectoryName, gvisor.KernelFileName)
	require.NoError(t, os.Remove(path))
	require.NoError(t, unix.Mkfifo(path, 0o644))
	d, e := &Driver{}, *require.Value(getEngineDriver()).engine.Load()
	e.computeRestoreTimeout = func(int64) time.Duration { return time.Second }
	d.engine.Store(&e)

	second.start(d)

	second.requireRestoreFailure("did not restore")
}
