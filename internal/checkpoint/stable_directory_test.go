package checkpoint

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// Rewriting the stable file in OnRead, which no real caller does, shows when each file is read.
func TestOnlyTheStableDirectoryIsReadAfterThePause(t *testing.T) {
	store, directory, restored := startCell(t, "cell", nil).store, t.TempDir(), t.TempDir()
	expected := map[string]string{"image/pages/1": "later", "files/image/1": "first", "images": "first"}
	writeAll := func(content string) {
		for name := range expected {
			path := filepath.Join(directory, name)
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		}
	}
	writeAll("first")

	snapshot, err := store.Capture(t.Context(), CaptureRequest{
		Object: 1, Version: Version{1, 1}, State: NewSource(directory), RequiresUnchangedState: true,
		StableDirectory: "image", OnRead: func() { writeAll("later") },
	})

	require.NoError(t, err)
	require.NoError(t, store.NewRestorer(1, StateTree, restored).Restore(t.Context(), snapshot.Version))
	for name, content := range expected {
		if actual := string(require.Value(os.ReadFile(filepath.Join(restored, name)))); actual != content {
			t.Errorf("%s = %q, expected %q", name, actual, content)
		}
	}
}
