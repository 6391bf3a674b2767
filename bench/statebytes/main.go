// Command statebytes measures each way to send fewer bytes of a job's state, alone, on the
// states that generate.py writes. journal/fewer-bytes.md has the results.
package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/klauspost/reedsolomon"
	"github.com/restic/chunker"
)

const (
	// chunkBytes is what the store chooses for states of 8 to 32 MB.
	chunkBytes = 16 << 10
	frameBytes = 1 << 20
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: statebytes DIRECTORY")
	}
	fastest := getValue(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false)))
	standard := getValue(zstd.NewWriter(nil, zstd.WithEncoderCRC(false)))
	coder := getValue(reedsolomon.New(4, 2, reedsolomon.WithMaxGoroutines(1)))
	output := make([]byte, 0, 2*frameBytes)
	fmt.Println("| State | MB | S2 | zstd 1 | zstd 3 | Reed-Solomon 4+2 | Delta, fixed | Delta, content-defined | Given a sibling |")
	for _, state := range getValue(os.ReadDir(os.Args[1])) {
		first, second := readFiles(state.Name(), "first"), readFiles(state.Name(), "second")
		data := bytes.Join(first, nil)
		fmt.Printf("| %s | %.0f | %s | %s | %s | %s | %s | %s | %s |\n", state.Name(), float64(len(data))/1e6,
			measureEncoding(data, func(frame []byte) int { return len(s2.Encode(output, frame)) }),
			measureEncoding(data, func(frame []byte) int { return len(fastest.EncodeAll(frame, output)) }),
			measureEncoding(data, func(frame []byte) int { return len(standard.EncodeAll(frame, output)) }),
			measureEncoding(data, func(frame []byte) int {
				shards := getValue(coder.Split(slices.Clip(frame)))
				return getValue(len(shards)*len(shards[0]), coder.Encode(shards))
			}),
			measureDelta(first, second, splitFixed), measureDelta(first, second, splitByContent),
			measureDelta(readFiles(state.Name(), "sibling"), first, splitFixed))
	}
}

func getValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func readFiles(state, version string) (files [][]byte) {
	for _, path := range getValue(filepath.Glob(filepath.Join(os.Args[1], state, version, "*"))) {
		files = append(files, getValue(os.ReadFile(path)))
	}
	return files
}

// measureEncoding returns the encoded share of data, and the best rate of three passes on one core.
func measureEncoding(data []byte, encode func(frame []byte) int) string {
	var encodedBytes int
	duration := time.Hour
	for range 3 {
		startedAt := time.Now()
		encodedBytes = 0
		for frame := range slices.Chunk(data, frameBytes) {
			encodedBytes += encode(frame)
		}
		duration = min(duration, time.Since(startedAt))
	}
	return fmt.Sprintf("%.2f (%.0f MB/s)", float64(encodedBytes)/float64(len(data)), float64(len(data))/1e6/duration.Seconds())
}

// measureDelta returns the share of next that a holder of previous lacks.
func measureDelta(previous, next [][]byte, split func([]byte) [][]byte) string {
	isHeld := map[[sha256.Size]byte]bool{}
	var sentBytes, totalBytes int
	for index, file := range slices.Concat(previous, next) {
		for _, chunk := range split(file) {
			digest := sha256.Sum256(chunk)
			if index >= len(previous) {
				totalBytes += len(chunk)
				if !isHeld[digest] {
					sentBytes += len(chunk)
				}
			}
			isHeld[digest] = true
		}
	}
	return fmt.Sprintf("%.2f", float64(sentBytes)/float64(totalBytes))
}

func splitFixed(file []byte) [][]byte { return slices.Collect(slices.Chunk(file, chunkBytes)) }

func splitByContent(file []byte) (chunks [][]byte) {
	const irreduciblePolynomial = 0x3da3358b4dc173
	splitter := chunker.NewWithBoundaries(bytes.NewReader(file), irreduciblePolynomial, chunkBytes/2, 4*chunkBytes)
	splitter.SetAverageBits(13)
	for {
		chunk, err := splitter.Next(nil)
		if errors.Is(err, io.EOF) {
			return chunks
		}
		chunks = append(chunks, getValue(chunk, err).Data)
	}
}
