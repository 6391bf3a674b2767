package checkpoint

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// A stream compresses with the time that it would otherwise spend waiting for the link,
// so compression never makes the CPU the bottleneck. A transfer that minimizes its bytes
// always uses the filters. See journal/fewer-bytes.md and journal/deltas.md.
const (
	// framesPerDecision spans two windows of requests, which arrive in bursts.
	framesPerDecision = 2 * requestWindow
	// Zstandard leaves a third fewer bytes than S2, in zstdTimeFactor times the time.
	zstdTimeFactor = 4
	// A stream that waits for less than one part in minWaitDivisor of its encoding time is limited by the CPU.
	minWaitDivisor = 16
	// writeTimePerByte is the part of a write that is encryption and copying, and not waiting.
	writeTimePerByte = 2 * time.Nanosecond
	// A stream uses the filters if the link leaves filterTimePerByte for their encoding. Where the cell's own link is faster
	// than that, a wait is more often for a busy receiver, which filters would slow down, and must be fastLinkFactor times as long.
	filterTimePerByte = 6 * time.Nanosecond
	fastLinkFactor    = 16
	// The filters shorten the wait that justified them, and stay until it has fallen by filterHysteresis.
	filterHysteresis = 4
	// A frame is sent compressed if it has minCompressedBytes and shrinks by one part in minSavingDivisor.
	minCompressedBytes = 1 << 10
	minSavingDivisor   = 16
)

// The pools hold coders without goroutines, so the garbage collector frees those of an idle agent.
var (
	zstdEncoders = sync.Pool{New: func() any { return newZstdEncoder() }}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxFrameBytes)) // The options are valid.
		return decoder
	}}
)

func newZstdEncoder(options ...zstd.EOption) *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, append([]zstd.EOption{ // The options are valid.
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(maxFrameBytes), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false),
	}, options...)...)
	return encoder
}

// compressor chooses and applies the encoding of one stream's data frames.
type compressor struct {
	encoding frameType
	// The last frame was encoded at encodedAt.
	encodedAt time.Time
	period    compressionPeriod
	// usesFilters is always set if minimizesBytes is.
	usesFilters, minimizesBytes bool
	// minFilterTimePerByte is the time on the link at which the filters begin.
	minFilterTimePerByte time.Duration
	// filter is the result of the last trial.
	filter filter
}

// compressionPeriod sums the frames since the last choice of the encoding.
type compressionPeriod struct {
	frameCount, rawBytes, sentBytes int
	// sendTime is the time from the encoding of a frame until the next request.
	encodeTime, sendTime time.Duration
}

// newCompressor returns the compressor of a stream that may send at most maxBytesPerSecond.
func newCompressor(now time.Time, maxBytesPerSecond float64, minimizesBytes bool) *compressor {
	c := &compressor{encoding: frameS2Data, encodedAt: now, usesFilters: true, minimizesBytes: minimizesBytes, minFilterTimePerByte: filterTimePerByte}
	if maxBytesPerSecond*filterTimePerByte.Seconds() >= 1 {
		c.usesFilters, c.minFilterTimePerByte = minimizesBytes, fastLinkFactor*filterTimePerByte
	}
	return c
}

// recordRequest records that the stream has sent its last frame, and has the next request at now.
func (c *compressor) recordRequest(now time.Time) {
	c.period.sendTime += now.Sub(c.encodedAt)
	if c.period.frameCount == framesPerDecision {
		c.encoding = c.period.chooseEncoding(c.encoding)
		c.usesFilters = c.minimizesBytes || c.period.affordsFilters(c.minFilterTimePerByte, c.usesFilters)
		c.period = compressionPeriod{}
	}
}

// chooseEncoding returns the encoding that follows a period with the present one.
func (p compressionPeriod) chooseEncoding(present frameType) frameType {
	writeTime := time.Duration(p.sentBytes) * writeTimePerByte
	waitTime := p.sendTime - writeTime
	// S2 skips data that does not shrink five times faster than Zstandard does.
	isCompressible, isCPUBound := p.sentBytes < p.rawBytes, waitTime < p.encodeTime/minWaitDivisor
	switch {
	case present == frameData && waitTime < writeTime/2, present == frameS2Data && isCPUBound:
		return frameData
	case present == frameS2Data && isCompressible && waitTime > zstdTimeFactor*p.encodeTime, present == frameZstdData && isCompressible && !isCPUBound:
		return frameZstdData
	}
	return frameS2Data
}

// affordsFilters reports whether the link was the limit with the filters, or would have been.
func (p compressionPeriod) affordsFilters(minTimePerByte time.Duration, usedFilters bool) bool {
	if usedFilters {
		minTimePerByte /= filterHysteresis
	}
	waitTime := p.sendTime - time.Duration(p.sentBytes)*writeTimePerByte
	return waitTime >= p.encodeTime/minWaitDivisor && waitTime+p.encodeTime > time.Duration(p.rawBytes)*minTimePerByte
}

// recordFrame records that rawBytes were encoded as sentBytes between startedAt and now.
func (c *compressor) recordFrame(startedAt, now time.Time, rawBytes, sentBytes int) {
	c.encodedAt = now
	c.period.frameCount++
	c.period.rawBytes += rawBytes
	c.period.sentBytes += sentBytes
	c.period.encodeTime += now.Sub(startedAt)
}

// encodeFrame returns frame, a prepared frame of chunks, or a smaller one that aliases scratch.
func (c *compressor) encodeFrame(frame []byte, delta *deltaBatch, scratch *buffer) (frameType, []byte) {
	startedAt := time.Now()
	kind, encoded := frameData, frame
	if len(frame) >= minCompressedBytes {
		encoding, compressed := frameFilteredData, c.filterFrame(frame[frameHeaderSize:], delta, scratch)
		if compressed == nil && c.encoding != frameData {
			encoding, compressed = c.encoding, compressPayload(c.encoding, frame[frameHeaderSize:], scratch)
		}
		if compressed != nil && len(compressed) <= len(frame)-len(frame)/minSavingDivisor {
			kind, encoded = encoding, compressed
		}
	}
	c.recordFrame(startedAt, time.Now(), len(frame), len(encoded))
	return kind, encoded
}

// compressPayload returns a prepared frame of the given type, which aliases scratch.
func compressPayload(kind frameType, payload []byte, scratch *buffer) []byte {
	frame := scratch.resize(frameHeaderSize + s2.MaxEncodedLen(len(payload)))
	if kind == frameS2Data {
		return frame[:frameHeaderSize+len(s2.Encode(frame[frameHeaderSize:], payload))]
	}
	encoder := zstdEncoders.Get().(*zstd.Encoder)
	defer zstdEncoders.Put(encoder)
	return encoder.EncodeAll(payload, frame[:frameHeaderSize])
}

// decodePayload returns the expectedBytes of chunks in the payload of a data frame. They alias payload or scratch.
func decodePayload(kind frameType, payload []byte, expectedBytes int, scratch *buffer) (data []byte, err error) {
	size := len(payload)
	switch kind {
	case frameS2Data:
		size, err = s2.DecodedLen(payload)
		if err == nil && size == expectedBytes {
			payload, err = s2.Decode(scratch.resize(size), payload)
		}
	case frameZstdData:
		decoder := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(decoder)
		// The decoder is faster if it may write past the end.
		scratch.data = slices.Grow(scratch.data[:0], expectedBytes+64)
		payload, err = decoder.DecodeAll(payload, scratch.data)
		size = len(payload)
	}
	if err == nil && size != expectedBytes {
		return nil, fmt.Errorf("%d bytes, expected %d", size, expectedBytes)
	}
	return payload, err
}
