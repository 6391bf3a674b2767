package checkpoint

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// object is an open object: the chunk index that concurrent operations share.
//
// No pack is deleted while an object is open, so an operation may rely on any
// chunk that it has seen, whatever is released meanwhile. A release only deletes
// version files and requests a sweep, which the last user runs as it closes.
type object struct {
	store     *Store
	id        ObjectID
	directory string

	// Guarded by store.mutex.
	userCount        int
	isSweepRequested bool
	sweepDone        chan struct{} // non-nil during the sweep

	// versionMutex serializes changes to version files.
	versionMutex sync.Mutex
	// uploadMutex serializes access to the staged upload.
	uploadMutex sync.Mutex

	mutex          sync.Mutex
	index          map[Digest]location // nil until loadIndex succeeds
	packs          []*pack
	lastPackNumber uint64
	// knownVersions has, oldest first, the versions that loadIndex found and the changes since. It may have one that was released meanwhile.
	knownVersions []Version
}

// health is what the store remembers about an object after it has been closed.
type health struct {
	checked *checkedChunks
	// corruptChunks are left out of the index, so that they are written again.
	corruptChunks map[chunkPosition]bool
}

type chunkPosition struct {
	packNumber uint64
	offset     int64
}

// acquireObject opens an object without loading its index.
func (s *Store) acquireObject(id ObjectID) *object {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		o := s.objects[id]
		if o == nil {
			o = &object{store: s, id: id, directory: s.getObjectDirectory(id)}
			s.objects[id] = o
		}
		sweepDone := o.sweepDone
		if sweepDone == nil {
			o.userCount++
			return o
		}
		s.mutex.Unlock()
		<-sweepDone
		s.mutex.Lock()
	}
}

// openObject opens an object, which need not exist. The caller must close it.
func (s *Store) openObject(id ObjectID) (*object, error) {
	o := s.acquireObject(id)
	if err := o.loadIndex(); err != nil {
		return nil, errors.Join(err, o.close())
	}
	return o, nil
}

// openVersion opens an object and reads one of its records.
func (s *Store) openVersion(id ObjectID, version Version) (*object, *record, error) {
	o, err := s.openObject(id)
	if err != nil {
		return nil, nil, err
	}
	stored, err := s.readRecord(id, version)
	if err != nil {
		return nil, nil, errors.Join(err, o.close())
	}
	return o, stored, nil
}

// close returns the error of the sweep, if it runs one. Only releases report
// that error: for other users it costs nothing but space.
func (o *object) close() error {
	s := o.store
	s.mutex.Lock()
	o.userCount--
	if o.userCount > 0 {
		s.mutex.Unlock()
		return nil
	}
	o.sweepDone = make(chan struct{})
	isSweepRequested := o.isSweepRequested
	s.mutex.Unlock()

	var err error
	if isSweepRequested {
		err = o.sweep()
	}
	o.closePacks()
	s.mutex.Lock()
	delete(s.objects, o.id)
	s.mutex.Unlock()
	close(o.sweepDone)
	return err
}

// loadIndex reads the index of every pack. If a chunk is in several packs, the
// newest wins: it is the result of a compaction or of a repair.
func (o *object) loadIndex() error {
	return o.loadIndexFrom(func() ([]string, error) { return listDirectory(o.directory) })
}

// loadIndexFrom is loadIndex with the names that listNames returns, which must have been listed since the object was opened.
func (o *object) loadIndexFrom(listNames func() ([]string, error)) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.index != nil {
		return nil
	}
	names, err := listNames()
	if err != nil {
		return err
	}
	chunkCount := 0
	var packs []*pack
	for _, name := range names {
		stem, isPack := strings.CutSuffix(name, packSuffix)
		if !isPack {
			continue
		}
		number, err := strconv.ParseUint(stem, 16, 64)
		if err != nil {
			continue
		}
		p := &pack{store: o.store, number: number, path: o.directory + "/" + name}
		if err := p.loadIndex(); err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		packs, chunkCount = append(packs, p), chunkCount+len(p.chunks)
		o.lastPackNumber = max(o.lastPackNumber, number)
	}
	var corruptChunks map[chunkPosition]bool
	o.updateHealth(func(h *health) { corruptChunks = maps.Clone(h.corruptChunks) })
	for position := range corruptChunks { // never reuse the number of a pack with a mark
		o.lastPackNumber = max(o.lastPackNumber, position.packNumber)
	}
	o.index, o.packs, o.knownVersions = make(map[Digest]location, chunkCount), packs, parseVersionNames(names)
	for _, p := range packs {
		o.indexPackLocked(p, corruptChunks)
	}
	return nil
}

