package server

import (
	"sync/atomic"
	"time"
)

type ledgerClock struct {
	startedAt time.Time
	// offset is the ledger's time less the milliseconds since startedAt.
	offset atomic.Int64
}

// readLedgerTime estimates the ledger's clock, which a majority confirms,
// from the last probe and the monotonic clock.
func (c *ledgerClock) readLedgerTime() time.Time {
	return time.UnixMilli(c.offset.Load() + time.Since(c.startedAt).Milliseconds())
}

func (c *ledgerClock) recordLedgerTime(unixMilliseconds int64) {
	c.offset.Store(unixMilliseconds - time.Since(c.startedAt).Milliseconds())
}
