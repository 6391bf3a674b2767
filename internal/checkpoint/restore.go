package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// Restore replaces the content of directory with one tree of a version. See
// [Restorer.Restore].
func (s *Store) Restore(ctx context.Context, id ObjectID, version Version, kind TreeKind, directory string) error {
	return s.NewRestorer(id, kind, directory).Restore(ctx, version)
}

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
	prepared *pb.Manifest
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
	entries, rootMode := r.prepared.Entries, r.prepared.RootMode
	r.prepared = nil
	root, err := os.OpenRoot(r.directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, entry := range entries {
		if err := createLinkOrFIFO(root, entry); err != nil {
			return err
		}
	}
	// Children come first: a directory's mode may deny access to them.
	for _, entry := range slices.Backward(entries) {
		if err := applyAttributes(root, entry); err != nil {
			return err
		}
	}
	if rootMode == nil {
		return nil
	}
	return root.Chmod(".", convertMode(&pb.Entry{Kind: pb.EntryKind_ENTRY_KIND_DIRECTORY, Mode: *rootMode}))
}

func (r *Restorer) writeContent(ctx context.Context, version Version) error {
	o, stored, err := r.store.openVersion(r.id, version)
	if err != nil {
		return err
	}
	defer o.close()
	manifest, previous := stored.manifests[r.kind], r.prepared
	if manifest == nil {
		manifest = &pb.Manifest{}
	}
	r.prepared = nil
	if previous == nil || previous.ChunkSize != manifest.ChunkSize {
		previous = &pb.Manifest{}
		if err := errors.Join(RemoveTree(r.directory), os.MkdirAll(r.directory, 0o700)); err != nil {
			return err
		}
	}
	root, err := os.OpenRoot(r.directory)
	if err != nil {
		return err
	}
	defer root.Close()
	retained, err := removeObsoleteEntries(root, previous, manifest)
	if err != nil {
		return err
	}
	var segments []segment
	for _, entry := range manifest.Entries {
		switch {
		case entry.Kind == pb.EntryKind_ENTRY_KIND_FILE:
			segments = appendSegments(segments, entry, manifest.ChunkSize)
		case entry.Kind == pb.EntryKind_ENTRY_KIND_DIRECTORY && retained[string(entry.Path)] == nil:
			if err := root.Mkdir(string(entry.Path), 0o700); err != nil {
				return err
			}
		}
	}
	err = forEachParallel(ctx, len(segments), func(index int, scratch *buffer) error {
		part := segments[index]
		return o.restoreSegment(root, part, retained[string(part.file.Path)], manifest.ChunkSize, scratch)
	})
	if err == nil {
		r.prepared = manifest
	}
	return err
}

// removeObsoleteEntries removes the entries of previous that next lacks or has
// with another kind, and returns the others by path.
func removeObsoleteEntries(root *os.Root, previous, next *pb.Manifest) (map[string]*pb.Entry, error) {
	retained := map[string]*pb.Entry{}
	if len(previous.Entries) == 0 {
		return retained, nil
	}
	nextEntries := indexEntries(next)
	for _, entry := range slices.Backward(previous.Entries) {
		name := string(entry.Path)
		if successor := nextEntries[name]; successor != nil && successor.Kind == entry.Kind {
			retained[name] = entry
		} else if err := root.RemoveAll(name); err != nil {
			return nil, err
		}
	}
	return retained, nil
}

func indexEntries(manifest *pb.Manifest) map[string]*pb.Entry {
	entries := make(map[string]*pb.Entry, len(manifest.GetEntries()))
	for _, entry := range manifest.GetEntries() {
		entries[string(entry.Path)] = entry
	}
	return entries
}

