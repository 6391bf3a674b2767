package agentpb

import (
	"encoding/binary"
	"errors"
)

// A byte delta is a series of steps, each with three varints and some bytes: the length of a literal, that literal,
// and the length and the offset of a copy from the base. The last step may end after its literal.
//
// A compressor with a dictionary would build a table of 32 kB or more for each record; see journal/where-the-time-goes.md.
const (
	minCopyBytes   = 4
	deltaTableBits = 10
)

var errInvalidDelta = errors.New("a step exceeds the delta or its base")

func hashWord(data []byte) uint32 {
	const multiplier = 2654435761
	return binary.LittleEndian.Uint32(data) * multiplier >> (32 - deltaTableBits)
}

func countCommonBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// encodeByteDelta returns the delta from base to target.
func encodeByteDelta(base, target []byte) (delta []byte) {
	var offsets [1 << deltaTableBits]int32
	for offset := len(base) - minCopyBytes; offset >= 0; offset -= 1 + len(base)>>deltaTableBits {
		offsets[hashWord(base[offset:])] = int32(offset)
	}
	// A changed field mostly keeps its length, so each copy first tries the shift of the last one.
	literalStart, shift := 0, 0
	for index := 0; index+minCopyBytes <= len(target); {
		offset := min(index+shift, len(base))
		length := countCommonBytes(base[offset:], target[index:])
		hashedOffset := int(offsets[hashWord(target[index:])])
		if hashedOffset != offset {
			if hashedLength := countCommonBytes(base[hashedOffset:], target[index:]); hashedLength > length {
				offset, length = hashedOffset, hashedLength
			}
		}
		if length < minCopyBytes {
			index++
			continue
		}
		delta = appendLiteral(delta, target[literalStart:index])
		delta = binary.AppendUvarint(binary.AppendUvarint(delta, uint64(length)), uint64(offset))
		shift, index = offset-index, index+length
		literalStart = index
	}
	if literalStart < len(target) {
		delta = appendLiteral(delta, target[literalStart:])
	}
	return delta
}

func appendLiteral(delta, literal []byte) []byte {
	return append(binary.AppendUvarint(delta, uint64(len(literal))), literal...)
}

// decodeByteDelta undoes encodeByteDelta.
func decodeByteDelta(base, delta []byte) (target []byte, err error) {
	readNumber := func(limit int) int {
		number, size := binary.Uvarint(delta)
		if size <= 0 || number > uint64(limit) {
			err = errInvalidDelta
			return 0
		}
		delta = delta[size:]
		return int(number)
	}
	target = make([]byte, 0, len(base))
	for len(delta) > 0 && err == nil {
		length := readNumber(len(delta))
		if length > len(delta) {
			return nil, errInvalidDelta
		}
		if target, delta = append(target, delta[:length]...), delta[length:]; len(delta) > 0 {
			length = readNumber(len(base))
			offset := readNumber(len(base) - length)
			target = append(target, base[offset:offset+length]...)
		}
	}
	return target, err
}
