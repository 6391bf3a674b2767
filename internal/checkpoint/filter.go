package checkpoint

import (
	"errors"
	"math"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// The payload of a frameFilteredData is:
//
//	stride (1 byte) | delta mask | one Zstandard frame for each of stride byte planes
//
// Plane i holds the bytes at offsets i, i+stride and so on, which groups the similar bytes of an array of numbers.
const (
	maxStride = 8
	// A delta is sparse if at most one byte in sparseDivisor is not zero. It is then cheap enough for any link.
	sparseDivisor = 8
	// Other frames are filtered only while the link leaves filterTimePerByte for their encoding.
	filterTimePerByte = 8 * time.Nanosecond
	// Filters are compared on sampleBytes of a frame.
	sampleBytes = 8 << 10
)

var planeEncoders = sync.Pool{New: func() any { return newZstdEncoder(zstd.WithAllLitEntropyCompression(true)) }}

// filterFrame returns a prepared frameFilteredData for the chunks in plain, which aliases scratch, or nil if no filter pays.
func (c *compressor) filterFrame(plain []byte, delta *deltaBatch, scratch *buffer) []byte {
	stride, usesDelta := 1, delta.hasDelta && countNonZeroBytes(delta.data) <= len(plain)/sparseDivisor
	if !usesDelta {
		if c.skippedTrialCount--; !c.hasSpareTime || c.skippedTrialCount > 0 && !delta.hasDelta {
			return nil
		}
		if stride, usesDelta = chooseFilter(plain, delta, scratch); stride == 1 && !usesDelta {
			c.skippedTrialCount = probePeriod
			return nil
		}
	}
	mask, data := make([]byte, len(delta.mask)), plain
	if usesDelta {
		mask, data = delta.mask, delta.data
	}
	scratch.data = appendPlanes(append(append(scratch.resize(frameHeaderSize), byte(stride)), mask...), data, stride)
	return scratch.data
}

// chooseFilter returns the filter that leaves the least of a sample. It prefers the simpler of two that are close.
func chooseFilter(plain []byte, delta *deltaBatch, scratch *buffer) (bestStride int, usesDelta bool) {
	candidates := [][]byte{plain}
	if delta.hasDelta {
		candidates = append(candidates, delta.data)
	}
	minBytes := math.MaxInt
	for index, data := range candidates {
		for stride := 1; stride <= maxStride; stride *= 2 {
			scratch.data = appendPlanes(scratch.data[:0], data[:min(len(data), sampleBytes)], stride)
			if len(scratch.data) < minBytes-minBytes/(2*minSavingDivisor) {
				minBytes, bestStride, usesDelta = len(scratch.data), stride, index > 0
			}
		}
	}
	return bestStride, usesDelta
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
	size, headerSize := int(sumChunkSizes(batch)), 1+countMaskBytes(len(batch))
	if kind != frameFilteredData {
		return decodePayload(kind, payload, size, scratch)
	}
	if len(payload) < headerSize || payload[0] == 0 || payload[0] > maxStride {
		return nil, errors.New("a filtered frame has no valid header")
	}
	shuffled := acquireBuffer()
	defer shuffled.release()
	planes, err := decodePayload(frameZstdData, payload[headerSize:], size, shuffled)
	if err != nil {
		return nil, err
	}
	data, stride := scratch.resize(size), int(payload[0])
	for planeIndex := range stride {
		for offset := planeIndex; offset < size; offset += stride {
			data[offset], planes = planes[0], planes[1:]
		}
	}
	return data, bases.applyDeltas(batch, payload[1:headerSize], data)
}
