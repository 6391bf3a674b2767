package exec

import (
	"os"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobCommandRunsInAnImageWithoutLibraries(t *testing.T) {
	t.Parallel()
	for _, mode := range []umbrav1.CheckpointMode{umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS} {
		spec := newLedgerSpec("")
		spec.CheckpointMode, spec.Exec.Command = mode, []string{"umbra", "epoch"}
		j := newTestJob(t, &ledgerpb.Task{Spec: spec, Epoch: 3})
		// The host's loader would print an error about the library, or list the executable's libraries instead of running it.
		j.Image = &driver.Image{RootDirectory: t.TempDir(), Environment: []string{"LD_PRELOAD=/opt/liballocator.so", "LD_TRACE_LOADED_OBJECTS=1", "LD=ld"}}
		require.NoError(t, os.Chmod(j.Image.RootDirectory, 0o755))
		j.startWithEngine()
		require.NoError(t, j.checkLastLine("3"))
		if message := j.readLog(joblog.Stderr); message != "" {
			t.Errorf("%s: stderr = %q, expected none", mode, message)
		}
	}
}
