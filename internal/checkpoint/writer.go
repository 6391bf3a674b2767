package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/workers"
)

const (
	// maxConcurrentSeals bounds the packs being synced and read back at once.
	maxConcurrentSeals = 8
	// The kernel serializes buffered writes to one file, so a large version is
	// written to largeOpenPackCount packs at once.
	largeOpenPackCount = 4
	// A version of at most maxAlwaysCheckedBytes has all its chunks checked when
	// it is written. A larger one skips those in its object's checkedChunks.
	maxAlwaysCheckedBytes = 64 << 20
	// chunksPerCheck is the number of chunks that one worker looks for at a time.
	chunksPerCheck = 32
)

// writer adds chunks to an object, and then commits a version that uses them.
// Its methods, except flush, commit and close, are safe for concurrent use.
type writer struct {
	object  *object
	isLarge bool
	// checked is nil unless isLarge is set.
	checked *checkedChunks
	// isRecoveryPoint leaves the stored chunks of a large version to the scrub.
	isRecoveryPoint bool
	// evictions has a *sync.Once for each *pack whose chunks the writer has checked.
	evictions sync.Map
	seals     errgroup.Group
	// openPacks holds the unsealed packs that no call is writing to. A nil element
	// stands for one that has not been created.
	openPacks chan *pack

	mutex      sync.Mutex
	added      map[Digest]location
	addedBytes int64
	chunkAdded chan struct{} // closed by the next addChunks; nil without a waiter
	sealErr    error
}

// newWriter returns a writer for a version of versionBytes. The caller must
// close it before the object.
func (o *object) newWriter(versionBytes int64) *writer {
	w := &writer{object: o, isLarge: versionBytes > maxAlwaysCheckedBytes, added: map[Digest]location{}}
	w.seals.SetLimit(maxConcurrentSeals)
	w.openPacks = make(chan *pack, 1)
	if w.isLarge {
		w.openPacks = make(chan *pack, largeOpenPackCount)
		w.checked = o.getCheckedChunks()
	}
	for range cap(w.openPacks) {
		w.openPacks <- nil
	}
	return w
}

// hasChunk reports whether c need not be added. It overwrites scratch.
func (w *writer) hasChunk(c chunk, scratch *buffer) bool {
	if w.isAdded(c.digest) {
		return true
	}
	stored, exists := w.object.findChunk(c.digest)
	if !exists || w.isLarge && w.isRecoveryPoint || w.checked.contains(c.digest) {
		return exists && stored.size == c.size
	}
	w.evictPackOnce(stored.pack)
	if _, err := w.object.readChunk(c, scratch); err != nil {
		return false
	}
	w.checked.addChunks(c)
	return true
}

// evictPackOnce drops p from the page cache before the writer's first read of it, so that a receipt covers what the disk holds now.
func (w *writer) evictPackOnce(p *pack) {
	once, exists := w.evictions.Load(p)
	if !exists {
		once, _ = w.evictions.LoadOrStore(p, new(sync.Once))
	}
	once.(*sync.Once).Do(func() {
		// The read that follows meets the same error of the file, and fadvise fails only for an invalid descriptor.
		if file, err := p.openFile(); err == nil {
			_ = evictFromCache(file.File)
		}
	})
}

// findMissingChunks returns the chunks that must be added, in the given order.
func (w *writer) findMissingChunks(ctx context.Context, chunks []chunk) ([]chunk, error) {
	isPresent := make([]bool, len(chunks))
	err := forEachParallel(ctx, int(divideRoundingUp(int64(len(chunks)), chunksPerCheck)), func(groupIndex int, scratch *buffer) error {
		for index := groupIndex * chunksPerCheck; index < min(len(chunks), (groupIndex+1)*chunksPerCheck); index++ {
			isPresent[index] = w.hasChunk(chunks[index], scratch)
		}
		return nil
	})
	var missing []chunk
	for index, c := range chunks {
		if !isPresent[index] {
			missing = append(missing, c)
		}
	}
	return missing, err
}

