package planner

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Times, in milliseconds.
const (
	// stalenessGrace gives a publisher time to reach a new leader or a reconnected cell.
	stalenessGrace = 5_000
	// maxObservationAge is how long before its commit a publication is assumed to have been measured.
	maxObservationAge = 1_000
	// limitPromiseTime is how long reservations may exceed a published limit.
	limitPromiseTime = 5_000
)

// fallbackPercent of the rated limits, which is what an eclipse leaves, binds a cell with stale telemetry.
const fallbackPercent = 65

// findLimitIndex returns the index of the step that holds at time. limits is not empty.
func findLimitIndex(limits []*ledgerpb.LimitStep, time int64) int {
	index := 0
	for index+1 < len(limits) && limits[index+1].Start <= time {
		index++
	}
	return index
}

// findLimit returns the limit at time, which is zero without limits.
func findLimit(limits []*ledgerpb.LimitStep, time int64) timeline.Load {
	if len(limits) == 0 {
		return timeline.Load{}
	}
	step := limits[findLimitIndex(limits, time)]
	return timeline.Load{Power: step.Power, Heat: step.Heat}
}

// advanceObservation returns a publication's telemetry as of now. If a rise
// that the ledger already expected has begun while the publication was in
// transit, the observation precedes that rise and is no evidence against it.
func advanceObservation(now int64, telemetry *ledgerpb.Telemetry, forecast, previous []*ledgerpb.LimitStep) *ledgerpb.Telemetry {
	if len(forecast) == 0 || len(previous) == 0 {
		return telemetry
	}
	step, expectedIndex := forecast[findLimitIndex(forecast, now)], findLimitIndex(previous, now)
	expected := previous[expectedIndex]
	if expectedIndex == 0 || step.Start != expected.Start || step.Start < now-maxObservationAge {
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
		index := findLimitIndex(forecast, now)
		return recordContradiction(telemetry, forecast[index], forecast[index+1:])
	}
	index := findLimitIndex(earlierSteps, now)
	begunStep := earlierSteps[index]
	if index == 0 && len(previous.Telemetry.GetContradictedForecast()) == 0 {
		// The time of an observation is no evidence of a ramp.
		begunStep = &ledgerpb.LimitStep{Start: now - limitPromiseTime, Power: begunStep.Power, Heat: begunStep.Heat}
	}
	// A first step that the earlier forecast did not have announces the end of the cut, unless a ramp is in progress.
	// The server rounds the first start up or down to a millisecond, depending on the observation.
	isRevised := index+1 == len(earlierSteps) || forecast[0].Start < earlierSteps[index+1].Start-1 || forecast[0].Start > earlierSteps[index+1].Start+1
	isRamp := begunStep.Start > now-limitPromiseTime && forecast[0].Start < now+limitPromiseTime
	if isRevised && !isRamp {
		return telemetry
	}
	if isRevised {
		// The cut then holds for limitPromiseTime, because forecast[0] counts as a rise.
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
		index := findLimitIndex(forecast, now)
		present.Power, present.Heat = min(present.Power, forecast[index].Power), min(present.Heat, forecast[index].Heat)
		forecast = capContradictedSteps(present, forecast[index:])
	}
	return append([]*ledgerpb.LimitStep{present}, forecast...)
}

