package planner

import "github.com/kobalt-orbital/umbra/internal/planner/commit"

// costRate is how busy the planner has recently been, with commands and ticks together.
type costRate struct {
	windowStart, costAtStart int64
	perMillisecond           int64
}

// isIdle reports whether the planner has time for searches that gain little each.
func (r *costRate) isIdle() bool { return r.perMillisecond < idleCostRate }

func (r *costRate) updateRate(now, cost int64) {
	if elapsed := now - r.windowStart; elapsed >= costWindow {
		*r = costRate{windowStart: now, costAtStart: cost, perMillisecond: (cost - r.costAtStart) / elapsed}
	}
}

// optionalWorkDelay is for how many milliseconds PostponeOptionalWork holds.
const optionalWorkDelay = 20

// PostponeOptionalWork tells the planner that requests are waiting for it. The searches that only improve the schedule then pause, and ticks are shorter.
func (p *Planner) PostponeOptionalWork(now int64) {
	p.postponedUntil = now + optionalWorkDelay
	p.backlog.nextOptionalAt = max(p.backlog.nextOptionalAt, now+optionalWorkDelay)
}

// getTickCost returns the cost after which a tick begins nothing but its timers. Visits use whatever time they
// get, since fewer of them find more load each, so they yield to requests unless required work has fallen behind.
func (p *Planner) getTickCost(now int64) int64 {
	if now < p.postponedUntil && !p.backlog.isLate(now) {
		return postponedTickCost
	}
	return commit.TickCost
}