func (w *writer) requireChunks(ctx context.Context, chunks []chunk) error {
	missing, err := w.findMissingChunks(ctx, chunks)
	if err != nil {
		return err
	}
	// A chunk also counts as missing if it could not be opened, which is no damage.
	scratch := acquireBuffer()
	defer scratch.release()
	for _, c := range missing {
		if _, err := w.object.readChunk(c, scratch); err != nil {
			return fmt.Errorf("%d of %d chunks are unreadable: %w", len(missing), len(chunks), err)
		}
	}
	return nil
}

func (w *writer) isAdded(digest Digest) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, exists := w.added[digest]
	return exists
}

// removeAdded compacts chunks and their concatenation, data, to one of each that has not been added.
func (w *writer) removeAdded(chunks []chunk, data []byte) ([]chunk, []byte) {
	kept := make([]chunk, 0, len(chunks))
	var keptBytes, offset int
	isKept := make(map[Digest]bool, len(chunks))
	for _, c := range chunks {
		if !isKept[c.digest] && !w.isAdded(c.digest) {
			if keptBytes < offset {
				copy(data[keptBytes:], data[offset:offset+c.size])
			}
			kept = append(kept, c)
			keptBytes += c.size
			isKept[c.digest] = true
		}
		offset += c.size
	}
	return kept, data[:keptBytes]
}

// addChunks stores chunks in one write. data is their concatenation, and may be
// overwritten. It blocks while the disk is behind.
func (w *writer) addChunks(chunks []chunk, data []byte) error {
	if len(chunks) == 0 {
		return nil
	}
	cpulimit.Process.Wait(len(data))
	p := <-w.openPacks
	defer func() { w.openPacks <- p }()
	chunks, data = w.removeAdded(chunks, data)
	if len(chunks) == 0 {
		return nil
	}
	if err := w.object.store.Faults.CheckWrite(); err != nil {
		return err
	}
	if p == nil {
		var err error
		if p, err = w.object.createPack(); err != nil {
			return err
		}
		p.isPaced = !w.isLarge
	}
	offset, err := p.appendChunks(chunks, data)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	for _, c := range chunks {
		w.added[c.digest] = location{p, offset, c.size}
		offset += int64(c.size)
	}
	w.addedBytes += int64(len(data))
	if w.chunkAdded != nil {
		close(w.chunkAdded)
		w.chunkAdded = nil
	}
	err = w.sealErr
	w.mutex.Unlock()
	if p.dataBytes >= targetPackBytes {
		w.startSeal(p)
		p = nil
	}
	return err
}

// waitForChunk returns the location of a chunk once it has been added.
func (w *writer) waitForChunk(ctx context.Context, digest Digest) (location, error) {
	for {
		w.mutex.Lock()
		stored, exists := w.added[digest]
		if !exists && w.chunkAdded == nil {
			w.chunkAdded = make(chan struct{})
		}
		chunkAdded := w.chunkAdded
		w.mutex.Unlock()
		if exists {
			return stored, nil
		}
		select {
		case <-chunkAdded:
		case <-ctx.Done():
			return location{}, context.Cause(ctx)
		}
	}
}

// takeOpenPacks passes each unsealed pack to consume, and forgets it.
func (w *writer) takeOpenPacks(consume func(*pack)) {
	for range cap(w.openPacks) {
		if p := <-w.openPacks; p != nil {
			consume(p)
		}
		w.openPacks <- nil
	}
}

// startSeal seals a pack in the background.
func (w *writer) startSeal(p *pack) {
	w.seals.Go(func() error {
		workers.GrowStack()
		w.object.store.Faults.DelaySync()
		err := p.seal()
		if err == nil {
			w.object.publishPack(p)
			w.checked.addChunks(p.chunks...)
			return nil
		}
		os.Remove(p.file.Name())
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.sealErr = err
		return err
	})
}

// flush verifies every added chunk on the disk, and adds it to the index.
func (w *writer) flush() error {
	w.takeOpenPacks(w.startSeal)
	return w.seals.Wait()
}

