package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

const (
	// blockBytes is what a worker reads, hashes and writes at a time.
	blockBytes = 256 << 10
	// A chunk of a sparse file is split at its holes if they exceed one part in holeDivisor of its data.
	holeDivisor = 8
)

// treeCapture is the capture of one tree.
type treeCapture struct {
	*scan
	kind   TreeKind
	source *Source
	cache  *fileCache
	// digests is nil for a small tree, whose hashing takes milliseconds.
	digests   *digestCache
	chunkSize int64
	// splitsChunks is set if whole chunks might store much more than the tree's data.
	splitsChunks bool
	// Files changed before cacheBeforeNanos are cached for the next capture.
	cacheBeforeNanos int64
	// segments lists what has yet to be captured.
	segments []capturedSegment

	writer     *writer
	quota      *byteQuota
	priority   Priority
	chunkCount atomic.Int64
	// removedFiles holds each *entry that could not be opened.
	removedFiles sync.Map
}

// capturedSegment is a range of a file between two boundaries of its grid.
type capturedSegment struct {
	file       *scannedEntry
	start, end int64
	extents    []extent
}

func (o *object) planCapture(ctx context.Context, source *Source, tree *filetree.Tree, kind TreeKind) (*treeCapture, error) {
	scanned, err := scanTree(ctx, tree)
	if err != nil {
		return nil, err
	}
	t := &treeCapture{scan: scanned, kind: kind, source: source, cache: source.getCache()}
	if t.cache.chunkSize == 0 {
		t.cache = o.describeLatestTree(kind)
	}
	t.chunkSize = chooseChunkSize(scanned.dataBytes, t.cache.chunkSize)
	t.splitsChunks = !source.isDense && (scanned.totalBytes-scanned.dataBytes)*holeDivisor > scanned.dataBytes
	if scanned.dataBytes > maxAlwaysCheckedBytes {
		t.digests = source.digests
	}
	if err := t.alignFiles(ctx, o); err != nil {
		return nil, err
	}
	for _, e := range t.entries {
		if err := t.planSegments(e); err != nil {
			return nil, err
		}
	}
	if scanned.dataBytes <= maxAlwaysCheckedBytes && scanned.fileCount <= source.maxUncachedFileCount {
		return t, nil
	}
	isReliable, err := source.hasReliableChangeTimes()
	if isReliable {
		t.cacheBeforeNanos = scanned.startedAt.Add(-source.racyWindow).UnixNano()
	}
	return t, err
}

// planSegments adds the segments of e, except those that are known to be holes.
func (t *treeCapture) planSegments(e *scannedEntry) error {
	if !e.isSparse || e.size <= segmentSize {
		for start := int64(0); start < e.size; {
			start = t.addSegment(e, start)
		}
		return nil
	}
	file, err := t.openScannedFile(e)
	if file == nil {
		return err
	}
	defer file.Close()
	for start := int64(0); start < e.size; {
		dataOffset, err := findData(file, start)
		if err != nil || dataOffset >= e.size {
			return err
		}
		start = t.addSegment(e, t.getGrid(e).findChunkStart(dataOffset))
	}
	return nil
}

// addSegment adds the segment of e at start, and returns its end.
func (t *treeCapture) addSegment(e *scannedEntry, start int64) (end int64) {
	end = min(e.size, t.getGrid(e).findChunkStart(start+segmentSize))
	t.segments = append(t.segments, capturedSegment{file: e, start: start, end: end})
	return end
}

func (t *treeCapture) getGrid(e *scannedEntry) grid { return grid{t.chunkSize, e.anchors} }

// findData returns the first offset from start that is not in a hole, or MaxTreeBytes if there is none.
func findData(file *os.File, start int64) (int64, error) {
	offset, err := file.Seek(start, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return MaxTreeBytes, nil
	}
	return offset, err
}

// describeLatestTree returns the chunk size and the aligned files of the newest version's tree.
// They are only a hint, so errors are ignored.
func (o *object) describeLatestTree(kind TreeKind) *fileCache {
	for _, version := range slices.Backward(o.listKnownVersions()) {
		if stored, err := o.store.readRecord(o.id, version); err == nil && stored.manifests[kind] != nil {
			return &fileCache{chunkSize: stored.manifests[kind].chunkSize, alignedFiles: stored.manifests[kind].indexAlignedFiles()}
		} else if err == nil {
			break
		}
	}
	return &fileCache{}
}

func (t *treeCapture) isCacheable(file *scannedEntry) bool {
	return file.fingerprint.changedNanos < t.cacheBeforeNanos
}

