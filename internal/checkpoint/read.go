package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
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
	manifest *manifest
	entries  map[entryKey]*entry
	scratch  buffer
}

func (s *Store) openTree(id ObjectID, version Version, kind TreeKind) (*storedTree, error) {
	o, stored, err := s.openVersion(id, version)
	if err != nil {
		return nil, s.reportDamage(id, err)
	}
	return &storedTree{object: o, manifest: stored.manifests[kind], entries: stored.manifests[kind].indexEntries()}, nil
}

// reportDamage calls OnDamage if err, which it returns, is [ErrCorrupt].
func (s *Store) reportDamage(id ObjectID, err error) error {
	if errors.Is(err, ErrCorrupt) {
		s.OnDamage(id)
	}
	return err
}

func (t *storedTree) close() { _ = t.object.close() }

// findFile returns the regular file at path, which may be a hard link, or nil.
func (t *storedTree) findFile(path string) *entry {
	var found *entry
	for name := range strings.SplitSeq(path, "/") {
		found = t.entries[entryKey{found, name}]
		if found == nil {
			return nil
		}
	}
	return resolveFile(found)
}

// resolveFile returns the regular file that e is or links to, or nil.
func resolveFile(e *entry) *entry {
	if e.kind == kindHardLink {
		e = e.original
	}
	if e.kind != kindFile {
		return nil
	}
	return e
}

func (t *storedTree) listFiles() ([]FileInfo, error) {
	var files []FileInfo
	for _, e := range t.manifest.getEntries() {
		if file := resolveFile(e); file != nil {
			files = append(files, FileInfo{e.getPath(), file.size})
		}
	}
	return files, nil
}

// readFile writes the verified content of a regular file, from offset to its end,
// to destination. It follows no symlink.
func (t *storedTree) readFile(ctx context.Context, path string, offset int64, destination io.Writer) error {
	file := t.findFile(path)
	if file == nil {
		return fmt.Errorf("object %d: regular file %q: %w", t.object.id, path, ErrNotFound)
	}
	if offset < 0 || offset > file.size {
		return fmt.Errorf("read %q: offset=%d is outside its %d bytes", path, offset, file.size)
	}
	for offset < file.size {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		data, err := t.readRange(file, offset)
		if err != nil {
			return err
		}
		writtenCount, err := destination.Write(data)
		if err != nil {
			return err
		}
		offset += int64(writtenCount)
	}
	return nil
}

// readRange returns the rest of the chunk at offset, or zeros for part of the hole there.
func (t *storedTree) readRange(file *entry, offset int64) ([]byte, error) {
	holeEnd := file.size
	if index := countExtentsBefore(file.extents, offset); index < len(file.extents) {
		next := file.extents[index]
		holeEnd = next.offset
		if next.offset <= offset {
			data, err := t.object.readChunk(next.chunk, &t.scratch)
			if err != nil {
				return nil, t.object.store.reportDamage(t.object.id, err)
			}
			return data[offset-next.offset:], nil
		}
	}
	data := t.scratch.resize(int(min(holeEnd-offset, blockBytes)))
	clear(data)
	return data, nil
}
