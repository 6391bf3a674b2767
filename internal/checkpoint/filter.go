package checkpoint

import (
	"cmp"
	"errors"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The payload of a frameFilteredData is:
//
//	stride and subtractsPreviousFlag (1 byte) | deltaMask | one Zstandard frame for each of stride byte planes
//
// Plane i holds the bytes at offsets i, i+stride and so on, which groups the similar bytes of an array of numbers.
const (
	maxStride             = 8
	subtractsPreviousFlag = 0x80
	// Deltas are sparse if at most one byte in sparseDivisor is not zero. They are then cheap enough for any link.
	sparseDivisor = 4
	// Filters are compared on one frame in framesPerTrial, on sampleBytes in sampleRangeCount ranges.
	framesPerTrial   = 4
	sampleBytes      = 8 << 10
	sampleRangeCount = 4
)

var planeEncoders = sync.Pool{New: func() any { return newZstdEncoder(zstd.WithAllLitEntropyCompression(true)) }}

// filter transforms data before it is compressed. The zero filter stands for data that does not shrink.
type filter struct {
	stride int
	// If subtractsPrevious is set, each byte of a plane is replaced by its difference from the previous one, which suits smooth data.
	subtractsPrevious bool
}

// filterFrame returns a prepared frameFilteredData for the chunks in plain, which aliases scratch, or nil if it would not pay.
func (c *compressor) filterFrame(plain []byte, delta *deltaBatch, scratch *buffer) []byte {
	data, hasDelta := plain, len(delta.data) > 0
	if hasDelta {
		data = delta.data
	}
	if !c.usesFilters {
		c.filter = filter{}
	} else if c.period.frameCount%framesPerTrial == 0 {
		c.filter = chooseFilter(data, scratch)
	}
	if c.filter.stride == 0 && (!hasDelta || !c.usesFilters && countNonZeroBytes(data) > len(data)/sparseDivisor) {
		return nil
	}
	applied := cmp.Or(c.filter, filter{stride: 1})
	header := byte(applied.stride)
	if applied.subtractsPrevious {
		header |= subtractsPreviousFlag
	}
	scratch.data = applied.appendPlanes(append(append(scratch.resize(frameHeaderSize), header), delta.mask...), data)
	return scratch.data
}

// allFilters begins with the simplest.
var allFilters = []filter{{1, false}, {2, false}, {4, false}, {maxStride, false}, {1, true}, {2, true}, {4, true}, {maxStride, true}}

// chooseFilter returns the filter that leaves the least of a sample of data.
func chooseFilter(data []byte, scratch *buffer) (best filter) {
	const rangeBytes = sampleBytes / sampleRangeCount
	sample := make([]byte, 0, sampleBytes)
	for offset := 0; offset < len(data) && len(sample) < sampleBytes; {
		next := data[offset:min(offset+rangeBytes, len(data))]
		offset += rangeBytes
		if !isZero(next) { // The unchanged blocks of a delta shrink with any filter.
			sample, offset = append(sample, next...), offset+len(data)/sampleBytes*rangeBytes
		}
	}
	plain := filter{stride: 1}
	best = selectFilter(allFilters, len(sample), func(f filter) int { return f.estimateBytes(sample) })
	if best == (filter{}) || best == plain {
		return best
	}
	// The estimate ignores repeats, which planes may break up.
	return selectFilter([]filter{plain, best}, len(sample), func(f filter) int {
		scratch.data = f.appendPlanes(scratch.data[:0], sample)
		return len(scratch.data)
	})
}

// selectFilter returns the candidate that leaves the fewest of rawBytes by countBytes, or the earlier of two that are close.
func selectFilter(candidates []filter, rawBytes int, countBytes func(filter) int) (best filter) {
	maxBytes := rawBytes - rawBytes/minSavingDivisor
	for _, candidate := range candidates {
		if size := countBytes(candidate); size <= maxBytes {
			best, maxBytes = candidate, size-size/(2*minSavingDivisor)-1
		}
	}
	return best
}

// getCountLogs returns count * log2(count) for each count that a sample can have.
var getCountLogs = sync.OnceValue(func() []float32 {
	logs := make([]float32, 2*sampleBytes)
	for count := 1; count < len(logs); count++ {
		logs[count] = float32(float64(count) * math.Log2(float64(count)))
	}
	return logs
})

// estimateBytes returns the size of the planes of sample by their entropy, which takes a tenth of the time of compressing them.
func (f filter) estimateBytes(sample []byte) int {
	// A histogram flatters a short plane by 1/(2 ln 2) bits for each symbol in it (Miller and Madow).
	const biasBitsPerSymbol = 0.72
	var bitCount float32
	countLogs := getCountLogs()
	for planeIndex := range f.stride {
		var histogram [256]uint16
		previous, mask := byte(0), f.getPreviousMask()
		for index := planeIndex; index < len(sample); index += f.stride {
			histogram[sample[index]-previous]++
			previous = sample[index] & mask
		}
		bitCount += countLogs[f.countPlaneBytes(len(sample), planeIndex)]
		for _, count := range &histogram {
			bitCount += biasBitsPerSymbol*float32(min(1, count)) - countLogs[count]
		}
	}
	return int(bitCount / 8)
}

// appendPlanes appends the compressed byte planes of data to destination.
func (f filter) appendPlanes(destination, data []byte) []byte {
	encoder := planeEncoders.Get().(*zstd.Encoder)
	defer planeEncoders.Put(encoder)
	if f == (filter{stride: 1}) {
		return encoder.EncodeAll(data, destination)
	}
	scratch := acquireBuffer()
	defer scratch.release()
	for planeIndex := range f.stride {
		plane, previous, mask := scratch.resize(f.countPlaneBytes(len(data), planeIndex)), byte(0), f.getPreviousMask()
		for index := range plane {
			value := data[index*f.stride+planeIndex]
			plane[index], previous = value-previous, value&mask
		}
		destination = encoder.EncodeAll(plane, destination)
	}
	return destination
}

func (f filter) countPlaneBytes(dataBytes, planeIndex int) int {
	return (dataBytes - planeIndex + f.stride - 1) / f.stride
}

// getPreviousMask returns the bits of a plane's byte that are subtracted from the next.
func (f filter) getPreviousMask() byte {
	if f.subtractsPrevious {
		return 0xff
	}
	return 0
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
	var applied filter
	if len(payload) >= headerSize {
		applied = filter{int(payload[0] &^ subtractsPreviousFlag), payload[0]&subtractsPreviousFlag != 0}
	}
	if applied.stride == 0 || applied.stride > maxStride {
		return nil, errors.New("a filtered frame has no valid header")
	}
	data, err := applied.decodePlanes(payload[headerSize:], size, scratch)
	if err != nil {
		return nil, err
	}
	return data, bases.applyDeltas(batch, payload[1:headerSize], data)
}

// decodePlanes is the inverse of appendPlanes, for data of size bytes. The result aliases scratch.
func (f filter) decodePlanes(encoded []byte, size int, scratch *buffer) ([]byte, error) {
	if f == (filter{stride: 1}) {
		return decodePayload(frameZstdData, encoded, size, scratch)
	}
	shuffled := acquireBuffer()
	defer shuffled.release()
	planes, err := decodePayload(frameZstdData, encoded, size, shuffled)
	if err != nil {
		return nil, err
	}
	data := scratch.resize(size)
	for planeIndex := range f.stride {
		planeBytes, previous, mask := f.countPlaneBytes(size, planeIndex), byte(0), f.getPreviousMask()
		for index, value := range planes[:planeBytes] {
			value += previous
			data[index*f.stride+planeIndex], previous = value, value&mask
		}
		planes = planes[planeBytes:]
	}
	return data, nil
}
