package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// fingerprint changes whenever a file is written, subject to the conditions
// explained at [Source]. Unlike the modification time, a job cannot set the
// change time.
type fingerprint struct {
	inode        inodeID
	size         int64
	changedNanos int64
}

type inodeID struct{ device, number uint64 }

// scan is the metadata of a directory tree, without file content.
type scan struct {
	root         *os.Root
	startedAt    time.Time
	rootMode     *uint32 // as in pb.Manifest
	entries      []*pb.Entry
	fingerprints map[*pb.Entry]fingerprint // of the regular files
	linkedFiles  map[inodeID]*pb.Entry
	// totalBytes includes holes, and dataBytes does not.
	totalBytes, dataBytes int64
}

// scanTree lists the tree under root in sorted depth-first order. It skips
// sockets and devices, and entries that are removed while it runs.
func scanTree(ctx context.Context, root *os.Root) (*scan, error) {
	s := &scan{
		root: root, startedAt: time.Now(),
		fingerprints: map[*pb.Entry]fingerprint{}, linkedFiles: map[inodeID]*pb.Entry{},
	}
	info, err := root.Stat(".")
	if err != nil {
		return nil, err
	}
	if mode := info.Sys().(*syscall.Stat_t).Mode & 0o7777; mode != 0o700 {
		s.rootMode = &mode
	}
	return s, s.scanDirectory(ctx, ".")
}

// isRemoved reports whether err means that a running job has removed or
// replaced a path since it was listed.
func isRemoved(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)
}

func (s *scan) scanDirectory(ctx context.Context, directoryPath string) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	directory, err := s.root.OpenFile(directoryPath, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(-1)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		entryPath := path.Join(directoryPath, name)
		var status unix.Stat_t
		err := unix.Fstatat(int(directory.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW)
		if err != nil {
			err = &fs.PathError{Op: "fstatat", Path: entryPath, Err: err}
		} else {
			err = s.addEntry(ctx, entryPath, &status)
		}
		if err != nil && !isRemoved(err) {
			return err
		}
	}
	return nil
}

func (s *scan) addEntry(ctx context.Context, entryPath string, status *unix.Stat_t) error {
	entry := &pb.Entry{Path: []byte(entryPath), Mode: status.Mode & 0o7777, ModifiedUnixNanos: convertTime(status.Mtim)}
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		s.describeFile(entry, status)
	case unix.S_IFDIR:
		entry.Kind = pb.EntryKind_ENTRY_KIND_DIRECTORY
	case unix.S_IFIFO:
		entry.Kind = pb.EntryKind_ENTRY_KIND_FIFO
	case unix.S_IFLNK:
		target, err := s.root.Readlink(entryPath)
		if errors.Is(err, unix.EINVAL) {
			return nil // no longer a symlink
		}
		if err != nil {
			return err
		}
		entry.Kind, entry.Target = pb.EntryKind_ENTRY_KIND_SYMLINK, []byte(target)
	default:
		return nil
	}
	s.entries = append(s.entries, entry)
	switch {
	case len(entryPath) > MaxPathBytes:
		return fmt.Errorf("path %.80q... has %d bytes, limit %d: %w", entryPath, len(entryPath), MaxPathBytes, ErrTooLarge)
	case len(s.entries) > MaxTreeEntries:
		return fmt.Errorf("tree has more than %d entries: %w", MaxTreeEntries, ErrTooLarge)
	case entry.Size > MaxTreeBytes || s.totalBytes > MaxTreeBytes:
		return fmt.Errorf("file sizes exceed %d bytes at %q: %w", int64(MaxTreeBytes), entryPath, ErrTooLarge)
	case entry.Kind == pb.EntryKind_ENTRY_KIND_DIRECTORY:
		return s.scanDirectory(ctx, entryPath)
	}
	return nil
}

func (s *scan) describeFile(entry *pb.Entry, status *unix.Stat_t) {
	inode := inodeID{status.Dev, status.Ino}
	if status.Nlink > 1 {
		if file := s.linkedFiles[inode]; file != nil {
			entry.Kind, entry.Target = pb.EntryKind_ENTRY_KIND_HARD_LINK, file.Path
			return
		}
		s.linkedFiles[inode] = entry
	}
	entry.Size = status.Size
	s.totalBytes += status.Size
	s.dataBytes += min(status.Size, status.Blocks*512)
	s.fingerprints[entry] = fingerprint{inode, status.Size, status.Ctim.Nano()}
}

// convertTime returns Unix nanoseconds, saturated to the years 1677 to 2262.
func convertTime(timestamp unix.Timespec) int64 {
	return int64(time.Unix(timestamp.Unix()).Sub(time.Unix(0, 0)))
}
