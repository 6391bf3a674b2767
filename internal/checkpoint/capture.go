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

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

// blockBytes is what a worker reads, hashes and writes at a time.
const blockBytes = 256 << 10

// CaptureRequest describes a version to create from local directories.
type CaptureRequest struct {
	Object  ObjectID
	Version Version
	// State and Result are nil if the version has no such tree.
	State  *Source
	Result *Source
	// RepeatStateOf, if set, replaces State: the version gets the state tree of
	// that earlier version. The zero Version stands for an empty tree.
	RepeatStateOf *Version
	Metadata      []byte
	// MaxBytes, if positive, bounds the data of both trees together.
	MaxBytes int64
	// OnRead, if set, is called once the directories have been read and may change
	// again, which is before the version is synced and verified.
	OnRead func()
	// If PartCount exceeds 1, the PartCount-1 sequences before Version are stored as
	// parts of State (see [Snapshot.IsPart]), and OnPart is called with each.
	PartCount int
	OnPart    func(Version)
}

// Capture stores the request's directories as a verified version, writing only
// the chunks that the object lacks.
//
// The version is consistent if nothing writes to the directories meanwhile.
// Otherwise it is a pre-copy: well-formed, but only useful to shrink the next
// capture and its transfer.
func (s *Store) Capture(ctx context.Context, request CaptureRequest) (Snapshot, error) {
	snapshot, err := s.captureVersion(ctx, request)
	if err != nil {
		return Snapshot{}, fmt.Errorf("capture object %d version %s: %w", request.Object, request.Version, err)
	}
	return snapshot, nil
}

func (s *Store) captureVersion(ctx context.Context, request CaptureRequest) (Snapshot, error) {
	o, err := s.openObject(request.Object)
	if err != nil {
		return Snapshot{}, err
	}
	defer o.close()
	var manifests [treeKindCount]*pb.Manifest
	var totalBytes int64
	if request.RepeatStateOf != nil {
		request.State = nil
		if manifests[StateTree], totalBytes, err = o.readStateManifest(*request.RepeatStateOf); err != nil {
			return Snapshot{}, err
		}
	}
	var trees []*treeCapture
	for kind, source := range []*Source{request.State, request.Result} {
		if source == nil {
			continue
		}
		root, err := os.OpenRoot(source.directory)
		if err != nil {
			return Snapshot{}, err
		}
		defer root.Close()
		tree, err := o.planCapture(ctx, source, root, TreeKind(kind))
		if err != nil {
			return Snapshot{}, err
		}
		trees, totalBytes = append(trees, tree), totalBytes+tree.dataBytes
	}
	w := o.newWriter(totalBytes)
	defer w.close()
	return w.writeVersion(ctx, request, trees, manifests)
}

// writeVersion commits a version of trees and of manifests, which hold the trees that are already stored.
func (w *writer) writeVersion(ctx context.Context, request CaptureRequest, trees []*treeCapture, manifests [treeKindCount]*pb.Manifest) (Snapshot, error) {
	err := w.requireChunks(ctx, listChunks(&record{manifests: manifests}))
	quota := &byteQuota{limit: request.MaxBytes}
	for _, tree := range trees {
		tree.writer, tree.quota = w, quota
		if err == nil && tree.kind == StateTree {
			err = tree.captureParts(ctx, request)
		}
		if err == nil {
			manifests[tree.kind], err = tree.captureFiles(ctx)
		}
	}
	if err != nil {
		return Snapshot{}, err
	}
	if request.OnRead != nil {
		request.OnRead()
	}
	captured, err := newRecord(request.Object, request.Version, request.Metadata, manifests)
	if err != nil {
		return Snapshot{}, err
	}
	return captured.Snapshot, w.commit(captured)
}

// readStateManifest returns the state tree of version, and its size.
func (o *object) readStateManifest(version Version) (*pb.Manifest, int64, error) {
	if version == (Version{}) {
		return &pb.Manifest{ChunkSize: minChunkSize}, 0, nil
	}
	stored, err := o.store.readRecord(o.id, version)
	if err != nil {
		return nil, 0, err
	}
	return stored.manifests[StateTree], stored.State.Bytes, nil
}

