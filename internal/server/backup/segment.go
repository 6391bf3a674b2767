package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/server/backup/backuppb"
)

// A segment is a sequence of backuppb.SegmentRecord. Each has a header of three little-endian 32-bit
// values: its size, its CRC-32, and the CRC-32 of those two. A writer syncs each record before the next, and
// never reopens a segment, so a crash can only truncate the last record, or leave zeros in its place.
const (
	segmentFormatVersion = 1
	recordHeaderBytes    = 12
)

var errDamagedRecord = errors.New("the record differs from its checksum")

func encodeRecord(record *backuppb.SegmentRecord) ([]byte, error) {
	data, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, recordHeaderBytes), record)
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(data, uint32(len(data)-recordHeaderBytes))
	binary.LittleEndian.PutUint32(data[4:], crc32.ChecksumIEEE(data[recordHeaderBytes:]))
	binary.LittleEndian.PutUint32(data[8:], crc32.ChecksumIEEE(data[:8]))
	return data, nil
}

// createSegment atomically creates a segment with its first record, and opens it for appendRecord.
func createSegment(path string, first *backuppb.SegmentRecord) (*os.File, error) {
	first.FormatVersion = segmentFormatVersion
	data, err := encodeRecord(first)
	if err != nil {
		return nil, err
	}
	if err := durable.WriteFile(path, data, 0o600); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
}

// appendRecord returns once record is durable.
func appendRecord(segment *os.File, record *backuppb.SegmentRecord) error {
	data, err := encodeRecord(record)
	if err != nil {
		return err
	}
	if _, err := segment.Write(data); err != nil {
		return err
	}
	return segment.Sync()
}

// readSegment yields the complete records of the segment at path.
func readSegment(path string) iter.Seq2[*backuppb.SegmentRecord, error] {
	return func(yield func(*backuppb.SegmentRecord, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		for reader, offset := bufio.NewReader(file), 0; ; {
			record, byteCount, err := readRecord(reader)
			switch {
			case offset > 0 && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)):
				return
			case err != nil && offset == 0:
				err = fmt.Errorf("%s has a damaged first record: %w; to restore the earlier commits, remove this segment and the later ones", path, err)
			case err != nil:
				err = fmt.Errorf("%s is damaged at offset %d: %w; to restore the earlier commits, truncate it to that size and remove the later segments", path, offset, err)
			case offset == 0 && record.FormatVersion != segmentFormatVersion:
				err = fmt.Errorf("%s has format_version=%d, expected %d", path, record.FormatVersion, segmentFormatVersion)
			}
			if !yield(record, err) || err != nil {
				return
			}
			offset += byteCount
		}
	}
}

func readRecord(reader *bufio.Reader) (_ *backuppb.SegmentRecord, byteCount int, _ error) {
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, 0, err
	}
	if header == [recordHeaderBytes]byte{} {
		return nil, 0, skipZeros(reader)
	}
	if crc32.ChecksumIEEE(header[:8]) != binary.LittleEndian.Uint32(header[8:]) {
		return nil, 0, errDamagedRecord
	}
	data := make([]byte, binary.LittleEndian.Uint32(header[:]))
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, 0, err
	}
	if crc32.ChecksumIEEE(data) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, 0, errDamagedRecord
	}
	record := &backuppb.SegmentRecord{}
	return record, recordHeaderBytes + len(data), proto.Unmarshal(data, record)
}

// skipZeros returns io.EOF if only zeros remain, and errDamagedRecord at any other byte.
func skipZeros(reader *bufio.Reader) error {
	for {
		if value, err := reader.ReadByte(); err != nil {
			return err
		} else if value != 0 {
			return errDamagedRecord
		}
	}
}
