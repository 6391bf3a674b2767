package inputs

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	securejoin "github.com/cyphar/filepath-securejoin"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

// maxLookupCount bounds the path components that resolveParent visits, those of symlinks' targets included.
const maxLookupCount = 255

// resolveParent returns a name for the same entry whose directory root can open. It follows
// the symlinks that os.Root refuses, such as absolute and dangling ones, as a process would whose root directory is root.
func resolveParent(root *os.Root, name string) (string, error) {
	directory := path.Dir(name)
	if _, err := root.Stat(directory); err == nil || filetree.IsRemoved(err) && !hasDanglingSymlink(root, directory) || !filepath.IsLocal(name) {
		return name, nil
	}
	resolved, err := securejoin.SecureJoinVFS(".", directory, &boundedRoot{Root: root})
	return path.Join(resolved, path.Base(name)), err
}

// hasDanglingSymlink reports whether the first component of directory that resolves to no directory is a symlink.
func hasDanglingSymlink(root *os.Root, directory string) bool {
	existing, missing := splitMissing(root, directory)
	if len(missing) == 0 {
		return false
	}
	_, err := root.Readlink(path.Join(existing, missing[0]))
	return err == nil
}

func isSymlink(root *os.Root, name string) bool {
	name, err := resolveParent(root, name)
	if err == nil {
		_, err = root.Readlink(name)
	}
	return err == nil
}

// boundedRoot is a securejoin.VFS that fails after maxLookupCount lookups.
type boundedRoot struct {
	*os.Root
	lookupCount int
}

func (r *boundedRoot) Lstat(name string) (fs.FileInfo, error) {
	if r.lookupCount++; r.lookupCount > maxLookupCount {
		return nil, &fs.PathError{Op: "resolve", Path: name, Err: syscall.ELOOP}
	}
	return r.Root.Lstat(name)
}