// captureSegments captures the next count segments.
func (t *treeCapture) captureSegments(ctx context.Context, count int) error {
	segments := t.segments[:count]
	t.segments = t.segments[count:]
	err := forEachParallel(ctx, count, func(index int, scratch *buffer) error {
		slots := &t.writer.object.store.readSlots
		if err := slots.acquire(ctx, t.priority); err != nil {
			return err
		}
		defer slots.release()
		if part := &segments[index]; !t.reuseSegment(part, scratch) {
			return t.readSegment(part, scratch)
		}
		return t.countExtents(segments[index].extents)
	})
	for index := range segments {
		part := &segments[index]
		part.file.extents, part.extents = append(part.file.extents, part.extents...), nil
	}
	return err
}

// countExtents returns [ErrTooLarge] if the tree may not have extents too.
func (t *treeCapture) countExtents(extents []extent) error {
	if t.chunkCount.Add(int64(len(extents))) > MaxTreeChunks {
		return fmt.Errorf("files have more than %d chunks: %w", MaxTreeChunks, ErrTooLarge)
	}
	for _, stored := range extents {
		if err := t.quota.consume(stored.size); err != nil {
			return err
		}
	}
	return nil
}

// captureUnstableFiles captures the remaining segments, except those below stableDirectory.
func (t *treeCapture) captureUnstableFiles(ctx context.Context, stableDirectory string, requiresUnchanged bool) error {
	var stable []capturedSegment
	t.segments = slices.DeleteFunc(t.segments, func(part capturedSegment) bool {
		top := &part.file.entry
		for stableDirectory != "" && top.parent != nil {
			top = top.parent
		}
		isStable := top.name == stableDirectory
		if isStable {
			stable = append(stable, part)
		}
		return isStable
	})
	err := t.captureSegments(ctx, len(t.segments))
	t.segments = stable
	if err != nil || !requiresUnchanged {
		return err
	}
	if err := t.requireUnchanged(ctx); err != nil {
		return err
	}
	if len(t.newManifest().entries) < len(t.entries) {
		return fmt.Errorf("a file was replaced: %w", ErrChanged)
	}
	return nil
}

// captureFiles captures the remaining segments, and returns the tree's manifest.
func (t *treeCapture) captureFiles(ctx context.Context) (*manifest, error) {
	if err := t.captureSegments(ctx, len(t.segments)); err != nil {
		return nil, err
	}
	captured := t.newManifest()
	cache := &fileCache{chunkSize: t.chunkSize, unchangedFiles: map[fingerprint]fileContent{}, alignedFiles: captured.indexAlignedFiles()}
	for _, e := range t.entries {
		if len(e.extents) > 0 && t.isCacheable(e) && !t.isRemoved(&e.entry) {
			cache.unchangedFiles[e.fingerprint] = e.fileContent
		}
	}
	t.source.setCache(cache)
	t.digests.evictObsolete(captured, int(t.chunkCount.Load()))
	return captured, nil
}

func (t *treeCapture) isRemoved(e *entry) bool {
	_, isRemoved := t.removedFiles.Load(e)
	return isRemoved
}

// newManifest describes what has been captured so far. The remaining segments are holes in it.
func (t *treeCapture) newManifest() *manifest {
	m := &manifest{chunkSize: t.chunkSize, rootMode: t.rootMode, entries: make([]*entry, 0, len(t.entries))}
	for _, e := range t.entries {
		if !t.isRemoved(&e.entry) && !t.isRemoved(e.original) {
			m.entries = append(m.entries, &e.entry)
		}
	}
	return m
}

// reuseSegment takes a segment's extents from the cache, if the file is
// unchanged and the object still has the chunks.
func (t *treeCapture) reuseSegment(part *capturedSegment, scratch *buffer) bool {
	unchanged, isUnchanged := t.cache.unchangedFiles[part.file.fingerprint]
	if !isUnchanged || t.cache.chunkSize != t.chunkSize || !slices.Equal(unchanged.anchors, part.file.anchors) {
		return false
	}
	cached := selectExtents(unchanged.extents, part.start, part.end)
	for _, stored := range cached {
		if !t.writer.hasChunk(stored.chunk, scratch) {
			return false
		}
	}
	part.extents = cached
	return true
}