// byteQuota stops a capture as soon as it has seen too much data.
type byteQuota struct {
	limit int64
	used  atomic.Int64
}

func (q *byteQuota) consume(size int) error {
	if q.limit > 0 && q.used.Add(int64(size)) > q.limit {
		return fmt.Errorf("files hold more than MaxBytes=%d: %w", q.limit, ErrTooLarge)
	}
	return nil
}

// treeCapture is the capture of one tree.
type treeCapture struct {
	*scan
	kind      TreeKind
	source    *Source
	cache     *fileCache
	chunkSize int64
	// Files changed before cacheBeforeNanos are cached for the next capture.
	cacheBeforeNanos int64
	// segments lists what has yet to be captured.
	segments []segment

	writer       *writer
	quota        *byteQuota
	removedPaths sync.Map
}

func (o *object) planCapture(ctx context.Context, source *Source, root *os.Root, kind TreeKind) (*treeCapture, error) {
	scanned, err := scanTree(ctx, root)
	if err != nil {
		return nil, err
	}
	t := &treeCapture{scan: scanned, kind: kind, source: source, cache: source.getCache()}
	previousSize := t.cache.chunkSize
	if previousSize == 0 {
		previousSize = o.findLatestChunkSize(kind)
	}
	t.chunkSize = chooseChunkSize(scanned.dataBytes, scanned.totalBytes, previousSize)
	for _, entry := range t.entries {
		if entry.Size > 0 {
			entry.ChunkDigests = make([]byte, divideRoundingUp(entry.Size, t.chunkSize)*digestSize)
			t.segments = appendSegments(t.segments, entry, t.chunkSize)
		}
	}
	if scanned.dataBytes <= maxAlwaysCheckedBytes && len(scanned.fingerprints) <= source.maxUncachedFileCount {
		return t, nil
	}
	isReliable, err := source.hasReliableChangeTimes()
	if isReliable {
		t.cacheBeforeNanos = scanned.startedAt.Add(-source.racyWindow).UnixNano()
	}
	return t, err
}

// findLatestChunkSize returns the chunk size of the newest version's tree, or 0.
// It is only a hint, so errors are ignored.
func (o *object) findLatestChunkSize(kind TreeKind) int64 {
	versions, _ := o.store.listVersions(o.id)
	for _, version := range slices.Backward(versions) {
		if stored, err := o.store.readRecord(o.id, version); err == nil {
			return stored.manifests[kind].GetChunkSize()
		}
	}
	return 0
}

func (t *treeCapture) isCacheable(file *pb.Entry) bool {
	return t.fingerprints[file].changedNanos < t.cacheBeforeNanos
}

