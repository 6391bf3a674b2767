package filetree

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Entry is one entry of a walk.
type Entry struct {
	// Parent contains the entry. The root has the nil Parent, the Name "." and the Depth 0.
	Parent *Directory
	Name   string
	Depth  int
	// Directory is set if the entry is a directory below the root.
	Directory *Directory
	// Status is that of the entry itself, also for a symlink.
	Status unix.Stat_t

	tree *Tree
}

// IsDirectory reports whether the entry is a directory.
func (e *Entry) IsDirectory() bool { return e.Status.Mode&unix.S_IFMT == unix.S_IFDIR }

// Call is [Tree.Call] for the entry: call gets a descriptor of its parent.
func (e *Entry) Call(operation string, call func(parent int) error) error {
	return e.tree.Call(operation, e.Parent, e.Name, call)
}

// VisitFunc gets each entry with a nil error. It gets an entry with an error if its status cannot be read,
// or a second time if it is a directory that cannot be listed. An error that it returns ends the walk.
type VisitFunc func(entry *Entry, err error) error

// Walk is [Tree.Walk] for the tree at path.
func Walk(path string, visit VisitFunc) error {
	tree, err := Open(path)
	if err != nil {
		return err
	}
	defer tree.Close()
	return tree.Walk(visit)
}

// Walk visits the root and everything below it, depth first and in order of
// name. It skips the entries that are removed before it reaches them.
func (t *Tree) Walk(visit VisitFunc) error {
	return t.walkEntries(visit, func(*Entry) error { return nil })
}

// listing is a directory, and those of its names that the walk has yet to visit.
type listing struct {
	entry *Entry
	names []string
}

// walkEntries also calls leave with each directory, after its content.
func (t *Tree) walkEntries(visit VisitFunc, leave func(*Entry) error) error {
	var stack []listing
	for next := (&Entry{Name: ".", tree: t}); ; {
		names, err := visitEntry(next, visit)
		if err != nil {
			return err
		}
		if next.IsDirectory() {
			stack = append(stack, listing{next, names})
		}
		for ; len(stack) > 0 && len(stack[len(stack)-1].names) == 0; stack = stack[:len(stack)-1] {
			if err := leave(stack[len(stack)-1].entry); err != nil {
				return err
			}
		}
		if len(stack) == 0 {
			return nil
		}
		top := &stack[len(stack)-1]
		next = &Entry{Parent: top.entry.Directory, Name: top.names[0], Depth: len(stack), tree: t}
		top.names = top.names[1:]
	}
}

// visitEntry fills in and visits entry, and returns the sorted names that it contains.
func visitEntry(entry *Entry, visit VisitFunc) (names []string, err error) {
	err = entry.Call("stat", func(parent int) error {
		return unix.Fstatat(parent, entry.Name, &entry.Status, unix.AT_SYMLINK_NOFOLLOW)
	})
	if err == nil {
		if entry.IsDirectory() && entry.Depth > 0 {
			entry.Directory = entry.Parent.NewChild(entry.Name)
		}
		if err := visit(entry, nil); err != nil || !entry.IsDirectory() {
			return nil, err
		}
		names, err = listNames(entry)
	}
	if err != nil && !IsRemoved(err) {
		return nil, visit(entry, err)
	}
	return names, nil
}

func listNames(entry *Entry) (names []string, err error) {
	err = entry.Call("list", func(parent int) error {
		descriptor, err := unix.Openat(parent, entry.Name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		directory := os.NewFile(uintptr(descriptor), entry.Name)
		defer directory.Close()
		names, err = directory.Readdirnames(-1)
		return err
	})
	slices.Sort(names)
	return names, err
}

// Remove is [os.RemoveAll] for a tree of any depth, whose directories may deny their owner access. Nothing may write to it meanwhile.
func Remove(path string) error {
	info, err := os.Lstat(path)
	if err == nil && info.IsDir() {
		err = removeContent(path, info)
	}
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func removeContent(path string, info fs.FileInfo) error {
	const ownerAccess = 0o700
	if info.Mode()&ownerAccess != ownerAccess {
		if err := os.Chmod(path, ownerAccess); err != nil {
			return err
		}
	}
	tree, err := Open(path)
	if err != nil {
		return err
	}
	defer tree.Close()
	return tree.walkEntries(func(entry *Entry, err error) error {
		switch {
		case err != nil:
			return err
		case !entry.IsDirectory():
			return unlinkEntry(entry, 0)
		case entry.Status.Mode&ownerAccess != ownerAccess:
			return entry.Call("chmod", func(parent int) error { return unix.Fchmodat(parent, entry.Name, ownerAccess, 0) })
		}
		return nil
	}, func(entry *Entry) error { return unlinkEntry(entry, unix.AT_REMOVEDIR) })
}

// unlinkEntry removes an entry other than the root, unless it is already gone.
func unlinkEntry(entry *Entry, flags int) error {
	if entry.Depth == 0 {
		return nil
	}
	err := entry.Call("unlink", func(parent int) error { return unix.Unlinkat(parent, entry.Name, flags) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
