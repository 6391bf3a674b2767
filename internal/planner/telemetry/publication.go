// Package telemetry derives a cell's limits and ratings from its publications. It knows no task: the planner commits the
// records that it returns, together with the shedding that they force.
package telemetry

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// ApplyPublication returns the record that follows previous, or nil if publication changes nothing.
// It returns both a record and a refusal if the cell's publisher names another platform: the cell
// may sense a cut in such an entry, so it lowers the limits, but it never raises or prolongs them.
func ApplyPublication(now int64, previous *ledgerpb.Cell, publication *ledgerpb.Publication) (record *ledgerpb.Cell, refusal *ledgerpb.Result) {
	bound, refusal := bindPublication(now, previous.Telemetry, publication)
	hasWrongPlatform := previous.Platform != publication.Platform
	if hasWrongPlatform {
		refusal = commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_PLATFORM, "cell %q belongs to platform %q, not %q", previous.Name, previous.Platform, publication.Platform)
		if previous.Telemetry == nil || previous.Telemetry.Publisher != publication.Telemetry.Publisher {
			return nil, refusal
		}
	}
	if bound == nil {
		return nil, refusal
	}
	keepOmittedValues(bound.Telemetry, previous.Telemetry)
	bound.Telemetry.DelaysRises = true
	telemetry := withDefaultRatings(bound, previous.Telemetry)
	telemetry = addExtraSafety(telemetry, previous.Telemetry)
	telemetry = addLowestPastStep(now, telemetry, bound.Forecast)
	telemetry = addContradictedForecast(now, telemetry, bound.Forecast, previous)
	record = lifecycle.CopyCell(previous)
	record.Telemetry, record.TelemetryStale = advanceObservation(now, telemetry, bound.Forecast, previous.Limits), false
	record.Limits = delayLoweredRises(convertForecast(now, record.Telemetry, bound.Forecast), previous.Limits)
	if record.Telemetry.AssumedPower+record.Telemetry.AssumedHeat > 0 {
		// The rise keeps its start, from which its delay and its timeout count.
		record.Limits[0].Start = previous.Limits[FindLimitIndex(previous.Limits, now)].Start
	}
	if hasWrongPlatform {
		keepOnlyCuts(now, record, previous)
	}
	applyFormerPublishers(now, record, previous)
	return record, refusal
}

// keepOnlyCuts makes record at least as strict as previous. It also keeps the sequence of that, so a corrected entry may repeat its own.
func keepOnlyCuts(now int64, record, previous *ledgerpb.Cell) {
	applyCeiling(record, computeCeiling(now, previous))
	telemetry, last := record.Telemetry, previous.Telemetry
	telemetry.HandoverCount, telemetry.PublisherIncarnation, telemetry.Sequence = last.HandoverCount, last.PublisherIncarnation, last.Sequence
	telemetry.ValidUntil, record.TelemetryStale = min(telemetry.ValidUntil, last.ValidUntil), previous.TelemetryStale
}

// keepOmittedValues copies from previous, which may be nil, each value of telemetry whose omission would give
// jobs more. The API cannot tell 0 from an omitted field or a JSON null, which is how a failed reading is encoded.
func keepOmittedValues(telemetry, previous *ledgerpb.Telemetry) {
	telemetry.SafetyPower = cmp.Or(telemetry.SafetyPower, previous.GetSafetyPower())
	telemetry.SafetyHeat = cmp.Or(telemetry.SafetyHeat, previous.GetSafetyHeat())
	telemetry.TransferHeat = cmp.Or(telemetry.TransferHeat, previous.GetTransferHeat())
	telemetry.BackplaneBytesPerSecond = cmp.Or(telemetry.BackplaneBytesPerSecond, previous.GetBackplaneBytesPerSecond())
}

// addLowestPastStep returns telemetry with what a rewind of time needs of the steps of forecast that have ended by now.
func addLowestPastStep(now int64, telemetry *ledgerpb.Telemetry, forecast []*ledgerpb.LimitStep) *ledgerpb.Telemetry {
	power, heat := telemetry.PowerLimit, telemetry.HeatLimit
	for index := 1; index < len(forecast) && forecast[index].Start <= now; index++ {
		power, heat = min(power, forecast[index-1].Power), min(heat, forecast[index-1].Heat)
	}
	if power == telemetry.PowerLimit && heat == telemetry.HeatLimit {
		return telemetry
	}
	telemetry = proto.CloneOf(telemetry)
	telemetry.LowestPastStep = &ledgerpb.LimitStep{Power: power, Heat: heat}
	return telemetry
}
