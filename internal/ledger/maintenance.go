package ledger

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// GetRetiredCellKey returns the key of the setting that keeps telemetry from creating a retired cell again.
func GetRetiredCellKey(cellName string) string { return "retired/" + cellName }

// excludeMaintenance returns limits without power and heat during each of windows. It may modify limits.
func excludeMaintenance(limits []timeline.Limit, windows []*ledgerpb.MaintenanceWindow) []timeline.Limit {
	if len(limits) == 0 {
		return limits
	}
	// splitAt returns the index of a step that starts at time, or of the first step if that starts later.
	splitAt := func(time int64) int {
		index, isFound := slices.BinarySearchFunc(limits, time, func(limit timeline.Limit, time int64) int { return cmp.Compare(limit.Start, time) })
		if !isFound && index > 0 {
			limits = slices.Insert(limits, index, timeline.Limit{Start: time, Load: limits[index-1].Load})
		}
		return index
	}
	for _, window := range windows {
		first := splitAt(window.Start)
		for index, end := first, splitAt(window.End); index < end; index++ {
			limits[index].Load.Power, limits[index].Load.Heat = 0, 0
		}
	}
	return limits
}