// commit makes r a verified version. Each of its chunks must have been added, or
// reported present by hasChunk.
func (w *writer) commit(r *record) error {
	o := w.object
	// Concurrent syncs share one commit of the file system's journal.
	w.takeOpenPacks(w.startSeal)
	if len(o.listKnownVersions()) == 0 || !o.store.isDirectorySynced.Load() { // A version shows that its directory is durable.
		w.seals.Go(o.createDurably)
	}
	temporaryPath, err := o.writeTemporaryRecord(r)
	if err != nil {
		return err
	}
	isRenamed := false
	defer func() {
		if !isRenamed {
			os.Remove(temporaryPath)
		}
	}()
	if err := w.flush(); err != nil {
		return err
	}
	// A file system may persist the renames in one directory in any order, so those of the packs come first.
	if r.State.Bytes+r.Result.Bytes > 0 {
		if err := o.store.sync.SyncDirectory(o.directory); err != nil {
			return err
		}
	}
	if isRenamed, err = o.publishRecord(r, temporaryPath); err != nil {
		return err
	}
	if !r.isPrecopy() {
		o.updateHealth(func(h *health) { h.checked = nil })
	}
	return nil
}

// close discards the unsealed packs. Sealed packs stay, so a retry resumes.
func (w *writer) close() {
	w.takeOpenPacks(func(p *pack) { os.Remove(p.file.Name()) })
	_ = w.seals.Wait() // flush has reported the error if it matters
}

// writeTemporaryRecord writes r to a verified temporary file and returns its path.
func (o *object) writeTemporaryRecord(r *record) (path string, err error) {
	if err := o.store.Faults.CheckWrite(); err != nil {
		return "", err
	}
	o.store.Faults.DelaySync()
	file, err := createTemporaryFile(o.directory)
	if err != nil {
		return "", err
	}
	defer func() {
		if err = errors.Join(err, file.Close()); err != nil {
			os.Remove(file.Name())
		}
	}()
	if _, err := file.Write(r.encoded); err != nil {
		return "", err
	}
	if err := o.store.syncAndEvict(file); err != nil {
		return "", err
	}
	stored := make([]byte, len(r.encoded))
	if _, err := file.ReadAt(stored, 0); err != nil {
		return "", classifyReadError(err)
	}
	if !bytes.Equal(stored, r.encoded) {
		return "", fmt.Errorf("read back %s: %w", file.Name(), ErrCorrupt)
	}
	return file.Name(), nil
}

// publishRecord durably renames a temporary record. It never replaces a version
// by other content, or by a copy without its state tree.
func (o *object) publishRecord(r *record, temporaryPath string) (isRenamed bool, err error) {
	o.versionMutex.Lock()
	defer o.versionMutex.Unlock()
	s := o.store
	existing, err := s.readRecord(o.id, r.Version)
	switch {
	case err != nil && !isLost(err):
		return false, err
	case err == nil && !isSameVersion(existing.Snapshot, r.Snapshot):
		return false, wrapVersionError(o.id, r.Version, ErrConflict)
	case err != nil || r.State.Exists():
		if err := os.Rename(temporaryPath, s.getVersionPath(o.id, r.Version)); err != nil {
			return false, err
		}
		isRenamed = true
		o.updateKnownVersions(func(versions []Version) []Version { return append(versions, r.Version) })
	}
	return isRenamed, s.sync.SyncDirectory(o.directory)
}

// createDurably creates the object's directory.
func (o *object) createDurably() error {
	if err := os.MkdirAll(o.directory, 0o700); err != nil {
		return err
	}
	return o.store.syncParents()
}

// syncParents makes the entries of the object directories durable, and once also
// those of the store's ancestors, any of which the store may have created.
func (s *Store) syncParents() error {
	if err := s.sync.SyncDirectory(s.directory); err != nil || s.isDirectorySynced.Load() {
		return err
	}
	path, err := filepath.Abs(s.directory)
	for err == nil && path != "/" {
		path = filepath.Dir(path)
		// What is read-only or not readable was not created by this user.
		err = s.sync.SyncDirectory(path)
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) {
			err = nil
		}
	}
	s.isDirectorySynced.Store(err == nil)
	return err
}
