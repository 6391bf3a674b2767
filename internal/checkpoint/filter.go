package checkpoint

import (
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The payload of a frameFilteredData is:
//
//	stride (1 byte) | deltaMask | one Zstandard frame for each of stride byte planes
//
// Plane i holds the bytes at offsets i, i+stride and so on, which groups the similar bytes of an array of numbers.
const (
	maxStride = 8
	// Deltas are sparse if at most one byte in sparseDivisor is not zero. They are then cheap enough for any link.
	sparseDivisor = 4
	// Strides are compared on sampleBytes of a frame, in sampleRangeCount ranges.
	sampleBytes      = 8 << 10
	sampleRangeCount = 4
)

var planeEncoders = sync.Pool{New: func() any { return newZstdEncoder(zstd.WithAllLitEntropyCompression(true)) }}

// filterFrame returns a prepared frameFilteredData for the chunks in plain, which aliases scratch, or nil if it would not pay.
func (c *compressor) filterFrame(plain []byte, delta *deltaBatch, scratch *buffer) []byte {
	data, stride := plain, 1
	if len(delta.data) > 0 {
		data = delta.data
	}
	isSparse := len(delta.data) > 0 && countNonZeroBytes(data) <= len(data)/sparseDivisor
	switch {
	case c.usesFilters:
		if c.skippedTrialCount--; c.skippedTrialCount > 0 && len(delta.data) == 0 {
			return nil
		}
		var isCompressible bool
		if stride, isCompressible = chooseStride(data, scratch); !isCompressible && len(delta.data) == 0 {
			c.skippedTrialCount = framesPerDecision
			return nil
		}
	case !isSparse:
		return nil
	}
	scratch.data = appendPlanes(append(append(scratch.resize(frameHeaderSize), byte(stride)), delta.mask...), data, stride)
	return scratch.data
}

// chooseStride returns the stride that leaves the least of a sample of data. It prefers the shorter of two that are close.
func chooseStride(data []byte, scratch *buffer) (bestStride int, isCompressible bool) {
	const rangeBytes = sampleBytes / sampleRangeCount
	sample := make([]byte, 0, sampleBytes)
	for offset := 0; offset < len(data) && len(sample) < sampleBytes; {
		next := data[offset:min(offset+rangeBytes, len(data))]
		offset += rangeBytes
		if !isZero(next) { // The unchanged blocks of a delta shrink with any stride.
			sample, offset = append(sample, next...), offset+len(data)/sampleBytes*rangeBytes
		}
	}
	bestStride, minBytes := 1, len(sample)
	for stride := 1; stride <= maxStride; stride *= 2 {
		if scratch.data = appendPlanes(scratch.data[:0], sample, stride); len(scratch.data) < minBytes-minBytes/(2*minSavingDivisor) {
			minBytes, bestStride = len(scratch.data), stride
		}
	}
	return bestStride, minBytes <= len(sample)-len(sample)/minSavingDivisor
}

// appendPlanes appends the compressed byte planes of data to destination.
func appendPlanes(destination, data []byte, stride int) []byte {
	encoder := planeEncoders.Get().(*zstd.Encoder)
	defer planeEncoders.Put(encoder)
	if stride == 1 {
		return encoder.EncodeAll(data, destination)
	}
	scratch := acquireBuffer()
	defer scratch.release()
	for planeIndex := range stride {
		plane := scratch.resize((len(data) - planeIndex + stride - 1) / stride)
		for index := range plane {
			plane[index] = data[index*stride+planeIndex]
		}
		destination = encoder.EncodeAll(plane, destination)
	}
	return destination
}

// decodeChunks returns the unverified chunks of batch from the payload of any data frame. They alias payload or scratch.
func decodeChunks(kind frameType, payload []byte, batch []chunk, bases *deltaBases, scratch *buffer) ([]byte, error) {
	size, blockCount := int(sumChunkSizes(batch)), 0
	if kind != frameFilteredData {
		return decodePayload(kind, payload, size, scratch)
	}
	for _, c := range batch {
		blockCount += countBlocks(c.size)
	}
	headerSize := 1 + countMaskBytes(blockCount)
	if len(payload) < headerSize || payload[0] == 0 || payload[0] > maxStride {
		return nil, errors.New("a filtered frame has no valid header")
	}
	data, err := decodePlanes(payload[headerSize:], size, int(payload[0]), scratch)
	if err != nil {
		return nil, err
	}
	return data, bases.applyDeltas(batch, payload[1:headerSize], data)
}

// decodePlanes is the inverse of appendPlanes, for data of size bytes. The result aliases scratch.
func decodePlanes(encoded []byte, size, stride int, scratch *buffer) ([]byte, error) {
	if stride == 1 {
		return decodePayload(frameZstdData, encoded, size, scratch)
	}
	shuffled := acquireBuffer()
	defer shuffled.release()
	planes, err := decodePayload(frameZstdData, encoded, size, shuffled)
	if err != nil {
		return nil, err
	}
	data := scratch.resize(size)
	for planeIndex := range stride {
		planeBytes := (size - planeIndex + stride - 1) / stride
		for index, value := range planes[:planeBytes] {
			data[index*stride+planeIndex] = value
		}
		planes = planes[planeBytes:]
	}
	return data, nil
}
