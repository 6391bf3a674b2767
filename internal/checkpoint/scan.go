package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

// fingerprint changes whenever a file is written, subject to the conditions
// explained at [Source]. Unlike the modification time, a job cannot set the
// change time.
type fingerprint struct {
	inode        filetree.Inode
	size         int64
	changedNanos int64
}

func getFingerprint(status *unix.Stat_t) fingerprint {
	return fingerprint{filetree.GetInode(status), status.Size, status.Ctim.Nano()}
}

// scannedEntry is an entry, and what only its capture needs.
type scannedEntry struct {
	entry
	fingerprint fingerprint
	isSparse    bool
}

// scan is the metadata of a directory tree, without file content.
type scan struct {
	tree      *filetree.Tree
	startedAt time.Time
	rootMode  *uint32 // as in pb.Manifest
	entries   []*scannedEntry
	fileCount int
	// totalBytes includes holes, and dataBytes does not.
	totalBytes, dataBytes int64
	nameBytes             int

	// ancestors holds the last directory of each depth, from the nil root.
	ancestors     []*entry
	linkedEntries map[filetree.Inode]*entry
}

// scanTree lists tree in sorted depth-first order. It skips sockets and devices,
// and entries that are removed while it runs.
func scanTree(ctx context.Context, tree *filetree.Tree) (*scan, error) {
	s := &scan{tree: tree, startedAt: time.Now(), ancestors: []*entry{nil}, linkedEntries: map[filetree.Inode]*entry{}}
	return s, s.walkStorableEntries(ctx, func(found *filetree.Entry) error {
		if found.Depth > 0 {
			return s.addEntry(found)
		}
		if mode := found.Status.Mode & 0o7777; mode != 0o700 {
			s.rootMode = &mode
		}
		return nil
	})
}

func (s *scan) walkStorableEntries(ctx context.Context, visit func(*filetree.Entry) error) error {
	return s.tree.Walk(func(found *filetree.Entry, err error) error {
		if err != nil {
			return err
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		switch found.Status.Mode & unix.S_IFMT {
		case unix.S_IFREG, unix.S_IFDIR, unix.S_IFLNK, unix.S_IFIFO:
			return visit(found)
		}
		return nil
	})
}

func (s *scan) addEntry(found *filetree.Entry) (err error) {
	status := &found.Status
	e := &scannedEntry{fingerprint: getFingerprint(status), entry: entry{
		entryKey: entryKey{s.ancestors[found.Depth-1], found.Name}, mode: status.Mode & 0o7777, modifiedNanos: convertTime(status.Mtim),
	}}
	e.pathBytes = e.countPathBytes()
	switch fileType, original := status.Mode&unix.S_IFMT, s.linkedEntries[e.fingerprint.inode]; {
	case fileType == unix.S_IFDIR:
		e.kind, e.directory = kindDirectory, found.Directory
		s.ancestors = append(s.ancestors[:found.Depth], &e.entry)
	case original != nil && status.Nlink > 1:
		e.kind, e.original = kindHardLink, original
	case fileType == unix.S_IFIFO:
		e.kind = kindFIFO
	case fileType == unix.S_IFLNK:
		e.kind = kindSymlink
		e.target, err = readSymlink(found)
		if filetree.IsRemoved(err) || errors.Is(err, unix.EINVAL) {
			return nil // no longer a symlink
		} else if err != nil {
			return err
		}
	default:
		e.size, e.isSparse = status.Size, status.Blocks*512 < status.Size
		s.fileCount++
		s.totalBytes += status.Size
		s.dataBytes += min(status.Size, status.Blocks*512)
	}
	if status.Nlink > 1 && e.kind != kindDirectory && e.kind != kindHardLink {
		s.linkedEntries[e.fingerprint.inode] = &e.entry
	}
	s.entries = append(s.entries, e)
	s.nameBytes += len(e.name) + len(e.target)
	return s.checkLimits(&e.entry)
}

func (s *scan) checkLimits(last *entry) error {
	switch {
	case last.pathBytes > MaxPathBytes:
		return fmt.Errorf("path %.80q... has %d bytes, limit %d: %w", last.getPath(), last.pathBytes, MaxPathBytes, ErrTooLarge)
	case len(s.entries) > MaxTreeEntries:
		return fmt.Errorf("tree has more than %d entries: %w", MaxTreeEntries, ErrTooLarge)
	case s.nameBytes > MaxTreeNameBytes:
		return fmt.Errorf("names and symlink targets exceed %d bytes: %w", MaxTreeNameBytes, ErrTooLarge)
	case last.size > MaxTreeBytes || s.totalBytes > MaxTreeBytes:
		return fmt.Errorf("file sizes exceed %d bytes at %.200q: %w", int64(MaxTreeBytes), last.getPath(), ErrTooLarge)
	}
	return nil
}

func readSymlink(found *filetree.Entry) (target string, err error) {
	err = found.Call("readlink", func(parent int) error {
		var content [unix.PathMax]byte
		size, err := unix.Readlinkat(parent, found.Name, content[:])
		target = string(content[:max(0, size)])
		return err
	})
	return target, err
}

// requireUnchanged returns [ErrChanged] unless the tree still has exactly the entries and fingerprints of the scan.
func (s *scan) requireUnchanged(ctx context.Context) error {
	expected := s.entries
	err := s.walkStorableEntries(ctx, func(found *filetree.Entry) error {
		if found.Depth == 0 {
			return nil
		}
		if len(expected) == 0 || expected[0].name != found.Name || expected[0].fingerprint != getFingerprint(&found.Status) {
			return fmt.Errorf("at %.200q: %w", found.Parent.JoinPath(found.Name), ErrChanged)
		}
		expected = expected[1:]
		return nil
	})
	if err == nil && len(expected) > 0 {
		return fmt.Errorf("at %.200q: %w", expected[0].getPath(), ErrChanged)
	}
	return err
}

// convertTime returns Unix nanoseconds, saturated to the years 1677 to 2262.
func convertTime(timestamp unix.Timespec) int64 {
	return int64(time.Unix(timestamp.Unix()).Sub(time.Unix(0, 0)))
}
