package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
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
	// openPacks is nil unless object is a result of pinTree.
	openPacks map[*pack]bool
}

// maxOpenPacks bounds the file descriptors of one open tree.
const maxOpenPacks = 32

func (s *Store) openTree(id ObjectID, version Version, kind TreeKind) (*storedTree, error) {
	o, stored, err := s.openVersion(id, version)
	if err != nil {
		return nil, s.reportDamage(id, err)
	}
	m := stored.manifests[kind]
	reader := o.pinTree(m)
	_ = o.close()
	return &storedTree{object: reader, manifest: m, entries: m.indexEntries(), openPacks: map[*pack]bool{}}, nil
}

// reportDamage calls OnDamage if err, which it returns, is [ErrCorrupt].
func (s *Store) reportDamage(id ObjectID, err error) error {
	if errors.Is(err, ErrCorrupt) {
		s.OnDamage(id)
	}
	return err
}

func (t *storedTree) close() {
	t.object.closePacks()
	t.object.store.unpinTree(t.object)
}

// limitOpenPacks precedes a read of c.
func (t *storedTree) limitOpenPacks(c chunk) {
	if stored, _ := t.object.findChunk(c.digest); t.openPacks != nil && !t.openPacks[stored.pack] {
		if len(t.openPacks) == maxOpenPacks {
			t.object.closePacks()
			clear(t.openPacks)
		}
		t.openPacks[stored.pack] = true
	}
}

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

func (t *storedTree) iterateFiles() (iter.Seq[FileInfo], error) {
	return func(yield func(FileInfo) bool) {
		for _, e := range t.manifest.getEntries() {
			if file := resolveFile(e); file != nil && !yield(FileInfo{e.getPath(), file.size}) {
				return
			}
		}
	}, nil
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
	return t.copyFile(ctx, file, offset, destination)
}

func (t *storedTree) copyFile(ctx context.Context, file *entry, offset int64, destination io.Writer) error {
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
			t.limitOpenPacks(next.chunk)
			data, err := t.object.readChunk(next.chunk, &t.scratch)
			if err != nil {
				return nil, t.object.store.reportDamage(t.object.id, err)
			}
			return data[offset-next.offset:], nil
		}
	}
	data := t.scratch.resize(int(min(holeEnd-offset, blockBytes)))
	cpulimit.Process.Wait(len(data)) // A reader may hash a terabyte of holes without sending any.
	clear(data)
	return data, nil
}
