package checkpoint

import (
	"bytes"
	"context"
	"os"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
)

// An insertion or a deletion shifts the rest of a file, and would change all of its later chunks. So when a file of a
// state tree changes its size, the capture looks for the previous version's chunks in it, and anchors its grid where
// they now start. Between two chunks with equal shifts it looks for no other, so an edit takes a few
// dozen small reads. The result only chooses boundaries: every chunk is still read and hashed. See journal/deltas.md.
const (
	minAlignedFileChunks = 8
	// A chunk is recognized by its first prefixBytes.
	prefixBytes = 1 << 10
	// A search extends searchMarginChunks beyond the shifts of the neighboring chunks, and over at most maxSearchBytes.
	searchMarginChunks = 2
	maxSearchBytes     = 8 << 20
	// The alignment of a file reads at most one part in alignmentBudgetDivisor of it, and one search more.
	alignmentBudgetDivisor = 4
)

// indexAlignedFiles returns, by path, the files of m that are large enough to be aligned.
func (m *manifest) indexAlignedFiles() map[string]fileContent {
	files := map[string]fileContent{}
	for _, e := range m.getEntries() {
		if len(e.extents) >= minAlignedFileChunks {
			files[e.getPath()] = e.fileContent
		}
	}
	return files
}

// alignFiles sets the anchors of the tree's files.
func (t *treeCapture) alignFiles(ctx context.Context, o *object) error {
	if t.kind != StateTree || t.cache.chunkSize != t.chunkSize { // The digest of a result tree depends only on its content.
		return nil
	}
	var resized []*scannedEntry
	for _, e := range t.entries {
		if cached, isUnchanged := t.cache.unchangedFiles[e.fingerprint]; isUnchanged && e.kind == kindFile {
			e.anchors = cached.anchors
		} else if e.size > t.chunkSize {
			if previous, exists := t.cache.alignedFiles[e.getPath()]; previous.size == e.size {
				e.anchors = previous.anchors
			} else if exists {
				resized = append(resized, e)
			}
		}
	}
	return forEachParallel(ctx, len(resized), func(index int, scratch *buffer) error {
		e := resized[index]
		file, err := t.openScannedFile(e)
		if file == nil {
			return err
		}
		defer file.Close()
		previous := t.cache.alignedFiles[e.getPath()]
		a := &aligner{
			object: o, file: file, size: e.size, previous: previous, previousGrid: grid{t.chunkSize, previous.anchors},
			remainingBytes: e.size / alignmentBudgetDivisor, verifiedShifts: map[int64]bool{0: true}, scratch: scratch,
		}
		e.anchors = a.findAnchors()
		return nil
	})
}

// aligner finds the chunks of previous in file. A failed read counts as a mismatch: the capture reports it.
type aligner struct {
	object       *object
	file         *os.File
	size         int64
	previous     fileContent
	previousGrid grid
	// verifiedShifts holds each shift at which a whole chunk has matched.
	verifiedShifts map[int64]bool
	remainingBytes int64
	scratch        *buffer
}

// match says that the previous extent with the given index and offset now starts shift bytes later.
type match struct {
	index         int
	offset, shift int64
}

func (m match) getNewOffset() int64 { return m.offset + m.shift }

func (a *aligner) findAnchors() []int64 {
	first, end := match{index: -1}, match{len(a.previous.extents), a.previous.size, a.size - a.previous.size}
	matches := append(a.appendMatches([]match{first}, first, end), match{offset: MaxTreeBytes, shift: a.size - MaxTreeBytes})
	aligned, previousAnchors := grid{chunkSize: a.previousGrid.chunkSize}, a.previous.anchors
	for index, m := range matches[:len(matches)-1] {
		next := matches[index+1]
		if m.getNewOffset() > 0 {
			aligned.addAnchor(m.getNewOffset())
		}
		for ; len(previousAnchors) > 0 && previousAnchors[0] < next.offset; previousAnchors = previousAnchors[1:] {
			if anchor := previousAnchors[0] + m.shift; anchor > m.getNewOffset() && anchor < next.getNewOffset() {
				aligned.addAnchor(anchor)
			}
		}
	}
	return aligned.anchors
}

// appendMatches appends matches between low and high, in order, until each change of the shift is between adjacent extents.
func (a *aligner) appendMatches(matches []match, low, high match) []match {
	middle, isFound := a.findMatch(low, high)
	if !isFound {
		return matches
	}
	return a.appendMatches(append(a.appendMatches(matches, low, middle), middle), middle, high)
}

// findMatch returns a match between low and high if their shifts differ: one with either shift, or else one that a search finds.
func (a *aligner) findMatch(low, high match) (_ match, isFound bool) {
	span := high.index - low.index
	if low.shift == high.shift || span < 2 {
		return match{}, false
	}
	for distance := span / 2; distance > 0; distance /= 2 {
		if found, isFound := a.searchExtent(low.index+distance, low.shift, low.shift, low, high); isFound {
			return found, true
		}
		if found, isFound := a.searchExtent(high.index-distance, high.shift, high.shift, low, high); isFound {
			return found, true
		}
	}
	margin := searchMarginChunks * a.previousGrid.chunkSize
	for _, distance := range slices.Compact([]int{span / 2, max(1, span/4), span - max(1, span/4)}) {
		if found, isFound := a.searchExtent(low.index+distance, min(low.shift, high.shift)-margin, max(low.shift, high.shift)+margin, low, high); isFound {
			return found, true
		}
	}
	return match{}, false
}

// searchExtent looks for the previous extent with the given index at shifts from minShift to maxShift, between low and high.
func (a *aligner) searchExtent(index int, minShift, maxShift int64, low, high match) (_ match, isFound bool) {
	sought := a.previous.extents[index]
	firstOffset := max(sought.offset+minShift, low.getNewOffset()+int64(min(1, low.index+1)))
	lastOffset := min(sought.offset+maxShift, high.getNewOffset()-1, firstOffset+maxSearchBytes)
	stored, isStored := a.object.findChunk(sought.digest)
	if !isStored || firstOffset > lastOffset || a.remainingBytes <= 0 || a.previousGrid.findChunkStart(sought.offset) != sought.offset {
		return match{}, false
	}
	stored.size = min(stored.size, prefixBytes)
	prefix, err := stored.appendTo(nil)
	if err != nil {
		return match{}, false
	}
	position := bytes.Index(a.readRange(firstOffset, int(lastOffset-firstOffset)+len(prefix)), prefix)
	shift := firstOffset + int64(position) - sought.offset
	return match{index, sought.offset, shift}, position >= 0 && a.verifyShift(sought, shift)
}

// verifyShift reports whether sought, or an extent that was verified earlier, is unchanged at shift. A prefix alone may recur in a file.
func (a *aligner) verifyShift(sought extent, shift int64) bool {
	if !a.verifiedShifts[shift] {
		a.verifiedShifts[shift] = computeDigest(a.readRange(sought.offset+shift, sought.size)) == sought.digest
	}
	return a.verifiedShifts[shift]
}

// readRange returns up to size bytes of the file, which alias a.scratch.
func (a *aligner) readRange(offset int64, size int) []byte {
	a.remainingBytes -= int64(size)
	cpulimit.Process.Wait(size)
	readCount, _ := a.file.ReadAt(a.scratch.resize(size), offset)
	return a.scratch.data[:readCount]
}
