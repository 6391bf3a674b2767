package backup

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/backup/backuppb"
)

// generationWriter appends to the last segment of one generation. It is safe for concurrent use.
type generationWriter struct {
	path   string
	number int
	// isRestorable is set once the generation is known to have an intact base and intact segments.
	isRestorable atomic.Bool

	mutex sync.Mutex
	// end is the first record of the next segment.
	end           *backuppb.SegmentRecord
	segment       *os.File
	segmentNumber int
	// writeErr is the first error of an append, after which the segment may end within a record.
	writeErr error
}

// beginSegment makes later records go to a new segment, and returns its number.
func (w *generationWriter) beginSegment() (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.writeErr != nil {
		return 0, w.writeErr
	}
	next, err := createSegment(joinNumberedPath(w.path, w.segmentNumber+1, segmentExtension), w.end)
	if err != nil {
		return 0, err
	}
	if w.segment != nil {
		err = w.segment.Close()
	}
	w.segment = next
	w.segmentNumber++
	return w.segmentNumber, err
}

// closeSegment loses nothing, since every record is synced.
func (w *generationWriter) closeSegment() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.segment.Close()
	w.writeErr = os.ErrClosed
}

func (w *generationWriter) appendRecord(record *backuppb.SegmentRecord) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.writeErr == nil {
		if w.writeErr = appendRecord(w.segment, record); w.writeErr == nil {
			advanceEnd(w.end, record)
		}
	}
	return w.writeErr
}

func (w *generationWriter) getDirectory() directory.Directory {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return directory.Directory{Directory: w.end.Directory}
}

// getPosition returns the last archived sequence of a shard and the id of its ledger, which are 0 for a new one.
func (w *generationWriter) getPosition(shardID uint32) (sequence uint64, ledgerID int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if int(shardID) >= len(w.end.Shards) {
		return 0, 0
	}
	return w.end.Shards[shardID].Sequence, w.end.Shards[shardID].LedgerId
}

// measureFiles returns the total size of the generation's files with extension.
func (w *generationWriter) measureFiles(extension string) (byteCount int64, _ error) {
	numbers, err := listNumbers(w.path, extension)
	for _, number := range numbers {
		info, err := os.Stat(joinNumberedPath(w.path, number, extension))
		if err != nil {
			return 0, err
		}
		byteCount += info.Size()
	}
	return byteCount, err
}

// removeBefore removes the entries of directory with extension whose number is below firstKeptNumber.
func removeBefore(directory string, firstKeptNumber int, extension string) error {
	numbers, err := listNumbers(directory, extension)
	for _, number := range numbers {
		if number < firstKeptNumber {
			err = errors.Join(err, os.RemoveAll(joinNumberedPath(directory, number, extension)))
		}
	}
	return err
}
