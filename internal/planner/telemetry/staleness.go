package telemetry

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// fallbackPercent of the rated limits, which is what an eclipse leaves, binds a cell with stale telemetry.
const fallbackPercent = 65

// GetValidity returns when the cell's telemetry becomes stale, or timeline.Forever. A cell
// that is not connected gets no new work and would not receive any shedding, so
// it keeps its limits until it returns.
func GetValidity(cell *ledgerpb.Cell) int64 {
	if cell.TelemetryStale || cell.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED {
		return timeline.Forever
	}
	return cmp.Or(cell.Telemetry.GetValidUntil(), timeline.Forever)
}

// FallBackToSafeLimits caps the limits of a cell with stale telemetry at their
// present value and at fallbackPercent of the rated ones. Forecast cuts remain.
func FallBackToSafeLimits(now int64, cell *ledgerpb.Cell) *ledgerpb.Cell {
	record := lifecycle.CopyCell(cell)
	telemetry, ceiling := record.Telemetry, FindLimit(record.Limits, now)
	ceiling.Power = min(ceiling.Power, max(telemetry.RatedPower, telemetry.PowerLimit)/100*fallbackPercent)
	ceiling.Heat = min(ceiling.Heat, max(telemetry.RatedHeat, telemetry.HeatLimit)/100*fallbackPercent)
	record.Limits, record.TelemetryStale = CapLimits(record.Limits, ceiling), true
	return record
}

// findObservedLimit returns the limit that holds at time if only the forecast's falls come true.
func findObservedLimit(cell *ledgerpb.Cell, time int64) timeline.Load {
	limit := ledger.GetObservation(cell.Telemetry)
	for index := 1; index < len(cell.Limits) && cell.Limits[index].Start <= time; index++ {
		limit = ledger.ApplyFall(limit, cell.Limits[index-1], cell.Limits[index])
	}
	return limit
}

// FindUnobservedRise returns when the cell's limits first exceed findObservedLimit, or timeline.Forever. A cell that
// is not connected would not receive any shedding, so it keeps its forecast until it returns.
func FindUnobservedRise(cell *ledgerpb.Cell) int64 {
	if cell.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED {
		return timeline.Forever
	}
	limit := ledger.GetObservation(cell.Telemetry)
	for index, step := range cell.Limits {
		if index > 0 {
			limit = ledger.ApplyFall(limit, cell.Limits[index-1], step)
		}
		if !(timeline.Load{Power: step.Power, Heat: step.Heat}).FitsIn(limit) {
			return step.Start
		}
	}
	return timeline.Forever
}

// WithdrawRises removes every rise from the limits of a cell that has not observed one in time.
// Its next publication replaces the limits as usual.
func WithdrawRises(now int64, cell *ledgerpb.Cell) *ledgerpb.Cell {
	ceiling := findObservedLimit(cell, now)
	var limits []*ledgerpb.LimitStep
	for _, step := range cell.Limits[FindLimitIndex(cell.Limits, now):] {
		ceiling = ceiling.Min(timeline.Load{Power: step.Power, Heat: step.Heat})
		limits = appendLimit(limits, step.Start, ceiling)
	}
	return ReplaceLimits(cell, limits)
}