// openScannedFile opens a file. If the job has replaced it, it records that and returns nil.
func (t *treeCapture) openScannedFile(e *scannedEntry) (*os.File, error) {
	// O_NONBLOCK keeps the open from hanging if the path has become a FIFO. A socket gives ENXIO.
	file, err := openEntry(t.tree, &e.entry, unix.O_RDONLY|unix.O_NONBLOCK)
	if err == nil {
		var status unix.Stat_t
		err = os.NewSyscallError("fstat", unix.Fstat(int(file.Fd()), &status))
		if err == nil && status.Mode&unix.S_IFMT == unix.S_IFREG && filetree.GetInode(&status) == e.fingerprint.inode {
			return file, nil
		}
		file.Close()
	}
	if err != nil && !filetree.IsRemoved(err) && !errors.Is(err, unix.ENXIO) {
		return nil, err
	}
	t.removedFiles.Store(&e.entry, true)
	return nil, nil
}

func openEntry(tree *filetree.Tree, e *entry, flags int) (file *os.File, err error) {
	err = e.callInParent(tree, "open", func(parent int) error {
		descriptor, err := unix.Openat(parent, e.name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600)
		if err == nil {
			file = os.NewFile(uintptr(descriptor), e.name)
		}
		return err
	})
	return file, err
}

// readSegment hashes a segment and stores its new chunks. What a running job
// has truncated since the scan reads as zeros.
func (t *treeCapture) readSegment(part *capturedSegment, scratch *buffer) error {
	file, err := t.openScannedFile(part.file)
	if file == nil {
		return err
	}
	defer file.Close()
	fileGrid, end := t.getGrid(part.file), part.end
	if t.isCacheable(part.file) {
		waitForWrites(file)
	}
	offset, err := findData(file, part.start)
	if err == nil && offset < end && t.isCacheable(part.file) {
		err = writeBackRange(file, part.start, end-part.start)
	}
	for err == nil && offset < end {
		offset = fileGrid.findChunkStart(offset)
		block := scratch.resize(int(min(fileGrid.findChunkStart(offset+max(blockBytes, t.chunkSize)), end) - offset))
		cpulimit.Process.Wait(len(block))
		readCount, readErr := file.ReadAt(block, offset)
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return readErr
		}
		clear(block[readCount:])
		err = t.storeBlock(part, block, offset)
		offset += int64(len(block))
		if err == nil && part.file.isSparse && offset < end {
			offset, err = findData(file, offset)
		}
	}
	return err
}

// storeBlock adds the extents of block, which is at offset and which it overwrites, to part, and stores their new chunks.
func (t *treeCapture) storeBlock(part *capturedSegment, block []byte, offset int64) error {
	firstIndex, blockEnd := len(part.extents), offset+int64(len(block))
	for start := offset; start < blockEnd; {
		_, end := t.getGrid(part.file).findChunk(start)
		part.extents = t.appendExtents(part.extents, block[start-offset:min(end, blockEnd)-offset], start, part.file.isSparse && t.splitsChunks)
		start = end
	}
	extents := part.extents[firstIndex:]
	if err := t.countExtents(extents); err != nil {
		return err
	}
	scratch := acquireBuffer()
	defer scratch.release()
	var newChunks []chunk
	newBytes := 0
	for _, stored := range extents {
		if !t.writer.hasChunk(stored.chunk, scratch) {
			newChunks, newBytes = append(newChunks, stored.chunk), newBytes+copy(block[newBytes:], block[stored.offset-offset:][:stored.size])
		}
	}
	return t.writer.addChunks(newChunks, block[:newBytes])
}

// appendExtents appends the extents of data, which is at offset and at most a chunk size long.
func (t *treeCapture) appendExtents(extents []extent, data []byte, offset int64, isSparse bool) []extent {
	if isZero(data) {
		return extents
	}
	if !isSparse || !hasLargeHoles(data) {
		return append(extents, extent{offset, t.digests.identifyChunk(data)})
	}
	for len(data) > 0 {
		size, isHole := measureRun(data)
		if !isHole {
			extents = append(extents, extent{offset, t.digests.identifyChunk(data[:size])})
		}
		data, offset = data[size:], offset+int64(size)
	}
	return extents
}

func hasLargeHoles(data []byte) bool {
	holeBytes := 0
	for page := range slices.Chunk(data, minChunkSize) {
		if isZero(page) {
			holeBytes += len(page)
		}
	}
	return holeBytes*holeDivisor > len(data)-holeBytes
}

func isZero(data []byte) bool { return data[0] == 0 && bytes.Equal(data[1:], data[:len(data)-1]) }

// measureRun returns the size of the leading pages of data that are all zero, or
// of those that are all not.
func measureRun(data []byte) (size int, isHole bool) {
	for page := range slices.Chunk(data, minChunkSize) {
		isZeroPage := isZero(page)
		if size > 0 && isZeroPage != isHole {
			break
		}
		size, isHole = size+len(page), isZeroPage
	}
	return size, isHole
}
