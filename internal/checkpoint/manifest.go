package checkpoint

import (
	"iter"
	"sort"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

const (
	minChunkSize = 4 << 10
	maxChunkSize = 1 << 20
	// segmentSize is about the part of a file that one worker captures or restores.
	segmentSize = 4 << 20

	kindFile      = pb.EntryKind_ENTRY_KIND_FILE
	kindDirectory = pb.EntryKind_ENTRY_KIND_DIRECTORY
	kindSymlink   = pb.EntryKind_ENTRY_KIND_SYMLINK
	kindHardLink  = pb.EntryKind_ENTRY_KIND_HARD_LINK
	kindFIFO      = pb.EntryKind_ENTRY_KIND_FIFO
)

// manifest describes one directory tree. Its size depends on neither the length of paths nor that of holes.
type manifest struct {
	// No chunk crosses a boundary of its file's grid.
	chunkSize int64
	rootMode  *uint32 // as in pb.Manifest
	// A directory precedes its children, and an entry precedes its hard links.
	entries []*entry
	// encoded is set, with its format, once the manifest has been encoded or decoded. Its digest identifies the tree.
	encoded []byte
	format  uint32
}

// entry is one name in a tree.
type entry struct {
	entryKey
	kind          pb.EntryKind
	mode          uint32
	modifiedNanos int64
	// pathBytes is the length of the path from the root.
	pathBytes int
	fileContent
	// target is a symlink's content.
	target string
	// original is the first entry with the inode of a hard link.
	original *entry
	// directory is set for a directory.
	directory *filetree.Directory
}

// fileContent describes a regular file.
type fileContent struct {
	size int64
	// extents are in ascending order. The rest of the file is holes.
	extents []extent
	// anchors are those of the file's grid.
	anchors []int64
}

// entryKey identifies an entry within its manifest. The root is the nil parent.
type entryKey struct {
	parent *entry
	name   string
}

// extent is a chunk at an offset in a file.
type extent struct {
	offset int64
	chunk
}

func (e extent) getEnd() int64 { return e.offset + int64(e.size) }

func (k entryKey) countPathBytes() int {
	if k.parent == nil {
		return len(k.name)
	}
	return k.parent.pathBytes + 1 + len(k.name)
}

func (k entryKey) getParentDirectory() *filetree.Directory {
	if k.parent == nil {
		return nil
	}
	return k.parent.directory
}

func (k entryKey) getPath() string { return k.getParentDirectory().JoinPath(k.name) }

// callInParent passes a descriptor of the entry's directory in tree to call.
func (k entryKey) callInParent(tree *filetree.Tree, operation string, call func(parent int) error) error {
	return tree.Call(operation, k.getParentDirectory(), k.name, call)
}

func (m *manifest) getEntries() []*entry {
	if m == nil {
		return nil
	}
	return m.entries
}

func (m *manifest) indexEntries() map[entryKey]*entry {
	entries := make(map[entryKey]*entry, len(m.getEntries()))
	for _, e := range m.getEntries() {
		entries[e.entryKey] = e
	}
	return entries
}

// iterateChunks yields the chunks of every file, with repeats.
func (m *manifest) iterateChunks() iter.Seq[chunk] {
	return func(yield func(chunk) bool) {
		for _, e := range m.getEntries() {
			for _, stored := range e.extents {
				if !yield(stored.chunk) {
					return
				}
			}
		}
	}
}

// chooseChunkSize returns the chunk size for a tree of dataBytes, whose previous
// version used previousSize (0 if there is none).
//
// A version costs about one chunk per modified range, for the range's edges, and
// one digest per chunk, for the manifest. With a handful of ranges the sum is least
// near the square root of 8*dataBytes: 16 KiB for 20 MB, 512 KiB for 20 GB. A new
// size invalidates every stored chunk, so it must be four times the previous one.
func chooseChunkSize(dataBytes, previousSize int64) int64 {
	size := int64(minChunkSize)
	for size < maxChunkSize && size*size < 8*dataBytes {
		size *= 2
	}
	if size < 4*previousSize {
		return previousSize
	}
	return size
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// listAlignedExtents returns the extents of size bytes that are split at multiples of
// chunkSize. digests has one digest for each, which is zero for a hole.
func listAlignedExtents(digests []byte, size, chunkSize int64) (extents []extent) {
	for offset := int64(0); offset < size; offset, digests = offset+chunkSize, digests[digestSize:] {
		if digest := Digest(digests); digest != (Digest{}) {
			extents = append(extents, extent{offset, chunk{digest, int(min(chunkSize, size-offset))}})
		}
	}
	return extents
}

// selectExtents returns those of a file's extents that overlap the range from start to end.
func selectExtents(extents []extent, start, end int64) []extent {
	extents = extents[countExtentsBefore(extents, start):]
	return extents[:sort.Search(len(extents), func(index int) bool { return extents[index].offset >= end })]
}

// countExtentsBefore returns the number of extents that end at or before offset.
func countExtentsBefore(extents []extent, offset int64) int {
	return sort.Search(len(extents), func(index int) bool { return extents[index].getEnd() > offset })
}
