// Package publication compresses telemetry for a ground link.
//
// After a gap, TCP resumes with a window of one segment and doubles it in each round trip, so the
// size of a publication decides whether a cut commits within 5 s. See journal/publications-after-gaps.md.
package publication

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// maxDecompressedBytes is the size of the largest request that a server accepts without compression.
const maxDecompressedBytes = 16 << 20

var getEncoder = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20)) // The options are valid.
	return encoder
})

var getDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecompressedBytes)) // The options are valid.
	return decoder
})

// CompressCells returns a copy of request with CompressedCells in place of Cells. It returns request itself if
// that is no larger, or is invalid, which its call then reports.
func CompressCells(request *umbrav1.PublishTelemetryRequest) *umbrav1.PublishTelemetryRequest {
	encoded, err := proto.Marshal(&umbrav1.PublishTelemetryRequest{Cells: request.GetCells()})
	if err != nil || len(request.GetCompressedCells()) > 0 {
		return request
	}
	compressed := getEncoder().EncodeAll(encoded, nil)
	if len(compressed) >= len(encoded) || len(compressed) == 0 {
		return request
	}
	return &umbrav1.PublishTelemetryRequest{Incarnation: request.Incarnation, Sequence: request.Sequence, ValidUntil: request.ValidUntil, CompressedCells: compressed}
}

// ReadCells returns the cells of request, compressed or not. An error describes CompressedCells.
func ReadCells(request *umbrav1.PublishTelemetryRequest) ([]*umbrav1.CellTelemetry, error) {
	if len(request.CompressedCells) == 0 {
		return request.Cells, nil
	} else if len(request.Cells) > 0 {
		return nil, errors.New("is set together with cells")
	}
	encoded, err := getDecoder().DecodeAll(request.CompressedCells, nil)
	if err != nil {
		return nil, fmt.Errorf("is not Zstandard data of at most %d bytes: %w", maxDecompressedBytes, err)
	}
	content := &umbrav1.PublishTelemetryRequest{}
	if err := proto.Unmarshal(encoded, content); err != nil {
		return nil, fmt.Errorf("does not hold a PublishTelemetryRequest: %w", err)
	}
	if len(content.Cells) == 0 {
		return nil, errors.New("holds no cells")
	}
	return content.Cells, nil
}