// listKnownVersions returns knownVersions, which saves listing the directory again.
func (o *object) listKnownVersions() []Version {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.knownVersions)
}

// updateKnownVersions replaces knownVersions by the result of update.
func (o *object) updateKnownVersions(update func([]Version) []Version) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.knownVersions = update(o.knownVersions)
	slices.SortFunc(o.knownVersions, Version.Compare)
	o.knownVersions = slices.Compact(o.knownVersions)
}

func (o *object) indexPackLocked(p *pack, corruptChunks map[chunkPosition]bool) {
	var offset int64
	for _, c := range p.chunks {
		if !corruptChunks[chunkPosition{p.number, offset}] {
			o.index[c.digest] = location{p, offset, c.size}
		}
		offset += int64(c.size)
	}
}

// updateHealth calls update with the object's health, and keeps it if non-zero.
func (o *object) updateHealth(update func(*health)) {
	s := o.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h := s.health[o.id]
	if h == nil {
		h = &health{}
	}
	update(h)
	if h.checked != nil || len(h.corruptChunks) > 0 {
		s.health[o.id] = h
	} else {
		delete(s.health, o.id)
	}
}

// createPack starts an unsealed pack, whose chunks are not yet in the index.
func (o *object) createPack() (*pack, error) {
	file, err := createTemporaryFile(o.directory)
	if err != nil {
		return nil, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lastPackNumber++
	name := fmt.Sprintf("%016x%s", o.lastPackNumber, packSuffix)
	p := &pack{store: o.store, number: o.lastPackNumber, path: filepath.Join(o.directory, name), file: file}
	o.packs = append(o.packs, p)
	return p, nil
}

func (o *object) publishPack(p *pack) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.indexPackLocked(p, nil)
}

func (o *object) findChunk(digest Digest) (location, bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	stored, exists := o.index[digest]
	return stored, exists
}

// readChunk returns a chunk's verified bytes, which alias scratch.
func (o *object) readChunk(c chunk, scratch *buffer) (data []byte, err error) {
	scratch.data, err = o.appendChunkOfSize(scratch.data[:0], c)
	return scratch.data, err
}

// appendChunkOfSize is appendChunk for a chunk that a manifest describes.
func (o *object) appendChunkOfSize(destination []byte, c chunk) ([]byte, error) {
	data, err := o.appendChunk(destination, c.digest)
	if size := len(data) - len(destination); err == nil && size != c.size {
		return nil, fmt.Errorf("object %d: chunk %s has %d bytes, expected %d: %w", o.id, c.digest, size, c.size, ErrCorrupt)
	}
	return data, err
}

// appendChunk appends a chunk's verified bytes to destination.
func (o *object) appendChunk(destination []byte, digest Digest) ([]byte, error) {
	stored, exists := o.findChunk(digest)
	if !exists {
		return nil, fmt.Errorf("object %d: chunk %s is missing: %w", o.id, digest, ErrCorrupt)
	}
	start := len(destination)
	destination, err := stored.appendTo(destination)
	if err == nil {
		err = chunk{digest, stored.size}.verify(destination[start:])
	}
	if errors.Is(err, ErrCorrupt) {
		o.markCorrupt(digest, stored)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", stored.pack.path, err)
	}
	return destination, nil
}

func (o *object) markCorrupt(digest Digest, stored location) {
	position := chunkPosition{stored.pack.number, stored.offset}
	var shared *object // differs from o if that is a result of pinTree
	o.updateHealth(func(h *health) {
		if h.corruptChunks == nil {
			h.corruptChunks = map[chunkPosition]bool{}
		}
		h.corruptChunks[position], shared = true, o.store.objects[o.id]
	})
	o.removeFromIndex(digest, position)
	if shared != nil {
		shared.removeFromIndex(digest, position)
	}
}

func (o *object) removeFromIndex(digest Digest, position chunkPosition) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if stored, exists := o.index[digest]; exists && position == (chunkPosition{stored.pack.number, stored.offset}) {
		delete(o.index, digest)
	}
}
