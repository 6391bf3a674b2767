package pagestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// The index is a sequence of runs, each of them two unsigned varints: its location and its pageCount.
const indexFileName = "index"

// run is consecutive pages of an image that are consecutive in one segment, or all zero.
type run struct {
	start     location
	pageCount uint64
}

func (r run) isContinuedBy(next location) bool {
	if r.start == 0 {
		return next == 0 && r.pageCount < segmentPageCount
	}
	return next == r.start+location(r.pageCount) && next.getSegment() == r.start.getSegment()
}

func (s *Store) writeIndex(keys []pageKey, locations map[pageKey]location) error {
	var runs []run
	for _, key := range keys {
		if stored := locations[key]; len(runs) > 0 && runs[len(runs)-1].isContinuedBy(stored) {
			runs[len(runs)-1].pageCount++
		} else {
			runs = append(runs, run{stored, 1})
		}
	}
	var index []byte
	for _, r := range runs {
		index = binary.AppendUvarint(binary.AppendUvarint(index, uint64(r.start)), r.pageCount)
	}
	return os.WriteFile(filepath.Join(s.directory, indexFileName), index, 0o600)
}

func parseIndex(index []byte) (runs []run, err error) {
	for len(index) > 0 {
		start, startSize := binary.Uvarint(index)
		pageCount, countSize := binary.Uvarint(index[max(0, startSize):])
		if startSize <= 0 || countSize <= 0 || pageCount == 0 || pageCount > segmentPageCount-start%segmentPageCount {
			return nil, fmt.Errorf("run %d of the page index is malformed", len(runs))
		}
		runs = append(runs, run{location(start), pageCount})
		index = index[startSize+countSize:]
	}
	return runs, nil
}

// Open returns the store that directory holds, and writes its image to pages, an empty file.
func Open(directory string, pages *os.File) (*Store, error) {
	index, err := os.ReadFile(filepath.Join(directory, indexFileName))
	if err != nil {
		return nil, err
	}
	runs, err := parseIndex(index)
	if err != nil {
		return nil, err
	}
	// A run's pages go to an offset of the image. Grouping them reads each segment once.
	type placedRun struct {
		run
		imageOffset int64
	}
	runsBySegment := map[uint64][]placedRun{}
	var imageBytes int64
	for _, r := range runs {
		runsBySegment[r.start.getSegment()] = append(runsBySegment[r.start.getSegment()], placedRun{r, imageBytes})
		imageBytes += int64(r.pageCount) * pageBytes
	}
	delete(runsBySegment, 0)
	s := &Store{directory: directory, locations: map[pageKey]location{}}
	buffer := make([]byte, segmentPageCount*pageBytes)
	for segment, runs := range runsBySegment {
		s.lastSegment = max(s.lastSegment, segment)
		file, err := os.Open(s.getSegmentPath(segment))
		for index := 0; err == nil && index < len(runs); index++ {
			err = s.copyRun(file, runs[index].run, buffer, pages, runs[index].imageOffset)
		}
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("read segment %d: %w", segment, err)
		}
	}
	return s, pages.Truncate(imageBytes)
}

func (s *Store) copyRun(segment *os.File, r run, buffer []byte, pages *os.File, imageOffset int64) error {
	data := buffer[:r.pageCount*pageBytes]
	_, readErr := segment.ReadAt(data, r.start.getOffset())
	stored := r.start
	for page := range slices.Chunk(data, pageBytes) {
		s.locations[computeKey(page)] = stored
		stored++
	}
	_, writeErr := pages.WriteAt(data, imageOffset)
	return errors.Join(readErr, writeErr)
}
