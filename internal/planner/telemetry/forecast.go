package telemetry

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Times, in milliseconds.
const (
	// MaxObservationAge is how long before its commit a publication is assumed to have been measured.
	MaxObservationAge = 1_000
	// LimitPromiseTime is how long reservations may exceed a published limit.
	LimitPromiseTime = 5_000
)

// advanceObservation returns a publication's telemetry as of now. If a rise
// that the ledger already expected has begun while the publication was in
// transit, the observation precedes that rise and is no evidence against it.
func advanceObservation(now int64, telemetry *ledgerpb.Telemetry, forecast, previous []*ledgerpb.LimitStep) *ledgerpb.Telemetry {
	if len(forecast) == 0 || len(previous) == 0 {
		return telemetry
	}
	step, expectedIndex := forecast[FindLimitIndex(forecast, now)], FindLimitIndex(previous, now)
	expected := previous[expectedIndex]
	if expectedIndex == 0 || step.Start != expected.Start || step.Start < now-MaxObservationAge {
		return telemetry
	}
	telemetry = proto.CloneOf(telemetry)
	// An observation below the limit before the step is a cut, whenever it was made.
	before := previous[expectedIndex-1]
	if telemetry.PowerLimit >= before.Power {
		telemetry.AssumedPower = max(0, min(step.Power, expected.Power)-telemetry.PowerLimit)
	}
	if telemetry.HeatLimit >= before.Heat {
		telemetry.AssumedHeat = max(0, min(step.Heat, expected.Heat)-telemetry.HeatLimit)
	}
	telemetry.PowerLimit += telemetry.AssumedPower
	telemetry.HeatLimit += telemetry.AssumedHeat
	return telemetry
}

// addContradictedForecast returns telemetry with its ContradictedForecast. A forecast of only future steps
// does not tell a rise from a cut, so the step that has begun is taken from previous, the cell's last record.
// If none of its steps has begun, its observation takes that role.
func addContradictedForecast(now int64, telemetry *ledgerpb.Telemetry, forecast []*ledgerpb.LimitStep, previous *ledgerpb.Cell) *ledgerpb.Telemetry {
	earlierSteps := previous.Telemetry.GetContradictedForecast()
	if len(earlierSteps) == 0 && len(previous.Limits) > 0 {
		earlierSteps = previous.Limits
	}
	if len(forecast) == 0 || len(earlierSteps) == 0 || earlierSteps[0].Start > now {
		return telemetry
	}
	if forecast[0].Start <= now {
		if forecast[0].Start <= earlierSteps[0].Start {
			return telemetry
		}
		// The step may have begun in transit, and be missing from the next publication.
		index := FindLimitIndex(forecast, now)
		return recordContradiction(telemetry, forecast[index], forecast[index+1:])
	}
	index := FindLimitIndex(earlierSteps, now)
	begunStep := earlierSteps[index]
	if index == 0 && len(previous.Telemetry.GetContradictedForecast()) == 0 {
		// The time of an observation is no evidence of a ramp.
		begunStep = &ledgerpb.LimitStep{Start: now - LimitPromiseTime, Power: begunStep.Power, Heat: begunStep.Heat}
	}
	// A first step that the earlier forecast did not have announces the end of the cut, unless a ramp is in progress.
	// The server rounds the first start up or down to a millisecond, depending on the observation.
	isRevised := index+1 == len(earlierSteps) || forecast[0].Start < earlierSteps[index+1].Start-1 || forecast[0].Start > earlierSteps[index+1].Start+1
	isRamp := begunStep.Start > now-LimitPromiseTime && forecast[0].Start < now+LimitPromiseTime
	if isRevised && !isRamp {
		return telemetry
	}
	if isRevised {
		// The cut then holds for LimitPromiseTime, because forecast[0] counts as a rise.
		begunStep = &ledgerpb.LimitStep{Start: begunStep.Start, Power: min(begunStep.Power, forecast[0].Power-1), Heat: min(begunStep.Heat, forecast[0].Heat-1)}
	}
	return recordContradiction(telemetry, begunStep, forecast)
}

