package pagestore

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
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

func (s *Store) writeIndex(image []location) error {
	var runs []run
	for _, stored := range image {
		if len(runs) > 0 && runs[len(runs)-1].isContinuedBy(stored) {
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
