package planner

// Effort measures the planner's work without a clock. Its unit is one profile
// fit or one read of a task, which take 0.1 to 2 microseconds.
const (
	// tickEffort is the effort after which a Tick begins nothing more, except that
	// each of its phases has at least minPhaseEffort, so that none starves.
	tickEffort     = 1_000
	minPhaseEffort = 100
	// commitEffort is the effort of a transaction, and of each record in it.
	commitEffort = 4
)

// Rates of effort, for each millisecond.
const (
	// busyEffortRate takes about half of a core.
	busyEffortRate = 1_000
	// busyRetryEffortRate is what optional retries get beyond that.
	busyRetryEffortRate = 20
)

// effortWindow is over how many milliseconds the rate of effort is measured.
const effortWindow = 250

// effortRate is how busy the planner has recently been, with commands and ticks together.
type effortRate struct {
	windowStart, effortAtStart int64
	perMillisecond             int64
}

func (r *effortRate) update(now, effort int64) {
	if elapsed := now - r.windowStart; elapsed >= effortWindow {
		*r = effortRate{windowStart: now, effortAtStart: effort, perMillisecond: (effort - r.effortAtStart) / elapsed}
	}
}

// getEffort returns the effort since the planner was created.
func (p *Planner) getEffort() int64 { return p.effort + p.state.ReadCount() }

// hasEffortLeft reports whether the phase in progress may begin another piece of work.
func (p *Planner) hasEffortLeft() bool { return p.getEffort() < p.effortLimit }
