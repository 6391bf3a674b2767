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
	"hash/maphash"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"
)

const (
	pageBytes        = 4096
	segmentPageCount = 4096
	// A block is what passes between the stages of Update at a time.
	blockBytes = 256 * pageBytes
	blockCount = 8
)

// location is segmentPageCount times the number of a segment, plus the index of a page in it.
// Segment 0 does not exist, and location 0 stands for a page of zeros.
type location uint64

func (l location) getSegment() uint64 { return uint64(l / segmentPageCount) }

func (l location) getOffset() int64 { return int64(l%segmentPageCount) * pageBytes }

// pageKey identifies a page's content. Its seeds are secret, and it is never stored.
type pageKey [2]uint64

var (
	seeds   = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
	zeroKey = computeKey(make([]byte, pageBytes))
)

func computeKey(page []byte) pageKey {
	return pageKey{maphash.Bytes(seeds[0], page), maphash.Bytes(seeds[1], page)}
}

// Store is a directory with one image. It is not safe for concurrent use.
type Store struct {
	directory string
	// locations holds the pages of the present image.
	locations   map[pageKey]location
	lastSegment uint64
}

// New returns a store without an image. The first Update creates directory.
func New(directory string) *Store { return &Store{directory: directory} }

func (s *Store) getSegmentPath(segment uint64) string {
	return filepath.Join(s.directory, strconv.FormatUint(segment, 10))
}

// block is consecutive pages of an image.
type block struct {
	data []byte
	keys []pageKey
}

// Update replaces the image with the content of pages, of at most maxBytes. After an error the
// directory holds no valid image until the next Update, which still stores only what has changed.
func (s *Store) Update(pages io.Reader, maxBytes int64) error {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	writer := &segmentWriter{store: s}
	defer func() { _ = writer.closeSegment() }() // Only a failed update leaves one open.
	locations := make(map[pageKey]location, len(s.locations))
	locations[zeroKey] = 0
	var keys []pageKey
	err := readBlocks(pages, func(b block) error {
		keys = append(keys, b.keys...)
		if int64(len(keys))*pageBytes > maxBytes {
			return fmt.Errorf("the image exceeds %d bytes", maxBytes)
		}
		newPages := b.data[:0]
		for index, key := range b.keys {
			if _, isKnown := locations[key]; isKnown {
				continue
			}
			stored, isStored := s.locations[key]
			if !isStored {
				stored = writer.allocatePage()
				newPages = append(newPages, b.data[index*pageBytes:][:pageBytes]...)
			}
			locations[key] = stored
		}
		return writer.writePages(newPages)
	})
	if err == nil {
		err = s.compactSegments(locations, writer)
	}
	if err == nil {
		err = errors.Join(writer.closeSegment(), s.writeIndex(keys, locations))
	}
	if err == nil {
		s.locations = locations
	}
	return errors.Join(err, s.removeUnusedSegments())
}

// readBlocks reads and hashes pages concurrently with consume, which may overwrite a block's data.
func readBlocks(pages io.Reader, consume func(block) error) error {
	free, read, hashed := make(chan []byte, blockCount), make(chan []byte, blockCount), make(chan block, blockCount)
	for range blockCount {
		free <- make([]byte, blockBytes)
	}
	var reader errgroup.Group
	reader.Go(func() error {
		defer close(read)
		for buffer := range free {
			count, err := io.ReadFull(pages, buffer)
			if count%pageBytes != 0 {
				return fmt.Errorf("the image ends within a page: %w", err)
			}
			read <- buffer[:count]
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				break
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	go func() {
		defer close(hashed)
		for data := range read {
			b := block{data: data}
			for page := range slices.Chunk(data, pageBytes) {
				b.keys = append(b.keys, computeKey(page))
			}
			hashed <- b
		}
	}()
	var err error
	for b := range hashed {
		err = consume(b)
		if err != nil {
			break
		}
		free <- b.data[:blockBytes]
	}
	close(free)
	return cmp.Or(err, reader.Wait())
}

// compactSegments moves the pages in use out of the earlier segments that are less than half in use.
func (s *Store) compactSegments(locations map[pageKey]location, writer *segmentWriter) error {
	keysBySegment := map[uint64][]pageKey{}
	for key, stored := range locations {
		if _, isOld := s.locations[key]; isOld && stored != 0 {
			keysBySegment[stored.getSegment()] = append(keysBySegment[stored.getSegment()], key)
		}
	}
	for _, segment := range slices.Sorted(maps.Keys(keysBySegment)) {
		keys := keysBySegment[segment]
		info, err := os.Stat(s.getSegmentPath(segment))
		if err != nil {
			return err
		}
		if 2*int64(len(keys))*pageBytes >= info.Size() {
			continue
		}
		content, err := os.ReadFile(s.getSegmentPath(segment))
		if err != nil {
			return err
		}
		slices.SortFunc(keys, func(a, b pageKey) int { return cmp.Compare(locations[a], locations[b]) })
		moved := content[:0]
		for _, key := range keys {
			moved = append(moved, content[locations[key].getOffset():][:pageBytes]...)
			locations[key] = writer.allocatePage()
		}
		if err := writer.writePages(moved); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) removeUnusedSegments() error {
	isUsed := map[string]bool{indexFileName: true}
	var previous uint64
	for _, stored := range s.locations {
		if segment := stored.getSegment(); segment != previous {
			isUsed[strconv.FormatUint(segment, 10)], previous = true, segment
		}
	}
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if !isUsed[entry.Name()] {
			err = errors.Join(err, os.Remove(filepath.Join(s.directory, entry.Name())))
		}
	}
	return err
}

// segmentWriter appends to new segments. Pages are written in the order of their allocation.
type segmentWriter struct {
	store *Store
	// allocated and written are the next locations of each kind, or 0 before the first page.
	allocated, written location
	file               *os.File
}

func (w *segmentWriter) allocatePage() location {
	if w.allocated == 0 {
		w.allocated = location(w.store.lastSegment+1) * segmentPageCount
		w.written = w.allocated
	}
	w.store.lastSegment = w.allocated.getSegment()
	w.allocated++
	return w.allocated - 1
}

func (w *segmentWriter) writePages(pages []byte) (err error) {
	for len(pages) > 0 {
		if w.written.getOffset() == 0 {
			if err := w.closeSegment(); err != nil {
				return err
			}
			w.file, err = os.Create(w.store.getSegmentPath(w.written.getSegment()))
			if err != nil {
				return err
			}
		}
		count, err := w.file.Write(pages[:min(int64(len(pages)), segmentPageCount*pageBytes-w.written.getOffset())])
		if err != nil {
			return err
		}
		pages = pages[count:]
		w.written += location(count / pageBytes)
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
