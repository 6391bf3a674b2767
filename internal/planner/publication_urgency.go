package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// cutNotice is how many milliseconds before its start a forecast cut is as urgent as a present one.
const cutNotice = 60_000

// FindPublicationDueTime returns by when publication should be planned. That is now, unless its only
// restriction is a distant forecast cut. The shedding for such a cut must not delay one that is in force.
// mayShed is false if the publication lowers no limit.
func (p *Planner) FindPublicationDueTime(now int64, publication *ledgerpb.Publication) (dueTime int64, mayShed bool) {
	cell := p.state.Cell(publication.Cell)
	if cell == nil || len(cell.Record.Limits) == 0 {
		return now, false
	}
	record, next := cell.Record, publication.Telemetry
	current := record.Telemetry
	if next.SafetyPower > current.GetSafetyPower() || next.SafetyHeat > current.GetSafetyHeat() || next.Degraded != current.GetDegraded() {
		return now, true
	}
	cutTime := findFirstReduction(now, record.Limits, convertForecast(now, next, publication.Forecast))
	if cutTime == Never {
		return now, false
	}
	return max(now, min(cutTime-cutNotice, current.GetValidUntil()-cutNotice, findUnobservedRise(record))), true
}

// findFirstReduction returns the first time from now on at which next is below current, or Never. next starts at now, and current is not empty.
func findFirstReduction(now int64, current, next []*ledgerpb.LimitStep) int64 {
	current = current[findLimitIndex(current, now):]
	for next[0].Power >= current[0].Power && next[0].Heat >= current[0].Heat {
		if now = min(getSecondStart(current), getSecondStart(next)); now == Never {
			break
		}
		current, next = current[findLimitIndex(current, now):], next[findLimitIndex(next, now):]
	}
	return now
}

// getSecondStart returns when the first of limits ends, or Never.
func getSecondStart(limits []*ledgerpb.LimitStep) int64 {
	if len(limits) == 1 {
		return Never
	}
	return limits[1].Start
}
