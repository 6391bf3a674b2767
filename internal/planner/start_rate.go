package planner

// startRates measures how much power recently went to waiters, by tier and size class.
//
// The supply nets the power that exits free against what postponed jobs and advance reservations take on
// other cells, so it overestimates a short wait. For that, the recent past is the better guide.
type startRates struct {
	window int64
	// watts has the window in progress, and the one before it.
	watts [2][queuedTierCount][sizeClassCount]int32
}

func (r *startRates) advance(now int64) {
	window := now / startRateWindow
	for range min(2, window-r.window) {
		r.watts[1] = r.watts[0]
		clear(r.watts[0][:])
	}
	r.window = max(r.window, window)
}

func (r *startRates) countStart(now int64, level tier, w *waiter) {
	r.advance(now)
	r.watts[0][level][w.sizeClass] += int32(min(w.request.Power, 1<<16))
}

// estimateWait returns how long it took to start watts of the waiters that a task of the tier and size class precedes or equals.
func (r *startRates) estimateWait(now int64, level tier, sizeClass int, watts int64) int64 {
	r.advance(now)
	var startedWatts int64
	for lower := int(level); lower < queuedTierCount; lower++ {
		for size := sizeClass; size < sizeClassCount; size++ {
			startedWatts += int64(r.watts[0][lower][size]) + int64(r.watts[1][lower][size])
		}
	}
	if startedWatts <= 0 {
		return Never
	}
	return watts * (startRateWindow + now%startRateWindow) / startedWatts
}
