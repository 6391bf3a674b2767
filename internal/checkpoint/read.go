package checkpoint

import (
	"context"
	"fmt"
	"io"
	"io/fs"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// FileInfo describes one entry of a tree. A hard link appears as a regular file.
type FileInfo struct {
	// Path is relative to the tree's root.
	Path string
	Mode fs.FileMode
	Size int64
	// LinkTarget is the content of a symlink.
	LinkTarget string
}

// ListFiles returns the entries of a tree, each directory before its children.
// An absent tree has none.
func (s *Store) ListFiles(id ObjectID, version Version, kind TreeKind) ([]FileInfo, error) {
	stored, err := s.readRecord(id, version)
	if err != nil {
		return nil, err
	}
	entries := indexEntries(stored.manifests[kind])
	files := make([]FileInfo, 0, len(entries))
	for _, entry := range stored.manifests[kind].GetEntries() {
		resolved := resolveHardLink(entries, entry)
		files = append(files, FileInfo{
			Path: string(entry.Path), Mode: convertMode(resolved), Size: resolved.Size, LinkTarget: string(resolved.Target),
		})
	}
	return files, nil
}

func resolveHardLink(entries map[string]*pb.Entry, entry *pb.Entry) *pb.Entry {
	if entry.GetKind() == pb.EntryKind_ENTRY_KIND_HARD_LINK {
		return entries[string(entry.Target)]
	}
	return entry
}

// ReadFile writes the verified content of a regular file, from offset to its
// end, to destination. It follows no symlink.
func (s *Store) ReadFile(ctx context.Context, id ObjectID, version Version, kind TreeKind, path string, offset int64, destination io.Writer) error {
	o, stored, err := s.openVersion(id, version)
	if err != nil {
		return err
	}
	defer o.close()
	entries := indexEntries(stored.manifests[kind])
	file := resolveHardLink(entries, entries[path])
	if file == nil || file.Kind != pb.EntryKind_ENTRY_KIND_FILE {
		return wrapVersionError(id, version, fmt.Errorf("regular file %q: %w", path, ErrNotFound))
	}
	if offset < 0 || offset > file.Size {
		return fmt.Errorf("read %q: offset=%d is outside its %d bytes", path, offset, file.Size)
	}
	chunkSize := stored.manifests[kind].ChunkSize
	var scratch buffer
	for offset < file.Size {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		c := getChunk(file, chunkSize, offset/chunkSize)
		data := scratch.resize(c.size)
		if c.isHole() {
			clear(data)
		} else if data, err = o.readChunk(c, &scratch); err != nil {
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
