package exec

import (
	"os"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobCommandRunsInAnImageWithoutLibraries(t *testing.T) {
	t.Parallel()
	for _, mode := range []umbrav1.CheckpointMode{umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS} {
		spec := newLedgerSpec("")
		spec.CheckpointMode, spec.Exec.Command = mode, []string{"umbra", "epoch"}
		j := newTestJob(t, &ledgerpb.Task{Spec: spec, Epoch: 3})
		j.Image = &driver.Image{RootDirectory: t.TempDir()}
		require.NoError(t, os.Chmod(j.Image.RootDirectory, 0o755))
		j.startWithEngine()
		require.NoError(t, j.checkLastLine("3"))
	}
}
