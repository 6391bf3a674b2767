package planner

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Times, in milliseconds.
const (
	// restoreDelay is how long after a fall an unforecast rise takes effect at the earliest.
	restoreDelay = 3_000
	// stalenessGrace gives a publisher time to reach a new leader or a reconnected cell.
	stalenessGrace = 5_000
	// maxObservationAge is how long before its commit a publication is assumed to have been measured.
	maxObservationAge = 1_000
	// Unforecast cuts at most maxRampInterval apart are a ramp, which is expected to
	// continue for rampLookahead. Closer ones than minRampInterval count as that far apart.
	minRampInterval = 500
	maxRampInterval = 3_000
	rampLookahead   = 4_000
)

// fallbackPercent of the rated limits, which is what an eclipse leaves, binds a cell with stale telemetry.
const fallbackPercent = 65

// restoreTimes holds, for each limit, the time before which an unforecast rise has no effect.
type restoreTimes struct{ power, heat int64 }

// cutHistory remembers when a cell's limits last fell below their forecast, and how fast they are falling.
type cutHistory struct {
	restoreAt restoreTimes
	lastCutAt int64
	lastCut   timeline.Load
	// headroom is the further fall that is expected until headroomExpiry.
	headroom       timeline.Load
	headroomExpiry int64
	oscillation    oscillation
}

// observe notes whether the publication that replaced old, which may be nil, by cell was a cut.
func (h *cutHistory) observe(now int64, old, cell *ledgerpb.Cell) {
	// Stale telemetry is never released.
	h.oscillation.isDamped = len(cell.Telemetry.GetPublishedLimits()) > 0 && !cell.TelemetryStale
	if old == nil || ledger.ComparePublications(cell.Telemetry, old.Telemetry) <= 0 {
		return
	}
	fall := findLimit(old.Limits, now).Minus(findLimit(cell.Limits, now))
	h.oscillation.observe(now, old.Telemetry, cell.Telemetry, fall.Power > 0 || fall.Heat > 0 || now < max(h.restoreAt.power, h.restoreAt.heat))
	if fall.Power > 0 || cell.Telemetry.PowerLimit < old.Telemetry.GetPowerLimit() {
		h.restoreAt.power = now + restoreDelay
	}
	if fall.Heat > 0 || cell.Telemetry.HeatLimit < old.Telemetry.GetHeatLimit() {
		h.restoreAt.heat = now + restoreDelay
	}
	if fall = (timeline.Load{Power: max(0, fall.Power), Heat: max(0, fall.Heat)}); fall == (timeline.Load{}) {
		return
	}
	if interval := max(minRampInterval, now-h.lastCutAt); interval <= maxRampInterval {
		// The lesser of two falls is the trend, so one deep step adds no headroom.
		previous := h.lastCut
		h.headroom = timeline.Load{
			Power: min(fall.Power, previous.Power) * rampLookahead / interval, Heat: min(fall.Heat, previous.Heat) * rampLookahead / interval,
		}
		h.headroomExpiry = now + interval*3/2
	}
	h.lastCutAt, h.lastCut = now, fall
}

// getHeadroom returns the load that new profiles leave free because the limits are still falling.
func (h *cutHistory) getHeadroom(now int64) timeline.Load {
	if now >= h.headroomExpiry {
		return timeline.Load{}
	}
	return h.headroom
}

// predictFall returns by how much a ramp lowers the limits within lookahead milliseconds.
func (h *cutHistory) predictFall(now, lookahead int64) timeline.Load {
	headroom := h.getHeadroom(now)
	return timeline.Load{Power: headroom.Power * lookahead / rampLookahead, Heat: headroom.Heat * lookahead / rampLookahead}
}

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

