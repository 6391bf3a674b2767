package checkpoint

import (
	"context"
	"fmt"
	"io"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// FileInfo describes a regular file of a tree.
type FileInfo struct {
	// Path is relative to the tree's root.
	Path string
	Size int64
}

// storedTree is an open tree. It stays readable if its version is released.
type storedTree struct {
	object   *object
	manifest *pb.Manifest
	entries  map[string]*pb.Entry
	scratch  buffer
}

func (s *Store) openTree(id ObjectID, version Version, kind TreeKind) (*storedTree, error) {
	o, stored, err := s.openVersion(id, version)
	if err != nil {
		return nil, err
	}
	return &storedTree{object: o, manifest: stored.manifests[kind], entries: indexEntries(stored.manifests[kind])}, nil
}

func (t *storedTree) close() { _ = t.object.close() }

// findFile returns the regular file at path, which may be a hard link, or nil.
func (t *storedTree) findFile(path string) *pb.Entry {
	entry := t.entries[path]
	if entry.GetKind() == pb.EntryKind_ENTRY_KIND_HARD_LINK {
		return t.entries[string(entry.Target)]
	}
	if entry.GetKind() != pb.EntryKind_ENTRY_KIND_FILE {
		return nil
	}
	return entry
}

func (t *storedTree) listFiles() ([]FileInfo, error) {
	var files []FileInfo
	for _, entry := range t.manifest.GetEntries() {
		if file := t.findFile(string(entry.Path)); file != nil {
			files = append(files, FileInfo{string(entry.Path), file.Size})
		}
	}
	return files, nil
}

// readFile writes the verified content of a regular file, from offset to its end,
// to destination. It follows no symlink.
func (t *storedTree) readFile(ctx context.Context, path string, offset int64, destination io.Writer) (err error) {
	file := t.findFile(path)
	if file == nil {
		return fmt.Errorf("object %d: regular file %q: %w", t.object.id, path, ErrNotFound)
	}
	if offset < 0 || offset > file.Size {
		return fmt.Errorf("read %q: offset=%d is outside its %d bytes", path, offset, file.Size)
	}
	chunkSize := t.manifest.ChunkSize
	for offset < file.Size {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		c := getChunk(file, chunkSize, offset/chunkSize)
		data := t.scratch.resize(c.size)
		if c.isHole() {
			clear(data)
		} else if data, err = t.object.readChunk(c, &t.scratch); err != nil {
			return err
		}
		writtenCount, err := destination.Write(data[offset%chunkSize:])
		if err != nil {
			return err
		}
		offset += int64(writtenCount)
	}
	return nil
}