// captureSegments captures the next count segments.
func (t *treeCapture) captureSegments(ctx context.Context, count int) error {
	segments := t.segments[:count]
	t.segments = t.segments[count:]
	return forEachParallel(ctx, count, func(index int, scratch *buffer) error {
		part := segments[index]
		if !t.reuseSegment(part, scratch) {
			return t.readSegment(part, scratch)
		}
		for chunkIndex := part.first; chunkIndex < part.end; chunkIndex++ {
			if c := getChunk(part.file, t.chunkSize, chunkIndex); !c.isHole() {
				if err := t.quota.consume(c.size); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// captureFiles captures the remaining segments, and returns the tree's manifest.
func (t *treeCapture) captureFiles(ctx context.Context) (*pb.Manifest, error) {
	if err := t.captureSegments(ctx, len(t.segments)); err != nil {
		return nil, err
	}
	entries := slices.DeleteFunc(t.entries, func(entry *pb.Entry) bool {
		path := entry.Path
		if entry.Kind == pb.EntryKind_ENTRY_KIND_HARD_LINK {
			path = entry.Target
		}
		_, isRemoved := t.removedPaths.Load(string(path))
		return isRemoved
	})
	cache := &fileCache{chunkSize: t.chunkSize, chunkDigests: map[fingerprint][]byte{}}
	for _, entry := range entries {
		if entry.Size > 0 && t.isCacheable(entry) {
			cache.chunkDigests[t.fingerprints[entry]] = entry.ChunkDigests
		}
	}
	t.source.setCache(cache)
	return &pb.Manifest{ChunkSize: t.chunkSize, Entries: entries, RootMode: t.rootMode}, nil
}

// reuseSegment takes a segment's digests from the cache, if the file is
// unchanged and the object still has the chunks.
func (t *treeCapture) reuseSegment(part segment, scratch *buffer) bool {
	cached := t.cache.chunkDigests[t.fingerprints[part.file]]
	if cached == nil || t.cache.chunkSize != t.chunkSize {
		return false
	}
	cachedFile := &pb.Entry{Size: part.file.Size, ChunkDigests: cached}
	for index := part.first; index < part.end; index++ {
		if c := getChunk(cachedFile, t.chunkSize, index); !c.isHole() && !t.writer.hasChunk(c, scratch) {
			return false
		}
	}
	copy(part.file.ChunkDigests[part.first*digestSize:], cached[part.first*digestSize:part.end*digestSize])
	return true
}

// openScannedFile opens a file, or returns nil if the job has replaced it.
func (t *treeCapture) openScannedFile(entry *pb.Entry) (*os.File, error) {
	// O_NONBLOCK keeps the open from hanging if the path has become a FIFO.
	file, err := t.root.OpenFile(string(entry.Path), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if isRemoved(err) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var status unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &status)
	if err != nil || status.Mode&unix.S_IFMT != unix.S_IFREG || (inodeID{status.Dev, status.Ino}) != t.fingerprints[entry].inode {
		return nil, errors.Join(os.NewSyscallError("fstat", err), file.Close())
	}
	return file, nil
}

// readSegment hashes a segment and stores its new chunks. What a running job
// has truncated since the scan reads as zeros.
func (t *treeCapture) readSegment(part segment, scratch *buffer) error {
	file, err := t.openScannedFile(part.file)
	if file == nil {
		t.removedPaths.Store(string(part.file.Path), true)
		return err
	}
	defer file.Close()
	start := part.first * t.chunkSize
	dataOffset, err := file.Seek(start, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return nil // only a hole follows
	}
	if err == nil && t.isCacheable(part.file) {
		err = writeBackRange(file, start, (part.end-part.first)*t.chunkSize)
	}
	if err != nil {
		return err
	}
	step := max(1, blockBytes/t.chunkSize)
	for first := dataOffset / t.chunkSize; first < part.end; first += step {
		offset := first * t.chunkSize
		data := scratch.resize(int(min(min(first+step, part.end)*t.chunkSize, part.file.Size) - offset))
		readCount, err := file.ReadAt(data, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		clear(data[readCount:])
		if err := t.storeBlock(data, part.file.ChunkDigests[first*digestSize:]); err != nil {
			return err
		}
	}
	return nil
}

func isZero(data []byte) bool { return data[0] == 0 && bytes.Equal(data[1:], data[:len(data)-1]) }

// storeBlock stores the new chunks of block, which it overwrites, and writes the
// digest of each chunk that is not a hole to its position in digests.
func (t *treeCapture) storeBlock(block, digests []byte) error {
	scratch := acquireBuffer()
	defer scratch.release()
	var newChunks []chunk
	newBytes := 0
	for offset := 0; offset < len(block); offset, digests = offset+int(t.chunkSize), digests[digestSize:] {
		data := block[offset:min(offset+int(t.chunkSize), len(block))]
		if isZero(data) {
			continue
		}
		c := chunk{computeDigest(data), len(data)}
		copy(digests, c.digest[:])
		if err := t.quota.consume(c.size); err != nil {
			return err
		}
		if !t.writer.hasChunk(c, scratch) {
			newChunks, newBytes = append(newChunks, c), newBytes+copy(block[newBytes:], data)
		}
	}
	return t.writer.addChunks(newChunks, block[:newBytes])
}
