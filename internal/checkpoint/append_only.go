package checkpoint

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"lukechampine.com/blake3"
)

// ErrSourceDamaged means that a file of an [AppendOnlyDirectory] is missing, or differs from what an earlier version holds or its digest says.
var ErrSourceDamaged = errors.New("the working copy is damaged")

var fileHashers = sync.Pool{New: func() any { return blake3.New(digestSize, nil) }}

// AppendOnlyDirectory is a directory at the top of a result tree. Each version holds exactly the
// files of its predecessor, with the same content, and those that its CaptureRequest adds.
// It is not safe for concurrent captures.
type AppendOnlyDirectory struct {
	name string
	// files describes the last version, by path below the directory.
	files map[string]fileContent
}

// ReadAppendOnlyDirectory returns the named directory as version has it. The zero Version has no files.
func (s *Store) ReadAppendOnlyDirectory(id ObjectID, version Version, name string) (*AppendOnlyDirectory, error) {
	d := &AppendOnlyDirectory{name: name}
	if version == (Version{}) {
		return d, nil
	}
	stored, err := s.readRecord(id, version)
	if err != nil {
		return nil, err
	}
	d.files = d.indexFiles(stored.manifests[ResultTree])
	return d, nil
}

// HasFile reports whether the last version has a file at path below the directory.
func (d *AppendOnlyDirectory) HasFile(path string) bool {
	_, exists := d.files[path]
	return exists
}

func (d *AppendOnlyDirectory) getRelativePath(e *entry) (path string, isBelow bool) {
	return strings.CutPrefix(e.getPath(), d.name+"/")
}

func (d *AppendOnlyDirectory) indexFiles(m *manifest) map[string]fileContent {
	files := map[string]fileContent{}
	for _, e := range m.getEntries() {
		path, isBelow := d.getRelativePath(e)
		if file := resolveFile(e); isBelow && file != nil {
			files[path] = file.fileContent
		}
	}
	return files
}

// selectEntries leaves t only those entries of the directory that are, or contain, a file of the last version or of addedDigests.
func (d *AppendOnlyDirectory) selectEntries(t *treeCapture, addedDigests map[string]string, keepsDirectories bool) {
	isSelected, hasChild := map[*entry]bool{}, map[*entry]bool{}
	for _, e := range slices.Backward(t.entries) {
		path, isBelow := d.getRelativePath(&e.entry)
		isKeptDirectory := keepsDirectories && e.kind == kindDirectory && !hasChild[&e.entry]
		hasChild[e.parent] = true
		if _, isAdded := addedDigests[path]; !isBelow || isAdded || d.HasFile(path) || isSelected[&e.entry] || isKeptDirectory {
			isSelected[&e.entry], isSelected[e.parent] = true, true
		}
	}
	t.entries = slices.DeleteFunc(t.entries, func(e *scannedEntry) bool { return !isSelected[&e.entry] })
	t.segments = slices.DeleteFunc(t.segments, func(part capturedSegment) bool { return !isSelected[&part.file.entry] })
}

// verifyFiles returns the directory's files in captured, whose chunks w has added. Its error is
// [ErrSourceDamaged] unless those are the files of the last version and of addedDigests.
func (d *AppendOnlyDirectory) verifyFiles(ctx context.Context, w *writer, captured *manifest, addedDigests map[string]string) (map[string]fileContent, error) {
	files := d.indexFiles(captured)
	if expected := len(d.files) + len(addedDigests); len(files) != expected {
		return nil, fmt.Errorf("%s has %d of its %d files: %w", d.name, len(files), expected, ErrSourceDamaged)
	}
	tree := &storedTree{object: w.object}
	for path, expected := range d.files {
		actual := files[path]
		isEqual := actual.size == expected.size
		// The same content has other chunks once the tree's chunk size has grown.
		if isEqual && !slices.Equal(actual.extents, expected.extents) {
			err := w.flush()
			if err == nil {
				isEqual, err = tree.compareFile(ctx, actual, expected)
			}
			if err != nil {
				return nil, err
			}
		}
		if !isEqual {
			return nil, fmt.Errorf("%s/%s has changed: %w", d.name, path, ErrSourceDamaged)
		}
	}
	hasher := fileHashers.Get().(*blake3.Hasher)
	defer fileHashers.Put(hasher)
	for path, expected := range addedDigests {
		if err := w.flush(); err != nil {
			return nil, err
		}
		hasher.Reset()
		if err := tree.copyFile(ctx, &entry{fileContent: files[path]}, 0, hasher); err != nil {
			return nil, err
		}
		if actual := hex.EncodeToString(hasher.Sum(nil)); actual != expected {
			return nil, fmt.Errorf("%s/%s has digest %s, expected %s: %w", d.name, path, actual, expected, ErrSourceDamaged)
		}
	}
	return files, nil
}

// compareFile reports whether two files of one size have the same content. It reads only the chunks of stored.
func (t *storedTree) compareFile(ctx context.Context, stored, expected fileContent) (isEqual bool, err error) {
	file, extents := &entry{fileContent: stored}, expected.extents
	var chunkData []byte
	for offset := int64(0); offset < file.size; {
		data, err := t.readRange(file, offset)
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return false, err
		}
		next := extent{offset: file.size}
		if len(extents) > 0 {
			next = extents[0]
		}
		if offset < next.offset {
			if data = data[:min(int64(len(data)), next.offset-offset)]; !isZero(data) {
				return false, nil
			}
		} else {
			data = data[:min(int64(len(data)), next.getEnd()-offset)]
			chunkData = append(chunkData, data...)
		}
		offset += int64(len(data))
		if len(chunkData) > 0 && offset == next.getEnd() {
			if computeDigest(chunkData) != next.digest {
				return false, nil
			}
			chunkData, extents = chunkData[:0], extents[1:]
		}
	}
	return true, nil
}
