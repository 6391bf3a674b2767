package timeline

import "slices"

// exactLimitCount is how many limits from the first overcommit on CoarsenLimits keeps,
// and at how many changes between fitting and overcommitted limits it ends an interval.
const exactLimitCount = 16

// CoarsenLimits lowers the limits so that they change a logarithmic number of times, apart from the changes of the
// reservations. It divides them into intervals, which become longer with their distance from the first overcommit,
// and gives each its lowest limit. An interval without an overcommit gets none.
func (t *Timeline) CoarsenLimits() {
	var firstIndex, limitCount, distance, changeCount int
	hasOvercommit := false
	for index := 0; index < len(t.steps); {
		endIndex, isOvercommitted := index, false
		for ; endIndex < len(t.steps) && t.steps[endIndex].Limit == t.steps[index].Limit; endIndex++ {
			isOvercommitted = isOvercommitted || t.steps[endIndex].Reserved.exceedsDrawLimit(&t.steps[index].Limit)
		}
		isChange := isOvercommitted != hasOvercommit && changeCount < exactLimitCount
		if isChange {
			changeCount++
		}
		if isChange || distance > 0 && 2*limitCount > distance-exactLimitCount {
			flattenLimits(t.steps[firstIndex:index], hasOvercommit)
			firstIndex, limitCount, hasOvercommit = index, 0, false
		}
		if distance > 0 || isOvercommitted {
			distance++
		}
		index, limitCount, hasOvercommit = endIndex, limitCount+1, hasOvercommit || isOvercommitted
	}
	// The last limit holds forever, so no earlier one lowers it.
	lastIndex := len(t.steps) - 1
	for lastIndex > firstIndex && t.steps[lastIndex-1].Limit == t.steps[lastIndex].Limit {
		lastIndex--
	}
	flattenLimits(t.steps[firstIndex:lastIndex], hasOvercommit)
	t.steps = slices.CompactFunc(t.steps, func(a, b Step) bool { return haveEqualLoads(&a, &b) })
}

// flattenLimits gives steps their lowest limits on power and heat. Unless hasOvercommit, each keeps what it has reserved.
func flattenLimits(steps []Step, hasOvercommit bool) {
	lowest := Load{Power: Forever, Heat: Forever}
	for index := range steps {
		lowest = lowest.Min(steps[index].Limit)
	}
	for index := range steps {
		step, limit := &steps[index], lowest
		if !hasOvercommit {
			limit = limit.Max(step.Reserved)
		}
		step.Limit.Power, step.Limit.Heat = limit.Power, limit.Heat
	}
}
