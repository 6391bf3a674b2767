package ledger

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// RiseDelay is how many milliseconds after its start reservations may use a forecast rise that no publication has observed.
// By then one has, or the rise has been withdrawn, so a wrong forecast never puts reservations above the true limit.
const RiseDelay = 2_200

// GetObservation returns the limit that the publisher has measured. telemetry may be nil.
func GetObservation(telemetry *ledgerpb.Telemetry) timeline.Load {
	return timeline.Load{Power: telemetry.GetPowerLimit() - telemetry.GetAssumedPower(), Heat: telemetry.GetHeatLimit() - telemetry.GetAssumedHeat()}
}

// ApplyFall returns limit, lowered to step in what falls from previous to step.
func ApplyFall(limit timeline.Load, previous, step *ledgerpb.LimitStep) timeline.Load {
	if step.Power < previous.Power {
		limit.Power = min(limit.Power, step.Power)
	}
	if step.Heat < previous.Heat {
		limit.Heat = min(limit.Heat, step.Heat)
	}
	return limit
}

// listBookableLimits returns the cell's limits, in which whatever exceeds the observation and the falls since then begins RiseDelay later.
func listBookableLimits(cell *ledgerpb.Cell) []timeline.Limit {
	steps, limits := cell.Limits, make([]timeline.Limit, 0, len(cell.Limits)+1)
	getLoad := func(step *ledgerpb.LimitStep) timeline.Load { return timeline.Load{Power: step.Power, Heat: step.Heat} }
	if !cell.Telemetry.GetDelaysRises() {
		for _, step := range steps {
			limits = append(limits, timeline.Limit{Start: step.Start, Load: getLoad(step)})
		}
		return limits
	}
	// At each time, begunCount steps have begun, and matureCount of them at least RiseDelay earlier.
	observed := GetObservation(cell.Telemetry)
	for begunCount, matureCount := 0, 0; matureCount < len(steps); {
		time := steps[matureCount].Start + RiseDelay
		if begunCount < len(steps) && steps[begunCount].Start <= time {
			if time = steps[begunCount].Start; begunCount > 0 {
				observed = ApplyFall(observed, steps[begunCount-1], steps[begunCount])
			}
			begunCount++
		}
		if steps[matureCount].Start+RiseDelay == time {
			matureCount++
		}
		var lasting timeline.Load
		if matureCount > 0 {
			lasting = getLoad(steps[matureCount-1])
			for _, step := range steps[matureCount:begunCount] {
				lasting = lasting.Min(getLoad(step))
			}
		}
		if load := getLoad(steps[begunCount-1]).Min(observed.Max(lasting)); len(limits) == 0 || load != limits[len(limits)-1].Load {
			limits = append(limits, timeline.Limit{Start: time, Load: load})
		}
	}
	return limits
}
