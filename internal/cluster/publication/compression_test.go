package publication

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// newRequest returns a platform of 16 cells, whose forecasts of 26 steps differ in one value.
func newRequest() *umbrav1.PublishTelemetryRequest {
	request := &umbrav1.PublishTelemetryRequest{Incarnation: 1, Sequence: 2, ValidUntil: timestamppb.Now()}
	for cellIndex := range 16 {
		cell := &umbrav1.CellTelemetry{Cell: fmt.Sprint("p0-c", cellIndex), Platform: "p0", PowerLimitWatts: 2000, HeatLimitWatts: 1900, SafetyPowerWatts: 200}
		for stepIndex := range int64(26) {
			start := &timestamppb.Timestamp{Seconds: request.ValidUntil.Seconds + 60*stepIndex}
			cell.Forecast = append(cell.Forecast, &umbrav1.ForecastStep{Start: start, PowerLimitWatts: 1300 + 17.3*float64(stepIndex), HeatLimitWatts: 1900})
		}
		cell.Forecast[cellIndex].HeatLimitWatts--
		request.Cells = append(request.Cells, cell)
	}
	return request
}

func TestPlatformFitsOneSegmentAndReadsUnchanged(t *testing.T) {
	const segmentBytes = 1448
	request := newRequest()
	expected := proto.CloneOf(request)

	compressed := CompressCells(request)

	if size := proto.Size(compressed); size > segmentBytes {
		t.Errorf("the request of %d bytes is compressed to %d, expected at most %d", proto.Size(request), size, segmentBytes)
	}
	compressed.Cells, compressed.CompressedCells = require.Value(ReadCells(compressed)), nil
	if !proto.Equal(compressed, expected) || !proto.Equal(request, expected) {
		t.Errorf("decompressed = {%v} and argument = {%v}, expected {%v}", compressed, request, expected)
	}
}

func TestReadCellsRefusesInvalidData(t *testing.T) {
	valid := CompressCells(newRequest()).CompressedCells
	compress := func(content []byte) []byte { return getEncoder().EncodeAll(content, nil) }
	half := compress(make([]byte, maxDecompressedBytes/2+1))
	for _, test := range []struct {
		name, expectedText string
		cells              []*umbrav1.CellTelemetry
		compressed         []byte
	}{
		{"both fields", "together with cells", newRequest().Cells, valid},
		{"truncated", "not Zstandard data", nil, valid[:len(valid)-1]},
		{"large frame", "not Zstandard data", nil, compress(make([]byte, maxDecompressedBytes+1))},
		{"large sum of frames", "not Zstandard data", nil, slices.Concat(half, half)},
		{"text", "does not hold", nil, compress([]byte(`{"cells": []}`))},
		{"nested", "no cells", nil, compress(require.Value(proto.Marshal(&umbrav1.PublishTelemetryRequest{CompressedCells: valid})))},
	} {
		_, err := ReadCells(&umbrav1.PublishTelemetryRequest{Cells: test.cells, CompressedCells: test.compressed})
		if err == nil || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("%s: error = %v, expected %q", test.name, err, test.expectedText)
		}
	}
}
