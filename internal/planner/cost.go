package planner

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
