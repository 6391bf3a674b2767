package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
)

func TestKeptLogsMarkARestoredPrefix(t *testing.T) {
	const id = 7
	c := &cell{store: checkpoint.NewStore(t.TempDir())}
	// The cell has failed to keep the logs of epoch 1, and keeps those of epochs 2 and 3.
	for _, names := range [][]string{{"stdout.1.0", "stdout.2.0"}, {"stdout.1.0", "stdout.2.0", "stdout.3.0"}} {
		directory := t.TempDir()
		for _, name := range names {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("line\n"), 0o600))
		}
		require.NoError(t, c.keepLogs(id, directory))
	}

	fileSizes := map[string]int64{}
	for _, entry := range require.Value(os.ReadDir(c.store.GetLogDirectory(id))) {
		fileSizes[entry.Name()] = require.Value(entry.Info()).Size()
	}
	for epoch, expected := range map[uint64]bool{1: true, 2: false, 3: false} {
		if !joblog.HasEpoch(fileSizes, epoch) || joblog.IsRestored(fileSizes, epoch) != expected {
			t.Errorf("files = %v, expected those of epoch %d, with IsRestored = %t", fileSizes, epoch, expected)
		}
	}
}