// capContradictedSteps returns the steps after forecast[0], which has begun. A resource whose present limit is below
// that step stays at most at that limit until the forecast rises. If the step has only just begun, as in a ramp, the
// limit holds for at least limitPromiseTime, because the next rise would lift it between any two publications.
func capContradictedSteps(present *ledgerpb.LimitStep, forecast []*ledgerpb.LimitStep) (steps []*ledgerpb.LimitStep) {
	isPowerCut, isHeatCut := present.Power < forecast[0].Power, present.Heat < forecast[0].Heat
	if !isPowerCut && !isHeatCut {
		return forecast[1:]
	}
	heldUntil := present.Start
	if forecast[0].Start > present.Start-limitPromiseTime {
		heldUntil += limitPromiseTime
	}
	if index := findLimitIndex(forecast, heldUntil); index > 0 && forecast[index].Start < heldUntil {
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

// delayLoweredRises returns limits, which start now, without the rises of the next limitPromiseTime if previous had expected more
// of them. An unforecast ramp lowers such a rise with every publication, so its last forecast is too high. An observation ends the delay.
func delayLoweredRises(limits, previous []*ledgerpb.LimitStep) []*ledgerpb.LimitStep {
	heldUntil := limits[0].Start + limitPromiseTime
	index := findLimitIndex(limits, heldUntil)
	forecast, expectedNow, expected := findLimit(limits, heldUntil), findLimit(previous, limits[0].Start), findLimit(previous, heldUntil)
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
	held := capLimits(limits[:findLimitIndex(limits, heldUntil-1)+1], ceiling)
	return append(appendLimit(held, heldUntil, forecast), limits[index+1:]...)
}

// appendLimit appends a step to limits unless it repeats the last one.
func appendLimit(limits []*ledgerpb.LimitStep, start int64, limit timeline.Load) []*ledgerpb.LimitStep {
	if len(limits) > 0 && findLimit(limits[len(limits)-1:], start) == limit {
		return limits
	}
	return append(limits, &ledgerpb.LimitStep{Start: start, Power: limit.Power, Heat: limit.Heat})
}

// getValidity returns when the cell's telemetry becomes stale, or Never. A cell
// that is not connected gets no new work and would not receive any shedding, so
// it keeps its limits until it returns.
func getValidity(cell *ledgerpb.Cell) int64 {
	if cell.TelemetryStale || cell.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED {
		return Never
	}
	return cmp.Or(cell.Telemetry.GetValidUntil(), Never)
}

// findStalenessTime returns when the cell falls back to conservative limits, or Never.
func (p *Planner) findStalenessTime(cell *cellEntry) int64 {
	return p.addPublisherGrace(cell, cell.validUntil, stalenessGrace)
}

// addPublisherGrace postpones dueAt, which may be Never, until grace after the last election or reconnection of cell.
// However many of those happen, they postpone it by at most grace, unless an outage has already exceeded that.
func (p *Planner) addPublisherGrace(cell *cellEntry, dueAt, grace int64) int64 {
	reachableSince := max(p.leaderSince, cell.connectedAt)
	if reachableSince-grace-maxObservationAge < dueAt {
		reachableSince = min(reachableSince, dueAt)
	}
	return max(dueAt, reachableSince+grace)
}

// fallBackToSafeLimits caps the limits of a cell with stale telemetry at their
// present value and at fallbackPercent of the rated ones. Forecast cuts remain.
func (p *Planner) fallBackToSafeLimits(now int64, cell *cellEntry) {
	record := lifecycle.CopyCell(cell.Record)
	telemetry, ceiling := record.Telemetry, findLimit(record.Limits, now)
	ceiling.Power = min(ceiling.Power, max(telemetry.RatedPower, telemetry.PowerLimit)/100*fallbackPercent)
	ceiling.Heat = min(ceiling.Heat, max(telemetry.RatedHeat, telemetry.HeatLimit)/100*fallbackPercent)
	record.Limits, record.TelemetryStale = capLimits(record.Limits, ceiling), true
	_ = p.commitLimits(now, cell, record)
}

// replaceLimits returns a copy of cell with limits, which hold until its next publication.
func replaceLimits(cell *ledgerpb.Cell, limits []*ledgerpb.LimitStep) *ledgerpb.Cell {
	record := lifecycle.CopyCell(cell)
	record.Limits = limits
	return record
}

// capLimits returns limits with no step above ceiling.
func capLimits(limits []*ledgerpb.LimitStep, ceiling timeline.Load) (capped []*ledgerpb.LimitStep) {
	for _, step := range limits {
		capped = appendLimit(capped, step.Start, ceiling.Min(timeline.Load{Power: step.Power, Heat: step.Heat}))
	}
	return capped
}

// commitLimits commits record, the next record of cell, together with the shedding
// that its limits force. cell is nil if it is new.
func (p *Planner) commitLimits(now int64, cell *cellEntry, record *ledgerpb.Cell) error {
	transaction := p.committer.NewTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{record}
	if cell == nil || cell.TaskCount() == 0 {
		return p.committer.Commit(transaction)
	}
	if limits := ledger.ComputeCustomerLimits(record); !cell.Timeline.FitsLimits(limits, now) {
		plan := p.newCellPlanOf(now, cell, p.state.PeekCellTasks(cell.Cell))
		plan.shedToLimits(limits)
		transaction.Tasks = plan.listRevisions()
	}
	return p.committer.Commit(transaction)
}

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
	return p.addPublisherGrace(cell, cell.unobservedRiseAt+riseTimeout, riseTimeout)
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
