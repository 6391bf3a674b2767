package main

import (
	"log/slog"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	maxWatts         = 100_000
	maxForecastSteps = 1024
)

// stopInvalidCells gives limits of zero to each cell that has a value which no sensor can have measured.
func stopInvalidCells(cells []*umbrav1.CellTelemetry) {
	for index, cell := range cells {
		if !hasValidValues(cell) {
			slog.Error("stopping a cell whose telemetry is invalid", "cell", cell.Cell, "telemetry", cell)
			cells[index] = newStoppedCell(cell)
		}
	}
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
	return slices.Min(values) >= 0 && slices.Max(values) <= maxWatts && cell.BackplaneBitsPerSecond >= 0 && len(cell.Forecast) <= maxForecastSteps
}

// newStoppedCell returns telemetry that leaves the jobs of cell nothing. The servers keep the ratings that it omits.
func newStoppedCell(cell *umbrav1.CellTelemetry) *umbrav1.CellTelemetry {
	return &umbrav1.CellTelemetry{Cell: cell.Cell, Platform: cell.Platform, Degraded: cell.Degraded}
}
