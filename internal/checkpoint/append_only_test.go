package checkpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lukechampine.com/blake3"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func computeFileDigests(path string) map[string]string {
	return map[string]string{filepath.Base(path): fmt.Sprintf("%x", blake3.Sum256(require.Value(os.ReadFile(path))))}
}

func TestAppendOnlyDirectoryRefusesAnAddedFileWithAnotherDigest(t *testing.T) {
	store, source := NewStore(t.TempDir()), NewSource(t.TempDir())
	path := filepath.Join(source.directory, "outputs", "staged")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	writeFileAt(t, path, 0, generateBytes(1, 200_000))
	request := CaptureRequest{Object: testObject, Version: Version{1, 1}, Result: source, AddedDigests: computeFileDigests(path)}
	request.AppendOnly = require.Value(store.ReadAppendOnlyDirectory(testObject, Version{}, "outputs"))
	writeFileAt(t, path, 150_000, []byte("XXXX"))

	_, err := store.Capture(t.Context(), request)

	requireErrorIs(t, err, ErrSourceDamaged)
}

func TestAppendOnlyDirectoryRefusesAChangedFile(t *testing.T) {
	overwriteAt := func(offset int64) func(*testing.T, string) {
		return func(t *testing.T, path string) { writeFileAt(t, path, offset, []byte("XXXX")) }
	}
	for name, test := range map[string]struct {
		damage   func(t *testing.T, path string)
		expected error
	}{
		"intact":           {func(*testing.T, string) {}, nil},
		"overwritten":      {overwriteAt(5000), ErrSourceDamaged},
		"overwritten zero": {overwriteAt(50_000), ErrSourceDamaged},
		"truncated":        {func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 5000)) }, ErrSourceDamaged},
		"removed":          {func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) }, ErrSourceDamaged},
	} {
		// The larger size gives the tree another chunk size.
		for _, addedBytes := range []int{1, 9 << 20} {
			t.Run(name, func(t *testing.T) {
				store, source := NewStore(t.TempDir()), NewSource(t.TempDir())
				first := filepath.Join(source.directory, "outputs", "first")
				require.NoError(t, os.Mkdir(filepath.Dir(first), 0o700))
				writeFileAt(t, first, 0, generateBytes(1, 20_000))
				writeFileAt(t, first, 90_000, generateBytes(2, 100))
				request := CaptureRequest{Object: testObject, Version: Version{1, 1}, Result: source, AddedDigests: computeFileDigests(first)}
				request.AppendOnly = require.Value(store.ReadAppendOnlyDirectory(testObject, Version{}, "outputs"))
				require.Value(store.Capture(t.Context(), request))
				test.damage(t, first)
				writeFileAt(t, filepath.Join(source.directory, "outputs", "second"), 0, generateBytes(3, addedBytes))

				request.AppendOnly = require.Value(store.ReadAppendOnlyDirectory(testObject, request.Version, "outputs"))
				request.Version, request.AddedDigests = Version{1, 2}, computeFileDigests(filepath.Join(source.directory, "outputs", "second"))
				_, err := store.Capture(t.Context(), request)

				requireErrorIs(t, err, test.expected)
			})
		}
	}
}