// recordContradiction returns telemetry with begunStep and forecast as its ContradictedForecast, if its observation is below that step.
func recordContradiction(telemetry *ledgerpb.Telemetry, begunStep *ledgerpb.LimitStep, forecast []*ledgerpb.LimitStep) *ledgerpb.Telemetry {
	if begunStep.Power <= telemetry.PowerLimit && begunStep.Heat <= telemetry.HeatLimit {
		return telemetry
	}
	telemetry = ledger.CopyMessage(telemetry)
	telemetry.ContradictedForecast = append([]*ledgerpb.LimitStep{begunStep}, forecast...)
	return telemetry
}

// convertForecast returns the limits from now on: the observed ones, or a lower
// step of the forecast that has begun, and then the forecast.
func convertForecast(now int64, telemetry *ledgerpb.Telemetry, forecast []*ledgerpb.LimitStep) []*ledgerpb.LimitStep {
	present := &ledgerpb.LimitStep{Start: now, Power: telemetry.PowerLimit, Heat: telemetry.HeatLimit}
	if len(telemetry.ContradictedForecast) > 0 {
		forecast = telemetry.ContradictedForecast
	}
	if len(forecast) > 0 && forecast[0].Start <= now {
		index := FindLimitIndex(forecast, now)
		present.Power, present.Heat = min(present.Power, forecast[index].Power), min(present.Heat, forecast[index].Heat)
		forecast = capContradictedSteps(present, forecast[index:])
	}
	return append([]*ledgerpb.LimitStep{present}, forecast...)
}

// capContradictedSteps returns the steps after forecast[0], which has begun. A resource whose present limit is below
// that step stays at most at that limit until the forecast rises. If the step has only just begun, as in a ramp, the
// limit holds for at least LimitPromiseTime, because the next rise would lift it between any two publications.
func capContradictedSteps(present *ledgerpb.LimitStep, forecast []*ledgerpb.LimitStep) (steps []*ledgerpb.LimitStep) {
	isPowerCut, isHeatCut := present.Power < forecast[0].Power, present.Heat < forecast[0].Heat
	if !isPowerCut && !isHeatCut {
		return forecast[1:]
	}
	heldUntil := present.Start
	if forecast[0].Start > present.Start-LimitPromiseTime {
		heldUntil += LimitPromiseTime
	}
	if index := FindLimitIndex(forecast, heldUntil); index > 0 && forecast[index].Start < heldUntil {
		forecast = slices.Insert(slices.Clone(forecast), index+1, &ledgerpb.LimitStep{Start: heldUntil, Power: forecast[index].Power, Heat: forecast[index].Heat})
	}
	var hasPowerRisen, hasHeatRisen bool
	for index, previous := range forecast[:len(forecast)-1] {
		step := proto.CloneOf(forecast[index+1])
		hasPowerRisen, hasHeatRisen = hasPowerRisen || step.Power > previous.Power, hasHeatRisen || step.Heat > previous.Heat
		if isPowerCut && (!hasPowerRisen || step.Start < heldUntil) {
			step.Power = min(step.Power, present.Power)
		}
		if isHeatCut && (!hasHeatRisen || step.Start < heldUntil) {
			step.Heat = min(step.Heat, present.Heat)
		}
		steps = append(steps, step)
	}
	return steps
}

// delayLoweredRises returns limits, which start now, without the rises of the next LimitPromiseTime if previous had expected more
// of them. An unforecast ramp lowers such a rise with every publication, so its last forecast is too high. An observation ends the delay.
func delayLoweredRises(limits, previous []*ledgerpb.LimitStep) []*ledgerpb.LimitStep {
	heldUntil := limits[0].Start + LimitPromiseTime
	index := FindLimitIndex(limits, heldUntil)
	forecast, expectedNow, expected := FindLimit(limits, heldUntil), FindLimit(previous, limits[0].Start), FindLimit(previous, heldUntil)
	ceiling := timeline.Load{Power: math.MaxInt64, Heat: math.MaxInt64}
	if expectedNow.Power < expected.Power && limits[0].Power < forecast.Power && forecast.Power < expected.Power {
		ceiling.Power = limits[0].Power
	}
	if expectedNow.Heat < expected.Heat && limits[0].Heat < forecast.Heat && forecast.Heat < expected.Heat {
		ceiling.Heat = limits[0].Heat
	}
	if ceiling.Min(forecast) == forecast {
		return limits
	}
	held := CapLimits(limits[:FindLimitIndex(limits, heldUntil-1)+1], ceiling)
	return append(appendLimit(held, heldUntil, forecast), limits[index+1:]...)
}
