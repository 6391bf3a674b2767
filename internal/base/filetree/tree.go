// Package filetree traverses directory trees that a job has written.
//
// Every system call names one path component relative to a descriptor, and follows
// no symlink. A traversal therefore takes time linear in the number of entries, a
// constant number of descriptors, and paths of any length. [filepath.WalkDir] fails
// past PATH_MAX, and both it and [os.Root] resolve every ancestor for each entry.
package filetree

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const directoryFlags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC

// Directory names a directory of a tree. The nil Directory is the root.
type Directory struct {
	parent *Directory
	name   string
	depth  int
}

// NewChild returns the subdirectory called name, which must be one path component other than "..".
func (d *Directory) NewChild(name string) *Directory {
	return &Directory{parent: d, name: name, depth: d.getDepth() + 1}
}

func (d *Directory) getDepth() int {
	if d == nil {
		return 0
	}
	return d.depth
}

// JoinPath returns the path of the entry called name, relative to the root.
func (d *Directory) JoinPath(name string) string {
	names := []string{name}
	for ; d != nil; d = d.parent {
		names = append(names, d.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// Tree is an open directory tree. It is safe for concurrent use.
type Tree struct {
	root        int
	mutex       sync.Mutex
	idleCursors []*cursor
}

// Open opens the tree at path. The caller must close it.
func Open(path string) (*Tree, error) {
	root, err := unix.Open(path, directoryFlags, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return &Tree{root: root}, nil
}

// Close releases the descriptors of a tree that is no longer in use.
func (t *Tree) Close() {
	for _, c := range t.idleCursors {
		c.reset()
	}
	unix.Close(t.root)
}

// Call passes an O_PATH descriptor of directory to call, which operates on the entry called name.
// It costs the distance from the directory of an earlier call. An error is an [fs.PathError] for operation.
func (t *Tree) Call(operation string, directory *Directory, name string, call func(descriptor int) error) error {
	if err := t.useDirectory(directory, call); err != nil {
		return &fs.PathError{Op: operation, Path: abbreviatePath(directory.JoinPath(name)), Err: err}
	}
	return nil
}

// abbreviatePath bounds a path for an error message.
func abbreviatePath(path string) string {
	const keptBytes = 100
	if len(path) <= 2*keptBytes {
		return path
	}
	return path[:keptBytes] + "..." + path[len(path)-keptBytes:]
}

func (t *Tree) useDirectory(directory *Directory, call func(descriptor int) error) error {
	c := t.takeCursor()
	defer t.returnCursor(c)
	if err := c.moveTo(directory); err != nil {
		return err
	}
	return call(c.descriptor)
}

func (t *Tree) takeCursor() *cursor {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last := len(t.idleCursors) - 1
	if last < 0 {
		return &cursor{root: t.root, descriptor: t.root}
	}
	c := t.idleCursors[last]
	t.idleCursors = t.idleCursors[:last]
	return c
}

func (t *Tree) returnCursor(c *cursor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.idleCursors = append(t.idleCursors, c)
}

// IsRemoved reports whether err means that an entry or one of its ancestors has been removed or replaced.
func IsRemoved(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)
}
