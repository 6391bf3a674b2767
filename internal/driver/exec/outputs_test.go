package exec

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

func TestDeclaredOutputIsStagedWithoutACopy(t *testing.T) {
	state := t.TempDir()
	set := require.Value(openOutputSet(driver.Job{ResultDirectory: t.TempDir(), ScratchDirectory: t.TempDir()}, 0))
	require.NoError(t, errors.Join(os.WriteFile(filepath.Join(state, "mosaic"), []byte("pixels"), 0o555), os.Symlink("mosaic", filepath.Join(state, "latest"))))

	for range 2 { // A capture that fails stages them again.
		outputs := require.Value(set.stageDeclared(t.Context(), state, []string{"mosaic", "latest"}))
		if len(outputs) != 2 || outputs[0].Digest != outputs[1].Digest || outputs[0].SizeBytes != 6 {
			t.Fatalf("outputs = %v, expected two with the same 6 bytes", outputs)
		}
	}

	original := require.Value(os.Stat(filepath.Join(state, "mosaic")))
	for name, expectsSameFile := range map[string]bool{"mosaic": true, "latest": false} {
		if staged := require.Value(os.Stat(filepath.Join(set.directory, name))); os.SameFile(staged, original) != expectsSameFile || staged.Mode() != 0o600 {
			t.Errorf("output %s has mode %v and SameFile=%t, expected 0600 and %t", name, staged.Mode(), os.SameFile(staged, original), expectsSameFile)
		}
	}
	if spooled := require.Value(os.ReadDir(set.spoolDirectory)); len(spooled) > 0 {
		t.Errorf("spool files = %v, expected none", spooled)
	}
}
