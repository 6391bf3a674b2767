package agent

import "sync/atomic"

const (
	// clockWindow is the milliseconds of samples that justify setting the clock back.
	clockWindow = 3_000
	// clockTolerance is the error, in milliseconds, that is not worth waking every job for.
	clockTolerance = 2
	// maxLeaderDifference is the milliseconds by which two leaders' times may differ.
	maxLeaderDifference = 1_000
)

// ledgerClock estimates a shard's ledger time as an offset from the monotonic
// clock, so a step of the cell's wall clock has no effect.
//
// A sample is too small by the delay of its message, so the best estimate is the
// largest recent sample.
type ledgerClock struct {
	offset atomic.Int64
	// Only the session's receiver uses the rest.
	hasSample     bool
	windowEnd     int64
	windowMaximum int64
}

func (c *ledgerClock) getOffset() int64 { return c.offset.Load() }

// addSample records that the ledger time was at least ledgerTime at now, and
// reports whether the offset has changed.
func (c *ledgerClock) addSample(now, ledgerTime int64) bool {
	sample, previous := ledgerTime-now, c.offset.Load()
	offset := previous
	c.windowMaximum = max(c.windowMaximum, sample)
	if !c.hasSample || sample > offset+clockTolerance {
		offset = sample
	}
	if !c.hasSample || now >= c.windowEnd {
		// A window that ended without messages holds too few samples to judge by.
		if c.hasSample && now < c.windowEnd+clockWindow && c.windowMaximum < offset-10*clockTolerance {
			offset = c.windowMaximum
		}
		c.hasSample = true
		c.windowEnd, c.windowMaximum = now+clockWindow, sample
	}
	c.offset.Store(offset)
	return offset != previous
}

// limitOffset discards an estimate that is far above maxOffset, which bounds the true one. The ledger's time was then set back.
func (c *ledgerClock) limitOffset(maxOffset int64) {
	if c.getOffset() > maxOffset+maxLeaderDifference {
		c.hasSample = false
	}
}
