package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// riseTimeout is for how many milliseconds a forecast rise binds after its start
// without a publication that observes it. The publisher's clock, or its forecast, may be wrong.
const riseTimeout = 2_000

// findObservedLimit returns the limit that holds at time if only the forecast's falls come true.
func findObservedLimit(cell *ledgerpb.Cell, time int64) timeline.Load {
	limit := getObservation(cell.Telemetry)
	for index := 1; index < len(cell.Limits) && cell.Limits[index].Start <= time; index++ {
		limit = applyFall(limit, cell.Limits[index-1], cell.Limits[index])
	}
	return limit
}

func getObservation(telemetry *ledgerpb.Telemetry) timeline.Load {
	return timeline.Load{Power: telemetry.GetPowerLimit() - telemetry.GetAssumedPower(), Heat: telemetry.GetHeatLimit() - telemetry.GetAssumedHeat()}
}

// applyFall returns limit, lowered to step in what falls from previous to step.
func applyFall(limit timeline.Load, previous, step *ledgerpb.LimitStep) timeline.Load {
	if step.Power < previous.Power {
		limit.Power = min(limit.Power, step.Power)
	}
	if step.Heat < previous.Heat {
		limit.Heat = min(limit.Heat, step.Heat)
	}
	return limit
}

// findUnobservedRise returns when the cell's limits first exceed findObservedLimit, or Never. A cell that
// is not connected would not receive any shedding, so it keeps its forecast until it returns.
func findUnobservedRise(cell *ledgerpb.Cell) int64 {
	if cell.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED {
		return Never
	}
	limit := getObservation(cell.Telemetry)
	for index, step := range cell.Limits {
		if index > 0 {
			limit = applyFall(limit, cell.Limits[index-1], step)
		}
		if !(timeline.Load{Power: step.Power, Heat: step.Heat}).FitsIn(limit) {
			return step.Start
		}
	}
	return Never
}

// findRiseExpiry returns when the cell's rises are withdrawn unless it publishes, or Never.
func (p *Planner) findRiseExpiry(cell *cellEntry) int64 {
	if cell.unobservedRiseAt == Never {
		return Never
	}
	return max(cell.unobservedRiseAt+riseTimeout, max(p.leaderSince, cell.connectedAt)+stalenessGrace)
}

// withdrawRises removes every rise from the limits of a cell that has not observed one in time.
// Its next publication replaces the limits as usual.
func (p *Planner) withdrawRises(now int64, cell *cellEntry) {
	ceiling := findObservedLimit(cell.Record, now)
	var limits []*ledgerpb.LimitStep
	for _, step := range cell.Record.Limits[findLimitIndex(cell.Record.Limits, now):] {
		ceiling = ceiling.Min(timeline.Load{Power: step.Power, Heat: step.Heat})
		limits = appendLimit(limits, step.Start, ceiling)
	}
	_ = p.commitLimits(now, cell, replaceLimits(cell.Record, limits))
}
