package main

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	maxWatts                  = 100_000
	maxForecastSteps          = 1024
	maxBackplaneBitsPerSecond = 1e13
)

// completeCells returns one entry for each cell of cells or superseded, sorted by name, so that the servers and the agents get the same
// limits. Those are zero for a cell that cells omits or repeats, or that has a value which no sensor can have measured.
func completeCells(cells, superseded []*umbrav1.CellTelemetry) []*umbrav1.CellTelemetry {
	entries := map[string]*umbrav1.CellTelemetry{}
	for _, cell := range cells {
		if entries[cell.Cell] != nil || !hasValidValues(cell) {
			slog.Error("stopping a cell whose telemetry is repeated or invalid", "cell", cell.Cell, "telemetry", cell)
			cell = newStoppedCell(cell)
		}
		entries[cell.Cell] = cell
	}
	for _, previous := range superseded {
		if entries[previous.Cell] == nil {
			entries[previous.Cell] = newStoppedCell(previous)
		}
	}
	return slices.SortedFunc(maps.Values(entries), func(a, b *umbrav1.CellTelemetry) int { return cmp.Compare(a.Cell, b.Cell) })
}

// markFailedReadings makes each of cells invalid whose safety share is null in content, the JSON that they
// were decoded from. JavaScript and serde_json write a NaN as null, which protojson reads as an omitted field.
func markFailedReadings(content []byte, cells []*umbrav1.CellTelemetry) error {
	var file struct{ Cells []map[string]any }
	if err := json.Unmarshal(content, &file); err != nil {
		return err
	}
	for index, fields := range file.Cells {
		for name, value := range fields {
			if value == nil && strings.HasPrefix(name, "safety") {
				cells[index].SafetyPowerWatts, cells[index].SafetyHeatWatts = math.NaN(), math.NaN()
			}
		}
	}
	return nil
}

func hasValidValues(cell *umbrav1.CellTelemetry) bool {
	values := []float64{
		cell.PowerLimitWatts, cell.HeatLimitWatts, cell.SafetyPowerWatts, cell.SafetyHeatWatts, cell.RatedPowerWatts, cell.RatedHeatWatts, cell.TransferHeatWatts,
	}
	for index, step := range cell.Forecast {
		if step.Start == nil || index > 0 && step.Start.AsTime().Before(cell.Forecast[index-1].Start.AsTime()) {
			return false
		}
		values = append(values, step.PowerLimitWatts, step.HeatLimitWatts)
	}
	// With a NaN, both bounds are NaN and fail their comparison.
	return slices.Min(values) >= 0 && slices.Max(values) <= maxWatts && len(cell.Forecast) <= maxForecastSteps && !cell.RepeatsForecast &&
		cell.BackplaneBitsPerSecond >= 0 && cell.BackplaneBitsPerSecond <= maxBackplaneBitsPerSecond
}

// newStoppedCell returns telemetry that leaves the jobs of cell nothing. The servers keep the ratings and the safety share that it omits.
func newStoppedCell(cell *umbrav1.CellTelemetry) *umbrav1.CellTelemetry {
	return &umbrav1.CellTelemetry{Cell: cell.Cell, Platform: cell.Platform, Degraded: cell.Degraded}
}
