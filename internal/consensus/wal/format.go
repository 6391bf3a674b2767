package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/proto"
)

// The format, with little-endian integers and CRC-32C checksums:
//
//	segment = version:u32 sequence:u64 previousLength:u64 salt:u32 checksum:u32 frame* unused*
//	frame   = "UWAL" length:u32 checksum:u32 record*
//	record  = checksum:u32 length:u32 type:u8 payload
//
// A frame's checksum covers its length, its segment's sequence and its offset,
// so a frame is valid only where it was written. Unused bytes are zeros, or those of
// an obsolete segment. They fail every checksum, since those start from the random salt.
const (
	formatVersion      = 1
	segmentHeaderBytes = 28
	frameHeaderBytes   = 12
	recordHeaderBytes  = 9
	frameMagic         = "UWAL"
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	byteOrder  = binary.LittleEndian
)

type segmentHeader struct {
	sequence uint64
	// previousLength is the valid length of the preceding segment.
	previousLength int64
	salt           uint32
}

func (h segmentHeader) encode() []byte {
	header := byteOrder.AppendUint32(nil, formatVersion)
	header = byteOrder.AppendUint64(header, h.sequence)
	header = byteOrder.AppendUint64(header, uint64(h.previousLength))
	header = byteOrder.AppendUint32(header, h.salt)
	return byteOrder.AppendUint32(header, crc32.Checksum(header, castagnoli))
}

func decodeSegmentHeader(header []byte, sequence uint64) (segmentHeader, error) {
	if len(header) < segmentHeaderBytes || crc32.Checksum(header[:24], castagnoli) != byteOrder.Uint32(header[24:]) {
		return segmentHeader{}, fmt.Errorf("segment %d has an invalid header: %w", sequence, ErrCorrupt)
	}
	if version := byteOrder.Uint32(header); version != formatVersion {
		return segmentHeader{}, fmt.Errorf("segment %d has format version %d, expected %d", sequence, version, formatVersion)
	}
	if stored := byteOrder.Uint64(header[4:]); stored != sequence {
		return segmentHeader{}, fmt.Errorf("segment %d has sequence %d: %w", sequence, stored, ErrCorrupt)
	}
	return segmentHeader{sequence, int64(byteOrder.Uint64(header[12:])), byteOrder.Uint32(header[20:])}, nil
}

func (h segmentHeader) computeFrameChecksum(offset int64, length uint32) uint32 {
	var identity [20]byte
	byteOrder.PutUint64(identity[0:], h.sequence)
	byteOrder.PutUint64(identity[8:], uint64(offset))
	byteOrder.PutUint32(identity[16:], length)
	return crc32.Update(h.salt, castagnoli, identity[:])
}

// encodeFrame encodes records, reusing buffer, as the frame at offset in a segment.
func (h segmentHeader) encodeFrame(buffer []byte, offset int64, records []Record) ([]byte, []Location, error) {
	frame := append(buffer[:0], make([]byte, frameHeaderBytes)...)
	locations := make([]Location, len(records))
	for i, record := range records {
		start := len(frame)
		frame = append(frame, make([]byte, recordHeaderBytes)...)
		var err error
		if frame, err = (proto.MarshalOptions{}).MarshalAppend(frame, record.Payload); err != nil {
			return nil, nil, err
		}
		encoded := frame[start:]
		byteOrder.PutUint32(encoded[4:], uint32(len(encoded)-recordHeaderBytes))
		encoded[8] = record.Type
		byteOrder.PutUint32(encoded, crc32.Update(h.salt, castagnoli, encoded[4:]))
		locations[i] = Location{Segment: h.sequence, Offset: offset + int64(start), Length: len(encoded)}
	}
	length := uint32(len(frame) - frameHeaderBytes)
	copy(frame, frameMagic)
	byteOrder.PutUint32(frame[4:], length)
	byteOrder.PutUint32(frame[8:], h.computeFrameChecksum(offset, length))
	return frame, locations, nil
}

// decodeFrameHeader returns the offset at which the frame at offset ends.
func (h segmentHeader) decodeFrameHeader(segment []byte, offset int) (end int, ok bool) {
	if len(segment)-offset < frameHeaderBytes || string(segment[offset:offset+4]) != frameMagic {
		return 0, false
	}
	length := byteOrder.Uint32(segment[offset+4:])
	ok = byteOrder.Uint32(segment[offset+8:]) == h.computeFrameChecksum(int64(offset), length)
	return offset + frameHeaderBytes + int(length), ok
}

// decodeFrame returns the records of the frame at offset, if all of them are intact.
func (h segmentHeader) decodeFrame(segment []byte, offset int) (locations []Location, end int, ok bool) {
	end, ok = h.decodeFrameHeader(segment, offset)
	if !ok || end > len(segment) {
		return nil, 0, false
	}
	for offset += frameHeaderBytes; offset < end; {
		length, ok := h.verifyRecord(segment[offset:end])
		if !ok {
			return nil, 0, false
		}
		locations = append(locations, Location{Segment: h.sequence, Offset: int64(offset), Length: length})
		offset += length
	}
	return locations, end, true
}

// verifyRecord returns the encoded length of the record at the start of data.
func (h segmentHeader) verifyRecord(data []byte) (length int, ok bool) {
	if len(data) < recordHeaderBytes {
		return 0, false
	}
	length = recordHeaderBytes + int(byteOrder.Uint32(data[4:]))
	return length, length <= len(data) && crc32.Update(h.salt, castagnoli, data[4:length]) == byteOrder.Uint32(data)
}

// hasFrameFrom reports whether a frame starts at or after offset.
func (h segmentHeader) hasFrameFrom(segment []byte, offset int) bool {
	for ; offset < len(segment); offset++ {
		distance := bytes.Index(segment[offset:], []byte(frameMagic))
		if distance < 0 {
			return false
		}
		offset += distance
		if _, ok := h.decodeFrameHeader(segment, offset); ok {
			return true
		}
	}
	return false
}
