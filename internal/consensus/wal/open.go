package wal

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
)

const (
	segmentSuffix = ".wal"
	spareSuffix   = ".spare"
)

// Visitor receives a stored record. The payload is valid only during the call.
type Visitor func(recordType uint8, payload []byte, location Location) error

func (v Visitor) visitRecord(record []byte, location Location) error {
	return v(record[recordHeaderBytes-1], record[recordHeaderBytes:], location)
}

// Open passes every record in directory to visit, in order, and returns the log.
// A missing directory is created. A segment is closed once it reaches segmentBytes.
func Open(fs vfs.FS, directory string, segmentBytes int64, visit Visitor) (*Log, error) {
	if err := durable.CreateDirectoryIn(fs, directory); err != nil {
		return nil, err
	}
	l := &Log{fs: fs, directory: directory, segmentBytes: segmentBytes, firstSegment: 1, sparePaths: make(chan string, maxSpareSegments)}
	if err := l.findSegments(); err != nil {
		return nil, err
	}
	lengths, err := l.readLengths()
	if err != nil {
		return nil, err
	}
	for i, length := range lengths {
		if err := l.replaySegment(l.firstSegment+uint64(i), length, visit); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// findSegments also deletes the spare files of an earlier process.
func (l *Log) findSegments() error {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	var sequences []uint64
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			if err := l.fs.RemoveAll(l.fs.PathJoin(l.directory, name)); err != nil {
				return err
			}
		}
		stem, isSegment := strings.CutSuffix(name, segmentSuffix)
		if sequence, err := strconv.ParseUint(stem, 16, 63); isSegment && err == nil && sequence > 0 {
			sequences = append(sequences, sequence)
		}
	}
	if len(sequences) == 0 {
		return nil
	}
	l.firstSegment, l.lastSegment = slices.Min(sequences), slices.Max(sequences)
	if l.lastSegment-l.firstSegment+1 != uint64(len(sequences)) {
		return fmt.Errorf("a segment between %d and %d is missing: %w", l.firstSegment, l.lastSegment, ErrCorrupt)
	}
	return nil
}

// unknownLength is the length of the last segment, which no later header records.
const unknownLength = math.MaxInt64

// readLengths returns the valid length of each segment. It drops a last segment
// whose creation was interrupted.
func (l *Log) readLengths() ([]int64, error) {
	var lengths []int64
	for sequence := l.firstSegment; sequence <= l.lastSegment; sequence++ {
		encoded, err := l.readSegment(sequence, segmentHeaderBytes)
		if err != nil {
			return nil, err
		}
		header, headerErr := decodeSegmentHeader(encoded, sequence)
		if errors.Is(headerErr, ErrCorrupt) && sequence == l.lastSegment {
			segment, err := l.readSegment(sequence, unknownLength)
			if err != nil {
				return nil, err
			}
			if len(segment) <= segmentHeaderBytes {
				l.lastSegment--
				break
			}
		}
		if headerErr != nil {
			return nil, headerErr
		}
		if len(lengths) > 0 {
			lengths[len(lengths)-1] = header.previousLength
		}
		lengths = append(lengths, unknownLength)
	}
	return lengths, nil
}

func (l *Log) readSegment(sequence uint64, maxBytes int64) ([]byte, error) {
	file, err := l.fs.Open(l.getPath(sequence))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, max(0, min(info.Size(), maxBytes)))
	_, err = io.ReadFull(file, data)
	return data, err
}

func (l *Log) replaySegment(sequence uint64, length int64, visit Visitor) error {
	segment, err := l.readSegment(sequence, length)
	if err != nil {
		return err
	}
	header, err := decodeSegmentHeader(segment, sequence)
	if err != nil {
		return err
	}
	lastWriteOffset, offset := 0, segmentHeaderBytes
	for {
		locations, end, ok := header.decodeFrame(segment, offset)
		if !ok {
			break
		}
		for _, location := range locations {
			if err := visit.visitRecord(segment[location.Offset:][:location.Length], location); err != nil {
				return err
			}
		}
		lastWriteOffset, offset = offset, end
	}
	l.length = int64(offset)
	isTornTail := length == unknownLength && !header.hasFrameFrom(segment, offset+1)
	if l.length != length && !isTornTail {
		return fmt.Errorf("segment %d has an invalid frame at offset %d: %w", sequence, offset, ErrCorrupt)
	}
	if length == unknownLength {
		return l.repeatLastWrite(segment[lastWriteOffset:offset], int64(lastWriteOffset))
	}
	return nil
}

// repeatLastWrite makes durable what an earlier process left in the page cache, since the caller will
// act on those records. A sync alone would not: Linux marks the pages of a failed sync as clean.
func (l *Log) repeatLastWrite(data []byte, offset int64) error {
	file, err := l.fs.OpenReadWrite(l.getPath(l.lastSegment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(writeAndSync(file, data, offset), file.Close(), durable.SyncDirectoryIn(l.fs, l.directory))
}
