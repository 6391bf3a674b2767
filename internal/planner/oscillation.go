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
	// isDamped is set while the cell's telemetry has PublishedLimits.
	isDamped bool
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
	if !o.isDamped {
		return Never
	}
	return o.getEnd()
}

// dampLimits lowers the published limits of record, the cell's next one, while it oscillates or has just been cut.
func (c *cellEntry) dampLimits(now int64, record *ledgerpb.Cell) {
	o, from, restoreAt := &c.cut.oscillation, now, c.cut.restoreAt
	if o.isActive(now) {
		record.Telemetry = withPublishedLimits(record.Telemetry, record.Limits)
		restoreAt = restoreTimes{now + oscillationHorizon, now + oscillationHorizon}
		if hasSteppedDown(record.Telemetry, c.Record.Telemetry) {
			from += o.highTime - o.highTime/minStepDivisor
		}
	}
	if now < max(restoreAt.power, restoreAt.heat) {
		record.Limits = delayRise(record.Limits, c.Record.Limits, from, restoreAt)
	}
}

// releaseLimits gives a cell whose oscillation has ended its published limits.
func (p *Planner) releaseLimits(now int64, cell *cellEntry) {
	_ = p.commitLimits(now, cell, replaceLimits(cell.Record, cell.Record.Telemetry.PublishedLimits))
}

// replaceLimits returns a copy of cell with limits, which hold until its next publication.
func replaceLimits(cell *ledgerpb.Cell, limits []*ledgerpb.LimitStep) *ledgerpb.Cell {
	record := lifecycle.CopyCell(cell)
	record.Limits = limits
	if len(cell.Telemetry.GetPublishedLimits()) > 0 {
		record.Telemetry = withPublishedLimits(cell.Telemetry, nil)
	}
	return record
}

func withPublishedLimits(telemetry *ledgerpb.Telemetry, limits []*ledgerpb.LimitStep) *ledgerpb.Telemetry {
	telemetry = ledger.CopyMessage(telemetry)
	telemetry.PublishedLimits = limits
	return telemetry
}
