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

	"github.com/kobalt-orbital/umbra/internal/durable"
)

const (
	// maxConcurrentSeals bounds the packs being synced and read back at once.
	maxConcurrentSeals = 8
	// The kernel serializes buffered writes to one file, so a large version is
	// written to largeOpenPackCount packs at once.
	largeOpenPackCount = 4
	// A version of at most maxAlwaysCheckedBytes has all its chunks checked when
	// it is written. A larger one has its new chunks checked, and the chunks that
	// it shares with older versions only on the first write after a restart,
	// since rereading gigabytes would dominate a move's pause. Scrub covers those.
	maxAlwaysCheckedBytes = 64 << 20
)

// writer adds chunks to an object, and then commits a version that uses them.
// Its methods, except flush, commit and close, are safe for concurrent use.
type writer struct {
	object         *object
	isLarge        bool
	checksExisting bool
	seals          errgroup.Group
	// openPacks holds the unsealed packs that no call is writing to. A nil element
	// stands for one that has not been created.
	openPacks chan *pack

	mutex      sync.Mutex
	added      map[Digest]location
	chunkAdded chan struct{} // closed by the next addChunk; nil without a waiter
	sealErr    error
}

// newWriter returns a writer for a version of versionBytes. The caller must
// close it before the object.
func (o *object) newWriter(versionBytes int64) *writer {
	w := &writer{object: o, isLarge: versionBytes > maxAlwaysCheckedBytes, added: map[Digest]location{}}
	o.updateHealth(func(h *health) { w.checksExisting = !w.isLarge || !h.isChecked })
	w.seals.SetLimit(maxConcurrentSeals)
	w.openPacks = make(chan *pack, 1)
	if w.isLarge {
		w.openPacks = make(chan *pack, largeOpenPackCount)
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
	if !exists || !w.checksExisting {
		return exists && stored.size == c.size
	}
	_, err := w.object.readChunk(c, scratch)
	return err == nil
}

// findMissingChunks returns the chunks that must be added, in the given order.
func (w *writer) findMissingChunks(ctx context.Context, chunks []chunk) ([]chunk, error) {
	isPresent := make([]bool, len(chunks))
	err := forEachParallel(ctx, len(chunks), func(index int, scratch *buffer) error {
		isPresent[index] = w.hasChunk(chunks[index], scratch)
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
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("%d of %d chunks are damaged or missing: %w", len(missing), len(chunks), ErrCorrupt)
	}
	return err
}

func (w *writer) isAdded(digest Digest) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, exists := w.added[digest]
	return exists
}

// addChunk stores data, which must match c. It blocks while the disk is behind.
func (w *writer) addChunk(c chunk, data []byte) error {
	p := <-w.openPacks
	defer func() { w.openPacks <- p }()
	if w.isAdded(c.digest) {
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
	}
	stored, err := p.appendChunk(c, data)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	w.added[c.digest] = stored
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
		w.object.store.Faults.DelaySync()
		err := p.seal()
		if err == nil {
			w.object.publishPack(p)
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
	w.takeOpenPacks(w.startSeal) // concurrent syncs share one journal commit
	temporaryPath, err := o.writeTemporaryRecord(r)
	if err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	if err := w.flush(); err != nil {
		return err
	}
	if err := o.publishRecord(r, temporaryPath); err != nil {
		return err
	}
	if w.isLarge {
		o.updateHealth(func(h *health) { h.isChecked = true })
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
	if err := syncAndEvict(file); err != nil {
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
func (o *object) publishRecord(r *record, temporaryPath string) error {
	o.versionMutex.Lock()
	defer o.versionMutex.Unlock()
	s := o.store
	versions, err := s.listVersions(o.id)
	if err != nil {
		return err
	}
	existing, err := s.readRecord(o.id, r.Version)
	switch {
	case err != nil && !isLost(err):
		return err
	case err == nil && !isSameVersion(existing.Snapshot, r.Snapshot):
		return wrapVersionError(o.id, r.Version, ErrConflict)
	case err != nil || r.State.Exists():
		if err := os.Rename(temporaryPath, s.getVersionPath(o.id, r.Version)); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(o.directory); err != nil {
		return err
	}
	if len(versions) > 0 && s.isDirectorySynced.Load() {
		return nil
	}
	return s.syncParents()
}

// syncParents makes the entries of the object directories durable, and once also
// those of the store's ancestors, any of which the store may have created.
func (s *Store) syncParents() error {
	if err := durable.SyncDirectory(s.directory); err != nil || s.isDirectorySynced.Load() {
		return err
	}
	path, err := filepath.Abs(s.directory)
	for err == nil && path != "/" {
		path = filepath.Dir(path)
		// What is read-only or not readable was not created by this user.
		if err = durable.SyncDirectory(path); errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) {
			err = nil
		}
	}
	s.isDirectorySynced.Store(err == nil)
	return err
}
