package telemetry

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// FindLimitIndex returns the index of the step that holds at time. limits is not empty.
func FindLimitIndex(limits []*ledgerpb.LimitStep, time int64) int {
	index := 0
	for index+1 < len(limits) && limits[index+1].Start <= time {
		index++
	}
	return index
}

// FindLimit returns the limit at time, which is zero without limits.
func FindLimit(limits []*ledgerpb.LimitStep, time int64) timeline.Load {
	if len(limits) == 0 {
		return timeline.Load{}
	}
	step := limits[FindLimitIndex(limits, time)]
	return timeline.Load{Power: step.Power, Heat: step.Heat}
}

// appendLimit appends a step to limits unless it repeats the last one.
func appendLimit(limits []*ledgerpb.LimitStep, start int64, limit timeline.Load) []*ledgerpb.LimitStep {
	if len(limits) > 0 && FindLimit(limits[len(limits)-1:], start) == limit {
		return limits
	}
	return append(limits, &ledgerpb.LimitStep{Start: start, Power: limit.Power, Heat: limit.Heat})
}

// ReplaceLimits returns a copy of cell with limits, which hold until its next publication.
func ReplaceLimits(cell *ledgerpb.Cell, limits []*ledgerpb.LimitStep) *ledgerpb.Cell {
	record := lifecycle.CopyCell(cell)
	record.Limits = limits
	return record
}

// CapLimits returns limits with no step above ceiling.
func CapLimits(limits []*ledgerpb.LimitStep, ceiling timeline.Load) (capped []*ledgerpb.LimitStep) {
	for _, step := range limits {
		capped = appendLimit(capped, step.Start, ceiling.Min(timeline.Load{Power: step.Power, Heat: step.Heat}))
	}
	return capped
}
