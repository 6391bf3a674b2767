package scenario

import (
	"math"
	"slices"
	"sort"
	"time"
)

// Never is the time of an event that does not happen.
const Never = time.Duration(math.MaxInt64)

// change is one dimension of a limit event.
type change struct {
	start, length  time.Duration
	noticeTime     time.Duration
	factor         float64
	forecastFactor float64
	// startFactor is the curve's true value at start.
	startFactor float64
}

func (c change) getFactor(at time.Duration) float64 {
	if at >= c.start+c.length {
		return c.factor
	}
	return c.startFactor + (c.factor-c.startFactor)*float64(at-c.start)/float64(c.length)
}

// isPredicted reports whether the scheduler knows the rest of the ramp once it has started.
func (c change) isPredicted() bool { return c.noticeTime < c.start && c.forecastFactor == c.factor }

// curve is a piecewise-linear factor over time. It is 1 before its first
// change, and each change replaces the previous one from its start on.
type curve []change

// countStarted returns the number of changes that start at or before at.
func (c curve) countStarted(at time.Duration) int {
	return sort.Search(len(c), func(i int) bool { return c[i].start > at })
}

// insert adds a change after all those that start no later.
func (c curve) insert(added change) curve {
	index := c.countStarted(added.start)
	c = slices.Insert(c, index, added)
	for i := index; i < len(c); i++ {
		c[i].startFactor = c[:i].getFactor(c[i].start)
	}
	return c
}

func (c curve) getFactor(at time.Duration) float64 {
	if count := c.countStarted(at); count > 0 {
		return c[count-1].getFactor(at)
	}
	return 1
}

// getNextCorner returns the first time later than after at which a ramp starts or ends.
func (c curve) getNextCorner(after time.Duration) time.Duration {
	count, corner := c.countStarted(after), Never
	if count < len(c) {
		corner = c[count].start
	}
	if c.isRamping(after) {
		corner = min(corner, c[count-1].start+c[count-1].length)
	}
	return corner
}

func (c curve) isRamping(at time.Duration) bool {
	count := c.countStarted(at)
	return count > 0 && at < c[count-1].start+c[count-1].length && c[count-1].factor != c[count-1].startFactor
}

// getNextSurprise returns the first time later than after at which what the
// scheduler knows of the curve changes. An unpredicted ramp is revealed at
// multiples of revealInterval from its start.
func (c curve) getNextSurprise(after, revealInterval time.Duration) time.Duration {
	count, next := c.countStarted(after), Never
	if c.isRamping(after) && !c[count-1].isPredicted() {
		active := c[count-1]
		next = active.start + min(active.length, ((after-active.start)/revealInterval+1)*revealInterval)
	}
	for _, future := range c[count:] {
		if future.noticeTime > after {
			next = min(next, future.noticeTime)
		} else {
			next = min(next, future.start)
		}
	}
	return next
}

// getKnownCurve returns the curve from now on, as the scheduler knows it at now.
func (c curve) getKnownCurve(now time.Duration) curve {
	count := c.countStarted(now)
	known := curve{{start: now, factor: c.getFactor(now)}}
	if count > 0 && c[count-1].isPredicted() {
		known[0] = c[count-1]
	}
	for _, future := range c[count:] {
		if future.noticeTime <= now {
			future.factor = future.forecastFactor
			known = known.insert(future)
		}
	}
	return known
}

// factorStep is a factor that holds from start until the next step.
type factorStep struct {
	start  time.Duration
	factor float64
}

// minStepLength keeps a fast ramp from being split into steps too short to schedule.
const minStepLength = time.Second

// getLowerSteps returns a step function that nowhere exceeds the curve. It
// splits each ramp into equal steps of at most maxHeight, aligned to the ramp
// and not to the time of the call, so that successive forecasts agree.
func (c curve) getLowerSteps(maxHeight float64) []factorStep {
	var steps []factorStep
	for i, ramp := range c {
		end := Never
		if i+1 < len(c) {
			end = c[i+1].start
		}
		stepCount := time.Duration(math.Ceil(math.Abs(ramp.factor-ramp.startFactor)/maxHeight - 1e-9))
		stepCount = max(1, min(stepCount, ramp.length/minStepLength))
		stepLength := (ramp.length + stepCount - 1) / stepCount
		rampEnd := ramp.start + ramp.length
		for start := ramp.start; start < min(rampEnd, end); start += stepLength {
			steps = append(steps, factorStep{start, min(ramp.getFactor(start), ramp.getFactor(min(start+stepLength, end)))})
		}
		if rampEnd < end {
			steps = append(steps, factorStep{rampEnd, ramp.factor})
		}
	}
	return steps
}

// getStepFactor returns the value of a step function at a time, or 1 before its first step.
func getStepFactor(steps []factorStep, at time.Duration) float64 {
	if count := sort.Search(len(steps), func(i int) bool { return steps[i].start > at }); count > 0 {
		return steps[count-1].factor
	}
	return 1
}
