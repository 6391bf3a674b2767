package store

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"sync/atomic"
)

// A filter is rebuilt when it holds filterKeysPerWord, at which about 0.5% of
// absent keys pass. One of maxFilterWords (128 MiB) passes more as history grows.
const (
	filterKeysPerWord = 4
	filterBitsPerKey  = 6
	minFilterWords    = 1 << 14
	maxFilterWords    = 1 << 24
)

// requestFilter is a Bloom filter of the request index, in which each key sets bits of one word.
//
// Nearly every submission has a new request ID. Pebble takes about 10 µs to
// prove that, and the filter one cache miss. It is not stored and cannot forget
// a key, so a background scan builds a new one at each start, and whenever it is full.
type requestFilter struct {
	seed  maphash.Seed
	words []atomic.Uint64
	// remainingKeyCount is how many more keys may be added before the filter is rebuilt.
	remainingKeyCount atomic.Int64
}

// newRequestFilter returns a filter with capacity for at least twice keyCount.
func newRequestFilter(keyCount int) *requestFilter {
	wordCount := min(max(minFilterWords, 1<<bits.Len(uint(2*keyCount/filterKeysPerWord))), maxFilterWords)
	f := &requestFilter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, wordCount)}
	f.remainingKeyCount.Store(int64(max(wordCount*filterKeysPerWord, 2*keyCount)))
	return f
}

// locateBits takes a request key without its task id.
func (f *requestFilter) locateBits(prefix []byte) (word *atomic.Uint64, mask uint64) {
	hash := maphash.Bytes(f.seed, prefix)
	for index := range filterBitsPerKey {
		mask |= 1 << (hash >> (58 - 6*index) % 64)
	}
	return &f.words[hash&uint64(len(f.words)-1)], mask
}

// add does nothing if f is nil.
func (f *requestFilter) add(key []byte) {
	if f != nil {
		word, mask := f.locateBits(key[:len(key)-numberBytes])
		word.Or(mask)
		f.remainingKeyCount.Add(-1)
	}
}

// mayContain is true if f is nil.
func (f *requestFilter) mayContain(prefix []byte) bool {
	if f == nil {
		return true
	}
	word, mask := f.locateBits(prefix)
	return word.Load()&mask == mask
}

// maintainFilter starts a rebuild if one is due. The caller holds writerMutex.
func (s *Store) maintainFilter() {
	w := s.writer
	if w.isRebuildingFilter || w.filter != nil && w.filter.remainingKeyCount.Load() > 0 || s.acquireDatabase() != nil {
		return
	}
	w.isRebuildingFilter = true
	go func() {
		defer s.users.Done()
		if err := s.rebuildFilter(w); err != nil && !errors.Is(err, errInstalling) {
			s.stop(fmt.Errorf("scan the request index: %w", err))
		}
	}()
}

// rebuildFilter replaces the filter of w. A key reaches the new one from w if it
// is written after nextFilter is set, and from the second scan otherwise.
func (s *Store) rebuildFilter(w *writer) error {
	keyCount := 0
	if err := s.scanRequestKeys(func([]byte) { keyCount++ }); err != nil {
		return err
	}
	filter := newRequestFilter(keyCount)
	s.writerMutex.Lock()
	w.nextFilter = filter
	s.writerMutex.Unlock()
	if err := s.scanRequestKeys(filter.add); err != nil {
		return err
	}
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	w.filter = filter
	w.nextFilter = nil
	w.isRebuildingFilter = false
	// A snapshot may have replaced the writer and the rows.
	if s.writer == w {
		s.filter.Store(filter)
	}
	return nil
}

func (s *Store) scanRequestKeys(visit func(key []byte)) error {
	return s.scanRows(makeNumberKey(tableRequests), nil, func(key, _ []byte) (bool, error) {
		visit(key)
		return true, s.checkInterruption()
	})
}
