package convert

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOmittedForecastsYieldTheSamePublications(t *testing.T) {
	start := timestamppb.New(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	request := &umbrav1.PublishTelemetryRequest{ValidUntil: start}
	for index, watts := range []float64{900, 900, 900, 800, 800} {
		request.Cells = append(request.Cells, &umbrav1.CellTelemetry{
			Cell: "p0-c" + string(rune('0'+index)), Platform: "p0", PowerLimitWatts: 1000, HeatLimitWatts: 1000,
			Forecast: []*umbrav1.ForecastStep{{Start: start, PowerLimitWatts: watts, HeatLimitWatts: 700}},
		})
	}
	expected, fullBytes := require.Value(ToPublications(request)), proto.Size(request)

	request.Cells = hardware.OmitRepeatedForecasts(request.Cells)

	actual := require.Value(ToPublications(request))
	if !slices.EqualFunc(actual, expected, func(a, b *ledgerpb.Publication) bool { return proto.Equal(a, b) }) || proto.Size(request) >= fullBytes {
		t.Errorf("publications = %v from %d bytes, expected %v from less than %d", actual, proto.Size(request), expected, fullBytes)
	}
	request.Cells = request.Cells[1:]
	if _, err := ToPublications(request); err == nil || !strings.Contains(err.Error(), "cells[0].repeats_forecast") {
		t.Errorf("error = %v, expected one that names cells[0].repeats_forecast", err)
	}
}
