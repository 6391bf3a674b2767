package planner

import (
	"github.com/kobalt-orbital/umbra/internal/planner/fluid"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// The least slack goes first, so later arrivals with earlier deadlines overtake a waiter. They never
// keep it from running, since it is the most urgent in the end. So they delay its window, but do not deselect it.

// shareScale is the whole of a share in fixed point.
const shareScale = 1024

// countOvertaking samples how much of its tier the waiter of a new task has gone ahead of.
func countOvertaking(w *waiter) {
	for index := range w.entries {
		plan := &w.entries[index].pool.plan
		if total := plan.queues[w.tier].Sum().Power; total > 0 {
			share := shareScale - shareScale*plan.queues[w.tier].SumThrough(w.rank).Power/total
			plan.overtakenShare += (share - plan.overtakenShare) / overtakingSampleCount
		}
	}
}

// findOvertakenStart returns when demand has started if arrivals keep overtaking its last request, which has aheadWatts before it in its tier.
//
// Arrivals with equal slack overtake nobody. Those with shared or varied deadlines land
// anywhere in the queue, so they overtake a waiter in proportion to its distance from the head.
func (p *pool) findOvertakenStart(query *planQuery, level tier, demand fluid.Amount, aheadWatts int64) int64 {
	plan, lateStart := &p.plan, query.latest-(query.latest-query.now)*lateStartPercent/100
	share := min(shareScale, timeline.MulDiv(2*plan.overtakenShare, aheadWatts+1, plan.queues[level].Sum().Power+1))
	if share == 0 {
		return query.now
	}
	start, found := p.getSupply(query.now).FindStart(lateStart, demand, p.listContactRises(query), func(wait int64) fluid.Amount {
		return predictArrivals(query.now, plan.inflows[:level], wait).Plus(predictArrivals(query.now, plan.inflows[level:], wait*share/shareScale))
	})
	if !found {
		return lateStart
	}
	return start
}

// predictArrivals returns the requests that inflows bring within wait.
func predictArrivals(now int64, inflows []fluid.Inflow, wait int64) (sum fluid.Amount) {
	for index := range inflows {
		inflows[index].Advance(now)
		sum = sum.Plus(inflows[index].Predict(wait * inflowPercent / 100))
	}
	return sum
}
