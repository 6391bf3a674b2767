package planner

import "github.com/kobalt-orbital/umbra/internal/planner/estimates"

// startRates measures how much power recently went to waiters, by tier and size class.
//
// The supply nets the power that exits free against what postponed jobs and advanceTo reservations take on
// other cells, so it overestimates a short wait. For that, the recent past is the better guide.
type startRates struct {
	// The window in progress began at windowStarts[0], and the one before it at windowStarts[1].
	windowStarts [2]int64
	watts        [2][queuedTierCount][estimates.SizeClassCount]int64
}

// getShortWait returns the longest wait that recent starts predict. It grows with the tasks, since longer ones exit less often.
func (f *fleet) getShortWait() int64 {
	return min(max(minShortWait, f.getMeanDuration()/shortWaitDivisor), maxShortWait)
}

// advanceTo begins a new window once the present one has lasted for half of shortWait.
func (r *startRates) advanceTo(now, shortWait int64) {
	length := shortWait / 2
	switch age := now - r.windowStarts[0]; {
	case age >= 2*length || age < 0:
		*r = startRates{windowStarts: [2]int64{now, now - length}}
	case age >= length:
		r.windowStarts, r.watts[1] = [2]int64{r.windowStarts[0] + length, r.windowStarts[0]}, r.watts[0]
		clear(r.watts[0][:])
	}
}

// countStart notes that the waiter, which was in the given tier, has started on cell.
func (f *fleet) countStart(now int64, level tier, w *waiter, cell *cellEntry) {
	for _, rates := range [...]*startRates{&f.all.plan.starts, &cell.platform.plan.starts} {
		rates.advanceTo(now, f.getShortWait())
		rates.watts[0][level][w.sizeClass] += w.request.Power
	}
}

// findPromptStart returns when the task starts if few waiters are ahead in its own queue, and recent starts would soon have served them. Otherwise it returns Never.
func (p *pool) findPromptStart(query *planQuery, level tier) int64 {
	sizeClass, watts := estimates.GetSizeClass(query.spec.MinPower), query.request.Power
	if row := p.queues.rows[2*level]; row != nil {
		entry := row[sizeClass].first
		for count := 0; entry.getKey() <= query.rank && entry.waiter != query.waiter; count++ {
			if count == maxPromptWaiters {
				return Never
			}
			watts, entry = watts+entry.waiter.request.Power, entry.next
		}
	}
	wait := p.plan.starts.estimateWait(query, level, watts)
	if wait > min(query.shortWait*promptWaitPercent/100, query.latest-query.now) || p.isHeldFrom(query.now, level) {
		return Never
	}
	// Most such tasks start well before the mean.
	return min(query.latest, query.now+max(promptWait, wait/3))
}

// estimateWait returns how long it took to start watts of the waiters that the task, in the given tier, precedes or equals.
func (r *startRates) estimateWait(query *planQuery, level tier, watts int64) int64 {
	r.advanceTo(query.now, query.shortWait)
	var startedWatts int64
	for lower := int(level); lower < queuedTierCount; lower++ {
		for size := estimates.GetSizeClass(query.spec.MinPower); size < estimates.SizeClassCount; size++ {
			startedWatts += r.watts[0][lower][size] + r.watts[1][lower][size]
		}
	}
	if startedWatts <= 0 {
		return Never
	}
	return watts * (query.now - r.windowStarts[1]) / startedWatts
}
