// Package pagestore keeps the successive memory images of a job in a form that changes only as much as they do.
//
// The engine writes the pages in use one after another, so one new page shifts all later ones,
// and scattered writes touch every chunk. Here each distinct page is stored once, in an immutable
// segment file, and an index lists the image's pages. A later image adds segments with its new pages only.
// A segment that is less than half in use is rewritten, which bounds the files to twice the image.
package pagestore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/crypto/xts"

	"github.com/kobalt-orbital/umbra/internal/base/checksum"
	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
)

const (
	pageBytes        = 4096
	segmentPageCount = 4096
)

// location is segmentPageCount times the number of a segment, plus the index of a page in it.
// Segment 0 does not exist, and location 0 stands for a page of zeros.
type location uint64

func (l location) getSegment() uint64 { return uint64(l / segmentPageCount) }

func (l location) getOffset() int64 { return int64(l%segmentPageCount) * pageBytes }

// pageKey identifies a page's content.
type pageKey = checksum.Sum

var zeroKey = checksum.Compute(make([]byte, pageBytes))

// Store is a directory with one image. It is not safe for concurrent use.
type Store struct {
	// Cipher, if set before the first use, encrypts the segments. A page's location is its sector number.
	Cipher *xts.Cipher

	directory string
	// segments holds the keys of each segment's pages, and locations is its inverse. Both are nil before LoadKeys.
	segments    map[uint64][]pageKey
	locations   map[pageKey]location
	lastSegment uint64
}

// New returns the store in directory, which the first Update creates if necessary.
func New(directory string) *Store { return &Store{directory: directory} }

func getSegmentPath(directory string, segment uint64) string {
	return filepath.Join(directory, strconv.FormatUint(segment, 10))
}

// LoadKeys hashes the segments as they are now, so that the next Update stores each damaged or unreadable page again.
func (s *Store) LoadKeys() error {
	s.segments, s.locations = nil, nil
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	numbers, keys := make([]uint64, len(entries)), make([][]pageKey, len(entries))
	_ = forEachParallel(len(entries), func(index int, buffer []byte) error { // It returns no error.
		numbers[index], _ = strconv.ParseUint(entries[index].Name(), 10, 64)
		if numbers[index] != 0 {
			keys[index] = s.hashSegment(numbers[index], buffer)
		}
		return nil
	})
	s.segments, s.locations = map[uint64][]pageKey{}, map[pageKey]location{}
	for index, segment := range numbers {
		s.lastSegment = max(s.lastSegment, segment)
		for _, key := range keys[index] {
			s.addKey(segment, key)
		}
	}
	return nil
}

// hashSegment returns the keys of a segment's pages, or nil if it is unreadable.
func (s *Store) hashSegment(segment uint64, buffer []byte) (keys []pageKey) {
	file, err := os.Open(getSegmentPath(s.directory, segment))
	if err != nil {
		return nil
	}
	defer file.Close()
	for len(keys) < segmentPageCount {
		data, err := readPages(file, buffer[:blockBytes])
		if err != nil {
			return nil
		}
		s.decryptPages(data, location(segment*segmentPageCount)+location(len(keys)))
		keys = appendKeys(keys, data)
		if len(data) < blockBytes {
			break
		}
	}
	return keys
}

// addKey records the next page of segment, and returns its location.
func (s *Store) addKey(segment uint64, key pageKey) location {
	stored := location(segment*segmentPageCount) + location(len(s.segments[segment]))
	s.segments[segment] = append(s.segments[segment], key)
	s.locations[key] = stored
	return stored
}

