package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// Restorer restores a tree in steps, so that a move's target can write the bulk
// of the state while the source still runs. Nothing else may modify the
// directory between its calls. It is not safe for concurrent use.
type Restorer struct {
	store     *Store
	id        ObjectID
	kind      TreeKind
	directory string
	// prepared describes the files and directories written so far. If it is nil,
	// the content of the directory is unknown.
	prepared *manifest
}

// NewRestorer returns a Restorer that writes to directory.
func (s *Store) NewRestorer(id ObjectID, kind TreeKind, directory string) *Restorer {
	return &Restorer{store: s, id: id, kind: kind, directory: directory}
}

// Prepare writes the file content of version, so that a later Prepare or Restore
// writes only what differs. The directory is not usable until Restore returns.
func (r *Restorer) Prepare(ctx context.Context, version Version) error {
	if err := r.writeContent(ctx, version); err != nil {
		return fmt.Errorf("restore %s tree to %s: %w", r.kind, r.directory, err)
	}
	return nil
}

// Restore makes the directory an exact copy of the tree: content, holes, modes,
// modification times, symlinks, hard links and FIFOs. An absent tree gives an
// empty directory. Files lose their setuid and setgid bits, since they now belong
// to the calling user. Every chunk is verified, and nothing is synced.
func (r *Restorer) Restore(ctx context.Context, version Version) error {
	if err := r.Prepare(ctx, version); err != nil {
		return err
	}
	prepared := r.prepared
	r.prepared = nil
	tree, err := filetree.Open(r.directory)
	if err != nil {
		return err
	}
	defer tree.Close()
	for _, e := range prepared.entries {
		if err := createLinkOrFIFO(tree, e); err != nil {
			return err
		}
	}
	// Children come first: a directory's mode may deny access to them.
	for _, e := range slices.Backward(prepared.entries) {
		if err := applyAttributes(tree, e); err != nil {
			return err
		}
	}
	if prepared.rootMode == nil {
		return nil
	}
	return os.NewSyscallError("chmod", unix.Chmod(r.directory, selectRestorableMode(kindDirectory, *prepared.rootMode)))
}

func (r *Restorer) writeContent(ctx context.Context, version Version) error {
	o, stored, err := r.store.openVersion(r.id, version)
	if err != nil {
		return err
	}
	defer o.close()
	next, previous := stored.manifests[r.kind], r.prepared
	if next == nil {
		next = &manifest{}
	}
	r.prepared = nil
	if previous == nil {
		if err := errors.Join(filetree.Remove(r.directory), os.MkdirAll(r.directory, 0o700)); err != nil {
			return err
		}
	}
	tree, err := filetree.Open(r.directory)
	if err != nil {
		return err
	}
	defer tree.Close()
	predecessors, err := removeObsoleteEntries(tree, previous, next)
	if err != nil {
		return err
	}
	var segments []restoredSegment
	for _, e := range next.entries {
		switch {
		case e.kind == kindFile:
			segments = appendRestoredSegments(segments, e, predecessors[e])
		case e.kind == kindDirectory && predecessors[e] == nil:
			if err := e.callInParent(tree, "mkdir", func(parent int) error { return unix.Mkdirat(parent, e.name, 0o700) }); err != nil {
				return err
			}
		}
	}
	err = forEachParallel(ctx, len(segments), func(index int, scratch *buffer) error { return o.restoreSegment(tree, segments[index], scratch) })
	if err == nil {
		r.prepared = next
	}
	return err
}

// removeObsoleteEntries removes the files and directories of previous that next lacks
// or has with another kind. It returns the others, by the entry of next with their path.
func removeObsoleteEntries(tree *filetree.Tree, previous, next *manifest) (map[*entry]*entry, error) {
	predecessors := map[*entry]*entry{}
	if len(previous.getEntries()) == 0 {
		return predecessors, nil
	}
	obsolete := previous.indexEntries()
	for _, e := range next.entries {
		key := entryKey{predecessors[e.parent], e.name}
		if old := obsolete[key]; old != nil && old.kind == e.kind && (e.parent == nil || key.parent != nil) {
			predecessors[e] = old
			delete(obsolete, key)
		}
	}
	for _, e := range slices.Backward(previous.entries) {
		flags := 0
		if e.kind == kindDirectory {
			flags = unix.AT_REMOVEDIR
		}
		if obsolete[e.entryKey] != nil && (e.kind == kindFile || e.kind == kindDirectory) {
			if err := e.callInParent(tree, "unlink", func(parent int) error { return unix.Unlinkat(parent, e.name, flags) }); err != nil {
				return nil, err
			}
		}
	}
	return predecessors, nil
}

func createLinkOrFIFO(tree *filetree.Tree, e *entry) error {
	switch e.kind {
	case kindSymlink:
		return e.callInParent(tree, "symlink", func(parent int) error { return unix.Symlinkat(e.target, parent, e.name) })
	case kindFIFO:
		return e.callInParent(tree, "mkfifo", func(parent int) error { return unix.Mkfifoat(parent, e.name, 0o600) })
	case kindHardLink:
		return e.callInParent(tree, "link", func(parent int) error {
			return e.original.callInParent(tree, "to", func(originalParent int) error {
				return unix.Linkat(originalParent, e.original.name, parent, e.name, 0)
			})
		})
	}
	return nil
}

func applyAttributes(tree *filetree.Tree, e *entry) error {
	if e.kind == kindHardLink {
		return nil
	}
	return e.callInParent(tree, "set time and mode of", func(parent int) error {
		times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(e.modifiedNanos)}
		if err := unix.UtimesNanoAt(parent, e.name, times, unix.AT_SYMLINK_NOFOLLOW); err != nil || e.kind == kindSymlink {
			return err
		}
		return unix.Fchmodat(parent, e.name, selectRestorableMode(e.kind, e.mode), 0)
	})
}

func selectRestorableMode(kind pb.EntryKind, mode uint32) uint32 {
	if kind == kindDirectory {
		return mode & 0o7777
	}
	return mode & 0o7777 &^ (unix.S_ISUID | unix.S_ISGID)
}
