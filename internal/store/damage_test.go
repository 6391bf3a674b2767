package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func TestTruncatedTableStopsTheStore(t *testing.T) {
	config := Config{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "store")}
	f := openFixture(t, config)
	for index := range 5000 {
		f.putTask("a", fmt.Sprint(index), succeeded)
	}
	require.NoError(t, f.Flush())
	// The table is open before it shrinks, so its footer is not read again.
	require.Value(f.readProgress())
	for _, path := range require.Value(filepath.Glob(filepath.Join(config.Directory, "*.sst"))) {
		require.NoError(t, os.Truncate(path, 100))
	}

	if _, _, err := f.ListTasks(&storepb.TaskFilter{Tenant: "a"}, Page{Size: 5000}); err == nil || !errors.Is(f.Err(), ErrCorrupt) {
		t.Errorf("ListTasks: %v; the store's error is %v, expected ErrCorrupt", err, f.Err())
	}
}

func TestSnapshotOfDamagedMetadataStopsTheStore(t *testing.T) {
	for _, pattern := range []string{"MANIFEST-*", "OPTIONS-*"} {
		config := Config{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "store")}
		f := openFixture(t, config)
		f.putTask("a", "task", pending)
		require.NoError(t, f.Flush())
		file := require.Value(os.OpenFile(slices.Max(require.Value(filepath.Glob(filepath.Join(config.Directory, pattern)))), os.O_WRONLY, 0))
		require.Value(file.WriteAt([]byte("damage"), 0))
		require.NoError(t, file.Close())

		if _, err := f.OpenFileSnapshot(); !errors.Is(f.Err(), ErrCorrupt) {
			t.Errorf("%s: OpenFileSnapshot: %v; the store's error is %v, expected ErrCorrupt", pattern, err, f.Err())
		}
	}
}