// Update replaces the image with the content of pages, of at most maxBytes. After an error the
// directory holds no valid image until the next Update, which still stores only what has changed.
func (s *Store) Update(pages io.Reader, maxBytes int64) error {
	if s.segments == nil {
		if err := s.LoadKeys(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	writer := &segmentWriter{store: s, firstSegment: s.lastSegment + 1}
	var image []location
	err := readBlocks(pages, func(b *block) error {
		if int64(len(image)+len(b.keys))*pageBytes > maxBytes {
			return fmt.Errorf("the image exceeds %d bytes", maxBytes)
		}
		newPages := b.data[:0]
		for index, key := range b.keys {
			stored, isStored := s.locations[key]
			if key == zeroKey {
				stored = 0
			} else if !isStored {
				stored = writer.allocatePage(key)
				newPages = append(newPages, b.data[index*pageBytes:][:pageBytes]...)
			}
			image = append(image, stored)
		}
		return writer.writePages(newPages)
	})
	if err == nil {
		err = s.compactSegments(image, writer)
	}
	err = errors.Join(err, writer.closeSegment())
	if err == nil {
		err = s.writeIndex(image)
	}
	isKept := func(segment uint64) bool { return segment < writer.firstSegment }
	if err == nil {
		used := findUsedPages(image)
		isKept = func(segment uint64) bool { return used[segment] != nil }
	}
	return errors.Join(err, s.removeSegments(isKept))
}

// pageSet has a bit for each page of a segment.
type pageSet [segmentPageCount / 64]uint64

func (p *pageSet) contains(index int) bool { return p[index/64]>>(index%64)&1 != 0 }

func (p *pageSet) countPages() (count int) {
	for _, word := range p {
		count += bits.OnesCount64(word)
	}
	return count
}

// findUsedPages returns the pages of image by segment.
func findUsedPages(image []location) map[uint64]*pageSet {
	used := map[uint64]*pageSet{}
	for _, stored := range image {
		pages := used[stored.getSegment()]
		if pages == nil {
			pages = &pageSet{}
			used[stored.getSegment()] = pages
		}
		pages[stored%segmentPageCount/64] |= 1 << (stored % 64)
	}
	return used
}

// compactSegments moves the pages of image out of the earlier segments that are less than half in use, and updates image.
func (s *Store) compactSegments(image []location, writer *segmentWriter) error {
	used, moved := findUsedPages(image), map[location]location{}
	for _, segment := range slices.Sorted(maps.Keys(used)) {
		keys := s.segments[segment]
		if segment >= writer.firstSegment || 2*used[segment].countPages() >= len(keys) {
			continue
		}
		content, err := os.ReadFile(getSegmentPath(s.directory, segment))
		if err != nil || len(content) < len(keys)*pageBytes {
			return cmp.Or(err, fmt.Errorf("segment %d has %d bytes, expected %d pages", segment, len(content), len(keys)))
		}
		s.decryptPages(content[:len(keys)*pageBytes], location(segment*segmentPageCount))
		kept := content[:0]
		for index, key := range keys {
			if used[segment].contains(index) {
				kept = append(kept, content[index*pageBytes:][:pageBytes]...)
				moved[location(segment*segmentPageCount)+location(index)] = writer.allocatePage(key)
			}
		}
		if err := writer.writePages(kept); err != nil {
			return err
		}
	}
	for index, stored := range image {
		image[index] = cmp.Or(moved[stored], stored)
	}
	return nil
}

// removeSegments forgets and deletes each segment for which isKept is false.
func (s *Store) removeSegments(isKept func(segment uint64) bool) error {
	for segment, keys := range s.segments {
		if isKept(segment) {
			continue
		}
		delete(s.segments, segment)
		for _, key := range keys {
			if s.locations[key].getSegment() == segment {
				delete(s.locations, key)
			}
		}
	}
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if segment, _ := strconv.ParseUint(entry.Name(), 10, 64); s.segments[segment] == nil && entry.Name() != indexFileName {
			err = errors.Join(err, os.Remove(filepath.Join(s.directory, entry.Name())))
		}
	}
	return err
}

// segmentWriter appends to new segments. Pages are written in the order of their allocation.
type segmentWriter struct {
	store        *Store
	firstSegment uint64
	// allocatedCount and writtenCount count pages.
	allocatedCount, writtenCount uint64
	file                         *os.File
}

func (w *segmentWriter) allocatePage(key pageKey) location {
	w.store.lastSegment = w.firstSegment + w.allocatedCount/segmentPageCount
	w.allocatedCount++
	return w.store.addKey(w.store.lastSegment, key)
}

// writePages may overwrite pages.
func (w *segmentWriter) writePages(pages []byte) (err error) {
	cpulimit.Process.Wait(len(pages))
	w.store.encryptPages(pages, location(w.firstSegment*segmentPageCount+w.writtenCount))
	for len(pages) > 0 {
		next := location(w.firstSegment*segmentPageCount + w.writtenCount)
		if next.getOffset() == 0 {
			if err := w.closeSegment(); err != nil {
				return err
			}
			w.file, err = os.Create(getSegmentPath(w.store.directory, next.getSegment()))
			if err != nil {
				return err
			}
		}
		count, err := w.file.Write(pages[:min(int64(len(pages)), segmentPageCount*pageBytes-next.getOffset())])
		if err != nil {
			return err
		}
		pages = pages[count:]
		w.writtenCount += uint64(count / pageBytes)
	}
	return nil
}

func (w *segmentWriter) closeSegment() error {
	if w.file == nil {
		return nil
	}
	defer func() { w.file = nil }()
	return w.file.Close()
}
