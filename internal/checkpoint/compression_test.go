package checkpoint

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// generateLog returns size bytes of text without two equal chunks.
func generateLog(size int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	var text []byte
	for len(text) < size {
		text = fmt.Appendf(text, "level=info message=\"finished a tile of the mosaic\" tile=%d\n", random.IntN(1e6))
	}
	return text[:size]
}

// captureLog captures a megabyte of text and a tenth as much random data.
func captureLog(t *testing.T, cell *testCell) (*Source, Version) {
	source := createSource(t, 100_000)
	writeFileAt(t, filepath.Join(source.directory, "log"), 0, generateLog(1_000_000))
	return source, captureState(t, cell.store, source, 1).Version
}

func withSlowLink(config *TransportConfig) { config.ReceiveLimiter = NewLimiter(2e6) }

func TestPushAndFetchCompressOnSlowLink(t *testing.T) {
	origin := startCell(t, "origin", nil)
	first, second := startCell(t, "first", nil, withSlowLink), startCell(t, "second", nil, withSlowLink)
	source, version := captureLog(t, origin)
	for _, receipt := range replicate(t, origin, version, first, second) {
		if receipt.Err != nil || receipt.BytesReceived > 550_000 {
			t.Errorf("receipt = %+v, expected at most half of the 1.1 MB", receipt)
		}
	}
	requireRestores(t, second.store, version, source)

	holder := startCell(t, "holder", func(conn net.Conn) net.Conn { return countingConn{conn, &origin.sentBytes} })
	source, version = captureLog(t, holder)
	origin.sentBytes.Store(0)
	fetcher := startCell(t, "fetcher", nil, withSlowLink)
	require.Value(fetcher.Fetch(t.Context(), holder.peer, testObject, version, 0))
	if sentBytes := origin.sentBytes.Load(); sentBytes > 550_000 {
		t.Errorf("the holder sent %d bytes, expected at most half of the 1.1 MB", sentBytes)
	}
	requireRestores(t, fetcher.store, version, source)
}

// The model's coders have the rates and ratios that journal/fewer-bytes.md gives for a database.
func TestCompressorKeepsLinkBusyAndChoosesStrongestAffordableEncoding(t *testing.T) {
	const frameCount = 1000
	coders := map[frameType]struct{ rate, ratio float64 }{frameData: {1e12, 1}, frameS2Data: {475e6, 0.48}, frameZstdData: {126e6, 0.36}}
	for _, test := range []struct{ linkRate, minSpeedup float64 }{{1e6, 2.7}, {30e6, 2.7}, {100e6, 2}, {200e6, 1.2}, {450e6, 0.95}, {5e9, 0.95}} {
		now := time.Unix(0, 0)
		c := newCompressor(now, test.linkRate, false)
		for range frameCount {
			c.recordRequest(now)
			coder := coders[c.encoding]
			sentBytes, encodeTime := coder.ratio*maxFrameBytes, time.Duration(1e9*maxFrameBytes/coder.rate)
			c.recordFrame(now, now.Add(encodeTime), maxFrameBytes, int(sentBytes))
			now = now.Add(max(encodeTime+time.Duration(sentBytes)*writeTimePerByte, time.Duration(1e9*sentBytes/test.linkRate)))
		}
		plainSeconds := frameCount * maxFrameBytes * max(writeTimePerByte.Seconds(), 1/test.linkRate)
		if speedup := plainSeconds / now.Sub(time.Unix(0, 0)).Seconds(); speedup < test.minSpeedup {
			t.Errorf("speedup at %g bytes a second = %.2f, expected at least %g", test.linkRate, speedup, test.minSpeedup)
		}
	}
}

func TestFiltersFollowTheLinkAndItsPrice(t *testing.T) {
	for name, test := range map[string]struct {
		ownRate, streamRate      float64
		minimizesBytes, expected bool
	}{
		"a slow backplane":               {125e6, 30e6, false, true},
		"a fast one":                     {1250e6, 150e6, false, false},
		"a fast one and a busy receiver": {1250e6, 25e6, false, false},
		"a slow crosslink behind it":     {1250e6, 2e6, false, true},
		"a fast one that has a price":    {1250e6, 150e6, true, true},
	} {
		now := time.Unix(0, 0)
		c := newCompressor(now, test.ownRate, test.minimizesBytes)
		for range 3 * framesPerDecision {
			c.recordRequest(now)
			c.recordFrame(now, now, maxFrameBytes, maxFrameBytes)
			now = now.Add(time.Duration(1e9 * maxFrameBytes / test.streamRate))
		}
		if c.usesFilters != test.expected {
			t.Errorf("%s: usesFilters = %t, expected %t", name, c.usesFilters, test.expected)
		}
	}
}

func FuzzDecodePayload(f *testing.F) {
	text := generateLog(5000)
	for _, kind := range []frameType{frameS2Data, frameZstdData} {
		payload := compressPayload(kind, text, &buffer{})[frameHeaderSize:]
		if data, err := decodePayload(kind, payload, len(text), &buffer{}); err != nil || !bytes.Equal(data, text) {
			f.Fatalf("frame type %d decodes to %d bytes and %v, expected the original", kind, len(data), err)
		}
		f.Add(byte(kind), payload, uint16(len(text)-1))
		f.Add(byte(kind), compressPayload(kind, make([]byte, 8*maxFrameBytes), &buffer{})[frameHeaderSize:], uint16(100))
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte, expectedBytes uint16) {
		scratch := &buffer{}
		if data, err := decodePayload(frameType(kind), payload, int(expectedBytes), scratch); err == nil && len(data) != int(expectedBytes) || cap(data) > max(cap(payload), 3*maxFrameBytes) {
			t.Errorf("decoded %d bytes in a buffer of %d, expected %d", len(data), cap(data), expectedBytes)
		}
	})
}
