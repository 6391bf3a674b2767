package checkpoint

import (
	"slices"
	"sort"
)

// grid says where a file is split into chunks: at every chunkSize bytes from its start, and anew from each anchor.
type grid struct {
	chunkSize int64
	// anchors are positive offsets in ascending order. Most files have none.
	anchors []int64
}

// findChunk returns the bounds of the chunk that contains offset. The end may exceed the file's size.
func (g grid) findChunk(offset int64) (start, end int64) {
	index := sort.Search(len(g.anchors), func(index int) bool { return g.anchors[index] > offset })
	if index > 0 {
		start = g.anchors[index-1]
	}
	start += (offset - start) / g.chunkSize * g.chunkSize
	if index < len(g.anchors) {
		return start, min(start+g.chunkSize, g.anchors[index])
	}
	return start, start + g.chunkSize
}

// findChunkStart returns the start of the chunk that contains offset.
func (g grid) findChunkStart(offset int64) int64 {
	start, _ := g.findChunk(offset)
	return start
}

// addAnchor appends an anchor after the existing ones, unless a chunk starts at offset anyway. It removes the
// previous anchor if the chunks on both sides of that fit in one, which bounds the number of chunks.
func (g *grid) addAnchor(offset int64) {
	for len(g.anchors) > 0 {
		last := len(g.anchors) - 1
		if offset-g.findChunkStart(g.anchors[last]-1) > g.chunkSize {
			break
		}
		g.anchors = g.anchors[:last]
	}
	if g.findChunkStart(offset) != offset {
		g.anchors = append(g.anchors, offset)
	}
}

// isValid reports whether the anchors are in strictly ascending order within a file of the given size.
func (g grid) isValid(size int64) bool {
	return len(g.anchors) == 0 || g.anchors[0] > 0 && g.anchors[len(g.anchors)-1] < size &&
		slices.IsSorted(g.anchors) && len(slices.Compact(slices.Clone(g.anchors))) == len(g.anchors)
}
