// Package wal is a checksummed, segmented write-ahead log of protobuf records.
//
// Each Append writes one frame and syncs it before the next one starts, so a
// crash can damage only the last frame of the last segment. Open discards such a
// torn frame. Damage anywhere else is reported as [ErrCorrupt].
//
// Only zeros and obsolete segments are ever overwritten. After a restart or a failed write the
// log continues in a new segment, whose header says where the previous one ends.
package wal

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
)

// ErrCorrupt marks damage that a crash cannot explain.
var ErrCorrupt = errors.New("write-ahead log is corrupt")

// A sync that grows the file must also commit file system metadata, which more
// than doubles its latency. Small frames therefore overwrite zeros that were
// written ahead of them; large frames amortize that cost by themselves.
//
// The zeros are written in parts, because the page cache allocates a folio as large
// as the write, and every later sync walks all blocks of the folio that it touches.
const (
	zeroFillBytes   = 1 << 20
	zeroWriteBytes  = 64 << 10
	largeFrameBytes = 128 << 10
)

// maxSpareSegments obsolete segments are kept for reuse, which needs no zeros.
// Deleting a large file would also stall the syncs on its file system.
const maxSpareSegments = 4

var zeros [zeroWriteBytes]byte

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Record is one item to append. Its owner defines the types.
type Record struct {
	Type    uint8
	Payload proto.Message
}

// Location is the address of a record.
type Location struct {
	Segment uint64
	Offset  int64
	Length  int
}

// Log is an open write-ahead log. Append, RemoveSegmentsBefore and ReadRecords may
// run concurrently with each other. Only ReadRecords may overlap itself or Close.
type Log struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64

	firstSegment uint64
	lastSegment  uint64        // firstSegment-1 if there is none
	file         vfs.File      // nil if the next Append must start a segment
	length       int64         // valid bytes in lastSegment
	fileLength   int64         // length and the zeros after it
	header       segmentHeader // of file
	buffer       []byte
	sparePaths   chan string
}

// Append writes records atomically and durably. It may be retried after an error.
func (l *Log) Append(records []Record) ([]Location, error) {
	if l.file == nil || l.length >= l.segmentBytes {
		if err := l.startSegment(); err != nil {
			return nil, fmt.Errorf("start segment %d in %s: %w", l.lastSegment+1, l.directory, err)
		}
	}
	frame, locations, err := l.header.encodeFrame(l.buffer, l.length, records)
	if err != nil {
		return nil, err
	}
	l.buffer = frame
	if err := l.writeFrame(frame); err != nil {
		// The kernel may have dropped the dirty pages, so this file is not used again.
		return nil, errors.Join(fmt.Errorf("append to %s: %w", l.getPath(l.lastSegment), err), l.Close())
	}
	l.length += int64(len(frame))
	return locations, nil
}

func (l *Log) writeFrame(frame []byte) error {
	if end := l.length + int64(len(frame)); end > l.fileLength {
		l.fileLength = end
		for len(frame) < largeFrameBytes && l.fileLength < min(end+zeroFillBytes, l.segmentBytes) {
			count, err := l.file.WriteAt(zeros[:min(zeroWriteBytes, l.segmentBytes-l.fileLength)], l.fileLength)
			if err != nil {
				return err
			}
			l.fileLength += int64(count)
		}
	}
	return writeAndSync(l.file, frame, l.length)
}

func (l *Log) startSegment() error {
	if err := l.Close(); err != nil {
		return err
	}
	header := segmentHeader{sequence: l.lastSegment + 1, previousLength: l.length, salt: rand.Uint32()}
	file, fileLength, err := l.createSegment(header)
	if err == nil {
		err = durable.SyncDirectoryIn(l.fs, l.directory)
	}
	l.file = file
	if err != nil {
		return errors.Join(err, l.Close())
	}
	l.header = header
	l.lastSegment = header.sequence
	l.length = segmentHeaderBytes
	l.fileLength = fileLength
	return nil
}

// createSegment reuses a spare file if there is one, which gets its name only once
// its header is durable. The caller must close a file that comes with an error.
func (l *Log) createSegment(header segmentHeader) (_ vfs.File, fileLength int64, _ error) {
	if len(l.sparePaths) == 0 {
		file, err := l.fs.Create(l.getPath(header.sequence), vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, 0, err
		}
		return file, segmentHeaderBytes, writeAndSync(file, header.encode(), 0)
	}
	sparePath := <-l.sparePaths
	file, err := l.fs.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err := errors.Join(err, writeAndSync(file, header.encode(), 0)); err != nil {
		return file, 0, errors.Join(err, l.fs.RemoveAll(sparePath))
	}
	return file, info.Size(), l.fs.Rename(sparePath, l.getPath(header.sequence))
}

func writeAndSync(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// RemoveSegmentsBefore deletes the segments below sequence, which is that of a stored record.
func (l *Log) RemoveSegmentsBefore(sequence uint64) error {
	for l.firstSegment < sequence {
		path := l.getPath(l.firstSegment)
		isSpare := len(l.sparePaths) < maxSpareSegments && l.fs.Rename(path, path+spareSuffix) == nil
		if err := l.fs.RemoveAll(path); err != nil {
			return err
		}
		// One sync for each file, so that a crash leaves no gap in the sequence.
		if err := durable.SyncDirectoryIn(l.fs, l.directory); err != nil {
			return err
		}
		l.firstSegment++
		if isSpare {
			l.sparePaths <- path + spareSuffix
		}
	}
	return nil
}

// ReadRecords passes the records at locations to visit, with one read. They must
// be at least one, in one segment, and in ascending order.
func (l *Log) ReadRecords(locations []Location, visit Visitor) error {
	first, last := locations[0], locations[len(locations)-1]
	file, err := l.fs.Open(l.getPath(first.Segment))
	if err != nil {
		return err
	}
	defer file.Close()
	var encoded [segmentHeaderBytes]byte
	if _, err := io.ReadFull(file, encoded[:]); err != nil {
		return err
	}
	header, err := decodeSegmentHeader(encoded[:], first.Segment)
	if err != nil {
		return err
	}
	buffer, byteCount := readBuffers.Get().(*[]byte), int(last.Offset-first.Offset)+last.Length
	defer readBuffers.Put(buffer)
	*buffer = slices.Grow(*buffer, byteCount)
	data := (*buffer)[:byteCount]
	if count, err := file.ReadAt(data, first.Offset); count < len(data) {
		return fmt.Errorf("read records from %+v to %+v: %w", first, last, err)
	}
	for _, location := range locations {
		record := data[location.Offset-first.Offset:][:location.Length]
		if length, ok := header.verifyRecord(record); !ok || length != len(record) {
			return fmt.Errorf("record %+v fails its checksum: %w", location, ErrCorrupt)
		}
		if err := visit.visitRecord(record, location); err != nil {
			return err
		}
	}
	return nil
}

// Close releases the open segment.
func (l *Log) Close() error {
	file := l.file
	l.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

func (l *Log) getPath(sequence uint64) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%016x%s", sequence, segmentSuffix))
}