// publishTelemetry commits each publication, together with the shedding that it
// forces, in a transaction of its own. It drops those that are not the cell's newest.
func (p *Planner) publishTelemetry(now int64, command *ledgerpb.PublishCommand) *ledgerpb.Result {
	result := &ledgerpb.Result{}
	for _, publication := range command.Publications {
		record := &ledgerpb.Cell{Name: publication.Cell, Platform: publication.Platform}
		cell := p.fleet.cells.Get(publication.Cell)
		if cell != nil {
			record = lifecycle.CopyCell(cell.Record)
		} else if p.state.Setting(ledger.GetRetiredCellKey(publication.Cell)) != nil {
			continue
		}
		if record.Platform != publication.Platform {
			result = commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_PLATFORM, "cell %q belongs to platform %q, not %q",
				record.Name, record.Platform, publication.Platform)
			continue
		}
		publication, refusal := bindPublication(now, record.Telemetry, publication)
		if refusal != nil {
			result = refusal
			continue
		}
		if ledger.ComparePublications(publication.Telemetry, record.Telemetry) <= 0 {
			continue
		}
		record.Telemetry = advanceObservation(now, withDefaultRatings(publication, record.Telemetry), publication.Forecast, record.Limits)
		record.Limits, record.TelemetryStale = convertForecast(now, record.Telemetry, publication.Forecast), false
		if cell != nil {
			cell.dampLimits(now, record)
		}
		if err := p.commitLimits(now, cell, record); err != nil {
			result = commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
		}
	}
	return result
}

// advanceObservation returns a publication's telemetry as of now. If a step
// that the ledger already expected has begun while the publication was in
// transit, the observation precedes that step and is no evidence against it.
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
	telemetry.AssumedPower = max(0, min(step.Power, expected.Power)-telemetry.PowerLimit)
	telemetry.AssumedHeat = max(0, min(step.Heat, expected.Heat)-telemetry.HeatLimit)
	telemetry.PowerLimit += telemetry.AssumedPower
	telemetry.HeatLimit += telemetry.AssumedHeat
	return telemetry
}

// convertForecast returns the limits from now on: the observed ones, or a lower
// step of the forecast that has begun, and then the forecast.
func convertForecast(now int64, telemetry *ledgerpb.Telemetry, forecast []*ledgerpb.LimitStep) []*ledgerpb.LimitStep {
	present := &ledgerpb.LimitStep{Start: now, Power: telemetry.PowerLimit, Heat: telemetry.HeatLimit}
	if len(forecast) > 0 && forecast[0].Start <= now {
		index := findLimitIndex(forecast, now)
		present.Power, present.Heat = min(present.Power, forecast[index].Power), min(present.Heat, forecast[index].Heat)
		forecast = forecast[index+1:]
	}
	return append([]*ledgerpb.LimitStep{present}, forecast...)
}

// delayRise returns limits, each kept at or below previous from the time from until its restore time.
func delayRise(limits, previous []*ledgerpb.LimitStep, from int64, restoreAt restoreTimes) []*ledgerpb.LimitStep {
	now, end := limits[0].Start, max(restoreAt.power, restoreAt.heat)
	starts := []int64{from, max(now, restoreAt.power), max(now, restoreAt.heat)}
	for _, step := range slices.Concat(limits, previous) {
		starts = append(starts, max(now, step.Start))
	}
	slices.Sort(starts)
	var delayed []*ledgerpb.LimitStep
	for _, start := range slices.Compact(starts) {
		if start > end {
			break
		}
		limit, ceiling := findLimit(limits, start), findLimit(previous, start)
		if from <= start && start < restoreAt.power {
			limit.Power = min(limit.Power, ceiling.Power)
		}
		if from <= start && start < restoreAt.heat {
			limit.Heat = min(limit.Heat, ceiling.Heat)
		}
		delayed = appendLimit(delayed, start, limit)
	}
	return append(delayed, limits[findLimitIndex(limits, end)+1:]...)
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
	return max(cell.validUntil, max(p.leaderSince, cell.connectedAt)+stalenessGrace)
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

// capLimits returns limits with no step above ceiling.
func capLimits(limits []*ledgerpb.LimitStep, ceiling timeline.Load) (capped []*ledgerpb.LimitStep) {
	for _, step := range limits {
		capped = appendLimit(capped, step.Start, ceiling.Min(timeline.Load{Power: step.Power, Heat: step.Heat}))
	}
	return capped
}
