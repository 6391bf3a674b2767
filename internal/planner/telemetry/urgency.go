package telemetry

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// cutNotice is how many milliseconds before its start a forecast cut is as urgent as a present one.
const cutNotice = 60_000

// FindDueTime returns by when publication should be planned for cell, which may be nil. That is now, unless its only
// restriction is a distant forecast cut. The shedding for such a cut must not delay one that is in force.
// mayShed is false if the publication lowers no limit.
func FindDueTime(now int64, cell *ledger.Cell, publication *ledgerpb.Publication) (dueTime int64, mayShed bool) {
	if cell == nil || len(cell.Record.Limits) == 0 {
		return now, false
	}
	record, next := cell.Record, publication.Telemetry
	current := record.Telemetry
	if next.SafetyPower > current.GetSafetyPower() || next.SafetyHeat > current.GetSafetyHeat() || next.Degraded != current.GetDegraded() {
		return now, true
	}
	cutTime := findFirstReduction(now, record.Limits, convertForecast(now, next, publication.Forecast))
	if cutTime == timeline.Forever {
		return now, false
	}
	return max(now, min(cutTime-cutNotice, current.GetValidUntil()-cutNotice, FindUnobservedRise(record))), true
}

// findFirstReduction returns the first time from now on at which next is below current, or timeline.Forever. next starts at now, and current is not empty.
func findFirstReduction(now int64, current, next []*ledgerpb.LimitStep) int64 {
	current = current[FindLimitIndex(current, now):]
	for next[0].Power >= current[0].Power && next[0].Heat >= current[0].Heat {
		if now = min(getSecondStart(current), getSecondStart(next)); now == timeline.Forever {
			break
		}
		current, next = current[FindLimitIndex(current, now):], next[FindLimitIndex(next, now):]
	}
	return now
}

// getSecondStart returns when the first of limits ends, or timeline.Forever.
func getSecondStart(limits []*ledgerpb.LimitStep) int64 {
	if len(limits) == 1 {
		return timeline.Forever
	}
	return limits[1].Start
}
