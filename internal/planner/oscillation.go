package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Times, in milliseconds.
const (
	// maxOscillationPeriod is the longest time between two falls of an oscillation.
	maxOscillationPeriod = 60_000
	// oscillationHorizon is how far ahead the ledger expects the low level of an oscillation.
	oscillationHorizon = 3_600_000
)

// A limit steps when it changes by more than itself over minStepDivisor in one publication.
const minStepDivisor = 16

// oscillation tracks a cell whose limits repeatedly step down and up without a forecast.
//
// Reserving against the high level would accept jobs that the next fall interrupts,
// and waiting for it to last would waste it. So a rise enters the ledger only for
// about as long as the previous one lasted. Every plan then fits the low level,
// each rise speeds up the jobs that are behind, and the next fall sheds nothing.
// Once two periods pass without a fall, the published limits apply again.
type oscillation struct {
	fellAt, roseAt int64
	// period is the time between the last two falls, and highTime how long the limit was high before the last.
	period, highTime int64
	// published holds the limits that the ledger's are kept below, or nil. Only the
	// leader has them; after a failover, the cell's next publication ends the damping.
	published []*ledgerpb.LimitStep
	// publishedWith is their publication. Another leader may have committed a newer one since, or this one may have been reverted.
	publishedWith *ledgerpb.Telemetry
}

// hasSteppedDown reports whether a limit of after is a step below that of before.
func hasSteppedDown(before, after *ledgerpb.Telemetry) bool {
	return before.GetPowerLimit()-after.GetPowerLimit() > before.GetPowerLimit()/minStepDivisor ||
		before.GetHeatLimit()-after.GetHeatLimit() > before.GetHeatLimit()/minStepDivisor
}

// observe notes a publication. isCut tells whether it was below the ledger's limits, or came during the delay of a rise.
func (o *oscillation) observe(now int64, old, telemetry *ledgerpb.Telemetry, isCut bool) {
	switch {
	case hasSteppedDown(telemetry, old):
		o.roseAt = now
	case hasSteppedDown(old, telemetry) && (isCut || o.isActive(now)):
		switch period := now - o.fellAt; {
		case period > maxOscillationPeriod || o.roseAt <= o.fellAt:
			o.period = 0
		case o.isActive(now):
			// The long periods of an irregular oscillation are forgotten slowly.
			o.period = max(period, o.period*7/8)
		default:
			o.period = period
		}
		o.fellAt, o.highTime = now, now-o.roseAt
	}
}

func (o *oscillation) getEnd() int64 { return o.fellAt + 2*o.period }

func (o *oscillation) isActive(now int64) bool { return now < o.getEnd() }

// getReleaseTime returns when the published limits apply again, or Never.
func (o *oscillation) getReleaseTime() int64 {
	if o.published == nil {
		return Never
	}
	return o.getEnd()
}

// dampLimits returns the limits for the ledger, given the cell's published limits and its next telemetry.
func (c *cellEntry) dampLimits(now int64, published []*ledgerpb.LimitStep, telemetry *ledgerpb.Telemetry) []*ledgerpb.LimitStep {
	o, restoreAt := &c.cut.oscillation, c.cut.restoreAt
	o.published, o.publishedWith = nil, telemetry
	switch {
	case o.isActive(now):
		o.published, restoreAt = published, restoreTimes{now + oscillationHorizon, now + oscillationHorizon}
		if hasSteppedDown(telemetry, c.Record.Telemetry) {
			return delayRise(published, c.Record.Limits, now+o.highTime-o.highTime/minStepDivisor, restoreAt)
		}
	case now >= max(restoreAt.power, restoreAt.heat):
		return published
	}
	return delayRise(published, c.Record.Limits, now, restoreAt)
}

// releaseLimits gives a cell whose oscillation has ended its published limits.
func (p *Planner) releaseLimits(now int64, cell *cellEntry) {
	record, o := lifecycle.CopyCell(cell.Record), &cell.cut.oscillation
	record.Limits, o.published = o.published, nil
	if !record.TelemetryStale && ledger.ComparePublications(record.Telemetry, o.publishedWith) == 0 {
		_ = p.commitLimits(now, cell, record)
	}
}
