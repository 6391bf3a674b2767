package filetree

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func countDescriptors(t *testing.T) int {
	descriptors, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(descriptors)
}

func TestWalkVisitsInOrderAndFollowsNoSymlink(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, errors.Join(
		os.MkdirAll(filepath.Join(root, "a/b/c"), 0o700), os.MkdirAll(filepath.Join(root, "a/d"), 0o700),
		os.Symlink("a", filepath.Join(root, "link")), os.WriteFile(filepath.Join(root, "removed"), nil, 0o600),
	))
	var paths []string
	require.NoError(t, Walk(root, func(entry *Entry, err error) error {
		paths = append(paths, entry.Parent.JoinPath(entry.Name))
		if entry.Name == "link" {
			return os.Remove(filepath.Join(root, "removed"))
		}
		return err
	}))
	if expected := []string{".", "a", "a/b", "a/b/c", "a/d", "link"}; !slices.Equal(paths, expected) {
		t.Errorf("paths = %q, expected %q", paths, expected)
	}
}

func TestTreeDeeperThanPathMaxIsWalkedAndRemovedWithFewDescriptors(t *testing.T) {
	const depth = 5_000
	root := t.TempDir()
	tree, err := Open(root)
	require.NoError(t, err)
	var directory *Directory
	for range depth {
		require.NoError(t, tree.Call("create", directory, "d", func(parent int) error {
			return errors.Join(unix.Mkdirat(parent, "d", 0o700), unix.Mkfifoat(parent, "fifo", 0o600))
		}))
		directory = directory.NewChild("d")
	}
	tree.Close()

	entryCount, initialCount := 0, countDescriptors(t)
	require.NoError(t, Walk(root, func(entry *Entry, err error) error {
		if entryCount++; entry.Depth == depth && countDescriptors(t) > initialCount+2 {
			t.Errorf("the walk holds %d descriptors, expected at most 2", countDescriptors(t)-initialCount)
		}
		return err
	}))
	if entryCount != 2*depth+1 {
		t.Errorf("entry count = %d, expected %d", entryCount, 2*depth+1)
	}
	require.NoError(t, Remove(root))
	if _, err := os.Lstat(root); !errors.Is(err, fs.ErrNotExist) || countDescriptors(t) != initialCount {
		t.Errorf("after Remove: error = %v, %d more descriptors", err, countDescriptors(t)-initialCount)
	}
}

func TestCursorStaysInTreeWhenItsDirectoryIsRenamed(t *testing.T) {
	outside := t.TempDir()
	root := filepath.Join(outside, "root")
	require.NoError(t, os.MkdirAll(filepath.Join(root, "a/b/c"), 0o700))
	tree, err := Open(root)
	require.NoError(t, err)
	defer tree.Close()
	a := (*Directory)(nil).NewChild("a")
	require.NoError(t, tree.Call("rename", a.NewChild("b").NewChild("c"), "", func(int) error {
		return os.Rename(filepath.Join(root, "a/b/c"), filepath.Join(root, "c"))
	}))

	require.NoError(t, tree.Call("mkdir", a, "new", func(parent int) error { return unix.Mkdirat(parent, "new", 0o700) }))

	_, err = os.Stat(filepath.Join(root, "a/new"))
	require.NoError(t, err)
}

func TestRemoveOverridesModesAndKeepsTargetOfSymlink(t *testing.T) {
	root, outside := t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(
		os.MkdirAll(filepath.Join(root, "a/b/c"), 0o700), os.Symlink(outside, filepath.Join(root, "link")), os.Mkdir(filepath.Join(outside, "kept"), 0o700),
		os.Chmod(filepath.Join(root, "a/b"), 0), os.Chmod(filepath.Join(root, "a"), 0o500), os.Chmod(root, 0),
	))
	require.NoError(t, errors.Join(Remove(root), Remove(root)))
	_, err := os.Stat(filepath.Join(outside, "kept"))
	if _, rootErr := os.Lstat(root); err != nil || !errors.Is(rootErr, fs.ErrNotExist) {
		t.Errorf("stat of the symlink's target = %v, of the root = %v", err, rootErr)
	}
}
