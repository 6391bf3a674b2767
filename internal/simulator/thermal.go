package simulator

import (
	"math"
	"time"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	thermalInterval = time.Second
	// thermalTimeConstant is the inertia of a cell's radiator, in model time.
	thermalTimeConstant = 10 * time.Minute
	// solarLoad is the heat of sunlight, as a share of the rated heat limit.
	solarLoad = 0.05
	// Above derateThreshold, the heat limit falls by derateSlope for each unit of temperature.
	derateThreshold = 0.8
	derateSlope     = 0.5
	// derateStep is the resolution of the heat limit, as a share of its value.
	derateStep = 0.025
)

// thermalState is a first-order model of a cell's radiator. Its temperature
// follows the heat load with a lag, on a scale where 1 is the steady state at
// the rated heat limit. A hot radiator lowers the heat limit: a cell held at its
// limit in sunlight settles about 8% below the rating. The limit falls at once
// and recovers with half a step of hysteresis.
type thermalState struct {
	temperature     float64
	derateStepCount int
}

// update applies a constant load for elapsed model time, and reports whether the limit changed.
func (t *thermalState) update(load float64, elapsed time.Duration) bool {
	t.temperature = load + (t.temperature-load)*math.Exp(-float64(elapsed)/float64(thermalTimeConstant))
	steps := min(0.5, derateSlope*(t.temperature-derateThreshold)) / derateStep
	previous := t.derateStepCount
	t.derateStepCount = max(0, int(math.Floor(steps)), min(previous, int(math.Floor(steps+0.5))))
	return t.derateStepCount != previous
}

func (t *thermalState) derate(limits scenario.Limits) scenario.Limits {
	limits.HeatMilliwatts -= int64(float64(limits.HeatMilliwatts) * derateStep * float64(t.derateStepCount))
	return limits
}

func (s *Simulator) updateThermalStates(now time.Time, elapsed time.Duration) {
	modelElapsed := time.Duration(float64(elapsed) * s.config.Fleet.Orbits.GetTimeScale())
	for cellIndex := range s.cells {
		cell := s.catchUpCell(cellIndex, now)
		_, heatMilliwatts := s.meterCell(cell)
		load := float64(heatMilliwatts) / 1000 / s.config.Fleet.CellHeatWatts
		if !cell.isInShadow {
			load += solarLoad
		}
		if cell.thermal.update(load, modelElapsed) {
			s.invalidateForecast(cellIndex)
		}
	}
}
