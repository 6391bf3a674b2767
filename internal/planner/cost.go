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

// optionalWorkDelay is for how many milliseconds PostponeOptionalWork holds.
const optionalWorkDelay = 20

// PostponeOptionalWork tells the planner that requests are waiting for it. The searches that only improve the schedule then pause.
func (p *Planner) PostponeOptionalWork(now int64) {
	p.backlog.nextOptionalAt = max(p.backlog.nextOptionalAt, now+optionalWorkDelay)
}