// restoreSegment writes the chunks of part that differ from previous, which
// describes the file's present content and is nil for a new file.
func (o *object) restoreSegment(root *os.Root, part segment, previous *pb.Entry, chunkSize int64, scratch *buffer) (err error) {
	var changedIndexes []int64
	for index := part.first; index < part.end; index++ {
		var present Digest
		if index < countChunks(previous) {
			present = getChunk(previous, chunkSize, index).digest
		}
		if getChunk(part.file, chunkSize, index).digest != present {
			changedIndexes = append(changedIndexes, index)
		}
	}
	mustResize := part.first == 0 && (previous == nil || previous.Size != part.file.Size)
	if len(changedIndexes) == 0 && !mustResize {
		return nil
	}
	file, err := root.OpenFile(string(part.file.Path), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if mustResize {
		if err := file.Truncate(part.file.Size); err != nil {
			return err
		}
	}
	for len(changedIndexes) > 0 {
		// A block is a run of adjacent chunks, written in one call.
		first, count := changedIndexes[0], int64(1)
		for count < min(int64(len(changedIndexes)), blockBytes/chunkSize) && changedIndexes[count] == first+count {
			count++
		}
		changedIndexes = changedIndexes[count:]
		if err := o.readBlock(segment{part.file, first, first + count}, chunkSize, scratch); err != nil {
			return err
		}
		if err := writeBlock(file, scratch.data, first*chunkSize); err != nil {
			return err
		}
	}
	return nil
}

// readBlock sets destination to the verified content of block.
func (o *object) readBlock(block segment, chunkSize int64, destination *buffer) error {
	data := destination.data[:0]
	for index := block.first; index < block.end; index++ {
		c := getChunk(block.file, chunkSize, index)
		if c.isHole() {
			data = append(data, make([]byte, c.size)...)
			continue
		}
		var err error
		if data, err = o.appendChunkOfSize(data, c); err != nil {
			return err
		}
	}
	destination.data = data
	return nil
}

// writeBlock leaves each page of zeros as a hole, so that a restored file takes no
// more space than the original.
func writeBlock(file *os.File, data []byte, offset int64) (err error) {
	for err == nil && len(data) > 0 {
		size, isHole := measureRun(data)
		if isHole {
			err = punchHole(file, offset, size)
		} else {
			_, err = file.WriteAt(data[:size], offset)
		}
		data, offset = data[size:], offset+int64(size)
	}
	return err
}

// measureRun returns the size of the leading blocks of data that are all zero, or
// of those that are all not.
func measureRun(data []byte) (size int, isHole bool) {
	for block := range slices.Chunk(data, minChunkSize) {
		isZeroBlock := isZero(block)
		if size > 0 && isZeroBlock != isHole {
			break
		}
		size, isHole = size+len(block), isZeroBlock
	}
	return size, isHole
}

func punchHole(file *os.File, offset int64, size int) error {
	const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	return os.NewSyscallError("fallocate", unix.Fallocate(int(file.Fd()), mode, offset, int64(size)))
}

// callInParent makes a system call, which os.Root lacks, on the last element of name.
func callInParent(root *os.Root, name, callName string, call func(parent int, base string) error) error {
	parent, err := root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	defer parent.Close()
	return os.NewSyscallError(callName, call(int(parent.Fd()), path.Base(name)))
}

func createLinkOrFIFO(root *os.Root, entry *pb.Entry) error {
	name := string(entry.Path)
	switch entry.Kind {
	case pb.EntryKind_ENTRY_KIND_SYMLINK:
		return root.Symlink(string(entry.Target), name)
	case pb.EntryKind_ENTRY_KIND_HARD_LINK:
		return root.Link(string(entry.Target), name)
	case pb.EntryKind_ENTRY_KIND_FIFO:
		return callInParent(root, name, "mkfifoat", func(parent int, base string) error { return unix.Mkfifoat(parent, base, 0o600) })
	}
	return nil
}

func applyAttributes(root *os.Root, entry *pb.Entry) error {
	if entry.Kind == pb.EntryKind_ENTRY_KIND_HARD_LINK {
		return nil
	}
	name := string(entry.Path)
	err := callInParent(root, name, "utimensat", func(parent int, base string) error {
		times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(entry.ModifiedUnixNanos)}
		return unix.UtimesNanoAt(parent, base, times, unix.AT_SYMLINK_NOFOLLOW)
	})
	if err != nil || entry.Kind == pb.EntryKind_ENTRY_KIND_SYMLINK {
		return err
	}
	return root.Chmod(name, convertMode(entry))
}

// convertMode returns the restorable mode bits of entry.
func convertMode(entry *pb.Entry) fs.FileMode {
	mode := fs.FileMode(entry.Mode) & fs.ModePerm
	if entry.Mode&unix.S_ISVTX != 0 {
		mode |= fs.ModeSticky
	}
	if entry.Mode&unix.S_ISGID != 0 && entry.Kind == pb.EntryKind_ENTRY_KIND_DIRECTORY {
		mode |= fs.ModeSetgid
	}
	return mode
}
