package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

func TestInstanceWithoutCheckpointDoesNotInheritDirectoryOfItsPredecessor(t *testing.T) {
	store := checkpoint.NewStore(t.TempDir())
	c := &cell{agent: &agent{Config: Config{Disk: store.Faults}}, directory: t.TempDir(), store: store, workspaces: map[uint64]*workspace{}}
	w := c.getWorkspace(1)
	require.NoError(t, os.MkdirAll(filepath.Join(w.job.StateDirectory, "left-by-failed-removal"), 0o700))

	require.Value(w.restoreDirectories(t.Context(), nil))

	if entries := require.Value(os.ReadDir(w.job.StateDirectory)); len(entries) > 0 {
		t.Errorf("state directory has %v, expected it to be empty", entries)
	}
}
