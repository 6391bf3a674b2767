package planner

// minPhaseCost is what each phase of a Tick gets even beyond commit.TickCost, so that none starves.
const minPhaseCost = 100

// Rates of cost, for each millisecond.
const (
	// busyCostRate takes about half of a core.
	busyCostRate = 1_000
	// busyRetryCostRate is what optional retries get beyond that.
	busyRetryCostRate = 20
)

// costWindow is over how many milliseconds the rate of cost is measured.
const costWindow = 250

// costRate is how busy the planner has recently been, with commands and ticks together.
type costRate struct {
	windowStart, costAtStart int64
	perMillisecond           int64
}

func (r *costRate) updateRate(now, cost int64) {
	if elapsed := now - r.windowStart; elapsed >= costWindow {
		*r = costRate{windowStart: now, costAtStart: cost, perMillisecond: (cost - r.costAtStart) / elapsed}
	}
}
